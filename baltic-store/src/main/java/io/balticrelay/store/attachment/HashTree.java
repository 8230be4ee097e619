package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.wire.WireReader;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * A binary SHA-256 tree over the ciphertexts of an attachment's chunks, padded with zero hashes to
 * a power of two. As in RFC 6962, a prefix byte separates leaves from inner nodes. Not thread-safe.
 */
final class HashTree {
  private static final byte LEAF_PREFIX = 0;
  private static final byte NODE_PREFIX = 1;
  private static final byte ID_PREFIX = 2;

  private final MessageDigest digest;

  /** The hashes of each level, the leaves first. At most 1 MiB. */
  private final List<List<byte[]>> levels = new ArrayList<>(List.of(new ArrayList<>()));

  HashTree(MessageDigest digest) {
    this.digest = digest;
  }

  void addChunk(ByteBuffer ciphertext) {
    levels.get(0).add(hashLeaf(ciphertext.duplicate()));
  }

  /** Builds the inner nodes over at least one chunk, and returns the attachment's id. */
  AttachmentId finishTree(ChannelId channel, long size) {
    List<byte[]> level = levels.get(0);
    while (Integer.bitCount(level.size()) > 1) {
      level.add(new byte[Hash.BYTES]);
    }
    while (level.size() > 1) {
      List<byte[]> parents = new ArrayList<>();
      for (int index = 0; index < level.size(); index += 2) {
        parents.add(hashNode(level.get(index), level.get(index + 1)));
      }
      levels.add(parents);
      level = parents;
    }
    return new AttachmentId(channel, size, hashId(channel, size, level.get(0)));
  }

  /** Appends the siblings from the leaf {@code chunkIndex} up to the root. */
  void writePath(int chunkIndex, ByteBuffer target) {
    for (int depth = 0; depth < levels.size() - 1; depth++) {
      target.put(levels.get(depth).get((chunkIndex >> depth) ^ 1));
    }
  }

  /** Returns whether {@code block} is the block {@code chunkIndex} of {@code id}. */
  boolean verifyBlock(AttachmentId id, int chunkIndex, ByteBuffer block) {
    if (block.remaining() != id.getBlockBytes(chunkIndex)) {
      return false;
    }
    ByteBuffer rest = block.duplicate();
    ((Buffer) rest).limit(block.position() + id.getCiphertextBytes(chunkIndex));
    byte[] hash = hashLeaf(rest);
    ((Buffer) rest).limit(block.limit());
    byte[] sibling = new byte[Hash.BYTES];
    for (int index = chunkIndex; rest.hasRemaining(); index /= 2) {
      rest.get(sibling);
      hash = index % 2 == 0 ? hashNode(hash, sibling) : hashNode(sibling, hash);
    }
    return hashId(id.channel(), id.size(), hash).equals(id.hash());
  }

  private byte[] hashLeaf(ByteBuffer ciphertext) {
    digest.update(LEAF_PREFIX);
    digest.update(ciphertext);
    return digest.digest();
  }

  private byte[] hashNode(byte[] left, byte[] right) {
    digest.update(NODE_PREFIX);
    digest.update(left);
    return digest.digest(right);
  }

  private Hash hashId(ChannelId channel, long size, byte[] root) {
    digest.update(ID_PREFIX);
    digest.update(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(channel.value()).putLong(size).array());
    return WireReader.decodeValue(ByteBuffer.wrap(digest.digest(root)), Hash::readFrom);
  }
}
