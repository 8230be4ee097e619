package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds dependencies of own messages that no message will satisfy, and releases them. An earlier
 * post that was only stored is lost with its disk, while a later one in another channel is saved.
 */
final class DependencyAuditor {
  /**
   * The limit for each channel. Only the latest posts can be unsaved, so the oldest are dropped.
   */
  private static final int MAX_UNRESOLVED_COUNT = 4096;

  private final MemberId self;
  private final StoredValue storedValue;

  /** Dependencies that have not been found in their channel's log, by tag, oldest first. */
  private final Map<ChannelId, Map<Integer, Dependency>> unresolved = new TreeMap<>();

  /** The first sequence number that this process has used in each channel. */
  private final Map<ChannelId, Long> firstNewSequences = new HashMap<>();

  DependencyAuditor(NodeContext context) {
    this.self = context.getSelf();
    this.storedValue = new StoredValue(context, "unresolved-dependencies", this::writeTo);
    storedValue.readEntries(reader -> addDependency(Dependency.readFrom(reader)));
  }

  /** Takes own {@code posts} of {@code channel}, new or recovered. */
  void addDependencies(ChannelId channel, Collection<Post> posts) {
    for (Post post : posts) {
      MessageHeader header = post.header();
      if (header != null) {
        for (Dependency dependency : header.dependencies()) {
          if (!dependency.channel().equals(channel)) {
            addDependency(dependency);
          }
        }
      }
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
    firstNewSequences.putIfAbsent(channel, range.firstSequence());
    resolveDependencies(channel, range);
  }

  /** Takes an own range that has been appended, which saves searching the log for its posts. */
  void resolveDependencies(ChannelId channel, MessageRange range) {
    Map<Integer, Dependency> dependencies = unresolved.get(channel);
    for (int index = 0; dependencies != null && index < range.posts().size(); index++) {
      Dependency dependency = dependencies.get(range.posts().get(index).getTag());
      if (dependency != null && dependency.sequence() <= range.firstSequence() + index) {
        dependencies.remove(dependency.tag());
        storedValue.markDirty();
      }
    }
  }

  /** Releases the dependencies that the channel's own feed lacks, once that feed is complete. */
  void auditChannel(FeedWriter writer) {
    Channel channel = writer.getChannel();
    Map<Integer, Dependency> dependencies = unresolved.get(channel.getId());
    if (dependencies == null || !writer.isFeedComplete()) {
      return;
    }
    Releases releases = writer.getReleases();
    dependencies
        .values()
        .removeIf(
            dependency ->
                releases.findSurvivingSequence(self, dependency) >= 0
                    || isStoredOrPruned(channel, dependency));
    storedValue.markDirty();
    if (dependencies.isEmpty()) {
      unresolved.remove(channel.getId());
      return;
    }
    // A message that was posted after the loss may itself wait for a released one.
    long survivingSequence =
        Math.min(
            channel.getFeedLength(self),
            firstNewSequences.getOrDefault(channel.getId(), Long.MAX_VALUE) - 1);
    releases.signRelease(dependencies.values(), survivingSequence);
  }

  private boolean isStoredOrPruned(Channel channel, Dependency dependency) {
    FeedFloor floor = channel.findHighestFloor(self);
    return (floor != null && dependency.sequence() <= floor.sequence())
        || channel.getLog().findMessage(self, dependency.sequence(), dependency.tag()) != null;
  }

  void flush() {
    storedValue.flush();
  }

  private void writeTo(WireWriter writer) {
    for (Map<Integer, Dependency> dependencies : unresolved.values()) {
      dependencies.values().forEach(dependency -> dependency.writeTo(writer));
    }
  }
}
