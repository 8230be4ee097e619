package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayDeque;

/**
 * The missing messages that peers have lately announced as live. They are forwarded however they
 * arrive. Ages are measured on this device's monotonic clock, from the first announcement.
 */
final class FreshRanges {
  /** Eager peers get an older message from other members first. */
  static final int MAX_AGE_MILLIS = 5_000;

  /** A message whose span is evicted is announced instead of pushed. */
  private static final int MAX_SPAN_COUNT = 1_024;

  /** Oldest first. */
  private final ArrayDeque<Span> spans = new ArrayDeque<>(0);

  private record Span(FeedPosition head, long afterSequence, long announcedMillis) {
    boolean contains(MemberId author, long sequence) {
      return sequence > afterSequence
          && sequence <= head.sequence()
          && head.author().equals(author);
    }
  }

  /** Records the messages of a feed from {@code afterSequence}, exclusive, to {@code head}. */
  void addSpan(FeedPosition head, long afterSequence, long nowMillis) {
    if (head.sequence() > afterSequence) {
      spans.add(new Span(head, afterSequence, nowMillis));
      removeExpiredSpans(nowMillis);
    }
  }

  boolean isFresh(MemberId author, long sequence, long nowMillis) {
    removeExpiredSpans(nowMillis);
    for (Span span : spans) {
      if (span.contains(author, sequence)) {
        return true;
      }
    }
    return false;
  }

  private void removeExpiredSpans(long nowMillis) {
    while (spans.size() > MAX_SPAN_COUNT
        || (!spans.isEmpty() && nowMillis - spans.getFirst().announcedMillis() > MAX_AGE_MILLIS)) {
      spans.removeFirst();
    }
  }
}
