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
import io.balticrelay.protocol.wire.schema.ReplicationSchema.SharedStatement;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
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

  /** The start of the kinds of {@link #signShared}. */
  public static final String SHARED_KIND_PREFIX = "shared ";

  /** The kind by which a follower of a private channel publishes the key for its grants. */
  public static final String PUBLIC_KEY_KIND = StatementSet.PRIVATE_KIND_PREFIX + "public key 1";

  /** Replaces the channel in the subject of a shared statement. */
  private static final ChannelId SHARED_SCOPE = new ChannelId(0);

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

  /**
   * Creates one statement for all {@code channels}. Its body lists them as tags, which only a
   * member that knows a channel's id can match.
   */
  public static Statement signShared(
      Authenticator authenticator,
      Collection<ChannelId> channels,
      String kind,
      long key,
      long version,
      ByteString body) {
    MemberId signerId = authenticator.getCredential().getMemberId();
    SharedStatement.Builder tags = SharedStatement.newBuilder();
    channels.forEach(channel -> tags.addChannelTags(computeTag(signerId, channel)));
    return sign(
        authenticator, SHARED_SCOPE, kind, key, version, body.concat(tags.build().toByteString()));
  }

  static int computeTag(MemberId signerId, ChannelId channel) {
    return (int)
        Identifiers.hashToLong(
            ByteBuffer.allocate(16).putLong(signerId.value()).putLong(channel.value()).array());
  }

  /** Returns the tags of {@link #signShared}, or none for another statement. */
  Set<Integer> getChannelTags() {
    SharedStatement tags = isShared() ? parseBody(SharedStatement.parser()) : null;
    return tags == null ? Set.of() : new HashSet<>(tags.getChannelTagsList());
  }

  private boolean isShared() {
    return kind.startsWith(SHARED_KIND_PREFIX);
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
    if (isShared()
        && (signer == null
            || !getChannelTags().contains(computeTag(signer.getMemberId(), channel)))) {
      return false;
    }
    byte[] subject = encodeSubject(isShared() ? SHARED_SCOPE : channel, kind, key, version, body);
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
