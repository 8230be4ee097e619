package io.balticrelay.store;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * A file of updates to an in-memory state, which is rewritten from that state when most of the file
 * is obsolete, or after a failed sync.
 */
final class CompactingLog implements Syncable, Closeable {
  static final int MIN_OBSOLETE_BYTES = 2 << 20;

  private final StoreContext context;
  private final Path path;
  private final State state;
  private AppendFile file;

  /** Whether a rewrite has failed, so that {@link #file} may no longer be the one at the path. */
  private boolean isRewriteRequired;

  /** Replays the file into {@code state}, without damaged blocks and without a torn tail. */
  CompactingLog(StoreContext context, String fileName, State state) throws IOException {
    this.context = context;
    this.path = context.directory().resolve(fileName);
    this.state = state;
    // After a process crash, the replayed updates are not durable until the next sync.
    file = createFile(replayUpdates(), 0);
    context.committer().markModified(this);
  }

  /** Appends an update, which the caller then applies to the state. */
  void appendUpdate(Consumer<WireWriter> encoder) {
    ByteBuffer block = ByteBuffer.wrap(Blocks.encodeBlock(encoder));
    try {
      if (isUnusable() || file.getSize() > 2 * state.getLiveBytes() + MIN_OBSOLETE_BYTES) {
        rewriteFile();
      }
      context.committer().markModified(this);
      file.appendBytes(block);
    } catch (IOException e) {
      throw Disk.createFailure("write " + path.getFileName(), getDirectory(), e);
    }
  }

  @Override
  public Commit prepareCommit() {
    if (isUnusable()) {
      try {
        rewriteFile();
      } catch (IOException e) {
        return () -> {
          throw e;
        };
      }
    }
    AppendFile current = file;
    long size = current.getSize();
    return () -> current.syncPrefix(size);
  }

  @Override
  public Path getDirectory() {
    return context.directory();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private long replayUpdates() throws IOException {
    try (BlockScanner scanner = new BlockScanner(context.disk(), path, false)) {
      long validEnd = 0;
      long position = 0;
      while (position < scanner.getFileBytes()) {
        int blockBytes = scanner.readBlockBytes(position);
        Runnable update = scanner.readBlock(position, blockBytes, state::readUpdate);
        if (update != null) {
          update.run();
          position += blockBytes;
          validEnd = position;
        } else if (position == validEnd && blockBytes > 0) {
          position += blockBytes; // A torn or damaged block, whose content is not searched.
        } else {
          position++;
        }
      }
      return validEnd;
    }
  }

  private boolean isUnusable() {
    return isRewriteRequired || file.hasSyncFailed();
  }

  private void rewriteFile() throws IOException {
    if (!isUnusable()) {
      // A round in progress may still sync the old file, which must succeed after it is closed.
      file.syncPrefix(file.getSize());
    }
    isRewriteRequired = true;
    file.close();
    long size = context.disk().replaceFile(path, state::emitSnapshot);
    file = createFile(size, size);
    isRewriteRequired = false;
  }

  private AppendFile createFile(long size, long syncedSize) {
    return new AppendFile(context.disk(), path, List.of(context.directory()), size, syncedSize);
  }

  /** The state that a file's updates build. */
  interface State {
    /** Decodes an update, and returns the action that applies it. */
    Runnable readUpdate(WireReader reader);

    /** Emits updates that rebuild the current state. */
    void emitSnapshot(OutputStream output) throws IOException;

    /** Returns at least the size of a snapshot. */
    long getLiveBytes();
  }
}
