package io.balticrelay.node;

import java.nio.ByteBuffer;

/**
 * A delivered message.
 *
 * @param cursor the position after this message, from which a subscription can resume
 * @param sequence the position in the author's feed, from 1
 * @param payload the bytes between the buffer's position and limit; the reader owns the buffer
 */
public record Message(Cursor cursor, MessageId id, long sequence, ByteBuffer payload) {
  /**
   * Returns the position in this device's stream of the channel: from 1, stable across restarts.
   */
  public long offset() {
    return cursor.offset();
  }

  /** Returns a copy of the payload. */
  public byte[] copyPayload() {
    byte[] bytes = new byte[payload.remaining()];
    payload.duplicate().get(bytes);
    return bytes;
  }
}
