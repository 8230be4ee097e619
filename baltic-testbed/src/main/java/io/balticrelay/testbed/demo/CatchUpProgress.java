package io.balticrelay.testbed.demo;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Micros;
import java.util.BitSet;

/** Verifies the history as the returning phone's application receives it. Thread-safe. */
final class CatchUpProgress {
  private final ChannelMessages messages;
  private final BitSet verifiedIndexes = new BitSet();
  private int verifiedCount;
  private int wrongCount;
  private long completionMicros = Micros.NEVER;

  CatchUpProgress(ChannelMessages messages) {
    this.messages = messages;
  }

  /**
   * Counts a history message as verified if it has the expected bytes, author and sequence number,
   * is new, and follows its author's previous message.
   */
  synchronized void verifyMessage(
      long nowMicros, int author, long sequence, long postId, int size) {
    int index = messages.findIndex(postId);
    if (index >= messages.getHistoryCount()) {
      return;
    }
    if (index < 0
        || verifiedIndexes.get(index)
        || size != messages.getSize(index)
        || author != messages.getAuthor(index)
        || sequence != messages.getSequence(index)
        || (sequence > 1 && !verifiedIndexes.get(messages.getPreviousIndex(index)))) {
      wrongCount++;
      return;
    }
    verifiedIndexes.set(index);
    if (++verifiedCount == messages.getHistoryCount()) {
      completionMicros = nowMicros;
    }
  }

  synchronized int getVerifiedCount() {
    return verifiedCount;
  }

  synchronized int getWrongCount() {
    return wrongCount;
  }

  /** Returns the time of the last history message, or {@link Micros#NEVER} before it. */
  synchronized long getCompletionMicros() {
    return completionMicros;
  }
}
