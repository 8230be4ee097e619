package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies an attachment's ciphertext, and determines its layout. The content is split into
 * <i>chunks</i>. A <i>block</i> is a chunk's ciphertext followed by its path in the hash tree, so
 * that each block can be verified alone.
 *
 * @param size the bytes of the plaintext
 * @param hash covers the channel, the size and the root of the hash tree
 */
public record AttachmentId(ChannelId channel, long size, Hash hash) {
  public static final long MAX_BYTES = 256L << 20;

  /** The plaintext bytes of each chunk but the last. */
  public static final int CHUNK_BYTES = 32 * 1024;

  /** The bytes that encryption adds to a chunk. */
  public static final int TAG_BYTES = 16;

  public static AttachmentId readFrom(WireReader reader) {
    return new AttachmentId(
        ChannelId.readFrom(reader),
        WireReader.requireRange("size", reader.readVarint(), 0, MAX_BYTES),
        Hash.readFrom(reader));
  }

  public void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeVarint(size);
    hash.writeTo(writer);
  }

  /** Returns at least 1, since empty content has one empty chunk. */
  public int getChunkCount() {
    return (int) Math.max(1, (size + CHUNK_BYTES - 1) / CHUNK_BYTES);
  }

  public int getPlaintextBytes(int chunkIndex) {
    return (int) Math.min(CHUNK_BYTES, size - (long) chunkIndex * CHUNK_BYTES);
  }

  public int getCiphertextBytes(int chunkIndex) {
    return getPlaintextBytes(chunkIndex) + TAG_BYTES;
  }

  /** Returns the size of each chunk's path: one hash for each level below the root. */
  public int getPathBytes() {
    return Hash.BYTES * (Integer.SIZE - Integer.numberOfLeadingZeros(getChunkCount() - 1));
  }

  public int getBlockBytes(int chunkIndex) {
    return getCiphertextBytes(chunkIndex) + getPathBytes();
  }

  /** Returns the size of all blocks. */
  public long getTotalBytes() {
    return size + (long) getChunkCount() * (TAG_BYTES + getPathBytes());
  }

  /** Returns a new set of all chunk indexes. */
  public BitSet getAllChunks() {
    BitSet chunks = new BitSet();
    chunks.set(0, getChunkCount());
    return chunks;
  }

  /** Returns the encoding in hexadecimal, which is valid in a file name. */
  @Override
  public String toString() {
    return channel
        + "-"
        + size
        + "-"
        + LongStream.of(hash.word0(), hash.word1(), hash.word2(), hash.word3())
            .mapToObj(Identifiers::formatHex)
            .collect(Collectors.joining());
  }

  /** Returns the id whose {@link #toString} is {@code text}, or null. */
  public static @Nullable AttachmentId parseId(String text) {
    if (!text.matches("[0-9a-f]{16}-(0|[1-9][0-9]{0,8})-[0-9a-f]{64}")) {
      return null;
    }
    String[] parts = text.split("-", -1);
    long[] words = new long[4];
    Arrays.setAll(
        words, index -> Identifiers.parseHex(parts[2].substring(16 * index, 16 * index + 16)));
    long size = Long.parseLong(parts[1]);
    return size > MAX_BYTES
        ? null
        : new AttachmentId(
            new ChannelId(Identifiers.parseHex(parts[0])),
            size,
            new Hash(words[0], words[1], words[2], words[3]));
  }
}
