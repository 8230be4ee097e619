package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** All 64-bit keys that share their first {@code prefixBitCount} bits with {@code fromKey}. */
public record KeyRange(long fromKey, int prefixBitCount) {
  static final KeyRange ALL = new KeyRange(0, 0);

  static KeyRange readFrom(WireReader reader) {
    int prefixBitCount = reader.readCount(Long.SIZE);
    long key = 0;
    for (int bitIndex = 0; bitIndex < prefixBitCount; bitIndex += Byte.SIZE) {
      key |= (long) reader.readByte() << (Long.SIZE - Byte.SIZE - bitIndex);
    }
    return new KeyRange(key & ~getSuffixMask(prefixBitCount), prefixBitCount);
  }

  void writeTo(WireWriter writer) {
    writer.writeVarint(prefixBitCount);
    for (int bitIndex = 0; bitIndex < prefixBitCount; bitIndex += Byte.SIZE) {
      writer.writeByte((int) (fromKey >>> (Long.SIZE - Byte.SIZE - bitIndex)));
    }
  }

  /** Returns the last key, inclusive. */
  long getToKey() {
    return fromKey | getSuffixMask(prefixBitCount);
  }

  /** Returns one of the equal parts that {@code bitCount} further prefix bits select. */
  KeyRange getPart(int bitCount, int index) {
    int partBitCount = prefixBitCount + bitCount;
    return new KeyRange(fromKey | ((long) index << (Long.SIZE - partBitCount)), partBitCount);
  }

  private static long getSuffixMask(int prefixBitCount) {
    return prefixBitCount == Long.SIZE ? 0 : -1L >>> prefixBitCount;
  }
}
