package io.balticrelay.protocol.identity;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** A device's identifier: the first 8 bytes of the SHA-256 hash of its public key. */
public record MemberId(long value) implements Comparable<MemberId> {
  /** Derives the identifier of a raw Ed25519 public key. */
  public static MemberId fromPublicKey(byte[] publicKey) {
    return new MemberId(Identifiers.hashToLong(publicKey));
  }

  /** Parses the 16 hexadecimal digits that {@link #toString} returns. */
  public static MemberId parse(String text) {
    return new MemberId(Identifiers.parseHex(text));
  }

  public static MemberId readFrom(WireReader reader) {
    return new MemberId(reader.readLong());
  }

  public void writeTo(WireWriter writer) {
    writer.writeLong(value);
  }

  @Override
  public int compareTo(MemberId other) {
    return Long.compare(value, other.value);
  }

  // The generated methods bootstrap method handles, which costs start-up time.
  @Override
  public boolean equals(Object other) {
    return other instanceof MemberId id && id.value == value;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value);
  }

  @Override
  public String toString() {
    return Identifiers.formatHex(value);
  }
}
