package io.balticrelay.node.internal.codec;

import java.nio.ByteBuffer;

/** Copies buffers. */
public final class ByteBuffers {
  private ByteBuffers() {}

  /** Returns the remaining bytes of {@code payload}, without changing its position. */
  public static byte[] copyBytes(ByteBuffer payload) {
    byte[] bytes = new byte[payload.remaining()];
    payload.duplicate().get(bytes);
    return bytes;
  }
}
