package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds dependencies of own messages that no message will satisfy, and releases them. An earlier
 * post that was only stored is lost with its disk, while a later one in another channel is saved.
 *
 * <p>A post that was saved when it was named, or that {@link SavedLengths} covers, is never
 * released: one of its holders will return.
 */
final class DependencyAuditor {
  /**
   * The limit for each channel. Only the latest posts can be unsaved, so the oldest are dropped.
   */
  private static final int MAX_UNRESOLVED_COUNT = 4096;

  /** The seconds for which a feed must seem complete, so that holders have time to be found. */
  private static final int RELEASE_TICK_COUNT = 60;

  private final NodeContext context;
  private final MemberId self;
  private final Map<ChannelId, Integer> completeTickCounts = new HashMap<>();
  private final StoredValue storedValue;

  /** Dependencies that have not been found in their channel's log, by tag, oldest first. */
  private final Map<ChannelId, Map<Integer, Dependency>> unresolved = new TreeMap<>();

  /** The first sequence number used since the start, or since the unresolved dependencies arose. */
  private final Map<ChannelId, Long> firstNewSequences = new HashMap<>();

  /** The sequence numbers of the messages that have replaced drafts, by the draft's tag. */
  private final Map<Integer, Long> replacingSequences = new LinkedHashMap<>();

  /** For each channel with unsaved posts, the channels whose messages have named one of them. */
  private final Map<ChannelId, Set<ChannelId>> namingChannels = new HashMap<>();

  private final Map<ChannelId, FeedWriter> writers;

  /** Takes a view of the open channels' {@code writers}. */
  DependencyAuditor(NodeContext context, Map<ChannelId, FeedWriter> writers) {
    this.writers = writers;
    this.context = context;
    this.self = context.getSelf();
    this.storedValue = new StoredValue(context, "unresolved-dependencies", this::writeTo);
    storedValue.readEntries(this::readChannel);
  }

  /** Takes own {@code posts} of {@code channel}, new or recovered. */
  void addDependencies(ChannelId channel, Collection<Post> posts) {
    for (Post post : posts) {
      for (Dependency dependency : HeaderExtension.getUnsavedDependencies(post.header())) {
        if (!dependency.channel().equals(channel)) {
          addDependency(dependency);
          namingChannels
              .computeIfAbsent(dependency.channel(), unused -> new TreeSet<>())
              .add(channel);
        }
      }
    }
  }

  /** Takes a writer whose watermark has risen. */
  void onSaved(FeedWriter writer) {
    ChannelId alias = getAlias(writer.getChannel().getId());
    for (ChannelId channel : namingChannels.getOrDefault(alias, Set.of())) {
      FeedWriter naming = writers.get(channel);
      if (naming != null) {
        naming.getSavedLengths().addLength(alias, writer.getSavedLength());
      }
    }
    if (!writer.hasPendingPosts()) {
      namingChannels.remove(alias);
    }
  }

  private void addDependency(Dependency dependency) {
    Map<Integer, Dependency> dependencies =
        unresolved.computeIfAbsent(dependency.channel(), unused -> new LinkedHashMap<>());
    dependencies.merge(
        dependency.tag(),
        dependency,
        (left, right) -> left.sequence() > right.sequence() ? left : right);
    if (dependencies.size() > MAX_UNRESOLVED_COUNT) {
      dependencies.remove(dependencies.keySet().iterator().next());
    }
    storedValue.markDirty();
  }

  /** Takes a range that this process has signed. */
  void onRangeSigned(ChannelId channel, MessageRange range) {
    firstNewSequences.putIfAbsent(getAlias(channel), range.firstSequence());
    storedValue.markDirty();
    resolveDependencies(channel, range);
  }

  /** Takes an own range that has been appended, which saves searching the log for its posts. */
  void resolveDependencies(ChannelId channel, MessageRange range) {
    Map<Integer, Dependency> dependencies = unresolved.get(getAlias(channel));
    for (int index = 0; dependencies != null && index < range.posts().size(); index++) {
      Dependency dependency = dependencies.get(range.posts().get(index).getTag());
      if (dependency != null && dependency.sequence() <= range.firstSequence() + index) {
        dependencies.remove(dependency.tag());
        storedValue.markDirty();
      }
    }
  }

  /**
   * Records that a retry after the loss of the outbox has turned out to be in the feed, which then
   * ended at {@code sequence}. Later posts may already name the draft, and must follow that end.
   */
  void recordReplacedDraft(Post draft, long sequence) {
    replacingSequences.put(draft.getTag(), sequence);
    if (replacingSequences.size() > MAX_UNRESOLVED_COUNT) {
      replacingSequences.remove(replacingSequences.keySet().iterator().next());
    }
  }

  /** Lets readers take the replacing messages for the drafts that own messages have named. */
  void releaseReplacedDrafts(FeedWriter writer) {
    ChannelId channel = writer.getChannel().getId();
    Map<Integer, Dependency> dependencies = unresolved.get(getAlias(channel));
    if (dependencies == null || replacingSequences.isEmpty()) {
      return;
    }
    List<Dependency> replaced = new ArrayList<>();
    for (int tag : new ArrayList<>(dependencies.keySet())) {
      Long sequence = replacingSequences.remove(tag);
      if (sequence != null) {
        replaced.add(new Dependency(channel, sequence + 1, tag));
      }
    }
    if (!replaced.isEmpty()) {
      writer.getReleases().signRelease(replaced, writer.getChannel().getFeedLength(self));
    }
  }

  /** Releases the dependencies that the channel's own feed lacks, once that feed is complete. */
  void auditChannel(FeedWriter writer) {
    releaseReplacedDrafts(writer);
    Channel channel = writer.getChannel();
    Map<Integer, Dependency> dependencies = unresolved.get(getAlias(channel.getId()));
    if (dependencies == null || !writer.isFeedComplete()) {
      return;
    }
    int tickCount = completeTickCounts.merge(channel.getId(), 1, Integer::sum);
    if (!dependencies.isEmpty() && tickCount % RELEASE_TICK_COUNT != 0) {
      return;
    }
    completeTickCounts.remove(channel.getId());
    Releases releases = writer.getReleases();
    dependencies
        .values()
        .removeIf(
            dependency ->
                releases.findSurvivingSequence(self, dependency.withChannel(channel.getId())) >= 0
                    || isStoredOrPruned(channel, dependency));
    storedValue.markDirty();
    if (dependencies.isEmpty()) {
      unresolved.remove(getAlias(channel.getId()));
      return;
    }
    if (lacksSavedPosts(channel)) {
      return;
    }
    // A message that was posted after the loss may itself wait for a released one.
    long survivingSequence =
        Math.min(
            channel.getFeedLength(self),
            firstNewSequences.getOrDefault(getAlias(channel.getId()), Long.MAX_VALUE) - 1);
    releases.signRelease(dependencies.values(), survivingSequence);
  }

  private boolean lacksSavedPosts(Channel channel) {
    ChannelId alias = getAlias(channel.getId());
    return writers.values().stream()
        .anyMatch(writer -> writer.getSavedLengths().getLength(alias) > channel.getFeedEnd(self));
  }

  private boolean isStoredOrPruned(Channel channel, Dependency dependency) {
    FeedFloor floor = channel.findHighestFloor(self);
    return (floor != null && dependency.isBelow(floor))
        || channel.getLog().findMessage(self, dependency.sequence(), dependency.tag()) != null;
  }

  /** Returns the key of {@link #unresolved} and {@link #firstNewSequences}: the id in headers. */
  private ChannelId getAlias(ChannelId channel) {
    return context.getPrivacyPolicy().getAlias(channel);
  }

  void flush() {
    storedValue.flush();
  }

  private void writeTo(WireWriter writer) {
    unresolved.forEach(
        (channel, dependencies) -> {
          if (!dependencies.isEmpty()) {
            writer.writeList(dependencies.values(), Dependency::writeTo);
            writer.writeVarint(firstNewSequences.getOrDefault(channel, 0L));
          }
        });
  }

  private void readChannel(WireReader reader) {
    List<Dependency> dependencies = reader.readList(MAX_UNRESOLVED_COUNT, Dependency::readFrom);
    dependencies.forEach(this::addDependency);
    long firstNewSequence = reader.readVarint();
    if (firstNewSequence > 0) {
      firstNewSequences.put(dependencies.get(0).channel(), firstNewSequence);
    }
  }
}
