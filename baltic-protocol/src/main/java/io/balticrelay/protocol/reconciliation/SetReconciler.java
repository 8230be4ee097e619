package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ReconciledSet;
import io.balticrelay.protocol.channel.ReconciledSet.ExpectedItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a set with one peer's by range-based reconciliation, over a reliable, ordered lane.
 * Bytes and time follow the difference, times the logarithm of the set's size.
 *
 * <p>The <i>requester</i> opens with the hashes of equal parts of the key space. The ends then take
 * turns, and answer each part whose hash differs from their own:
 *
 * <pre>
 * the peer's part is empty          either end sends its items
 * the own part is large             either end sends the hashes of smaller parts
 * it has few, but large items       either end sends about one hash for each
 * the own part is small, requester  it sends its hash of the part
 * the own part is small, responder  it lists its items; the requester returns the others
 * </pre>
 *
 * Answers leave at once, and only the end of a turn waits for the peer. A turn without a range ends
 * the comparison. If the first two openings cross, the end with the higher weight responds, so a
 * returning device uploads hashes and no outdated items.
 *
 * <p>The opening hashes may include <i>expected</i> items, which a third member has offered. The
 * peer then lists only the parts in which it differs from that member, and the expected items of
 * the others are delivered as its own.
 */
public final class SetReconciler<T> {
  /** Small enough that a receiver can act on the first items of a long list. */
  private static final int STEP_BYTES = 6 * 1024;

  private static final int OPENING_PART_SIZE = 16;
  private static final int REFINED_PART_SIZE = 4;

  /** Almost no part of an opening exceeds this, so a set of moderate size needs one round trip. */
  private static final int MAX_LISTED_COUNT = 3 * OPENING_PART_SIZE;

  /** A larger list costs more than the further round trip that finds its differences. */
  private static final int MAX_LISTED_BYTES = 2048;

  private static final int MAX_PENDING_COUNT = 1 << 19;

  private final ReconciledSet<T> set;
  private final Peer<T> peer;
  private final Random random;
  private @Nullable Comparison requested;
  private @Nullable Comparison answered;
  private boolean hasBegun;

  /** The callbacks that wait for {@link #requested}, or a comparison that replaces it. */
  private final List<Runnable> coveredCallbacks = new ArrayList<>();

  /** The callbacks that wait for a comparison which is yet to be opened. */
  private final List<Runnable> queuedCallbacks = new ArrayList<>();

  /** The weight in this end's opening, if it had received none before. */
  private @Nullable Long firstWeight;

  /** The link, and the receiver of the results. */
  public interface Peer<T> {
    void sendStep(SetStep<T> step);

    /** Returns false to delay further steps. The caller then calls {@link #sendSteps} later. */
    boolean isWritable();

    /** Delivers items of the peer: all that the set lacks, and possibly some that it has. */
    void onItems(List<T> items);

    /** Reports that the peer has delivered every item that the set lacked. */
    void onCompared();

    /** Reports a peer that has asked for more than a comparison needs. */
    void onOverflow(String reason);
  }

  public SetReconciler(ReconciledSet<T> set, Peer<T> peer, Random random) {
    this.set = set;
    this.peer = peer;
    this.random = random;
  }

  /** Opens a comparison. Those that are running no longer report their completion. */
  public void startComparison() {
    prepareComparison();
    sendHashes(false);
  }

  /** Runs {@code callback} after a comparison that this end opens now, or after the running one. */
  void requestComparison(Runnable callback) {
    queuedCallbacks.add(callback);
    startAwaitedComparison();
  }

  private void startAwaitedComparison() {
    if (requested == null && !(queuedCallbacks.isEmpty() && coveredCallbacks.isEmpty())) {
      startComparison();
    }
  }

  /** Like {@link #startComparison}, but sends nothing before {@link #sendHashes}. */
  void prepareComparison() {
    if (answered != null) {
      answered.isSuperseded = true;
    }
    requested = new Comparison(random.nextInt(), hasBegun);
    coveredCallbacks.addAll(queuedCallbacks);
    queuedCallbacks.clear();
    if (!hasBegun) {
      firstWeight = set.getWeight();
    }
    hasBegun = true;
  }

  /** Sends the weight of a link's first comparison ahead of its hashes, unless those are sent. */
  void sendWeight() {
    if (requested != null && !requested.isRepeat && !requested.hasSentWeight) {
      requested.sendOpening(List.of());
    }
  }

  /**
   * Sends the opening hashes of the prepared comparison, unless the peer's has replaced it.
   *
   * @param isCoarse whether to send one hash, which costs a round trip more if the sets differ
   */
  void sendHashes(boolean isCoarse) {
    if (requested == null || requested.partBitCount >= 0) {
      return;
    }
    List<ExpectedItem<T>> expectedItems = set.listExpectedItems();
    int itemCount = isCoarse ? 0 : Math.max(countItems(KeyRange.ALL), expectedItems.size());
    SetStep.Range opening = hashParts(KeyRange.ALL, itemCount, OPENING_PART_SIZE);
    requested.partBitCount = opening.getPartBitCount();
    requested.expectedItems = expectedItems;
    for (ExpectedItem<T> expected : expectedItems) {
      int index = requested.getPartIndex(expected.key());
      opening.partHashes().set(index, opening.partHashes().get(index) + expected.hashDelta());
    }
    requested.sendOpening(List.of(opening));
  }

  /** Returns whether a comparison that this end has opened is running. */
  boolean isRequesting() {
    return requested != null;
  }

  public boolean isRunning() {
    return requested != null || (answered != null && !answered.isSuperseded);
  }

  public void onStep(SetStep<T> step) {
    Long peerWeight = step.weight();
    if (peerWeight != null) {
      Long ownWeight = step.isRepeat() ? null : firstWeight;
      if (ownWeight != null && ownWeight < peerWeight) {
        return;
      }
      if (ownWeight != null && ownWeight > peerWeight && requested != null && !requested.isRepeat) {
        requested = null;
      }
      answered = new Comparison(step.comparisonId(), step.isRepeat());
      hasBegun = true;
    }
    if (answered != null && answered.id == step.comparisonId()) {
      answered.onStep(step);
    } else if (requested != null && requested.id == step.comparisonId()) {
      requested.onStep(step);
    }
    sendSteps();
  }

  /** Sends the pending answers while the peer is writable. */
  public void sendSteps() {
    if (answered != null) {
      answered.sendSteps();
    }
    if (requested != null) {
      requested.sendSteps();
    }
    startAwaitedComparison();
  }

  private int countItems(KeyRange keys) {
    return set.summarizeItems(keys.fromKey(), keys.getToKey()).count();
  }

  private boolean exceedsListedBytes(KeyRange keys) {
    if (keys.prefixBitCount() == Long.SIZE) {
      return false;
    }
    int byteCount = 0;
    for (T item : set.getItems(keys.fromKey(), keys.getToKey())) {
      byteCount += set.getItemBytes(item);
    }
    return byteCount > MAX_LISTED_BYTES;
  }

  private long getHash(KeyRange keys) {
    return set.summarizeItems(keys.fromKey(), keys.getToKey()).hash();
  }

  private SetStep.Range hashParts(KeyRange keys, int itemCount, int partSize) {
    int maxBitCount = Math.min(SetStep.MAX_PART_BIT_COUNT, Long.SIZE - keys.prefixBitCount());
    int bitCount = 0;
    while (bitCount < maxBitCount && itemCount > partSize << bitCount) {
      bitCount++;
    }
    List<Long> hashes = new ArrayList<>(1 << bitCount);
    for (int index = 0; index < 1 << bitCount; index++) {
      hashes.add(getHash(keys.getPart(bitCount, index)));
    }
    return new SetStep.Range(keys, hashes);
  }

  /**
   * A range that this end has yet to answer.
   *
   * @param isCovered selects the items that the peer has there, or null if they are unknown
   */
  private record PendingRange<T>(KeyRange keys, @Nullable Predicate<T> isCovered) {}

  private final class Comparison {
    final int id;
    final boolean isRepeat;
    boolean isSuperseded;
    boolean hasSentWeight;

    /** The prefix length of the opening's parts, or -1 if this end has sent no opening hashes. */
    int partBitCount = -1;

    List<ExpectedItem<T>> expectedItems = List.of();

    private final BitSet differingParts = new BitSet(0);
    private final ArrayDeque<PendingRange<T>> pendingRanges = new ArrayDeque<>();
    private final ArrayDeque<T> unsentItems = new ArrayDeque<>();
    private int receivedEntryCount;
    private boolean hasReceivedRange;
    private boolean hasTurn;
    private boolean hasSentRange;

    Comparison(int id, boolean isRepeat) {
      this.isRepeat = isRepeat;
      this.id = id;
    }

    int getPartIndex(long key) {
      return partBitCount <= 0 ? 0 : (int) (key >>> (Long.SIZE - partBitCount));
    }

    void sendOpening(List<SetStep.Range> ranges) {
      Long weight = isRepeat ? (Long) set.getWeight() : firstWeight;
      SetStep<T> step =
          new SetStep<>(
              id, isRepeat, hasSentWeight ? null : weight, !ranges.isEmpty(), ranges, List.of());
      hasSentWeight = true;
      peer.sendStep(step);
    }

    void onStep(SetStep<T> step) {
      if (!step.ranges().isEmpty()) {
        hasReceivedRange = true;
        queueRanges(step);
      }
      if (isOpen() && !step.items().isEmpty()) {
        peer.onItems(step.items());
      }
      if (step.endsTurn()) {
        deliverMatchedItems();
        hasTurn = true;
        if (!hasReceivedRange) {
          finish();
        }
        hasReceivedRange = false;
      }
    }

    /** The peer's first turn has a range for each part of the opening that differs. */
    private void deliverMatchedItems() {
      List<T> items = new ArrayList<>();
      for (ExpectedItem<T> expected : expectedItems) {
        if (!differingParts.get(getPartIndex(expected.key()))) {
          items.add(expected.item());
        }
      }
      expectedItems = List.of();
      if (isOpen() && !items.isEmpty()) {
        peer.onItems(items);
      }
    }

    private void queueRanges(SetStep<T> step) {
      Predicate<T> isCovered = set.selectCoveredItems(step.items());
      receivedEntryCount += step.items().size();
      for (SetStep.Range range : step.ranges()) {
        differingParts.set(getPartIndex(range.keys().fromKey()));
        if (range.partHashes().isEmpty()) {
          pendingRanges.add(new PendingRange<>(range.keys(), isCovered));
        }
        for (int index = 0; index < range.partHashes().size(); index++) {
          KeyRange part = range.keys().getPart(range.getPartBitCount(), index);
          long peerHash = range.partHashes().get(index);
          if (peerHash != getHash(part)) {
            pendingRanges.add(new PendingRange<T>(part, peerHash == 0 ? item -> false : null));
          }
        }
      }
      // A correct peer splits or lists only ranges in which this end has an item.
      long limit =
          Math.min(MAX_PENDING_COUNT, (countItems(KeyRange.ALL) + 1L) * SetStep.MAX_ENTRY_COUNT);
      if (pendingRanges.size() + receivedEntryCount > limit) {
        close();
        peer.onOverflow("a comparison has more than " + limit + " unanswered entries");
      }
    }

    void sendSteps() {
      while (isOpen() && (hasTurn || hasBacklog()) && peer.isWritable()) {
        SetStep<T> step = createStep();
        hasSentRange |= !step.ranges().isEmpty();
        peer.sendStep(step);
        if (step.endsTurn()) {
          if (!hasSentRange) {
            finish();
          }
          hasTurn = false;
          hasSentRange = false;
        }
      }
      if (!hasBacklog()) {
        receivedEntryCount = 0;
      }
    }

    private boolean hasBacklog() {
      return !pendingRanges.isEmpty() || !unsentItems.isEmpty();
    }

    private SetStep<T> createStep() {
      List<SetStep.Range> ranges = new ArrayList<>();
      List<T> items = new ArrayList<>();
      int byteCount = 0;
      while (hasBacklog() && byteCount < STEP_BYTES && items.size() < SetStep.MAX_ENTRY_COUNT) {
        T item = unsentItems.poll();
        if (item != null) {
          items.add(item);
          byteCount += set.getItemBytes(item);
        } else {
          SetStep.Range range = answerRange(pendingRanges.remove());
          if (range != null) {
            ranges.add(range);
            byteCount += Long.BYTES * (1 + range.partHashes().size());
          }
        }
      }
      return new SetStep<>(id, isRepeat, null, hasTurn && !hasBacklog(), ranges, items);
    }

    /** Queues the items that answer {@code pending}, and returns the range that does, if any. */
    private SetStep.@Nullable Range answerRange(PendingRange<T> pending) {
      KeyRange keys = pending.keys();
      Predicate<T> isCovered = pending.isCovered();
      int itemCount = countItems(keys);
      boolean isLarge = itemCount > MAX_LISTED_COUNT && keys.prefixBitCount() < Long.SIZE;
      if (isCovered == null && !isLarge && itemCount > 1 && exceedsListedBytes(keys)) {
        return hashParts(keys, itemCount, 1);
      } else if (isCovered == null && (isLarge || this == requested)) {
        return hashParts(keys, itemCount, isLarge ? REFINED_PART_SIZE : MAX_LISTED_COUNT);
      }
      if (isLarge) {
        pendingRanges.addFirst(new PendingRange<>(keys.getPart(1, 1), isCovered));
        pendingRanges.addFirst(new PendingRange<>(keys.getPart(1, 0), isCovered));
        return null;
      }
      for (T item : set.getItems(keys.fromKey(), keys.getToKey())) {
        if (isCovered == null || !isCovered.test(item)) {
          unsentItems.add(item);
        }
      }
      return isCovered == null ? new SetStep.Range(keys, List.of()) : null;
    }

    private boolean isOpen() {
      return this == requested || this == answered;
    }

    private void close() {
      requested = this == requested ? null : requested;
      answered = this == answered ? null : answered;
    }

    private void finish() {
      if (isOpen()) {
        List<Runnable> callbacks = new ArrayList<>();
        if (this == requested) {
          callbacks.addAll(coveredCallbacks);
          coveredCallbacks.clear();
        }
        close();
        if (!isSuperseded) {
          peer.onCompared();
        }
        callbacks.forEach(Runnable::run);
      }
    }
  }
}
