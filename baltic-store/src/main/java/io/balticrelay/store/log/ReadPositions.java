package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.record.StoredMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The last message of each author that a scan of one log has passed. In a channel with many authors
 * that is usually in an earlier batch, and the index would need a page read for it. Thread-safe.
 */
public final class ReadPositions {
  private static final int MAX_AUTHOR_COUNT = 16_384;

  private final Map<MemberId, Position> positionsByAuthor = new HashMap<>();

  private record Position(long sequence, long offset) {}

  /** Returns whether the preceding sequence number is known to have a lower offset. */
  public synchronized boolean recordMessage(StoredMessage message) {
    if (positionsByAuthor.size() > MAX_AUTHOR_COUNT) {
      positionsByAuthor.clear();
    }
    Position previous =
        positionsByAuthor.put(message.author(), new Position(message.sequence(), message.offset()));
    return previous != null
        && previous.sequence + 1 == message.sequence()
        && previous.offset < message.offset();
  }
}
