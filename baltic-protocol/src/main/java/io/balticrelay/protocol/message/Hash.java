package io.balticrelay.protocol.message;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** A SHA-256 value, as four big-endian words. */
public record Hash(long word0, long word1, long word2, long word3) {
  public static final int BYTES = 32;

  /** The previous hash of a feed's first message. */
  public static final Hash ZERO = new Hash(0, 0, 0, 0);

  public static Hash readFrom(WireReader reader) {
    return new Hash(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  public void writeTo(WireWriter writer) {
    writer.writeLong(word0);
    writer.writeLong(word1);
    writer.writeLong(word2);
    writer.writeLong(word3);
  }

  /** Returns the first 4 bytes, as the index of store format 2 has them. */
  public int getShortHash() {
    return (int) (word0 >>> 32);
  }

  // The generated methods bootstrap method handles, which costs start-up time.
  @Override
  public boolean equals(Object other) {
    return other instanceof Hash hash
        && hash.word0 == word0
        && hash.word1 == word1
        && hash.word2 == word2
        && hash.word3 == word3;
  }

  @Override
  public int hashCode() {
    return getShortHash();
  }
}
