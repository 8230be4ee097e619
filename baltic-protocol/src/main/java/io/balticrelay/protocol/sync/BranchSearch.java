package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.message.FeedPosition;

/**
 * Finds where a peer's branch of a forked feed leaves the log, and then walks it to its head. The
 * search backs off from the end in growing steps, and bisects once some range has attached. It
 * follows one head, because consecutive spans must lie on one chain.
 */
final class BranchSearch {
  private static final int STEP_FACTOR = 8;

  final FeedPosition head;
  private long nextSequence;
  private long step = 1;
  private long attachedSequence;
  private long detachedSequence;

  BranchSearch(FeedPosition head, long storedSequence) {
    this.head = head;
    this.nextSequence = Math.min(storedSequence + 1, head.sequence());
  }

  FeedSpan getNextSpan(long maxMessageCount) {
    long last = Math.min(head.sequence(), nextSequence + maxMessageCount - 1);
    return new FeedSpan(head, nextSequence, last);
  }

  /**
   * Takes the outcome of a piece after which the log still lacks the head. Returns false if no span
   * is left to try, so that the head cannot be fetched from this peer.
   */
  boolean advanceSearch(Piece piece) {
    attachedSequence = Math.max(attachedSequence, piece.attachedSequence);
    if (piece.detachedSequence == 0 && piece.nextSequence <= head.sequence()) {
      nextSequence = piece.nextSequence;
      return true;
    }
    // A range that contains the common prefix may end on the sibling branch, even beyond the head.
    long bound = piece.detachedSequence > 0 ? piece.detachedSequence : head.sequence() + 1;
    detachedSequence =
        detachedSequence > attachedSequence ? Math.min(detachedSequence, bound) : bound;
    long lowest = attachedSequence == 0 ? 1 : (attachedSequence + detachedSequence + 1) / 2;
    nextSequence = Math.max(lowest, detachedSequence - step);
    step = Math.min(step * STEP_FACTOR, detachedSequence);
    return nextSequence > attachedSequence && nextSequence < detachedSequence;
  }
}
