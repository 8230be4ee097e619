package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages of one feed (one author in one channel): the unit of transfer and storage.
 *
 * <p>A message's hash covers the previous hash, the channel, the author, the sequence number, the
 * post id, the header and the payload, but no signature. So the author's signature of the last hash
 * authenticates the whole range, and the other signatures are neither sent nor stored.
 *
 * @param firstSequence the sequence number of the first post, from 1
 * @param credential present if {@code firstSequence} is 1, or if the receiver may lack the feed
 * @param posts at least one
 * @param signature the author's Ed25519 signature of the last message's hash
 * @param encoding the bytes of {@link #writeTo} if they exist already, so that a range is encoded
 *     once for the log and all peers. Nobody changes its bytes, position or limit.
 */
@SuppressWarnings("ArrayRecordComponent") // Ranges are compared by their hashes only.
public record MessageRange(
    MemberId author,
    long firstSequence,
    Hash previousHash,
    @Nullable Credential credential,
    List<Post> posts,
    byte[] signature,
    @Nullable ByteBuffer encoding) {
  public static final int MAX_MESSAGE_COUNT = 1024;

  /** The limit on the sum of a range's payload sizes. */
  public static final int MAX_PAYLOAD_BYTES = 128 * 1024;

  /** The limit on the sum of {@link Post#getHeaderBytes} over a range. */
  public static final int MAX_HEADER_BYTES = 96 * 1024;

  /** Exceeds the id and the length of a post, without its header. */
  private static final int MAX_POST_OVERHEAD_BYTES = 12;

  /** Exceeds the fields that a range has once. */
  private static final int MAX_RANGE_OVERHEAD_BYTES = 240;

  public MessageRange(
      MemberId author,
      long firstSequence,
      Hash previousHash,
      @Nullable Credential credential,
      List<Post> posts,
      byte[] signature) {
    this(author, firstSequence, previousHash, credential, posts, signature, null);
  }

  /**
   * Reads a range. Segments of store format 2 have a positive message count where later ranges have
   * a zero, and no headers.
   */
  public static MessageRange readFrom(WireReader reader) {
    int startPosition = reader.getPosition();
    MemberId author = MemberId.readFrom(reader);
    long firstSequence = reader.readVarint();
    WireReader.requireRange("firstSequence", firstSequence, 1, MessageHeader.MAX_CLOCK);
    Hash previousHash = firstSequence == 1 ? Hash.ZERO : Hash.readFrom(reader);
    Credential credential = firstSequence == 1 ? Credential.readFrom(reader) : null;
    int postCount = reader.readCount(MAX_MESSAGE_COUNT);
    HeaderCodec headers = null;
    if (postCount == 0) {
      int countAndFlag = reader.readCount(2 * MAX_MESSAGE_COUNT + 1);
      postCount =
          (int) WireReader.requireRange("postCount", countAndFlag / 2, 1, MAX_MESSAGE_COUNT);
      credential = countAndFlag % 2 == 1 ? Credential.readFrom(reader) : credential;
      headers = new HeaderCodec();
    }
    List<Post> posts = new ArrayList<>(postCount);
    int headerBytes = 0;
    int payloadBytes = 0;
    while (posts.size() < postCount) {
      MessageHeader header = headers == null ? null : headers.readHeader(reader);
      Post post =
          new Post(reader.readLong(), header, reader.readBuffer(Post.MAX_STORED_PAYLOAD_BYTES));
      headerBytes += post.getHeaderBytes();
      payloadBytes += post.payload().remaining();
      posts.add(post);
    }
    byte[] signature = reader.readBytes(Credential.SIGNATURE_BYTES);
    WireReader.requireRange("payloadBytes", payloadBytes, 0, MAX_PAYLOAD_BYTES);
    WireReader.requireRange("headerBytes", headerBytes, 0, MAX_HEADER_BYTES);
    ByteBuffer encoding = reader.getBytesSince(startPosition);
    // A peer can pad its varints, which must not enlarge a record beyond the store's limit.
    boolean isReusable =
        headers != null
            && encoding.remaining()
                <= payloadBytes
                    + headerBytes
                    + postCount * MAX_POST_OVERHEAD_BYTES
                    + MAX_RANGE_OVERHEAD_BYTES;
    return new MessageRange(
        author,
        firstSequence,
        previousHash,
        credential,
        posts,
        signature,
        isReusable ? encoding : null);
  }

  /** Returns this range with its {@link #encoding}. */
  public MessageRange encodeRange() {
    return new MessageRange(
        author,
        firstSequence,
        previousHash,
        credential,
        posts,
        signature,
        ByteBuffer.wrap(WireWriter.encodeValue(this::writeTo)));
  }

  public void writeTo(WireWriter writer) {
    if (encoding != null) {
      writer.writeBytes(encoding);
      return;
    }
    author.writeTo(writer);
    writer.writeVarint(firstSequence);
    if (firstSequence == 1) {
      Objects.requireNonNull(credential).writeTo(writer);
    } else {
      previousHash.writeTo(writer);
    }
    writer.writeVarint(0);
    if (firstSequence > 1 && credential != null) {
      writer.writeVarint(2L * posts.size() + 1);
      credential.writeTo(writer);
    } else {
      writer.writeVarint(2L * posts.size());
    }
    HeaderCodec headers = new HeaderCodec();
    for (Post post : posts) {
      headers.writeHeader(post.header(), writer);
      post.writeTo(writer);
    }
    writer.writeBytes(signature);
  }

  public long getLastSequence() {
    return firstSequence + posts.size() - 1;
  }

  /** Returns the size of {@link #writeTo}, in which a header may far exceed its payload. */
  public int getEncodedBytes() {
    return encoding != null ? encoding.remaining() : WireWriter.countBytes(this::writeTo);
  }

  public int getPayloadBytes() {
    int byteCount = 0;
    for (Post post : posts) {
      byteCount += post.payload().remaining();
    }
    return byteCount;
  }
}
