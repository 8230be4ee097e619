package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.store.file.Disk;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.BitSet;

/**
 * An open attachment file: the ciphertexts of all chunks, and then their paths. It has no header,
 * since its name is the id, and so damage affects only the blocks that it touches. Not thread-safe.
 */
final class BlockFile implements Closeable {
  private final AttachmentId id;
  private final FileChannel channel;
  private final HashTree tree;

  BlockFile(AttachmentId id, FileChannel channel, HashTree tree) {
    this.id = id;
    this.channel = channel;
    this.tree = tree;
  }

  static long getCiphertextPosition(int chunkIndex) {
    return (long) chunkIndex * (AttachmentId.CHUNK_BYTES + AttachmentId.TAG_BYTES);
  }

  static long getPathPosition(AttachmentId id, int chunkIndex) {
    return id.getTotalBytes() - (long) (id.getChunkCount() - chunkIndex) * id.getPathBytes();
  }

  /** Returns the indexes of the intact blocks. */
  BitSet scanBlocks() throws IOException {
    BitSet intactChunks = new BitSet();
    ByteBuffer block = ByteBuffer.allocate(id.getBlockBytes(0));
    long fileBytes = channel.size();
    for (int index = 0;
        index < id.getChunkCount() && getCiphertextPosition(index) < fileBytes;
        index++) {
      intactChunks.set(index, readBlock(index, block));
    }
    return intactChunks;
  }

  /** Fills {@code block}, and returns whether it is intact. A read error counts as damage. */
  boolean readBlock(int chunkIndex, ByteBuffer block) {
    try {
      ((Buffer) block).clear().limit(id.getCiphertextBytes(chunkIndex));
      readRemaining(block, getCiphertextPosition(chunkIndex));
      ((Buffer) block).limit(id.getBlockBytes(chunkIndex));
      readRemaining(block, getPathPosition(id, chunkIndex));
    } catch (IOException e) {
      return false;
    }
    ((Buffer) block).flip();
    return tree.verifyBlock(id, chunkIndex, block);
  }

  private void readRemaining(ByteBuffer target, long position) throws IOException {
    long startPosition = position - target.position();
    while (target.hasRemaining()) {
      if (channel.read(target, startPosition + target.position()) < 0) {
        throw new EOFException();
      }
    }
  }

  /** Writes {@code block} and returns true, unless it is forged. */
  boolean writeBlock(int chunkIndex, ByteBuffer block) throws IOException {
    if (!tree.verifyBlock(id, chunkIndex, block)) {
      return false;
    }
    ByteBuffer rest = block.duplicate();
    ((Buffer) rest).limit(block.limit() - id.getPathBytes());
    Disk.writeFully(channel, rest, getCiphertextPosition(chunkIndex));
    ((Buffer) rest).limit(block.limit());
    Disk.writeFully(channel, rest, getPathPosition(id, chunkIndex));
    return true;
  }

  void syncBlocks() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
