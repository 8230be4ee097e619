package io.balticrelay.node.internal.stream;

import io.balticrelay.node.Subscription;
import io.balticrelay.node.internal.privacy.PrivateChannels;
import io.balticrelay.node.internal.privacy.PrivateReader;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.node.internal.state.IncompleteChannels;
import io.balticrelay.protocol.channel.DependencyCipher;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.delivery.ChannelStreams;
import io.balticrelay.protocol.delivery.StreamEntry;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The store's channel streams, as the input of the device stream. Thread-safe. */
public final class StoreStreams implements ChannelStreams {
  private final DiskStore store;
  private final FollowedChannels followedChannels;
  private final Releases releases;
  private final IncompleteChannels incompleteChannels;
  private final PrivateChannels privateChannels;
  private final Set<ChannelId> channelsAwaitingKey = ConcurrentHashMap.newKeySet();
  private final Set<ChannelId> channelsWithRecoveredMessages = ConcurrentHashMap.newKeySet();
  private final Map<ChannelId, StoredMessage> blockingMessages = new ConcurrentHashMap<>();
  private final Map<ChannelId, Long> versions = new ConcurrentHashMap<>();

  /** For each unchanged channel, the offset for which {@link #hasReadableFeed} was last false. */
  private final Map<ChannelId, Long> unreadableTailOffsets = new ConcurrentHashMap<>();

  /** The highest sequence number of each feed that a lookup has skipped as below a floor. */
  private final Map<FeedKey, Long> skippedSequences = new ConcurrentHashMap<>();

  private final ScannedMessages scannedMessages = new ScannedMessages();
  private volatile Map<ChannelId, String> stepNames = Map.of();

  /**
   * The followed channels whose logs have failed to open before this step. The merge gets no
   * message of them, and holds the messages that depend on one.
   */
  private volatile Set<ChannelId> unopenedChannels = Set.of();

  /** For each private channel, the bound of {@link #mayPrecedeAddition}. */
  private final Map<ChannelId, Long> lastOffsetsBeforeAddition = new HashMap<>();

  public StoreStreams(
      DiskStore store,
      FollowedChannels followedChannels,
      Releases releases,
      IncompleteChannels incompleteChannels,
      PrivateChannels privateChannels) {
    this.privateChannels = privateChannels;
    this.store = store;
    this.followedChannels = followedChannels;
    this.releases = releases;
    this.incompleteChannels = incompleteChannels;
  }

  /** Sets the followed channels of the next step, which an unfollow during it does not change. */
  void setStepNames(Map<ChannelId, String> names) {
    stepNames = names;
    Set<ChannelId> unopened = new HashSet<>();
    for (ChannelId channel : names.keySet()) {
      store.getReader(channel); // Tries to open the log.
      if (!store.isLogOpen(channel) && !store.isRebuilding(channel)) {
        unopened.add(channel);
      }
      if (unopened.contains(channel) != unopenedChannels.contains(channel)) {
        invalidateChannel(channel);
      }
    }
    unopenedChannels = unopened;
  }

  ScannedMessages getScannedMessages() {
    return scannedMessages;
  }

  Set<ChannelId> getStepChannels() {
    return stepNames.keySet();
  }

  Set<ChannelId> getUnopenedChannels() {
    return unopenedChannels;
  }

  void invalidateChannel(ChannelId channel) {
    incrementVersion(channel);
    unreadableTailOffsets.remove(channel);
  }

  private void incrementVersion(ChannelId channel) {
    if (followedChannels.findName(channel) != null) {
      versions.merge(channel, 1L, Long::sum);
    }
  }

  ReadErrorTimeout getReadErrorTimeout() {
    return store.getReadErrorTimeout();
  }

  boolean isFileSystemReadOnly() {
    return store.isFileSystemReadOnly();
  }

  ChannelReader getReader(ChannelId channel) {
    return store.getReader(channel);
  }

  /** Returns the last offset of each of {@code channels}. */
  Map<ChannelId, Long> getLastOffsets(Set<ChannelId> channels) {
    Map<ChannelId, Long> offsets = new HashMap<>();
    channels.forEach(channel -> offsets.put(channel, getLastOffset(channel)));
    return offsets;
  }

  /** Returns false if the log was replaced since it had {@code prefixHash} at {@code offset}. */
  boolean hasPrefix(ChannelId channel, long offset, int prefixHash) {
    // Each step repeats the check, and so does the first after the log has opened.
    return unopenedChannels.contains(channel) || getReader(channel).hasPrefix(offset, prefixHash);
  }

  @Override
  public long getVersion(ChannelId channel) {
    return versions.getOrDefault(channel, 0L);
  }

  @Override
  public long getFloorOffset(ChannelId channel) {
    return unopenedChannels.contains(channel) ? 0 : getReader(channel).getFloorOffset();
  }

  @Override
  public StreamEntry getFloorEntry(ChannelId channel) {
    long offset = getFloorOffset(channel);
    return StreamEntry.createGap(channel, offset, getReader(channel).getPrefixHash(offset));
  }

  @Override
  public boolean followsFloor(StreamEntry entry) {
    return !entry.hasWholeFrontier()
        && getReader(entry.channel()).followsFloor(entry.author(), entry.sequence());
  }

  @Override
  public boolean mayInterruptFeed(StreamEntry gap, MemberId author, long sequence) {
    ChannelReader reader = getReader(gap.channel());
    ChannelReader.IndexedMessage lostMessage = reader.findIndexedMessage(gap.offset());
    return !reader.isLeadingGap(gap.offset())
        && (lostMessage != null
            ? lostMessage.author().equals(author)
            : reader.hasFloorAbove(author, sequence));
  }

  @Override
  public Set<ChannelId> getIncompleteChannels() {
    Set<ChannelId> channels = incompleteChannels.getChannels();
    for (ChannelId channel : channelsAwaitingKey) {
      String name = followedChannels.findName(channel);
      StoredMessage blocking = blockingMessages.get(channel);
      if (name != null && blocking != null && !privateChannels.isExcluded(name, blocking)) {

        channels.add(channel);
      }
    }
    channels.removeIf(channel -> !isFetched(channel));
    channels.addAll(unopenedChannels);
    return channels;
  }

  @Override
  public boolean isCompleteFor(ChannelId channel, MemberId author, long afterOffset) {
    return isAwaitingKey(channel)
        && !unopenedChannels.contains(channel)
        && !incompleteChannels.getChannels().contains(channel)
        && findNextOffset(channel, author, afterOffset) == ABSENT;
  }

  private boolean isFetched(ChannelId channel) {
    String name = followedChannels.findName(channel);
    return name != null && followedChannels.getPriority(name) != FetchPriority.PAUSED;
  }

  @Override
  public long getLastOffset(ChannelId channel) {
    return unopenedChannels.contains(channel) ? 0 : getReader(channel).getMessageCount();
  }

  @Override
  public List<StreamEntry> readEntries(ChannelId channel, long afterOffset, int maxCount) {
    List<StreamEntry> entries = new ArrayList<>();
    String name = stepNames.get(channel);
    channelsAwaitingKey.remove(channel);
    if (unopenedChannels.contains(channel)) {
      return entries;
    }
    ChannelReader reader = getReader(channel);
    List<StoredMessage> messages = reader.read(afterOffset, maxCount, Subscription.MAX_BATCH_BYTES);
    if (messages.isEmpty() && reader.isGap(afterOffset + 1)) {
      entries.add(
          StreamEntry.createGap(channel, afterOffset + 1, reader.getPrefixHash(afterOffset + 1)));
    }
    scannedMessages.addMessages(channel, messages);
    Map<Long, List<ChannelReader.Repeat>> repeatsByOffset = reader.findRepeats(messages);
    Map<MemberId, Long> lastSequences = new HashMap<>();
    for (StoredMessage message : messages) {
      // Backfill waits for no key and no dependency, or it would delay readers that skip it.
      boolean isBackfill = message.arrival() == Arrival.BACKFILL;
      if (message.arrival() == Arrival.RECOVERED) {
        channelsWithRecoveredMessages.add(channel);
      }
      if (name != null && !isBackfill && privateChannels.isPending(name, message)) {
        channelsAwaitingKey.add(channel);
        blockingMessages.put(channel, message);
        incrementVersion(channel);
        break;
      }
      Post post = message.toPost();
      StreamEntry entry =
          StreamEntry.fromPost(
              channel,
              message.offset(),
              message.author(),
              message.sequence(),
              DependencyCipher.hasEncryptedChange(post.header())
                  ? post.withHeader(decryptHeader(message.author(), post.header()))
                  : post,
              message.prefixHash());
      // A cache's possible repeat has successors, which must follow its dependencies.
      if (isBackfill && !reader.hasDroppedTombstones()) {
        entries.add(entry.withDependencies(List.of(), true));
        continue;
      }
      List<Dependency> dependencies = entry.dependencies();
      List<ChannelReader.Repeat> repeats =
          repeatsByOffset.getOrDefault(message.offset(), List.of());
      if (!repeats.isEmpty()) {
        Set<Dependency> all = new LinkedHashSet<>(dependencies);
        for (ChannelReader.Repeat repeat : repeats) {
          MessageHeader repeatHeader = decryptHeader(message.author(), repeat.header());
          if (repeatHeader != null) {
            all.addAll(HeaderExtension.getDependencies(repeatHeader));
          }
          if (repeat.postOffset() > 0 && repeat.postOffset() < message.offset()) {
            all.add(new Dependency(channel, repeat.sequence(), repeat.tag()));
          }
        }
        dependencies = new ArrayList<>(all);
      }
      Long lastSequence = lastSequences.put(message.author(), message.sequence());
      // Only a message above a floor repeats them, or a release would not end the author's waits.
      boolean isAboveFloor =
          message.sequence() > 1
              && (lastSequence == null || lastSequence != message.sequence() - 1)
              && followsFloor(entry);
      MessageHeader header = isAboveFloor ? decryptHeader(message.author(), post.header()) : null;
      if (header != null) {
        dependencies = new ArrayList<>(dependencies);
        dependencies.addAll(HeaderExtension.getInheritedDependencies(header));
      }
      entries.add(
          entry.withDependencies(
              privateChannels.resolveAliases(entry.author(), dependencies),
              HeaderExtension.isFrontierComplete(header)));
    }
    PrivateReader privateReader = entries.isEmpty() ? null : findPrivateReader(channel);
    if (privateReader != null) {
      lastOffsetsBeforeAddition.merge(
          channel, privateReader.findLastOffsetBeforeAddition(messages), Math::max);
    }
    return entries;
  }

  /**
   * Returns whether the stream may have passed {@code entry}, a result of {@link #readEntries},
   * while this device was no member of its private channel.
   */
  boolean mayPrecedeAddition(StreamEntry entry) {
    return entry.offset() <= lastOffsetsBeforeAddition.getOrDefault(entry.channel(), 0L);
  }

  /**
   * Returns whether {@code entry}, a result of {@link #readEntries}, has {@link Arrival#RECOVERED}.
   */
  boolean isRecovered(StreamEntry entry) {
    ChannelReader.IndexedMessage message =
        channelsWithRecoveredMessages.contains(entry.channel())
            ? getReader(entry.channel()).findIndexedMessage(entry.offset())
            : null;
    return message != null && message.arrival() == Arrival.RECOVERED;
  }

  private @Nullable MessageHeader decryptHeader(MemberId author, @Nullable MessageHeader header) {
    return DependencyCipher.decryptHeader(privateChannels, author, header);
  }

  /** Returns the direct and the inherited dependencies of the header {@code encrypted}. */
  List<Dependency> getFrontier(MemberId author, MessageHeader encrypted) {
    MessageHeader header = Objects.requireNonNull(decryptHeader(author, encrypted));
    return privateChannels.resolveAliases(author, HeaderExtension.getAllDependencies(header));
  }

  @Override
  public @Nullable StreamEntry findPosition(ChannelId channel, long offset) {
    ChannelReader.IndexedMessage message = getReader(channel).findIndexedMessage(offset);
    return message == null
        ? null
        : new StreamEntry(
            channel,
            offset,
            message.author(),
            message.sequence(),
            0,
            0,
            List.of(),
            0,
            message.prefixHash());
  }

  @Override
  public boolean isAwaitingKey(ChannelId channel) {
    return channelsAwaitingKey.contains(channel);
  }

  /** Returns whether the message waits for a key as a non-member's, or in a paused channel. */
  @Override
  public boolean isUnreadable(ChannelId channel, long offset) {
    String name = followedChannels.findName(channel);
    StoredMessage blocking = blockingMessages.get(channel);
    return name != null
        && blocking != null
        && offset >= blocking.offset()
        && privateChannels.isPending(name, blocking)
        && (followedChannels.getPriority(name) == FetchPriority.PAUSED
            || getReader(channel).read(offset - 1, 1, Integer.MAX_VALUE).stream()
                .anyMatch(message -> privateChannels.isExcluded(name, message)));
  }

  @Override
  public boolean isAfterRemoval(ChannelId channel, long offset) {
    String name = stepNames.get(channel);
    return name != null
        && getReader(channel).read(offset - 1, 1, Integer.MAX_VALUE).stream()
            .anyMatch(
                message ->
                    privateChannels.isPending(name, message)
                        && privateChannels.isExcluded(name, message));
  }

  @Override
  public boolean isFormerMember(ChannelId channel) {
    PrivateReader reader = findPrivateReader(channel);
    return reader != null && reader.isFormerMember();
  }

  private @Nullable PrivateReader findPrivateReader(ChannelId channel) {
    String name = stepNames.get(channel);
    return name == null || unopenedChannels.contains(channel)
        ? null
        : privateChannels.findReader(name);
  }

  @Override
  public boolean hasReadableFeed(ChannelId channel, long afterOffset) {
    PrivateReader reader = findPrivateReader(channel);
    if (reader == null || unreadableTailOffsets.getOrDefault(channel, ABSENT) == afterOffset) {
      return false;
    }
    long version = getVersion(channel);
    for (MemberId author : reader.getListedDevices()) {
      long offset = findNextOffset(channel, author, afterOffset);
      if (offset != ABSENT
          && getReader(channel).read(offset - 1, 1, Integer.MAX_VALUE).stream()
              .anyMatch(
                  message -> !reader.openPost(author, message.toPost(), offset).isPending())) {
        return true;
      }
    }
    unreadableTailOffsets.put(channel, afterOffset);
    if (getVersion(channel) != version) {
      unreadableTailOffsets.remove(channel);
    }
    return false;
  }

  @Override
  public long findNextOffset(ChannelId channel, MemberId author, long afterOffset) {
    return unopenedChannels.contains(channel)
        ? afterOffset + 1
        : getReader(channel).findNextOffset(author, afterOffset);
  }

  @Override
  public List<Long> findDependency(MemberId author, Dependency dependency) {
    if (unopenedChannels.contains(dependency.channel())) {
      return List.of(ABSENT);
    }
    return findOffsets(author, dependency);
  }

  @Override
  public boolean isRepeat(MemberId author, Dependency dependency) {
    return getReader(dependency.channel())
        .isRepeat(author, dependency.sequence(), dependency.tag());
  }

  /**
   * Returns how far {@link #findDependency} has skipped {@code dependency} or its predecessors as
   * below a floor, or 0. Unlike a new lookup, it is unaffected by history that has arrived since.
   */
  long getSkippedSequence(MemberId author, Dependency dependency) {
    return Math.min(
        dependency.sequence(),
        skippedSequences.getOrDefault(new FeedKey(dependency.channel(), author), 0L));
  }

  private List<Long> findOffsets(MemberId author, Dependency dependency) {
    String name = followedChannels.findName(dependency.channel());
    // It precedes the search, since a channel becomes current after its messages are readable.
    boolean isCaughtUp = incompleteChannels.isCaughtUp(dependency.channel());
    ChannelReader reader = getReader(dependency.channel());
    // After the release of a length, a successor can have its sequence number.
    List<Long> offsets =
        dependency.isLength() && releases.findRelease(author, dependency) == Releases.NONE
            ? List.of(reader.findOffset(author, dependency.sequence()))
            : reader.findOffsets(author, dependency.sequence(), dependency.tag());
    long offset = offsets.get(0);
    if (offset > 0) {
      return offsets;
    } else if (offset == ChannelReader.REPEAT_OF_PRUNED) {
      return List.of(SKIPPED);
    }
    long awaitedSequence = dependency.sequence();
    if (offset == ChannelReader.BELOW_FLOOR) {
      List<FeedFloor> floors = reader.getFloors(author);
      if (floors.stream().noneMatch(dependency::isBelow)) {
        offset = ABSENT;
        awaitedSequence = 1 + floors.stream().mapToLong(FeedFloor::sequence).max().orElse(0);
      } else if (name != null
          && dependency.isBesideFloors(floors)
          && dependency.timestampMillis() >= followedChannels.getSinceMillis(name)
          // No peer announces a branch that is wholly pruned.
          && (!isCaughtUp
              || floors.stream().allMatch(floor -> floor.reason() == FeedFloor.Reason.EXCLUDED))) {
        offset = ABSENT;
      }
    }
    if (offset == ChannelReader.BELOW_FLOOR) {
      skippedSequences.merge(
          new FeedKey(dependency.channel(), author), dependency.sequence(), Math::max);
    }
    long releaseSequence =
        offset == ABSENT ? releases.findRelease(author, dependency) : Releases.NONE;
    if (releaseSequence == Releases.NONE) {
      return List.of(resolveAbsence(author, dependency, awaitedSequence, offset));
    }
    List<Long> predecessors = new ArrayList<>();
    predecessors.add(
        releaseSequence == 0
            ? NOT_AWAITED
            : resolveAbsence(
                author, dependency, releaseSequence, reader.findOffset(author, releaseSequence)));
    for (Dependency head : releases.findSurvivingHeads(author, dependency)) {
      for (long headOffset : reader.findOffsets(author, head.sequence(), head.tag())) {
        predecessors.add(resolveAbsence(author, dependency, head.sequence(), headOffset));
      }
    }
    return predecessors;
  }

  /** Converts the reader's {@code offset} of message {@code sequence} for the merger. */
  private long resolveAbsence(MemberId author, Dependency dependency, long sequence, long offset) {
    if (offset == ABSENT && isFetched(dependency.channel())) {
      releases.requestFloor(
          author, new Dependency(dependency.channel(), sequence, dependency.tag()));
      return ABSENT;
    }
    return offset > 0 ? offset : SKIPPED;
  }
}
