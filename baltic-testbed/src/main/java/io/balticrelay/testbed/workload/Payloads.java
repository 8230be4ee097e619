package io.balticrelay.testbed.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Incompressible payloads, each a function of its post id and size alone. */
public final class Payloads {
  private static final long INCREMENT = 0x9E3779B97F4A7C15L;

  /** A bulk copy is faster than a buffer's single reads, which a node's JVM does not inline. */
  private static final ThreadLocal<long[]> WORD_BUFFERS =
      ThreadLocal.withInitial(() -> new long[512]);

  private Payloads() {}

  public static byte[] createPayload(long postId, int size) {
    ByteBuffer target = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    long state = mixBits(postId);
    while (target.remaining() >= Long.BYTES) {
      state += INCREMENT;
      target.putLong(mixBits(state));
    }
    for (long tail = mixBits(state + INCREMENT); target.hasRemaining(); tail >>>= Byte.SIZE) {
      target.put((byte) tail);
    }
    return target.array();
  }

  /** Compares the remaining bytes of {@code payload}, whose position is unchanged. */
  public static boolean matchesPayload(long postId, ByteBuffer payload) {
    ByteBuffer source = payload.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    long state = mixBits(postId);
    long difference = 0;
    long[] words = WORD_BUFFERS.get();
    while (source.remaining() >= Long.BYTES) {
      int wordCount = Math.min(words.length, source.remaining() / Long.BYTES);
      source.asLongBuffer().get(words, 0, wordCount);
      source.position(source.position() + wordCount * Long.BYTES);
      for (int index = 0; index < wordCount; index++) {
        state += INCREMENT;
        difference |= words[index] ^ mixBits(state);
      }
    }
    for (long tail = mixBits(state + INCREMENT); source.hasRemaining(); tail >>>= Byte.SIZE) {
      difference |= source.get() ^ (byte) tail;
    }
    return difference == 0;
  }

  /** The SplitMix64 output function. */
  static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
