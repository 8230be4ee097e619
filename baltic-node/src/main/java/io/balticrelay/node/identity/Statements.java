package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The byte strings that get signed. Each starts with its own versioned prefix, so a signature of
 * one kind is never valid as another kind, or in a TLS handshake.
 */
final class Statements {
  private static final byte[] MESSAGE_PREFIX = encodeStatement("message 1", new byte[0]);

  private Statements() {}

  static byte[] encodeCredential(byte[] devicePublicKey) {
    return encodeStatement("credential 1", devicePublicKey);
  }

  static byte[] encodeRevocation(MemberId member, long id) {
    return id == Revocation.LEGACY_ID
        ? encodeStatement("revocation 1", WireWriter.encodeValue(member::writeTo))
        : encodeStatement(
            "revocation 2",
            ByteBuffer.allocate(2 * Long.BYTES).putLong(member.value()).putLong(id).array());
  }

  static byte[] encodeMessage(Hash messageHash) {
    byte[] statement = Arrays.copyOf(MESSAGE_PREFIX, MESSAGE_PREFIX.length + Hash.BYTES);
    messageHash.writeTo(new WireWriter(statement, MESSAGE_PREFIX.length));
    return statement;
  }

  static byte[] encodeStatement(String kind, byte[] subject) {
    String prefix = "baltic-relay " + kind + "\n";
    return ByteBuffer.allocate(prefix.length() + subject.length)
        .put(prefix.getBytes(StandardCharsets.US_ASCII))
        .put(subject)
        .array();
  }
}
