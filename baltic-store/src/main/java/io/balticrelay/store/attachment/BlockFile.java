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
  private static final int PATHS_PER_READ = 128;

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

  /** Returns those of {@code chunks} whose blocks are intact. */
  BitSet scanBlocks(BitSet chunks) {
    BitSet intactChunks = new BitSet();
    ByteBuffer block = ByteBuffer.allocate(id.getBlockBytes(0));
    chunks.stream().filter(index -> readBlock(index, block)).forEach(intactChunks::set);
    return intactChunks;
  }

  /** Counts the blocks whose paths are written. The others are holes. */
  int countWrittenBlocks() throws IOException {
    int pathBytes = id.getPathBytes();
    if (pathBytes == 0) {
      return channel.size() == 0 ? 0 : 1;
    }
    int blockCount = 0;
    ByteBuffer paths = ByteBuffer.allocate(PATHS_PER_READ * pathBytes);
    for (int firstIndex = 0; firstIndex < id.getChunkCount(); firstIndex += PATHS_PER_READ) {
      int pathCount = Math.min(PATHS_PER_READ, id.getChunkCount() - firstIndex);
      ((Buffer) paths).clear().limit(pathCount * pathBytes);
      try {
        readRemaining(paths, getPathPosition(id, firstIndex));
      } catch (EOFException expected) {
        // The file ends with the last written path.
      }
      for (int offset = 0; offset + pathBytes <= paths.position(); offset += pathBytes) {
        blockCount += isHole(paths, offset) ? 0 : 1;
      }
    }
    return blockCount;
  }

  /** Returns whether the path at {@code offset} is all zero. Its last hash is never padding. */
  private boolean isHole(ByteBuffer bytes, int offset) {
    for (int index = 0; index < id.getPathBytes(); index += Long.BYTES) {
      if (bytes.getLong(offset + index) != 0) {
        return false;
      }
    }
    return id.getPathBytes() > 0;
  }

  /** Fills {@code block}, and returns whether it is readable and intact. */
  boolean readBlock(int chunkIndex, ByteBuffer block) {
    int ciphertextBytes = id.getCiphertextBytes(chunkIndex);
    try {
      ((Buffer) block).clear().limit(id.getBlockBytes(chunkIndex)).position(ciphertextBytes);
      readRemaining(block, getPathPosition(id, chunkIndex));
      if (isHole(block, ciphertextBytes)) {
        return false;
      }
      ((Buffer) block).position(0).limit(ciphertextBytes);
      readRemaining(block, getCiphertextPosition(chunkIndex));
    } catch (IOException e) {
      return false;
    }
    ((Buffer) block).position(0).limit(id.getBlockBytes(chunkIndex));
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
    writeVerifiedBlock(chunkIndex, block);
    return true;
  }

  private void writeVerifiedBlock(int chunkIndex, ByteBuffer block) throws IOException {
    ByteBuffer rest = block.duplicate();
    ((Buffer) rest).limit(block.limit() - id.getPathBytes());
    Disk.writeFully(channel, rest, getCiphertextPosition(chunkIndex));
    ((Buffer) rest).limit(block.limit());
    Disk.writeFully(channel, rest, getPathPosition(id, chunkIndex));
  }

  /** Writes each block again, so that the next sync covers it. Throws unless all are intact. */
  void rewriteBlocks() throws IOException {
    ByteBuffer block = ByteBuffer.allocate(id.getBlockBytes(0));
    for (int index = 0; index < id.getChunkCount(); index++) {
      if (!readBlock(index, block)) {
        throw new IOException("block " + index + " of " + id + " is damaged or unreadable");
      }
      writeVerifiedBlock(index, block);
    }
  }

  void syncBlocks() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
