package io.balticrelay.node;

import io.balticrelay.node.internal.codec.ByteBuffers;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A verified message.
 *
 * @param cursor the position after this message in the stream that delivered it. A history page
 *     gives the position in the channel's stream, or {@link Cursor#START} for a preview.
 * @param sequence the position in the author's feed, from 1
 * @param payload the bytes between the buffer's position and limit; the reader owns the buffer
 * @param offset the position in this device's stream of the channel: from 1, and stable across
 *     restarts; 0 for a preview
 * @param timestampMillis the author's signed wall clock, or null in a message of release 0.1.0
 * @param isAuthorRevoked whether the author was known to be revoked when the message was read
 * @param authorName the name that the authority has signed, or null if there is none or it has not
 *     arrived yet
 * @param isBackfill whether it has arrived after later messages of its author: after a lowered
 *     {@code since} or an addition to its private channel, or see {@link Subscription#setBackfill}
 */
public record Message(
    Cursor cursor,
    MessageId id,
    long sequence,
    ByteBuffer payload,
    String channel,
    long offset,
    @Nullable Long timestampMillis,
    boolean isAuthorRevoked,
    @Nullable String authorName,
    boolean isBackfill) {

  /** Returns whether the message is in no stream yet, because its predecessors have not arrived. */
  public boolean isPreview() {
    return offset == 0;
  }

  /** Returns a copy of the payload. */
  public byte[] copyPayload() {
    return ByteBuffers.copyBytes(payload);
  }
}
