package io.balticrelay.node.internal.privacy;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The result of reading a stored payload.
 *
 * @param payload null if the application does not get the message
 * @param isPending whether a key or a roster change may still make the message readable, so that a
 *     stream must not pass it
 * @param isOverdue whether the wait for such a key or change has timed out, so that a stream passes
 *     the message only after telling its reader
 */
public record Plaintext(@Nullable ByteBuffer payload, boolean isPending, boolean isOverdue) {
  static final Plaintext PENDING = new Plaintext(null, true, false);
  static final Plaintext OVERDUE = new Plaintext(null, false, true);
  static final Plaintext INVALID = new Plaintext(null, false, false);

  static Plaintext fromBytes(byte @Nullable [] bytes) {
    return bytes == null ? INVALID : new Plaintext(ByteBuffer.wrap(bytes), false, false);
  }
}
