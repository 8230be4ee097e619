package io.balticrelay.protocol.identity;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * The authority's signed statement that {@code member} gets no more links.
 *
 * @param id a random number that distinguishes two revocations of one member, or {@link #LEGACY_ID}
 */
@SuppressWarnings("ArrayRecordComponent") // Revocations are compared by member only.
public record Revocation(MemberId member, long id, byte[] authoritySignature) {
  /** The id of each revocation of version 1, whose signature covers only the member. */
  public static final long LEGACY_ID = 0;

  public static final int LEGACY_ENCODED_BYTES = Long.BYTES + Credential.SIGNATURE_BYTES;
  public static final int ENCODED_BYTES = LEGACY_ENCODED_BYTES + Long.BYTES;

  /** Creates a revocation of version 1. */
  public Revocation(MemberId member, byte[] authoritySignature) {
    this(member, LEGACY_ID, authoritySignature);
  }

  /** Reads the encoding of version 1, which has no id. */
  public static Revocation readLegacyFrom(WireReader reader) {
    return new Revocation(MemberId.readFrom(reader), reader.readBytes(Credential.SIGNATURE_BYTES));
  }

  public static Revocation readFrom(WireReader reader) {
    return new Revocation(
        MemberId.readFrom(reader), reader.readLong(), reader.readBytes(Credential.SIGNATURE_BYTES));
  }

  public void writeTo(WireWriter writer) {
    member.writeTo(writer);
    writer.writeLong(id);
    writer.writeBytes(authoritySignature);
  }
}
