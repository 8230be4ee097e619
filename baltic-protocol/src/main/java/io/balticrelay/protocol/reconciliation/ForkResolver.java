package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.message.FeedPosition;

/**
 * Finds where a peer's branch of a forked feed leaves the log, and then follows it to its head. The
 * search moves back from the end in growing steps, and bisects once some range has attached. It
 * follows one head, because consecutive spans must lie on one chain.
 */
final class ForkResolver {
  private static final int STEP_FACTOR = 8;

  final FeedPosition head;
  private long nextSequence;
  private long step = 1;
  private long highestAttachedSequence;
  private long lowestDetachedSequence;

  /** The highest start of a span that a peer has refused as pruned, or 0. */
  private long highestPrunedSequence;

  ForkResolver(FeedPosition head, long storedSequence) {
    this.head = head;
    this.nextSequence = Math.min(storedSequence + 1, head.sequence());
  }

  long getNextSequence() {
    return nextSequence;
  }

  FeedSpan getNextSpan(long maxMessageCount) {
    return new FeedSpan(
        head, nextSequence, Math.min(head.sequence(), nextSequence + maxMessageCount - 1));
  }

  /**
   * Takes the outcome of a span after which the log still lacks the head.
   *
   * @param attachedSequence the start of the last range whose predecessor the log had, or 0
   * @param detachedSequence the start of the first range whose predecessor it lacked, or 0
   * @param resumeSequence where the branch continues if all ranges have attached
   * @param floorSequence the feed's highest floor, or 0. Peers may refuse a span from below it.
   * @return false if no span is left to try
   */
  boolean advanceSearch(
      long attachedSequence, long detachedSequence, long resumeSequence, long floorSequence) {
    highestAttachedSequence = Math.max(highestAttachedSequence, attachedSequence);
    if (detachedSequence == 0 && resumeSequence <= head.sequence()) {
      nextSequence = resumeSequence;
      return true;
    }
    // A range that contains the common prefix may end on the sibling branch, even beyond the head.
    long bound = detachedSequence > 0 ? detachedSequence : head.sequence() + 1;
    lowestDetachedSequence =
        lowestDetachedSequence > highestAttachedSequence
            ? Math.min(lowestDetachedSequence, bound)
            : bound;
    long midpoint =
        highestAttachedSequence == 0
            ? 1
            : (highestAttachedSequence + lowestDetachedSequence + 1) / 2;
    nextSequence = Math.max(midpoint, lowestDetachedSequence - step);
    for (long prunedSequence : new long[] {floorSequence, highestPrunedSequence}) {
      if (prunedSequence + 1 < lowestDetachedSequence) {
        nextSequence = Math.max(nextSequence, prunedSequence + 1);
      }
    }
    step = Math.min(step * STEP_FACTOR, lowestDetachedSequence);
    return nextSequence > highestAttachedSequence && nextSequence < lowestDetachedSequence;
  }

  /**
   * Takes a peer's refusal of the next span as pruned. Returns false unless the branch can still
   * leave the log between that span and the lowest detached one.
   */
  boolean skipPrunedSpan() {
    if (nextSequence + 1 >= lowestDetachedSequence) {
      return false;
    }
    highestPrunedSequence = nextSequence;
    nextSequence = (nextSequence + lowestDetachedSequence) / 2;
    return true;
  }
}
