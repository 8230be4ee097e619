package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What an application posts.
 *
 * @param id unique among one author's posts in one channel, and signed into the message
 * @param header null in message format 1. Before the protocol has accepted the post, null or the
 *     result of {@link HeaderExtension#createKeyHeader}
 * @param payload shared between threads: nobody changes its bytes, position or limit
 */
public record Post(long id, @Nullable MessageHeader header, ByteBuffer payload) {
  /** The bits of a keyed post's id that depend on the payload. */
  public static final long PAYLOAD_ID_MASK = (1L << 40) - 1;

  public static final int MAX_PAYLOAD_BYTES = 65_536;

  /** The limit on what encryption adds to a payload in a private channel. */
  public static final int MAX_ENVELOPE_OVERHEAD_BYTES = 64;

  /** An encrypted payload starts with a nonce that depends on its plaintext, and not on its key. */
  public static final int NONCE_BYTES = 12;

  /** The limit on a payload as it is stored and sent. */
  public static final int MAX_STORED_PAYLOAD_BYTES =
      MAX_PAYLOAD_BYTES + MAX_ENVELOPE_OVERHEAD_BYTES;

  /** Creates a post without a header. */
  public Post(long id, ByteBuffer payload) {
    this(id, null, payload);
  }

  /** Writes the id and the payload, without the header. */
  public void writeTo(WireWriter writer) {
    writer.writeLong(id);
    writer.writeBuffer(payload);
  }

  public byte[] copyPayload() {
    if (payload.hasArray()) {
      int start = payload.arrayOffset() + payload.position();
      return Arrays.copyOfRange(payload.array(), start, start + payload.remaining());
    }
    byte[] bytes = new byte[payload.remaining()];
    payload.duplicate().get(bytes);
    return bytes;
  }

  public Post withHeader(@Nullable MessageHeader newHeader) {
    return new Post(id, newHeader, payload);
  }

  /** Returns the value by which a {@link Dependency} names this post, also before it is signed. */
  public int getTag() {
    return computeTag(id, header == null ? 0 : header.timestampMillis());
  }

  /** Returns {@link #getTag} of a post; {@code timestampMillis} is 0 if it has no header. */
  public static int computeTag(long id, long timestampMillis) {
    return (int) Identifiers.mixBits(Identifiers.mixBits(id) + timestampMillis);
  }

  /** Returns the id of a keyed post, whose high bits depend only on the key. */
  public static long joinKeyedId(long keyHash, long payloadHash) {
    return (keyHash & ~PAYLOAD_ID_MASK) | (payloadHash & PAYLOAD_ID_MASK);
  }

  public static long hashKeyedPayload(long keyHash, ByteBuffer payload) {
    byte[] input = new byte[Long.BYTES + payload.remaining()];
    ByteBuffer.wrap(input).putLong(keyHash).put(payload.duplicate());
    return Identifiers.hashToLong(input);
  }

  /**
   * Returns the id of a retry with this post's key. Release 0.1.0 used the key's hash as the id.
   */
  public long getRetryId() {
    return header == null ? joinKeyedId(id, hashKeyedPayload(id, payload)) : id;
  }

  /** Returns whether {@code other}, which has the same author and id, has the same plaintext. */
  public boolean hasSameContent(Post other) {
    return (isEncrypted() || other.isEncrypted())
        ? haveSameNonce(payload, other.payload)
        : payload.equals(other.payload);
  }

  /** Returns a hash of the id and of what {@link #hasSameContent} compares. */
  public long hashContent() {
    int byteCount =
        isEncrypted() ? Math.min(NONCE_BYTES, payload.remaining()) : payload.remaining();
    byte[] input = new byte[Long.BYTES + byteCount];
    ByteBuffer.wrap(input).putLong(id);
    payload.duplicate().get(input, Long.BYTES, byteCount);
    return Identifiers.hashToLong(input);
  }

  /** Returns whether it is a post or a draft of a private channel. */
  public boolean isEncrypted() {
    return header != null && header.keyEpoch() != 0;
  }

  /** Returns whether two encrypted payloads of one author and post id have the same plaintext. */
  public static boolean haveSameNonce(ByteBuffer first, ByteBuffer second) {
    int byteCount = Math.min(NONCE_BYTES, first.remaining());
    return first.remaining() == second.remaining()
        && ByteString.copyFrom(first.duplicate(), byteCount)
            .equals(ByteString.copyFrom(second.duplicate(), byteCount));
  }

  /** Returns whether it depends on a message in {@code channel}, and so starts a range there. */
  public boolean hasDependencyIn(ChannelId channel) {
    for (int index = 0; header != null && index < header.dependencies().size(); index++) {
      if (header.dependencies().get(index).channel().equals(channel)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the size of the payload, and an upper bound on that of the header. */
  public int getMaxMessageBytes() {
    return payload.remaining() + getHeaderBytes();
  }

  /** Returns the bytes that count towards {@link MessageRange#MAX_HEADER_BYTES}. */
  public int getHeaderBytes() {
    return header == null ? 0 : header.getMaxEncodedBytes();
  }
}
