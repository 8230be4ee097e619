package io.balticrelay.protocol.identity;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** The authority's signed statement that {@code member} gets no more links. */
@SuppressWarnings("ArrayRecordComponent") // Revocations are compared by member only.
public record Revocation(MemberId member, byte[] authoritySignature) {
  public static Revocation readFrom(WireReader reader) {
    return new Revocation(MemberId.readFrom(reader), reader.readBytes(Credential.SIGNATURE_BYTES));
  }

  public void writeTo(WireWriter writer) {
    member.writeTo(writer);
    writer.writeBytes(authoritySignature);
  }
}
