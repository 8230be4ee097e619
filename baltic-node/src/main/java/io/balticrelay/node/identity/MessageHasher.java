package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes a message's hash: SHA-256 of the previous hash, the channel, the author, the sequence
 * number and the post id (64 bytes, big-endian), followed by the header and the payload. With a
 * header, the top byte of the sequence number holds the format version, so the two formats share no
 * input.
 */
final class MessageHasher {
  private static final int HEADER_BYTES = Hash.BYTES + 4 * Long.BYTES;
  private static final ThreadLocal<MessageHasher> HASHERS =
      ThreadLocal.withInitial(MessageHasher::new);

  private final MessageDigest digest = Crypto.getProvider().createSha256();

  /** A message's whole input, since each update of the digest is a native call. */
  private byte[] input = new byte[0];

  private MessageHasher() {}

  /** Returns the hash of each of {@code posts}, which are consecutive messages of one feed. */
  static List<Hash> hashChain(
      ChannelId channel, MemberId author, long firstSequence, Hash previousHash, List<Post> posts) {
    MessageHasher hasher = HASHERS.get();
    List<Hash> hashes = new ArrayList<>(posts.size());
    Hash hash = previousHash;
    for (Post post : posts) {
      hash = hasher.hashMessage(channel, author, firstSequence + hashes.size(), hash, post);
      hashes.add(hash);
    }
    return hashes;
  }

  private Hash hashMessage(
      ChannelId channel, MemberId author, long sequence, Hash previousHash, Post post) {
    int maxBytes = HEADER_BYTES + post.getHeaderBytes() + post.payload().remaining();
    if (input.length < maxBytes) {
      input = new byte[2 * maxBytes];
    }
    WireWriter writer = new WireWriter(input, 0);
    previousHash.writeTo(writer);
    MessageHeader header = post.header();
    long version = header == null ? 0 : MessageHeader.VERSION;
    writer.writeLong(channel.value());
    writer.writeLong(author.value());
    writer.writeLong((version << (Long.SIZE - Byte.SIZE)) | sequence);
    writer.writeLong(post.id());
    if (header != null) {
      header.writeTo(writer);
    }
    writer.writeBytes(post.payload());
    digest.update(input, 0, writer.getPosition());
    return Hash.readFrom(new WireReader(digest.digest()));
  }
}
