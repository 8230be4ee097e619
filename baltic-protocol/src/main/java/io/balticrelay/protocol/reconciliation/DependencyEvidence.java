package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.retention.FeedBounds;
import io.balticrelay.protocol.retention.FloorNegotiator;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/**
 * The missing messages that their author's headers in other channels name as saved. They are
 * evidence of a backlog even if no holder is linked. Only the author attests them, so its release
 * or its revocation ends that.
 */
final class DependencyEvidence {
  private static final String STATE_KEY = "dependency-evidence";

  /** With a number, the key of candidates that are newer than the value of {@link #STATE_KEY}. */
  private static final String DELTA_KEY_PREFIX = "dependency-delta-";

  private static final String FORGOTTEN_KEY = "forgotten-dependencies";
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** An author's further chains share one entry, so that it cannot displace the other authors. */
  private static final int MAX_AUTHOR_ENTRY_COUNT = 64;

  /** The longest delay of a further delta if no sync starts. A kill can lose that much. */
  private static final int DELTA_INTERVAL_MILLIS = 20;

  /** The time for which the dependency of a live message may be in flight. */
  private static final int LIVE_DELAY_MILLIS = 15_000;

  private static final int BACKLOG_DELAY_MILLIS = 1_000;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final FloorNegotiator floors;
  private final FeedBounds bounds;
  private final BiPredicate<MemberId, Dependency> isReleased;
  private final StateStore state;
  private final NavigableMap<Chain, Candidate> candidates = new TreeMap<>();
  private final NavigableMap<Chain, Dependency> dependencies = new TreeMap<>();

  /** For each chain, the highest live dependency above a candidate that is still missing. */
  private final Map<Chain, Candidate> nextCandidates = new LinkedHashMap<>();

  /** The evidence that an operator has erased. Later headers and statements may repeat it. */
  private final Map<MemberId, Dependency> forgotten = new LinkedHashMap<>();

  /** The candidates that no value has yet. */
  private final Map<Chain, Dependency> unwrittenCandidates = new LinkedHashMap<>();

  private final List<String> deltaKeys;
  private final Timer deltaTimer;
  private final ScanPacer scanPacer = new ScanPacer();
  private boolean isScanPostponed;
  private boolean isWriteDeferred;
  private boolean isDirty;
  private boolean isForgottenDirty;
  private boolean hasUnwrittenCandidate;
  private boolean hasWrittenCandidate;

  /** A dependency that becomes evidence at {@code dueMillis}, once no peer offers it. */
  private record Candidate(Dependency dependency, long dueMillis) {}

  /** Dependencies of {@code author} of which the highest follows all others. */
  private record Chain(MemberId author, long id) implements Comparable<Chain> {
    @Override
    public int compareTo(Chain other) {
      return author.equals(other.author)
          ? Long.compare(id, other.id)
          : author.compareTo(other.author);
    }
  }

  DependencyEvidence(
      Channel channel,
      MissingFeeds missingFeeds,
      FloorNegotiator floors,
      BiPredicate<MemberId, Dependency> isReleased) {
    this.channel = channel;
    this.context = channel.getContext();
    this.missingFeeds = missingFeeds;
    this.floors = floors;
    this.bounds = floors.getBounds();
    this.isReleased = isReleased;
    state = context.getStore().getChannelState(channel.getId());
    deltaTimer = context.createTimer(this::writeDelta);
    deltaKeys = new ArrayList<>(state.listKeys(DELTA_KEY_PREFIX));
    isDirty = !deltaKeys.isEmpty();
    readDependencies(STATE_KEY, this::addStoredDependency);
    deltaKeys.forEach(key -> readDependencies(key, this::addStoredDependency));
    readDependencies(FORGOTTEN_KEY, forgotten::put);
  }

  private void addStoredDependency(MemberId author, Dependency dependency) {
    dependencies.merge(
        selectChain(author, dependency.tag()), dependency, DependencyEvidence::mergeDependencies);
  }

  private void readDependencies(String stateKey, BiConsumer<MemberId, Dependency> output) {
    byte[] value = state.readValue(stateKey);
    ByteBuffer buffer = ByteBuffer.wrap(value == null ? new byte[0] : value);
    for (WireReader reader = new WireReader(buffer); reader.hasRemaining(); ) {
      output.accept(
          MemberId.readFrom(reader),
          Dependency.readFrom(reader).withTimestamp(reader.readVarint()));
    }
  }

  /** Takes a saved {@code dependency} of a verified message, which may be part of a backlog. */
  void addDependency(MemberId author, long chainId, Dependency dependency, boolean isFromBacklog) {
    Chain chain = selectChain(author, chainId);
    Candidate previous = candidates.get(chain);
    boolean isUseful =
        previous == null
            ? candidates.size() < MAX_ENTRY_COUNT
            : dependency.sequence() > previous.dependency().sequence()
                && (isFromBacklog || !isMissing(author, previous.dependency()));
    boolean isErased = isForgotten(author, dependency);
    if (isUseful && !isErased && isMissing(author, dependency)) {
      int delayMillis = isFromBacklog ? BACKLOG_DELAY_MILLIS : LIVE_DELAY_MILLIS;
      Dependency merged =
          previous != null && isMissing(author, previous.dependency())
              ? mergeDependencies(previous.dependency(), dependency)
              : dependency;
      putCandidate(chain, new Candidate(merged, context.getTimeMillis() + delayMillis));
    } else if (previous != null
        && dependency.timestampMillis() > previous.dependency().timestampMillis()
        && dependency.sequence() <= previous.dependency().sequence()
        && isMissing(author, dependency)) {
      putCandidate(
          chain,
          new Candidate(
              mergeDependencies(previous.dependency(), dependency), previous.dueMillis()));
    } else if (previous != null
        && !isErased
        && dependency.sequence()
            > nextCandidates.getOrDefault(chain, previous).dependency().sequence()
        && isMissing(author, dependency)) {
      Dependency lower = nextCandidates.getOrDefault(chain, previous).dependency();
      nextCandidates.put(
          chain,
          new Candidate(
              mergeDependencies(lower, dependency), context.getTimeMillis() + LIVE_DELAY_MILLIS));
      putCandidate(chain, previous); // Writes both.
    }
  }

  /** An author that has lost its feed reuses the sequence numbers, with later timestamps. */
  private boolean isForgotten(MemberId author, Dependency dependency) {
    Dependency erased = forgotten.get(author);
    return erased != null
        && dependency.sequence() <= erased.sequence()
        && (erased.timestampMillis() == 0
            || dependency.timestampMillis() <= erased.timestampMillis());
  }

  /** The present time stands in for the timestamp of a saved length or of a private post. */
  private void forgetDependency(MemberId author, Dependency dependency) {
    boolean isTimed = dependency.timestampMillis() > 0 && !dependency.isLength();
    long timestampMillis = isTimed ? 0 : MessageHeader.clampTimestamp(context.getWallTimeMillis());
    forgotten.merge(
        author,
        dependency.withTimestamp(Math.max(dependency.timestampMillis(), timestampMillis)),
        DependencyEvidence::mergeDependencies);
  }

  private Chain selectChain(MemberId author, long chainId) {
    Chain chain = new Chain(author, chainId);
    Chain first = new Chain(author, Long.MIN_VALUE);
    Chain last = new Chain(author, Long.MAX_VALUE);
    return candidates.containsKey(chain)
            || dependencies.containsKey(chain)
            || candidates.subMap(first, last).size() + dependencies.subMap(first, last).size()
                < MAX_AUTHOR_ENTRY_COUNT
        ? chain
        : last;
  }

  private void putCandidate(Chain chain, Candidate candidate) {
    candidates.put(chain, candidate);
    hasUnwrittenCandidate = true;
    Candidate next = nextCandidates.getOrDefault(chain, candidate);
    unwrittenCandidates.put(chain, mergeDependencies(candidate.dependency(), next.dependency()));
    deltaTimer.scheduleWithin(deltaKeys.isEmpty() ? 0 : DELTA_INTERVAL_MILLIS);
    if (!isWriteDeferred) {
      isWriteDeferred = true;
      // The sync that makes the naming header durable then covers the candidate too.
      context.getStore().writeBeforeSync(this::writeDeferredDelta);
    }
  }

  private void writeDeferredDelta() {
    isWriteDeferred = false;
    writeDelta();
  }

  /** The next scan replaces the deltas with the whole value. Each tick retries a failed write. */
  private void writeDelta() {
    if (unwrittenCandidates.isEmpty()) {
      return;
    }
    int index = deltaKeys.size();
    while (deltaKeys.contains(DELTA_KEY_PREFIX + index)) {
      index++;
    }
    if (tryWriteWithoutSync(DELTA_KEY_PREFIX + index, unwrittenCandidates)) {
      deltaKeys.add(DELTA_KEY_PREFIX + index);
      unwrittenCandidates.clear();
    }
  }

  /**
   * Returns the higher dependency, with the later timestamp. A saved length has none, and {@code
   * since} excludes no successor of a message that it includes.
   */
  private static Dependency mergeDependencies(Dependency left, Dependency right) {
    return (left.sequence() > right.sequence() ? left : right)
        .withTimestamp(Math.max(left.timestampMillis(), right.timestampMillis()));
  }

  /** With {@code isRequiredOnly}, omits the messages that {@code since} may turn out to exclude. */
  boolean hasMissingMessage(boolean isRequiredOnly) {
    return !dependencies.isEmpty()
        && channel.getRole() == Channel.Role.FOLLOWER
        && dependencies.entrySet().stream()
            .filter(
                entry ->
                    !(isRequiredOnly && bounds.isBeforeStart(entry.getValue().timestampMillis())))
            .anyMatch(entry -> isMissing(entry.getKey().author, entry.getValue()));
  }

  /** Only a floor excludes a message whose timestamp is absent or, in a saved length, a bound. */
  private boolean isMissing(MemberId author, Dependency dependency) {
    return (!bounds.isBeforeStart(dependency.timestampMillis())
            || dependency.timestampMillis() == 0
            || dependency.isLength())
        && channel.lacksMessage(author, dependency)
        && !isReleased.test(author, dependency)
        && !context.getOverlay().isRevoked(author);
  }

  /** Adds, for each author, the highest sequence number that is evidence and missing. */
  void collectMissingSequences(Map<MemberId, Long> sequences) {
    dependencies.forEach(
        (chain, dependency) -> sequences.merge(chain.author, dependency.sequence(), Math::max));
  }

  /** Erases the evidence of {@code author}, whose messages retention has ended. */
  void expireDependencies(MemberId author) {
    Map<Chain, Dependency> expired =
        dependencies.subMap(
            new Chain(author, Long.MIN_VALUE), true, new Chain(author, Long.MAX_VALUE), true);
    for (Dependency dependency : expired.values()) {
      if (forgotten.size() < MAX_ENTRY_COUNT) {
        forgetDependency(author, dependency);
      }
      isDirty = true;
      isForgottenDirty = true;
    }
    expired.clear();
  }

  void clearDependencies() {
    isDirty |= !dependencies.isEmpty();
    isForgottenDirty |= !dependencies.isEmpty();
    forgotten.entrySet().removeIf(entry -> !isMissing(entry.getKey(), entry.getValue()));
    if (forgotten.size() + dependencies.size() > MAX_ENTRY_COUNT) {
      forgotten.clear();
    }
    dependencies.forEach((chain, dependency) -> forgetDependency(chain.author, dependency));
    dependencies.clear();
    candidates.clear();
    nextCandidates.clear();
    writeState();
  }

  boolean hasPendingWork() {
    return !candidates.isEmpty() || !dependencies.isEmpty();
  }

  /**
   * Called once a second. During a large backlog, whose fetch withholds the claim anyway, most
   * ticks postpone the scan, and the deltas keep the new candidates.
   */
  void runMaintenance() {
    isScanPostponed = !scanPacer.tryScan(channel.isCaughtUp() ? 0 : missingFeeds.getFeeds().size());
    if (!isScanPostponed) {
      scanCandidates();
    } else if (hasUnwrittenCandidate) {
      writeDelta();
      context.requestSync();
    }
  }

  /** Must precede a claim. */
  void finishPostponedScan() {
    if (isScanPostponed) {
      isScanPostponed = false;
      // A scan only moves nextCandidates into candidates, and the second one resolves them.
      boolean hasNextCandidate = !nextCandidates.isEmpty();
      scanCandidates();
      if (hasNextCandidate) {
        scanCandidates();
      }
    }
  }

  private void scanCandidates() {
    isDirty |=
        dependencies
            .entrySet()
            .removeIf(entry -> !isMissing(entry.getKey().author, entry.getValue()));
    candidates.entrySet().removeIf(entry -> resolveCandidate(entry.getKey(), entry.getValue()));
    nextCandidates
        .entrySet()
        .removeIf(entry -> candidates.putIfAbsent(entry.getKey(), entry.getValue()) == null);
    dependencies.forEach(
        (chain, dependency) -> {
          if (!isOffered(chain.author, dependency)) {
            floors.requestFloor(chain.author, dependency.sequence());
          }
        });
    writeState();
  }

  /** Takes all missing candidates as evidence, since no message is in flight without a link. */
  void promoteCandidates() {
    if (candidates.isEmpty()) {
      return;
    }
    for (Map<Chain, Candidate> pending : List.of(candidates, nextCandidates)) {
      pending.forEach(
          (chain, candidate) -> {
            if (isMissing(chain.author, candidate.dependency())) {
              dependencies.merge(
                  chain, candidate.dependency(), DependencyEvidence::mergeDependencies);
            }
          });
      pending.clear();
    }
    isDirty = true;
    writeState();
  }

  /** Returns whether a missing message is about to become evidence, as one of a backlog is. */
  boolean hasDueCandidate() {
    long dueMillis = context.getTimeMillis() + BACKLOG_DELAY_MILLIS;
    return candidates.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().dueMillis() <= dueMillis
                    && isMissing(entry.getKey().author, entry.getValue().dependency()));
  }

  /** Returns whether {@code candidate} has become evidence or obsolete. */
  private boolean resolveCandidate(Chain chain, Candidate candidate) {
    MemberId author = chain.author;
    Dependency dependency = candidate.dependency();
    if (missingFeeds.isAwaited(author, dependency.sequence())) {
      return false;
    } else if (!isMissing(author, dependency)) {
      return true;
    } else if (context.getTimeMillis() < candidate.dueMillis()
        || isOffered(author, dependency)
        || dependencies.size() >= MAX_ENTRY_COUNT) {
      return false;
    }
    dependencies.merge(chain, dependency, DependencyEvidence::mergeDependencies);
    isDirty = true;
    return true;
  }

  private boolean isOffered(MemberId author, Dependency dependency) {
    MissingFeed feed = missingFeeds.findFeed(author);
    return feed != null && feed.getOfferedSequence() >= dependency.sequence();
  }

  private void writeState() {
    if (isForgottenDirty) {
      Map<Chain, Dependency> entries = new LinkedHashMap<>();
      forgotten.forEach((author, dependency) -> entries.put(new Chain(author, 0), dependency));
      isForgottenDirty = !tryWriteDependencies(FORGOTTEN_KEY, entries);
    }
    if (isDirty || (candidates.isEmpty() ? hasWrittenCandidate : hasUnwrittenCandidate)) {
      isDirty = !tryWriteDependencies(STATE_KEY, collectDependencies());
      hasWrittenCandidate = !candidates.isEmpty();
      hasUnwrittenCandidate = false;
    }
    if (!isDirty) {
      unwrittenCandidates.clear();
      while (!deltaKeys.isEmpty()
          && context.tryStoreOperation(
              () -> state.removeValue(deltaKeys.get(deltaKeys.size() - 1)))) {
        deltaKeys.remove(deltaKeys.size() - 1);
      }
    }
  }

  /** No message is in flight across a restart, so the next process takes candidates as evidence. */
  private Map<Chain, Dependency> collectDependencies() {
    Map<Chain, Dependency> entries = new LinkedHashMap<>(dependencies);
    for (Map<Chain, Candidate> pending : List.of(candidates, nextCandidates)) {
      pending.forEach(
          (chain, candidate) ->
              entries.merge(chain, candidate.dependency(), DependencyEvidence::mergeDependencies));
    }
    return entries;
  }

  private boolean tryWriteDependencies(String stateKey, Map<Chain, Dependency> entries) {
    boolean isWritten = tryWriteWithoutSync(stateKey, entries);
    context.requestSync();
    return isWritten;
  }

  private boolean tryWriteWithoutSync(String stateKey, Map<Chain, Dependency> entries) {
    byte[] value =
        WireWriter.encodeValue(
            writer ->
                entries.forEach(
                    (chain, dependency) -> {
                      chain.author.writeTo(writer);
                      dependency.writeTo(writer);
                      writer.writeVarint(dependency.timestampMillis());
                    }));
    return context.tryStoreOperation(() -> state.writeValue(stateKey, value));
  }
}
