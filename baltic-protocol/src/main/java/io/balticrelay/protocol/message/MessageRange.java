package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages of one feed (one author in one channel): the unit of transfer and storage.
 *
 * <p>A message's hash covers the previous hash, the channel, the author, the sequence number, the
 * post id and the payload, but no signature. So the author's signature of the last hash
 * authenticates the whole range, and the other signatures are neither sent nor stored.
 *
 * @param firstSequence the sequence number of the first post, from 1
 * @param credential present exactly if {@code firstSequence} is 1; a log that holds any message of
 *     a feed holds its first one
 * @param posts at least one
 * @param signature the author's Ed25519 signature of the last message's hash
 */
@SuppressWarnings("ArrayRecordComponent") // Ranges are compared by their hashes only.
public record MessageRange(
    MemberId author,
    long firstSequence,
    Hash previousHash,
    @Nullable Credential credential,
    List<Post> posts,
    byte[] signature) {
  public static final int MAX_MESSAGE_COUNT = 1024;

  /** The limit on the sum of a range's payload sizes. */
  public static final int MAX_PAYLOAD_BYTES = 128 * 1024;

  public static MessageRange readFrom(WireReader reader) {
    MemberId author = MemberId.readFrom(reader);
    long firstSequence = reader.readVarint();
    Hash previousHash = firstSequence == 1 ? Hash.ZERO : Hash.readFrom(reader);
    Credential credential = firstSequence == 1 ? Credential.readFrom(reader) : null;
    List<Post> posts = reader.readList(MAX_MESSAGE_COUNT, Post::readFrom);
    byte[] signature = reader.readBytes(Credential.SIGNATURE_BYTES);
    MessageRange range =
        new MessageRange(author, firstSequence, previousHash, credential, posts, signature);
    if (firstSequence == 0 || posts.isEmpty() || range.getPayloadBytes() > MAX_PAYLOAD_BYTES) {
      throw new MalformedDataException(
          "invalid range: firstSequence "
              + firstSequence
              + ", "
              + posts.size()
              + " posts, "
              + range.getPayloadBytes()
              + " payload bytes");
    }
    return range;
  }

  public void writeTo(WireWriter writer) {
    author.writeTo(writer);
    writer.writeVarint(firstSequence);
    if (firstSequence == 1) {
      Objects.requireNonNull(credential).writeTo(writer);
    } else {
      previousHash.writeTo(writer);
    }
    writer.writeList(posts, Post::writeTo);
    writer.writeBytes(signature);
  }

  public long getLastSequence() {
    return firstSequence + posts.size() - 1;
  }

  public int getPayloadBytes() {
    int byteCount = 0;
    for (Post post : posts) {
      byteCount += post.payload().remaining();
    }
    return byteCount;
  }
}
