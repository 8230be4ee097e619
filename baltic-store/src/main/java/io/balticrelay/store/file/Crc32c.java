package io.balticrelay.store.file;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC-32C: the platform's where it exists, which on Android is from API 34, or else by table. */
public final class Crc32c {
  private static final int REVERSED_POLYNOMIAL = 0x82F63B78;
  private static final boolean HAS_PLATFORM_CLASS = hasPlatformClass();

  private Crc32c() {}

  /**
   * Returns the checksum of the remaining bytes of {@code content}, whose position is unchanged.
   */
  public static int computeChecksum(ByteBuffer content) {
    return HAS_PLATFORM_CLASS
        ? Platform.computeChecksum(content)
        : Portable.computeChecksum(content.duplicate());
  }

  private static boolean hasPlatformClass() {
    try {
      Class.forName("java.util.zip.CRC32C");
      return true;
    } catch (ClassNotFoundException e) {
      return false;
    }
  }

  /** A separate class, so that it is linked only where the platform's exists. */
  private static final class Platform {
    static int computeChecksum(ByteBuffer content) {
      CRC32C checksum = new CRC32C();
      if (content.hasArray()) {
        checksum.update(
            content.array(), content.arrayOffset() + content.position(), content.remaining());
      } else {
        checksum.update(content.duplicate());
      }
      return (int) checksum.getValue();
    }
  }

  /** Processes four bytes in each step, with one table for each. */
  public static final class Portable {
    private static final int[] TABLES = new int[4 * 256];

    static {
      for (int index = 0; index < TABLES.length; index++) {
        int value = index < 256 ? index : TABLES[index - 256];
        for (int bit = 0; bit < Byte.SIZE; bit++) {
          value = (value >>> 1) ^ (-(value & 1) & REVERSED_POLYNOMIAL);
        }
        TABLES[index] = value;
      }
    }

    private Portable() {}

    public static int computeChecksum(ByteBuffer content) {
      int crc = -1;
      while (content.remaining() >= Integer.BYTES) {
        crc ^= Integer.reverseBytes(content.getInt());
        crc =
            TABLES[768 + (crc & 0xFF)]
                ^ TABLES[512 + ((crc >>> 8) & 0xFF)]
                ^ TABLES[256 + ((crc >>> 16) & 0xFF)]
                ^ TABLES[crc >>> 24];
      }
      while (content.hasRemaining()) {
        crc = (crc >>> 8) ^ TABLES[(crc ^ content.get()) & 0xFF];
      }
      return ~crc;
    }
  }
}
