package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes a new own attachment. Unless {@link #installAttachment} has succeeded, closing it leaves
 * no file. Its methods block, and throw {@link StoreException}. Not thread-safe.
 */
public final class AttachmentWriter implements AutoCloseable {
  private static final int PATHS_PER_WRITE = 128;
  private static final String OPERATION = "write an attachment";

  private final AttachmentDirectory directory;
  private final Path path;
  private final FileChannel file;
  private final HashTree tree;
  private int chunkCount;
  private long size;

  AttachmentWriter(AttachmentDirectory directory) {
    this.directory = directory;
    path = directory.selectTemporaryFile();
    tree = directory.createTree();
    file = directory.runOperation(OPERATION, () -> directory.createFile(path));
  }

  /**
   * Appends the next chunk, which must be whole unless it is the last. A full disk changes nothing.
   */
  public void appendChunk(ByteBuffer ciphertext) {
    directory.requireSpace(ciphertext.remaining(), AttachmentDirectory.MIN_FREE_BYTES);
    writeBytes(ciphertext.duplicate(), BlockFile.getCiphertextPosition(chunkCount));
    tree.addChunk(ciphertext);
    chunkCount++;
    size += ciphertext.remaining() - AttachmentId.TAG_BYTES;
  }

  /** Returns the free bytes that the disk lacks for {@code byteCount} more bytes of content. */
  public long getDeficitBytes(long byteCount) {
    long tagBytes = (byteCount / AttachmentId.CHUNK_BYTES + 1) * AttachmentId.TAG_BYTES;
    return Math.max(
        0, byteCount + tagBytes + AttachmentDirectory.MIN_FREE_BYTES - directory.getUsableBytes());
  }

  /** Writes the paths, and syncs the temporary file. */
  public AttachmentId finishAttachment(ChannelId channel) {
    AttachmentId id = tree.finishTree(channel, size);
    for (int firstIndex = 0; firstIndex < chunkCount; firstIndex += PATHS_PER_WRITE) {
      ByteBuffer paths = ByteBuffer.allocate(PATHS_PER_WRITE * id.getPathBytes());
      for (int index = firstIndex;
          index < Math.min(chunkCount, firstIndex + PATHS_PER_WRITE);
          index++) {
        tree.writePath(index, paths);
      }
      ((Buffer) paths).flip();
      writeBytes(paths, BlockFile.getPathPosition(id, firstIndex));
    }
    return directory.runOperation(
        OPERATION,
        () -> {
          file.force(false);
          file.close();
          return id;
        });
  }

  /** Makes the result of {@link #finishAttachment} durable as {@link AttachmentRole#OWN}. */
  public void installAttachment(AttachmentId id) {
    directory.runOperation(
        OPERATION,
        () -> {
          try {
            directory.installFile(path, id, AttachmentRole.OWN);
            directory.markTrusted(id);
          } catch (IOException e) {
            directory.deleteFile(id);
            throw e;
          }
          return id;
        });
  }

  private void writeBytes(ByteBuffer bytes, long position) {
    directory.runOperation(
        OPERATION,
        () -> {
          Disk.writeFully(file, bytes, position);
          return true;
        });
  }

  @Override
  public void close() {
    try {
      file.close();
      directory.runOperation("delete an unfinished attachment", () -> Files.deleteIfExists(path));
    } catch (IOException | StoreException expected) {
      // The next start deletes the file.
    }
  }
}
