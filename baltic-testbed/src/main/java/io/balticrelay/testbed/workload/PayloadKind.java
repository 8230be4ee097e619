package io.balticrelay.testbed.workload;

import java.nio.ByteBuffer;

/** The content of a workload's messages. A payload depends only on its post id and its size. */
public enum PayloadKind {
  /** Incompressible bytes. */
  RANDOM,
  /** JSON with ids, coordinates and words. */
  TEXT;

  public byte[] createPayload(long postId, int size) {
    return this == RANDOM
        ? Payloads.createPayload(postId, size)
        : TextPayload.createPayload(postId, size);
  }

  /** Compares the remaining bytes of {@code payload}, whose position is unchanged. */
  public boolean matchesPayload(long postId, ByteBuffer payload) {
    return this == RANDOM
        ? Payloads.matchesPayload(postId, payload)
        : payload.equals(ByteBuffer.wrap(createPayload(postId, payload.remaining())));
  }
}
