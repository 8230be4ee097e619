package io.balticrelay.node;

import io.balticrelay.node.internal.codec.ByteBuffers;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An own post that is durable on this device and is not yet saved.
 *
 * @param channel the name, or the id if the channel is no longer followed
 * @param timestampMillis the time of posting, or null if release 0.1.0 stored the post
 * @param holderCount the other members that have acknowledged it so far
 * @param isInHistory whether the history has it; false if the channel is no longer followed
 * @param payload a read-only view; empty in a private channel that is no longer followed
 */
public record StoredPost(
    String channel,
    MessageId id,
    @Nullable Long timestampMillis,
    int holderCount,
    boolean isInHistory,
    ByteBuffer payload) {
  /** Returns a copy of the payload. */
  public byte[] copyPayload() {
    return ByteBuffers.copyBytes(payload);
  }
}
