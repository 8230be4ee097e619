package io.balticrelay.protocol.delivery;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges channel streams into the device stream, which keeps each author's order across channels.
 *
 * <p>Invariant: every message up to a channel's scan offset is delivered, pruned, or in exactly one
 * {@link HeldRun}. A message is delivered after its dependencies, and after the earlier messages of
 * its feed that have lower sequence numbers. Only messages of the same author can hold it. Pruned
 * messages that were not delivered leave a gap in the output. A gap waits for nothing, so it is
 * repeated after the held messages of each feed that it interrupts.
 *
 * <p>A message above a floor has lost the dependencies of its predecessors. It waits until the
 * other channels are complete and none of its author's other messages can be delivered: those that
 * were posted after it depend on it, so they cannot.
 *
 * <p>A former member of a private channel holds its unreadable messages if readable ones follow. A
 * run that starts with one is <i>suspended</i>: it delays nothing until the member is added again.
 *
 * <p>The state grows with the feeds that have held messages, and not with the messages. Not
 * thread-safe.
 */
public final class StreamMerger {
  private static final int READ_BATCH_SIZE = 256;
  private static final int MAX_CACHED_FEED_COUNT = 16_384;

  /** The limit on buffered entries plus their dependencies. Reading again may double it. */
  private static final int MAX_BUFFER_WEIGHT = 32_768;

  /** Beyond this many runs of one feed, its further branches share one run. */
  private static final int MAX_FEED_RUN_COUNT = 16;

  private final ChannelStreams streams;
  private final Map<ChannelId, ScanPosition> scanPositions = new TreeMap<>();

  /** Each author's runs, oldest first. No list is empty. */
  private final Map<MemberId, List<HeldRun>> runsByAuthor = new LinkedHashMap<>();

  /** The authors whose held messages may have become deliverable. */
  private final Set<MemberId> pendingAuthors = new LinkedHashSet<>();

  /** An LRU cache of each feed's last delivered message, which is the usual dependency. */
  private final Map<Feed, Dependency> lastDelivered = new LinkedHashMap<>(16, 0.75f, true);

  private Set<ChannelId> channels = Set.of();
  private long bufferWeight;
  private long scannedCount;

  /** Whether the channels were scanned to their ends. Until then, slow lookups are deferred. */
  private boolean isScanComplete;

  private boolean hasDamage;

  /** The channels whose last scan has stopped at damage or at a missing key. */
  private final Set<ChannelId> stoppedChannels = new TreeSet<>();

  /** The incomplete channels before the current step's scan, which may have missed their ends. */
  private Set<ChannelId> incompleteChannels = Set.of();

  /** The gaps that must precede the next message of the output. */
  private final Map<ChannelId, StreamEntry> pendingGaps = new TreeMap<>();

  /** For each channel, the skipped pruned messages that the replay has not found delivered. */
  private final Map<ChannelId, Long> unreplayedCounts = new TreeMap<>();

  public StreamMerger(ChannelStreams streams) {
    this.streams = streams;
  }

  /** Restores the state that {@link #writeTo} wrote. */
  public static StreamMerger readFrom(WireReader reader, ChannelStreams streams) {
    StreamMerger merger = new StreamMerger(streams);
    for (long count = reader.readVarint(); count > 0; count--) {
      merger.scanPositions.put(
          ChannelId.readFrom(reader),
          new ScanPosition(reader.readVarint(), reader.readInt(), reader.readVarint()));
    }
    for (long count = reader.readVarint(); count > 0; count--) {
      merger.runsByAuthor.put(
          MemberId.readFrom(reader),
          new ArrayList<>(reader.readList(Integer.MAX_VALUE, HeldRun::readFrom)));
    }
    return merger;
  }

  /** Writes a checkpoint. */
  public void writeTo(WireWriter writer) {
    writer.writeVarint(scanPositions.size());
    scanPositions.forEach(
        (channel, position) -> {
          channel.writeTo(writer);
          writer.writeVarint(position.offset());
          writer.writeInt(position.prefixHash());
          writer.writeVarint(position.timestampMillis());
        });
    writer.writeVarint(runsByAuthor.size());
    runsByAuthor.forEach(
        (author, runs) -> {
          author.writeTo(writer);
          writer.writeList(runs, HeldRun::writeTo);
        });
  }

  /** Sets the followed channels. Held messages of the others stay held, and hold nothing. */
  public void setChannels(Set<ChannelId> channels) {
    this.channels = new LinkedHashSet<>(channels);
  }

  /** Returns the channels of which a message has been scanned, whether they are followed or not. */
  public Set<ChannelId> getScannedChannels() {
    return new HashSet<>(scanPositions.keySet());
  }

  public ScanPosition getScanPosition(ChannelId channel) {
    return scanPositions.getOrDefault(channel, ScanPosition.START);
  }

  /** Returns the number of messages that this instance has scanned. */
  public long getScannedCount() {
    return scannedCount;
  }

  /** Returns the number of held messages of each channel that has any. */
  public Map<ChannelId, Long> countHeldMessages() {
    Map<ChannelId, Long> counts = new TreeMap<>();
    runsByAuthor.forEach(
        (author, runs) -> {
          for (HeldRun run : runs) {
            if (!isSuspended(author, run)) {
              counts.merge(run.channel, run.messageCount, Long::sum);
            }
          }
        });
    return counts;
  }

  /**
   * Stops the messages that are held now from waiting for absent ones.
   *
   * @param author the author whose messages to release, or null for all
   */
  public void releaseMessages(@Nullable MemberId author) {
    runsByAuthor.forEach(
        (heldAuthor, runs) -> {
          if (author == null || author.equals(heldAuthor)) {
            runs.stream()
                .filter(run -> !isSuspended(heldAuthor, run))
                .forEach(run -> run.releasedOffset = run.lastOffset);
          }
        });
  }

  /** Merges until about {@code maxCount} messages are scanned or delivered, or nothing is left. */
  public Step mergeMessages(int maxCount) {
    List<StreamEntry> output = new ArrayList<>();
    long scanLimit = scannedCount + maxCount;
    isScanComplete = false;
    hasDamage = false;
    incompleteChannels = streams.getIncompleteChannels();
    while (output.size() < maxCount && scannedCount < scanLimit) {
      if (!pendingAuthors.isEmpty()) {
        MemberId author = pendingAuthors.iterator().next();
        pendingAuthors.remove(author);
        // Round robin, so that one author's backlog does not delay the other held authors.
        if (deliverHeldMessages(author, output)) {
          pendingAuthors.add(author);
        }
      } else if (scanNextBatch(output)) {
        isScanComplete = false;
      } else if (isScanComplete) {
        flushGaps(output);
        // The scan itself can complete a channel that waited for a key, and no event follows that.
        boolean isIdle =
            runsByAuthor.isEmpty()
                || streams.getIncompleteChannels().containsAll(incompleteChannels);
        return new Step(output, isIdle, hasDamage);
      } else {
        isScanComplete = true;
        pendingAuthors.addAll(runsByAuthor.keySet());
      }
    }
    // The next step scans first, so that a released backlog does not delay new messages.
    pendingAuthors.clear();
    flushGaps(output);
    return new Step(output, false, hasDamage);
  }

  /**
   * Repeats a delivery that followed the checkpoint.
   *
   * @param maxOffset an offset of {@code channel} that the earlier process has scanned
   * @return false if the channel lacks a message up to {@code offset}
   */
  public boolean replayDelivery(
      ChannelId channel, long offset, MemberId author, boolean isGap, long maxOffset) {
    long skippedCount = streams.getFloorOffset(channel) - getScanOffset(channel);
    if (skippedCount > 0) {
      unreplayedCounts.merge(channel, skippedCount, Long::sum);
      skipPrunedMessages(channel);
    }
    if (offset <= streams.getFloorOffset(channel)) {
      replayPrunedDelivery(channel, offset, author, isGap);
      return true;
    }
    while (getScanOffset(channel) < offset) {
      List<StreamEntry> entries =
          scanChannel(channel, (int) Math.min(READ_BATCH_SIZE, maxOffset - getScanOffset(channel)));
      if (entries.isEmpty()) {
        // The message is damaged, and an unfollowed channel would never repair it.
        StreamEntry position = streams.findPosition(channel, getScanOffset(channel) + 1);
        if (position == null) {
          return false;
        }
        scanPositions.put(channel, new ScanPosition(position.offset(), position.prefixHash(), 0));
        holdMessage(position, Integer.MAX_VALUE, false);
      } else if (entries.get(0).isGap()) {
        holdGap(entries.get(0));
      } else {
        // A mixed run could order its messages differently from the recorded deliveries.
        entries.forEach(entry -> holdMessage(entry, Integer.MAX_VALUE, true));
      }
    }
    HeldRun run = findRun(author, channel, offset);
    if (run != null) {
      removeFirstMessage(author, run, offset);
    }
    return true;
  }

  /**
   * Repeats a delivery without a read of its log.
   *
   * @return false unless {@code offset} is the next one to scan
   */
  public boolean replayNextDelivery(ChannelId channel, long offset, int prefixHash) {
    boolean isNext = offset == getScanOffset(channel) + 1;
    if (isNext) {
      scanPositions.put(channel, new ScanPosition(offset, prefixHash, 0));
    }
    return isNext;
  }

  /** Ends a replay. Returns the gaps that it has found, which no checkpoint would keep. */
  public List<StreamEntry> finishReplay() {
    List<StreamEntry> gaps = new ArrayList<>();
    flushGaps(gaps);
    unreplayedCounts.clear();
    // The scan of an unfollowed channel checks no keys, so each held message must be read again.
    runsByAuthor.values().forEach(runs -> runs.forEach(run -> run.buffer.clear()));
    bufferWeight = 0;
    return gaps;
  }

  /** Pruned messages cannot be scanned, so only their number tells whether all were delivered. */
  private void replayPrunedDelivery(
      ChannelId channel, long offset, MemberId author, boolean isGap) {
    HeldRun run = findRun(author, channel, offset);
    if (run != null) {
      removeFirstMessage(author, run, offset);
      return;
    }
    long count = unreplayedCounts.getOrDefault(channel, 0L);
    // A recorded gap stands for all messages up to its offset.
    count = isGap ? Math.min(count - 1, streams.getFloorOffset(channel) - offset) : count - 1;
    unreplayedCounts.put(channel, count);
    if (count <= 0) {
      pendingGaps.remove(channel);
    }
  }

  /** Returns whether the scan offset has advanced. */
  private boolean skipPrunedMessages(ChannelId channel) {
    boolean isBelowFloor = getScanOffset(channel) < streams.getFloorOffset(channel);
    if (isBelowFloor) {
      StreamEntry gap = streams.getFloorEntry(channel);
      pendingGaps.put(channel, gap);
      scanPositions.put(channel, new ScanPosition(gap.offset(), gap.prefixHash(), 0));
    }
    return isBelowFloor;
  }

  private void flushGaps(List<StreamEntry> output) {
    if (!pendingGaps.isEmpty()) {
      output.addAll(pendingGaps.values());
      pendingGaps.clear();
    }
  }

  /** Scans the channel that is furthest back in time. Returns false if none has more to read. */
  private boolean scanNextBatch(List<StreamEntry> output) {
    for (ChannelId channel : channels) {
      // A held message may wait for the gap.
      isScanComplete &= !skipPrunedMessages(channel);
    }
    stoppedChannels.clear();
    List<ChannelId> candidates = new ArrayList<>(channels);
    candidates.removeIf(channel -> getScanOffset(channel) >= streams.getLastOffset(channel));
    candidates.sort(
        Comparator.comparingLong(channel -> getScanPosition(channel).timestampMillis()));
    for (ChannelId channel : candidates) {
      List<StreamEntry> entries = scanChannel(channel, READ_BATCH_SIZE);
      for (StreamEntry entry : entries) {
        if (entry.isGap()) {
          output.add(entry);
          holdGap(entry);
        } else if (!runsByAuthor.containsKey(entry.author())
            && followsLastDelivered(entry)
            && !isDetached(entry)) {
          deliverMessage(entry, output);
        } else {
          holdMessage(entry, MAX_FEED_RUN_COUNT, true);
          pendingAuthors.add(entry.author());
        }
      }
      if (!entries.isEmpty() || suspendMessages(channel)) {
        return true;
      }
      stoppedChannels.add(channel);
      hasDamage |= !streams.isAwaitingKey(channel);
    }
    return false;
  }

  /** Scans past unreadable messages of a former member. Returns whether there were any. */
  private boolean suspendMessages(ChannelId channel) {
    long startOffset = getScanOffset(channel);
    if (!streams.isFormerMember(channel) || !streams.hasReadableFeed(channel, startOffset)) {
      return false;
    }
    long endOffset = Math.min(startOffset + READ_BATCH_SIZE, streams.getLastOffset(channel));
    for (long offset = startOffset + 1; offset <= endOffset; offset++) {
      StreamEntry position =
          streams.isAfterRemoval(channel, offset) ? streams.findPosition(channel, offset) : null;
      if (position == null) {
        break;
      }
      scanPositions.put(
          channel,
          new ScanPosition(
              offset, position.prefixHash(), getScanPosition(channel).timestampMillis()));
      holdMessage(position, MAX_FEED_RUN_COUNT, false);
      scannedCount++;
    }
    return getScanOffset(channel) > startOffset;
  }

  /** A suspended run also suspends the later runs of its feed, which may depend on it. */
  private boolean isSuspended(MemberId author, HeldRun run) {
    return streams.isFormerMember(run.channel)
        && getRuns(author).stream()
            .anyMatch(
                other ->
                    other.channel.equals(run.channel)
                        && other.lastOffset <= run.lastOffset
                        && startsAfterRemoval(author, other));
  }

  private boolean startsAfterRemoval(MemberId author, HeldRun run) {
    if (!run.buffer.isEmpty()) {
      return false;
    }
    long version = streams.getVersion(run.channel);
    if (run.removalCheck == null || run.removalCheck.version() != version) {
      long offset = streams.findNextOffset(run.channel, author, run.afterOffset);
      run.removalCheck =
          new HeldRun.RemovalCheck(
              version,
              run.containsOffset(run.channel, offset)
                  && streams.isAfterRemoval(run.channel, offset));
    }
    return run.removalCheck.isAfterRemoval();
  }

  private long getScanOffset(ChannelId channel) {
    return getScanPosition(channel).offset();
  }

  private List<StreamEntry> scanChannel(ChannelId channel, int maxCount) {
    List<StreamEntry> entries = streams.readEntries(channel, getScanOffset(channel), maxCount);
    if (!entries.isEmpty()) {
      StreamEntry last = entries.get(entries.size() - 1);
      scanPositions.put(
          channel, new ScanPosition(last.offset(), last.prefixHash(), last.timestampMillis()));
      scannedCount += entries.size();
    }
    return entries;
  }

  private void deliverMessage(StreamEntry entry, List<StreamEntry> output) {
    flushGaps(output);
    output.add(entry);
    lastDelivered.put(
        new Feed(entry.channel(), entry.author()),
        new Dependency(entry.channel(), entry.sequence(), entry.tag()));
    BoundedCollections.evictEldest(lastDelivered, MAX_CACHED_FEED_COUNT);
  }

  /** Starts a run at each change of branch: in one queue, two forked feeds could deadlock. */
  private void holdMessage(StreamEntry entry, int maxFeedRunCount, boolean hasContent) {
    List<HeldRun> runs = runsByAuthor.computeIfAbsent(entry.author(), author -> new ArrayList<>(1));
    HeldRun run = null;
    int feedRunCount = 0;
    for (HeldRun candidate : runs) {
      if (candidate.channel.equals(entry.channel())) {
        feedRunCount++;
        run = candidate;
      }
    }
    if (run != null && run.isOpen && entry.sequence() != run.lastSequence + 1) {
      run.isOpen = feedRunCount >= maxFeedRunCount;
      run.isMixed |= run.isOpen;
    }
    if (run == null || !run.isOpen) {
      run = new HeldRun(entry.channel(), entry.offset() - 1);
      runs.add(run);
    }
    if (hasContent
        && run.buffer.size() == run.messageCount
        && (bufferWeight < MAX_BUFFER_WEIGHT || run.messageCount == 0)) {
      bufferEntry(run, entry);
    }
    run.lastOffset = entry.offset();
    run.lastSequence = entry.sequence();
    run.messageCount++;
  }

  /** Extends the runs that {@code gap} interrupts to its offset, so that they end with it. */
  private void holdGap(StreamEntry gap) {
    runsByAuthor.forEach(
        (author, runs) -> {
          for (HeldRun run : runs) {
            if (run.isOpen
                && run.channel.equals(gap.channel())
                && streams.mayInterruptFeed(gap, author, run.lastSequence)) {
              run.lastOffset = gap.offset();
              // At the limit, an open run would take the message after the gap.
              run.isOpen = runs.size() < MAX_FEED_RUN_COUNT;
            }
          }
        });
  }

  /** Delivers up to one batch. Returns whether more messages may be deliverable. */
  private boolean deliverHeldMessages(MemberId author, List<StreamEntry> output) {
    for (int count = deliverOldestMessages(author, output); count < READ_BATCH_SIZE; count++) {
      HeldRun run = selectRun(author);
      if (run == null) {
        return false;
      }
      StreamEntry entry = run.buffer.getFirst();
      removeFirstMessage(author, run, entry.offset());
      deliverMessage(entry, output);
    }
    return true;
  }

  /**
   * Delivers up to one batch while the author's oldest held message is deliverable, as it is in a
   * backlog, and returns their number. Unlike {@link #selectRun}, it checks one run for a message.
   */
  private int deliverOldestMessages(MemberId author, List<StreamEntry> output) {
    List<HeldRun> runs = fillBuffers(author);
    PriorityQueue<HeldRun> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(run -> run.buffer.getFirst().timestampMillis()));
    Set<ChannelId> runChannels = new HashSet<>();
    for (HeldRun run : runs) {
      if (run.buffer.isEmpty() || !runChannels.add(run.channel)) {
        return 0;
      }
      queue.add(run);
    }

    int count = 0;
    while (count < READ_BATCH_SIZE && !queue.isEmpty()) {
      HeldRun run = queue.remove();
      StreamEntry entry = run.buffer.getFirst();
      if (checkDependencies(author, run) != DependencyState.DELIVERED || isDetached(entry)) {
        break;
      }
      removeFirstMessage(author, run, entry.offset());
      deliverMessage(entry, output);
      count++;
      if (entry.offset() < run.lastOffset && fillBuffer(author, run) && !run.buffer.isEmpty()) {
        queue.add(run);
      }
    }
    return count;
  }

  /** Returns the author's runs in followed channels, with their first messages if readable. */
  private List<HeldRun> fillBuffers(MemberId author) {
    List<HeldRun> runs = new ArrayList<>(getRuns(author));
    runs.removeIf(
        run ->
            !channels.contains(run.channel)
                || isSuspended(author, run)
                || !fillBuffer(author, run));
    return runs;
  }

  /**
   * Returns the run whose first message is the oldest deliverable one, or null. If all runs wait
   * only for one another, which no arrival can resolve, one breaks the cycle: the oldest that
   * follows a floor, or else the oldest that waits only for a presumed predecessor, which may be on
   * another branch, or else the result of {@link #selectWaitingRun}.
   */
  private @Nullable HeldRun selectRun(MemberId author) {
    boolean isCycle = isScanComplete;
    List<HeldRun> runs = fillBuffers(author);
    Set<ChannelId> readyChannels = new HashSet<>();
    HeldRun oldestReady = null;
    HeldRun oldestDetached = null;
    HeldRun oldestSuccessor = null;
    List<HeldRun> waitingRuns = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      HeldRun run = runs.get(index);
      if (run.buffer.isEmpty()) {
        hasDamage |= !streams.isAwaitingKey(run.channel);
        isCycle = false;
        continue;
      }
      DependencyState state = checkDependencies(author, run);
      boolean hasPredecessor = hasHeldPredecessor(run, runs.subList(0, index));
      if (state == DependencyState.AWAITED) {
        isCycle = false;
      } else if (state == DependencyState.DELIVERED && hasPredecessor) {
        oldestSuccessor = selectOlder(oldestSuccessor, run);
      } else if (state == DependencyState.DELIVERED && isDetached(run.buffer.getFirst())) {
        oldestDetached = selectOlder(oldestDetached, run);
        isCycle &= isReleased(run) || areOtherChannelsComplete(run.channel, author);
      } else if (state == DependencyState.DELIVERED) {
        // Within a channel, an older run may have the original of a repeat that this one follows.
        oldestReady = readyChannels.add(run.channel) ? selectOlder(oldestReady, run) : oldestReady;
      } else if (!hasPredecessor) {
        waitingRuns.add(run);
      }
    }
    if (oldestReady != null || !isCycle) {
      return oldestReady;
    }
    if (oldestDetached != null) {
      return oldestDetached;
    }
    return oldestSuccessor != null ? oldestSuccessor : selectWaitingRun(author, waitingRuns);
  }

  /**
   * Returns the run that breaks a cycle of dependencies, or null if {@code runs} is empty.
   *
   * <p>A correct author creates one only by a retry that depends on successors of its original, if
   * the retry has the post's offset. That post then takes the original's position. If it follows
   * other held messages, a message of another channel stops waiting for the original's branch.
   */
  private @Nullable HeldRun selectWaitingRun(MemberId author, List<HeldRun> runs) {
    HeldRun oldest = null;
    HeldRun oldestBeyondBranch = null;
    for (HeldRun run : runs) {
      oldest = selectOlder(oldest, run);
      HeldRun awaited = findRun(author, run.getAwaitedDependency().channel(), run.awaitedOffset);
      if (awaited == null) {
        continue;
      }
      boolean isAwaitingRepeat = isAwaitingRepeat(author, run);
      if (isAwaitingRepeat
          && runs.contains(awaited)
          && awaited.buffer.getFirst().offset() == run.awaitedOffset) {
        return awaited;
      }
      if (!awaited.channel.equals(run.channel)
          && (isAwaitingRepeat
              || (isAwaitingRepeat(author, awaited)
                  && awaited.getAwaitedDependency().channel().equals(awaited.channel)))) {
        oldestBeyondBranch = selectOlder(oldestBeyondBranch, run);
      }
    }
    return oldestBeyondBranch != null ? oldestBeyondBranch : oldest;
  }

  /** Returns whether the first message of {@code run} waits for the post of a repeat. */
  private boolean isAwaitingRepeat(MemberId author, HeldRun run) {
    return run.lookup != null
        && run.lookup.offsets().indexOf(run.awaitedOffset) == run.lookup.offsets().size() - 1
        && streams.isRepeat(author, run.getAwaitedDependency());
  }

  /** Returns whether dependencies that {@code entry} inherits from its predecessors are unknown. */
  private boolean isDetached(StreamEntry entry) {
    if (entry.sequence() == 1 || channels.size() == 1) {
      return false;
    }
    Dependency last = lastDelivered.get(new Feed(entry.channel(), entry.author()));
    return (last == null || last.sequence() != entry.sequence() - 1) && streams.followsFloor(entry);
  }

  private boolean areOtherChannelsComplete(ChannelId channel, MemberId author) {
    for (ChannelId other : stoppedChannels) {
      if (!other.equals(channel)
          && !streams.isAwaitingKey(other)
          && hasUnscannedMessage(other, author, Long.MAX_VALUE)) {
        return false;
      }
    }
    return Stream.concat(incompleteChannels.stream(), streams.getIncompleteChannels().stream())
        .allMatch(
            other ->
                other.equals(channel)
                    || streams.isCompleteFor(other, author, getScanOffset(other)));
  }

  private static boolean isReleased(HeldRun run) {
    return run.buffer.getFirst().offset() <= run.releasedOffset;
  }

  private static HeldRun selectOlder(@Nullable HeldRun first, HeldRun second) {
    return first != null
            && first.buffer.getFirst().timestampMillis()
                <= second.buffer.getFirst().timestampMillis()
        ? first
        : second;
  }

  private static boolean hasHeldPredecessor(HeldRun run, List<HeldRun> olderRuns) {
    long sequence = run.buffer.getFirst().sequence();
    for (HeldRun older : olderRuns) {
      if (older.channel.equals(run.channel)
          && (older.isMixed
              || older.buffer.isEmpty()
              || older.buffer.getFirst().sequence() < sequence)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the state of the first undelivered dependency of the run's first message. A dependency
   * that an earlier call has passed is checked again before the delivery if its channel has
   * changed, since it may have been paused or unfollowed then.
   */
  private DependencyState checkDependencies(MemberId author, HeldRun run) {
    List<Dependency> dependencies = run.buffer.getFirst().dependencies();
    if (run.dependencyIndex > 0) {
      DependencyState state = checkRemainingDependencies(author, run);
      if (state != DependencyState.DELIVERED || run.versionHash == hashVersions(dependencies)) {
        return state;
      }
      run.dependencyIndex = 0;
    }
    run.versionHash = hashVersions(dependencies);
    return checkRemainingDependencies(author, run);
  }

  private long hashVersions(List<Dependency> dependencies) {
    long hash = 1;
    for (Dependency dependency : dependencies) {
      ChannelId channel = dependency.channel();
      hash =
          Identifiers.mixBits(
              hash + (channels.contains(channel) ? streams.getVersion(channel) : -2));
    }
    return hash;
  }

  private DependencyState checkRemainingDependencies(MemberId author, HeldRun run) {
    List<Dependency> dependencies = run.buffer.getFirst().dependencies();
    for (; run.dependencyIndex < dependencies.size(); run.dependencyIndex++) {
      DependencyState state = checkDependency(author, run, dependencies.get(run.dependencyIndex));
      if (state != DependencyState.DELIVERED) {
        return state;
      }
      run.lookup = null;
    }
    return DependencyState.DELIVERED;
  }

  private DependencyState checkDependency(MemberId author, HeldRun run, Dependency dependency) {
    ChannelId channel = dependency.channel();
    if (isTriviallySatisfied(author, dependency)) {
      return DependencyState.DELIVERED;
    }
    Dependency last = lastDelivered.get(new Feed(channel, author));
    if (!isScanComplete && last != null && last.sequence() < dependency.sequence()) {
      return DependencyState.AWAITED;
    }
    long version = streams.getVersion(channel);
    if (run.lookup == null || run.lookup.version() != version) {
      run.lookup = new HeldRun.Lookup(version, streams.findDependency(author, dependency));
    }
    for (long offset : run.lookup.offsets()) {
      run.awaitedOffset = offset;
      DependencyState state = checkOffset(author, run, dependency, offset);
      if (state != DependencyState.DELIVERED) {
        return state;
      }
    }
    return DependencyState.DELIVERED;
  }

  private DependencyState checkOffset(
      MemberId author, HeldRun run, Dependency dependency, long offset) {
    ChannelId channel = dependency.channel();
    if (offset == ChannelStreams.SKIPPED
        || (offset == ChannelStreams.ABSENT && isReleased(run))
        || (offset > getScanOffset(channel) && streams.isUnreadable(channel, offset))) {
      return checkPredecessors(author, run, dependency);
    }
    if (offset == ChannelStreams.ABSENT || offset > getScanOffset(channel)) {
      return DependencyState.AWAITED;
    }
    HeldRun containingRun = findRun(author, channel, offset);
    if (containingRun != null && isSuspended(author, containingRun)) {
      return checkPredecessors(author, run, dependency);
    }
    return containingRun == null ? DependencyState.DELIVERED : DependencyState.HELD;
  }

  /** Returns the state of the messages that precede a skipped {@code dependency} in its feed. */
  private DependencyState checkPredecessors(
      MemberId author, HeldRun waiting, Dependency dependency) {
    ChannelId channel = dependency.channel();
    // A floor and its gap may have become durable between the scan and the lookup.
    if (!isScanComplete
        || (stoppedChannels.contains(channel)
            ? hasUnscannedMessage(channel, author, dependency.sequence())
            : getScanOffset(channel) < streams.getLastOffset(channel))) {
      return DependencyState.AWAITED;
    }
    for (HeldRun run : getRuns(author)) {
      if (run != waiting
          && run.channel.equals(dependency.channel())
          && !isSuspended(author, run)
          && (run.buffer.isEmpty() || run.buffer.getFirst().sequence() < dependency.sequence())) {
        return DependencyState.HELD;
      }
    }
    return DependencyState.DELIVERED;
  }

  /**
   * Returns whether the next message of {@code author} is readable and below {@code endSequence}.
   */
  private boolean hasUnscannedMessage(ChannelId channel, MemberId author, long endSequence) {
    long offset = streams.findNextOffset(channel, author, getScanOffset(channel));
    if (offset == ChannelStreams.ABSENT || streams.isUnreadable(channel, offset)) {
      return false;
    }
    StreamEntry position = streams.findPosition(channel, offset);
    return position == null || position.sequence() < endSequence;
  }

  private boolean followsLastDelivered(StreamEntry entry) {
    for (Dependency dependency : entry.dependencies()) {
      if (!isTriviallySatisfied(entry.author(), dependency)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code dependency} is known to be satisfied without a lookup. */
  private boolean isTriviallySatisfied(MemberId author, Dependency dependency) {
    Dependency last = lastDelivered.get(new Feed(dependency.channel(), author));
    return (last != null
            && last.tag() == dependency.tag()
            && last.sequence() >= dependency.sequence())
        || !channels.contains(dependency.channel());
  }

  private List<HeldRun> getRuns(MemberId author) {
    return runsByAuthor.getOrDefault(author, List.of());
  }

  private @Nullable HeldRun findRun(MemberId author, ChannelId channel, long offset) {
    for (HeldRun run : getRuns(author)) {
      if (run.containsOffset(channel, offset)) {
        return run;
      }
    }
    return null;
  }

  /**
   * Reads the run's first messages if its buffer is empty. It stays empty if the first is damaged.
   *
   * @return false if the rest of the run was pruned or is lost, which removes it
   */
  private boolean fillBuffer(MemberId author, HeldRun run) {
    long previousOffset = -1;
    while (run.buffer.isEmpty()
        && previousOffset < run.afterOffset
        && run.afterOffset < run.lastOffset) {
      previousOffset = run.afterOffset;
      readFirstMessages(author, run);
    }
    return run.afterOffset < run.lastOffset;
  }

  /** Buffers the first messages of {@code run}, or removes one or more that have become a gap. */
  private void readFirstMessages(MemberId author, HeldRun run) {
    long offset = streams.findNextOffset(run.channel, author, run.afterOffset);
    if (offset == ChannelStreams.ABSENT || offset > run.lastOffset) {
      if (run.lastOffset <= streams.getFloorOffset(run.channel)) {
        pendingGaps.put(run.channel, streams.getFloorEntry(run.channel));
        removeFirstMessage(author, run, run.lastOffset);
        return;
      }
      offset = run.lastOffset; // The gap of holdGap.
    }
    long span = run.lastOffset - offset + 1;
    boolean isDense = offset == run.afterOffset + 1 && bufferWeight < 2 * MAX_BUFFER_WEIGHT;
    int maxCount = isDense ? (int) Math.min(span, READ_BATCH_SIZE) : 1;
    for (StreamEntry entry : streams.readEntries(run.channel, offset - 1, maxCount)) {
      if (entry.isGap()) {
        // With its author, a replay of the gap removes the message from the run too.
        pendingGaps.put(
            run.channel,
            new StreamEntry(
                run.channel,
                offset,
                author,
                0,
                0,
                0,
                List.of(),
                StreamEntry.GAP,
                entry.prefixHash()));
        removeFirstMessage(author, run, offset);
      } else if (entry.author().equals(author)) {
        bufferEntry(run, entry);
      }
    }
    if (!run.buffer.isEmpty() && run.afterOffset < streams.getFloorOffset(run.channel)) {
      long remainingCount = run.lastSequence - run.buffer.getFirst().sequence() + 1;
      if (run.isMixed || remainingCount < run.messageCount) {
        pendingGaps.put(run.channel, streams.getFloorEntry(run.channel));
        run.messageCount = run.isMixed ? run.messageCount : remainingCount;
      }
    }
  }

  private void bufferEntry(HeldRun run, StreamEntry entry) {
    run.buffer.add(entry);
    bufferWeight += 1 + entry.dependencies().size();
  }

  private void removeFirstMessage(MemberId author, HeldRun run, long offset) {
    if (!run.buffer.isEmpty()) {
      bufferWeight -= 1 + run.buffer.remove().dependencies().size();
    }
    run.afterOffset = offset;
    run.messageCount--;
    run.dependencyIndex = 0;
    run.lookup = null;
    run.removalCheck = null;
    if (offset == run.lastOffset) {
      getRuns(author).remove(run);
      runsByAuthor.remove(author, List.of());
    }
  }

  /**
   * The result of {@link #mergeMessages}.
   *
   * @param entries the next messages of the device stream
   * @param isIdle whether nothing more is deliverable until a channel changes
   * @param hasDamage whether a damaged message has stopped a channel or a run
   */
  public record Step(List<StreamEntry> entries, boolean isIdle, boolean hasDamage) {}

  /** The last scanned message of a channel. */
  public record ScanPosition(long offset, int prefixHash, long timestampMillis) {
    static final ScanPosition START = new ScanPosition(0, 0, 0);
  }

  private record Feed(ChannelId channel, MemberId author) {}

  private enum DependencyState {
    DELIVERED,
    HELD,
    AWAITED
  }
}
