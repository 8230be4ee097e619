package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.collection.BoundedCollections;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Finds dependencies of own messages that no message will satisfy, and releases them. An earlier
 * post that was only stored is lost with its disk, while a later one in another channel is saved.
 *
 * <p>A post that was saved when it was named, or that {@link LengthPublisher} covers, is never
 * released: one of its holders will return. Below a floor without tombstones, a lost post and a
 * saved one look alike; its release there only makes readers wait for that part of the feed.
 */
final class DependencyAuditor {
  /** The limit for all channels, which one stored value and one signer's releases can hold. */
  private static final int MAX_UNRESOLVED_COUNT = 32_768;

  /** The seconds for which a feed must seem complete, so that holders have time to be found. */
  private static final int RELEASE_TICK_COUNT = 60;

  private final NodeContext context;
  private final MemberId self;

  /** Stored, since a phone may never be online for that long at once. */
  private final Map<ChannelId, Long> completeTickCounts = new TreeMap<>();

  private final StoredValue storedTickCounts;
  private final StoredValue storedValue;

  /** Dependencies that have not been found in their channel's log, by tag. */
  private final Map<ChannelId, Map<Integer, Entry>> unresolved = new TreeMap<>();

  /** For each channel, the first message that this process has signed. */
  private final Map<ChannelId, SequenceBound> processBounds = new HashMap<>();

  /** For each channel, the next message that will be signed. */
  private final Map<ChannelId, SequenceBound> nextBounds = new HashMap<>();

  /** The sequence numbers of the messages that have replaced drafts. */
  private final Map<PostReference, Long> replacingSequences = new LinkedHashMap<>();

  /** The saved lengths that peers have revealed, until their channel takes them as evidence. */
  private final Map<ChannelId, Long> revealedLengths = new TreeMap<>();

  /** By alias, the published saved lengths whose messages the operator has given up. */
  private final Map<ChannelId, Long> forgottenLengths = new TreeMap<>();

  private final StoredValue storedRevealedLengths;
  private final StoredValue storedForgottenLengths;
  private final RecoveredHeads recoveredHeads;
  private final LengthPublisher lengthPublisher;

  private final Map<ChannelId, FeedWriter> writers;

  /** Whether {@link #unresolved} has gained an entry since its last write. */
  private boolean hasUnwrittenEntry;

  /** The first message that may have been posted after the loss of a dependency. */
  private static final class SequenceBound {
    /** Zero until that message is signed. */
    long firstNewSequence;

    long getMaxSurvivingSequence() {
      return firstNewSequence == 0 ? Long.MAX_VALUE : firstNewSequence - 1;
    }
  }

  /** Each dependency has its own bound, since that of an earlier one would omit predecessors. */
  private record Entry(Dependency dependency, SequenceBound bound) {
    Entry mergeEntry(Entry other) {
      return new Entry(
          dependency.sequence() > other.dependency.sequence() ? dependency : other.dependency,
          bound.getMaxSurvivingSequence() <= other.bound.getMaxSurvivingSequence()
              ? bound
              : other.bound);
    }
  }

  /** Takes a view of the open channels' {@code writers}. */
  DependencyAuditor(
      NodeContext context,
      Map<ChannelId, FeedWriter> writers,
      RecoveredHeads recoveredHeads,
      LengthPublisher lengthPublisher) {
    this.lengthPublisher = lengthPublisher;
    this.recoveredHeads = recoveredHeads;
    this.writers = writers;
    this.context = context;
    this.self = context.getSelf();
    this.storedValue = new StoredValue(context, "unresolved-dependencies", this::writeTo);
    storedValue.readEntries(this::readChannel);
    this.storedTickCounts = loadLengths(context, "release-ticks", completeTickCounts);
    this.storedRevealedLengths = loadLengths(context, "revealed-lengths", revealedLengths);
    this.storedForgottenLengths = loadLengths(context, "forgotten-lengths", forgottenLengths);
  }

  /** Takes a {@code draft} of {@code channel} that was in the outbox when it was opened. */
  void addReloadedDraft(ChannelId channel, Post draft) {
    addDraft(
        channel, HeaderExtension.getUnsavedDependencies(draft.header()), this::getProcessBound);
  }

  /**
   * Takes the {@code entries} of a new draft of {@code channel}, which follows every signed
   * message.
   */
  void addNewDraft(ChannelId channel, List<FrontierEntry> entries) {
    List<Dependency> unsaved = new ArrayList<>();
    for (FrontierEntry entry : entries) {
      if (entry.isUnsaved()) {
        unsaved.add(entry.dependency());
      }
    }
    addDraft(channel, unsaved, this::getNextBound);
  }

  /** Takes a {@code post} that is in the log at {@code sequence}, and so needs no release. */
  void resolveDependency(ChannelId channel, Post post, long sequence) {
    Map<Integer, Entry> dependencies = unresolved.get(getAlias(channel));
    Entry entry = dependencies == null ? null : dependencies.get(post.getTag());
    if (dependencies != null
        && entry != null
        && entry.dependency().sequence() <= sequence
        && !replacingSequences.containsKey(new PostReference(channel, post.getTag()))) {
      dependencies.remove(post.getTag());
      storedValue.markDirty();
    }
  }

  private SequenceBound getProcessBound(ChannelId alias) {
    return processBounds.computeIfAbsent(alias, this::getNextBound);
  }

  private SequenceBound getNextBound(ChannelId alias) {
    return nextBounds.computeIfAbsent(alias, unused -> new SequenceBound());
  }

  private void addDraft(
      ChannelId channel, List<Dependency> unsaved, Function<ChannelId, SequenceBound> getBound) {
    for (Dependency dependency : unsaved) {
      if (!dependency.channel().equals(channel)) {
        addDependency(dependency, getBound.apply(dependency.channel()));
      }
    }
    lengthPublisher.addDependencies(channel, unsaved);
  }

  /** Takes dependencies on {@link EvidencedHeads}, which are released if the evidence is erased. */
  void addEvidencedDependencies(List<Dependency> dependencies) {
    dependencies.forEach(this::addDependency);
    storedValue.flush();
  }

  /** Takes own {@code posts} of {@code channel} that a peer has supplied, or a scan has read. */
  void addRecoveredDependencies(ChannelId channel, Collection<Post> posts) {
    Map<ChannelId, Channel> channelsByAlias = new HashMap<>();
    writers.forEach((id, writer) -> channelsByAlias.put(getAlias(id), writer.getChannel()));
    for (Post post : posts) {
      lengthPublisher.addDependencies(
          channel, HeaderExtension.getUnsavedDependencies(post.header()));
      for (FrontierEntry entry : DraftHeaders.getEntries(post.header())) {
        Dependency dependency = entry.dependency();
        if (dependency.channel().equals(channel)) {
          continue;
        } else if (!entry.isUnsaved()) {
          addRevealedLength(dependency.channel(), dependency.sequence());
          continue;
        }
        Channel named = channelsByAlias.get(dependency.channel());
        if (named == null || !isStoredOrPruned(named, dependency)) {
          addDependency(dependency);
          resetTickCount(dependency.channel());
        }
      }
      Map<ChannelId, Long> savedLengths = HeaderExtension.getSavedLengths(post.header());
      lengthPublisher.addRecoveredLengths(channel, savedLengths);
      savedLengths.forEach(this::addRevealedLength);
    }
  }

  /** Takes signed proof that the own feed in the channel {@code alias} was saved this far. */
  void addRevealedLength(ChannelId alias, long length) {
    revealedLengths.merge(alias, length, Math::max);
    storedRevealedLengths.markDirty();
  }

  /** Returns, by alias, the lengths that {@link #takeRevealedLength} has not yet returned. */
  Map<ChannelId, Long> getRevealedLengths() {
    return Collections.unmodifiableMap(revealedLengths);
  }

  /** Returns, once, the highest revealed length of the own feed in {@code channel}, or 0. */
  long takeRevealedLength(ChannelId channel) {
    Long length = revealedLengths.isEmpty() ? null : revealedLengths.remove(getAlias(channel));
    if (length == null) {
      return 0;
    }
    storedRevealedLengths.markDirty();
    return length;
  }

  private void addDependency(Dependency dependency) {
    addDependency(dependency, getProcessBound(dependency.channel()));
  }

  private void addDependency(Dependency dependency, SequenceBound bound) {
    Map<Integer, Entry> entries =
        unresolved.computeIfAbsent(dependency.channel(), unused -> new LinkedHashMap<>());
    Entry previous = entries.get(dependency.tag());
    if (!entries
        .merge(dependency.tag(), new Entry(dependency, bound), Entry::mergeEntry)
        .equals(previous)) {
      hasUnwrittenEntry = true;
      storedValue.markDirty();
    }
  }

  /** Only a feed's latest posts can be unsaved, so this drops the lowest sequence numbers. */
  private void limitDependencies() {
    if (unresolved.isEmpty()) {
      return;
    }
    int excessCount = unresolved.values().stream().mapToInt(Map::size).sum() - MAX_UNRESOLVED_COUNT;
    while (excessCount > 0) {
      Map<Integer, Entry> largest =
          Collections.max(unresolved.values(), Comparator.comparingInt(Map::size));
      List<Dependency> sorted = new ArrayList<>();
      largest.values().forEach(entry -> sorted.add(entry.dependency()));
      sorted.sort(Comparator.comparingLong(Dependency::sequence));
      int count = Math.min(excessCount, (sorted.size() + 1) / 2);
      sorted.subList(0, count).forEach(dependency -> largest.remove(dependency.tag()));
      excessCount -= count;
    }
  }

  /** Takes a range that this process has signed. */
  void onRangeSigned(ChannelId channel, MessageRange range) {
    ChannelId alias = getAlias(channel);
    SequenceBound bound = getNextBound(alias);
    bound.firstNewSequence = range.firstSequence();
    processBounds.putIfAbsent(alias, bound);
    nextBounds.remove(alias);
    storedValue.markDirty();
    resolveDependencies(channel, range);
    if (hasUnwrittenEntry) {
      // Once the range is saved, no draft restores its dependencies after a restart.
      hasUnwrittenEntry = false;
      limitDependencies();
      storedValue.writeWithoutSync();
    }
  }

  /** Takes an own range that has been appended, which saves searching the log for its posts. */
  void resolveDependencies(ChannelId channel, MessageRange range) {
    for (int index = 0; index < range.posts().size(); index++) {
      resolveDependency(channel, range.posts().get(index), range.firstSequence() + index);
    }
  }

  /**
   * Records that a retry after the loss of the outbox has turned out to be in the feed, which then
   * ended at {@code sequence}. Later posts may already name the draft, and must follow that end.
   */
  void recordReplacedDraft(ChannelId channel, Post draft, long sequence) {
    replacingSequences.put(new PostReference(channel, draft.getTag()), sequence);
    BoundedCollections.evictEldest(replacingSequences, MAX_UNRESOLVED_COUNT);
  }

  /** Lets readers take the replacing messages for the drafts that own messages have named. */
  void releaseReplacedDrafts(FeedWriter writer) {
    ChannelId channel = writer.getChannel().getId();
    Map<Integer, Entry> dependencies = unresolved.get(getAlias(channel));
    if (dependencies == null || replacingSequences.isEmpty()) {
      return;
    }
    List<Dependency> replaced = new ArrayList<>();
    for (int tag : new ArrayList<>(dependencies.keySet())) {
      Long sequence = replacingSequences.remove(new PostReference(channel, tag));
      if (sequence != null) {
        replaced.add(new Dependency(channel, sequence + 1, tag));
      }
    }
    if (!replaced.isEmpty()) {
      writer
          .getReleases()
          .signRelease(replaced, writer.getChannel().getFeedLength(self), List.of());
    }
  }

  /** Called once a second. */
  void auditChannels() {
    for (FeedWriter writer : writers.values()) {
      if (!unresolved.isEmpty() || writer.getReleases().isOwnReleasePending()) {
        auditChannel(writer);
      }
    }
  }

  /** Releases the dependencies that the channel's own feed lacks, once that feed is complete. */
  void auditChannel(FeedWriter writer) {
    releaseReplacedDrafts(writer);
    Channel channel = writer.getChannel();
    Map<Integer, Entry> dependencies = unresolved.get(getAlias(channel.getId()));
    writer
        .getReleases()
        .setOwnReleasePending(
            dependencies != null && (!context.isRetiring() || isReleaseDue(writer)));
    if (dependencies == null || !writer.isFeedComplete()) {
      return;
    }
    if (!dependencies.isEmpty()) {
      storedTickCounts.markDirty();
      if (completeTickCounts.merge(getAlias(channel.getId()), 1L, Long::sum) < RELEASE_TICK_COUNT) {
        return;
      }
    }
    resetTickCount(getAlias(channel.getId()));
    Releases releases = writer.getReleases();
    dependencies
        .values()
        .removeIf(
            entry ->
                releases.findSurvivingSequence(self, entry.dependency()) >= 0
                    || isStoredOrPruned(channel, entry.dependency()));
    storedValue.markDirty();
    if (dependencies.isEmpty()) {
      unresolved.remove(getAlias(channel.getId()));
      return;
    }
    if (lacksSavedPosts(channel)) {
      return;
    }
    Map<Long, List<Dependency>> groups = new LinkedHashMap<>();
    for (Entry entry : dependencies.values()) {
      if (!writer.hasDraft(entry.dependency().tag())) {
        addRelease(channel, entry, groups);
      }
    }
    groups.forEach(
        (survivingSequence, lost) ->
            releases.signRelease(
                lost, survivingSequence, recoveredHeads.getHeads(channel.getId())));
  }

  /**
   * Adds {@code entry} to the {@code groups}, by surviving sequence number. Below a floor the
   * message may exist, anywhere from its sequence number on, so readers wait for all that part.
   */
  private void addRelease(Channel channel, Entry entry, Map<Long, List<Dependency>> groups) {
    Dependency dependency = entry.dependency();
    // A message that was posted after the loss may itself wait for a released one.
    long maxSequence = entry.bound().getMaxSurvivingSequence();
    FeedFloor floor = channel.findHighestFloor(self);
    if (floor != null && dependency.isBelow(floor)) {
      dependency = new Dependency(dependency.channel(), floor.sequence() + 1, dependency.tag());
      if (channel.getLog().countBranches(self) > 1) {
        maxSequence = floor.sequence(); // The bound may be on another branch.
      }
    }
    groups
        .computeIfAbsent(
            Math.min(channel.getFeedEnd(self), maxSequence), unused -> new ArrayList<>())
        .add(dependency);
  }

  private void resetTickCount(ChannelId alias) {
    if (completeTickCounts.remove(alias) != null) {
      storedTickCounts.markDirty();
    }
  }

  /** Returns whether only the wait for holders keeps a dependency from its release. */
  boolean isReleaseDue(FeedWriter writer) {
    Map<Integer, Entry> entries = unresolved.get(getAlias(writer.getChannel().getId()));
    return entries != null
        && writer.isFeedComplete()
        && !lacksSavedPosts(writer.getChannel())
        && entries.values().stream()
            .map(Entry::dependency)
            .filter(dependency -> writer.getReleases().findSurvivingSequence(self, dependency) < 0)
            .anyMatch(dependency -> !isStoredOrPruned(writer.getChannel(), dependency));
  }

  private static Map<Long, List<Dependency>> groupByBound(Map<Integer, Entry> entries) {
    Map<Long, List<Dependency>> groups = new LinkedHashMap<>();
    for (Entry entry : entries.values()) {
      groups
          .computeIfAbsent(entry.bound().firstNewSequence, unused -> new ArrayList<>())
          .add(entry.dependency());
    }
    return groups;
  }

  private boolean lacksSavedPosts(Channel channel) {
    ChannelId alias = getAlias(channel.getId());
    return lengthPublisher.getMaxLength(alias)
        > Math.max(channel.getFeedEnd(self), forgottenLengths.getOrDefault(alias, 0L));
  }

  /** Allows the release of the missing messages that a published length shows to be saved. */
  void forgetSavedLength(Channel channel) {
    if (lacksSavedPosts(channel)) {
      ChannelId alias = getAlias(channel.getId());
      forgottenLengths.put(alias, lengthPublisher.getMaxLength(alias));
      storedForgottenLengths.tryWrite();
    }
  }

  private boolean isStoredOrPruned(Channel channel, Dependency dependency) {
    if (dependency.isLength()) {
      return dependency.sequence() <= channel.getFeedEnd(self);
    }
    return channel.getLog().findMessage(self, dependency.sequence(), dependency.tag()) != null
        || channel.getLog().hasPrunedOwnMessage(dependency);
  }

  /** Returns the key of {@link #unresolved} and of the bounds: the id in headers. */
  private ChannelId getAlias(ChannelId channel) {
    return context.getPrivacyPolicy().getAlias(channel);
  }

  void flush() {
    hasUnwrittenEntry = false;
    limitDependencies();
    storedValue.flush();
    storedTickCounts.flush();
    storedRevealedLengths.flush();
    storedForgottenLengths.flush();
  }

  /** Fills {@code lengths} from the state, and returns the value that stores them. */
  private static StoredValue loadLengths(
      NodeContext context, String key, Map<ChannelId, Long> lengths) {
    StoredValue value = new StoredValue(context, key, writer -> writeLengths(writer, lengths));
    value.readEntries(reader -> lengths.put(ChannelId.readFrom(reader), reader.readVarint()));
    return value;
  }

  private static void writeLengths(WireWriter writer, Map<ChannelId, Long> lengths) {
    lengths.forEach(
        (alias, length) -> {
          alias.writeTo(writer);
          writer.writeVarint(length);
        });
  }

  private void writeTo(WireWriter writer) {
    for (Map<Integer, Entry> entries : unresolved.values()) {
      groupByBound(entries)
          .forEach(
              (firstNewSequence, dependencies) -> {
                writer.writeList(dependencies, Dependency::writeTo);
                writer.writeVarint(firstNewSequence);
              });
    }
  }

  private void readChannel(WireReader reader) {
    List<Dependency> dependencies = reader.readList(MAX_UNRESOLVED_COUNT, Dependency::readFrom);
    SequenceBound bound = new SequenceBound();
    bound.firstNewSequence = reader.readVarint();
    for (Dependency dependency : dependencies) {
      addDependency(
          dependency, bound.firstNewSequence > 0 ? bound : getProcessBound(dependency.channel()));
    }
  }
}
