package io.balticrelay.protocol.channel;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A signed fact about a channel. A statement replaces an earlier version with the same kind, signer
 * and key. Members also replicate the kinds that they do not know.
 *
 * @param kind a name and a format version, such as "retention 1"
 * @param signer the member that has signed it, or null for the deployment's authority
 */
public record Statement(
    String kind,
    long key,
    long version,
    ByteString body,
    @Nullable Credential signer,
    ByteString signature) {
  /** The kind under which {@link #encodeSubject} is signed. */
  public static final String SIGNATURE_KIND = "channel statement 1";

  public static final int MAX_BODY_BYTES = 60 * 1024;
  private static final int MAX_KIND_BYTES = 64;

  /** Returns the bytes that the signer signs. */
  public static byte[] encodeSubject(
      ChannelId channel, String kind, long key, long version, ByteString body) {
    return WireWriter.encodeValue(
        writer -> {
          channel.writeTo(writer);
          new Statement(kind, key, version, body, null, ByteString.EMPTY).writeContent(writer);
        });
  }

  /** Creates a statement of this device. */
  public static Statement sign(
      Authenticator authenticator,
      ChannelId channel,
      String kind,
      long key,
      long version,
      ByteString body) {
    byte[] signature =
        authenticator.signStatement(
            SIGNATURE_KIND, encodeSubject(channel, kind, key, version, body));
    return new Statement(
        kind, key, version, body, authenticator.getCredential(), ByteString.copyFrom(signature));
  }

  public static Statement readFrom(WireReader reader) {
    ByteString kind = ByteString.copyFrom(reader.readBuffer(MAX_KIND_BYTES));
    if (!kind.isValidUtf8()) {
      throw new MalformedDataException("the kind of a statement must be valid UTF-8");
    }
    return new Statement(
        kind.toStringUtf8(),
        reader.readLong(),
        reader.readVarint(),
        ByteString.copyFrom(reader.readBuffer(MAX_BODY_BYTES)),
        reader.readOptional(Credential::readFrom),
        ByteString.copyFrom(reader.readBytes(Credential.SIGNATURE_BYTES)));
  }

  public void writeTo(WireWriter writer) {
    writeContent(writer);
    writer.writeOptional(signer, Credential::writeTo);
    writer.writeBytes(signature.toByteArray());
  }

  private void writeContent(WireWriter writer) {
    writer.writeBuffer(ByteString.copyFromUtf8(kind).asReadOnlyByteBuffer());
    writer.writeLong(key);
    writer.writeVarint(version);
    writer.writeBuffer(body.asReadOnlyByteBuffer());
  }

  /** Returns whether this describes the roster or the keys of a private channel. */
  public boolean isPrivate() {
    return kind.startsWith(StatementSet.PRIVATE_KIND_PREFIX);
  }

  /** Returns the signing member, or null for the authority. */
  public @Nullable MemberId getSignerId() {
    return signer == null ? null : signer.getMemberId();
  }

  /** Returns null if the signer has written an invalid body. */
  public <T> @Nullable T parseBody(Parser<T> parser) {
    try {
      return parser.parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  public boolean isAuthentic(ChannelId channel, Authenticator authenticator) {
    byte[] subject = encodeSubject(channel, kind, key, version, body);
    return signer == null
        ? authenticator.isSignedByAuthority(SIGNATURE_KIND, subject, signature.toByteArray())
        : authenticator.isSignedByMember(SIGNATURE_KIND, subject, signer, signature.toByteArray());
  }

  /** Returns the hash by which peers compare and name statements. */
  public long computeFingerprint() {
    return Identifiers.hashToLong(WireWriter.encodeValue(this::writeTo));
  }

  int getEncodedBytes() {
    return WireWriter.countBytes(this::writeTo);
  }
}
