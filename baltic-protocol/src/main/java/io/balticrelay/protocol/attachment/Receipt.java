package io.balticrelay.protocol.attachment;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** A holder's signed statement that it has verified, synced and pinned a whole attachment. */
public record Receipt(Credential holder, ByteString signature) {
  private static final String KIND = "attachment receipt 1";

  static Receipt signReceipt(AttachmentId id, Authenticator authenticator) {
    return new Receipt(
        authenticator.getCredential(),
        ByteString.copyFrom(
            authenticator.signStatement(KIND, WireWriter.encodeValue(id::writeTo))));
  }

  static Receipt readFrom(WireReader reader) {
    return new Receipt(
        Credential.readFrom(reader),
        ByteString.copyFrom(reader.readBytes(Credential.SIGNATURE_BYTES)));
  }

  void writeTo(WireWriter writer) {
    holder.writeTo(writer);
    writer.writeBytes(signature.toByteArray());
  }

  MemberId getHolderId() {
    return holder.getMemberId();
  }

  boolean isAuthentic(AttachmentId id, Authenticator authenticator) {
    return authenticator.isSignedByMember(
        KIND, WireWriter.encodeValue(id::writeTo), holder, signature.toByteArray());
  }
}
