package io.balticrelay.store;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file of updates to an in-memory state, which is rewritten from that state when most of the file
 * is obsolete, or after a failed sync. Each sync is followed by a sync marker, a block with the
 * synced size, by which a replay tells a damaged block from one that a power loss has torn.
 */
final class CompactingLog implements Syncable, Closeable {
  static final int MIN_OBSOLETE_BYTES = 2 << 20;

  /** The first byte of a sync marker. No update starts with it. */
  private static final int SYNC_MARKER = 0;

  private final StoreContext context;
  private final Path path;
  private final State state;
  private final int copyCount;
  private final int minObsoleteBytes;
  private AppendFile file;

  /** Whether a rewrite has failed, so that {@link #file} may no longer be the one at the path. */
  private boolean isRewriteRequired;

  /** The end of the last update in {@link #file}. */
  private long updateEnd;

  /** The synced size in the last sync marker of {@link #file}. */
  private long markedBytes;

  /**
   * Replays the file into {@code state}, without damaged blocks and without a torn tail.
   *
   * @param copyCount how often each update is written; updates must be idempotent if it exceeds 1
   */
  CompactingLog(StoreContext context, Path path, State state, int copyCount, int minObsoleteBytes)
      throws IOException {
    this.context = context;
    this.path = path;
    this.copyCount = copyCount;
    this.minObsoleteBytes = minObsoleteBytes;
    this.state = state;
    // After a process crash, the replayed updates are not durable until the next sync.
    file = createFile(replayUpdates(), 0);
    context.committer().markModified(this);
  }

  /** Appends an update, which the caller then applies to the state. */
  void appendUpdate(Consumer<WireWriter> encoder) {
    ByteBuffer block = ByteBuffer.wrap(encodeCopies(encoder));
    try {
      if (isUnusable()
          || file.getSize() > 2 * state.getLiveBytes() * copyCount + minObsoleteBytes) {
        rewriteFile();
      }
      context.committer().markModified(this);
      file.appendBytes(block);
      updateEnd = file.getSize();
    } catch (IOException e) {
      throw context.reportFailure("write " + path.getFileName(), getDirectory(), e);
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
    return new Commit() {
      @Override
      public void syncWrites() throws IOException {
        current.syncPrefix(size);
      }

      @Override
      public void finishCommit(boolean isDurable) {
        appendSyncMarker();
      }
    };
  }

  @Override
  public Path getDirectory() {
    return Disk.getParent(path);
  }

  @Override
  public void close() {
    file.close();
  }

  /**
   * Returns the end of the last block that is kept. Invalid bytes are damage if a sync marker
   * covers them. Otherwise they start the torn tail, even if intact updates follow: a power loss
   * can keep any subset of the unsynced pages, and an update must not overtake a lost one.
   */
  private long replayUpdates() throws IOException {
    try (BlockScanner scanner = new BlockScanner(context.disk(), path, false)) {
      Queue<ScannedBlock> undecidedBlocks = new ArrayDeque<>();
      long keptEnd = 0;
      long validEnd = 0;
      long position = 0;
      while (position < scanner.getFileBytes()) {
        int blockBytes = scanner.readBlockBytes(position);
        Update update = scanner.readBlock(position, blockBytes, state::readUpdate);
        Long syncedBytes =
            update == null
                ? scanner.readBlock(position, blockBytes, CompactingLog::readSyncMarker)
                : null;
        if (update == null && syncedBytes == null) {
          // The content of an invalid block with a valid size is not searched.
          position += position == validEnd && blockBytes > 0 ? blockBytes : 1;
          continue;
        }
        validEnd = position + blockBytes;
        undecidedBlocks.add(new ScannedBlock(position, validEnd, update));
        position = validEnd;
        markedBytes = syncedBytes == null ? markedBytes : syncedBytes;
        while (!undecidedBlocks.isEmpty()
            && undecidedBlocks.element().start() <= Math.max(keptEnd, markedBytes)) {
          ScannedBlock block = undecidedBlocks.remove();
          keptEnd = block.end();
          if (block.update() != null) {
            block.update().apply();
            updateEnd = keptEnd;
          }
        }
      }
      markedBytes = Math.min(markedBytes, keptEnd);
      return keptEnd;
    }
  }

  private static long readSyncMarker(WireReader reader) {
    int type = reader.readByte();
    if (type != SYNC_MARKER) {
      throw new MalformedDataException("unknown block type " + type);
    }
    return reader.readVarint();
  }

  /** The marker needs no sync of its own: it matters only if the bytes before it get damaged. */
  private void appendSyncMarker() {
    long syncedBytes = file.getSyncedSize();
    if (isUnusable() || markedBytes >= Math.min(syncedBytes, updateEnd)) {
      return;
    }
    try {
      file.appendBytes(
          ByteBuffer.wrap(
              Blocks.encodeBlock(
                  writer -> {
                    writer.writeByte(SYNC_MARKER);
                    writer.writeVarint(syncedBytes);
                  })));
      markedBytes = syncedBytes;
    } catch (IOException expected) {
      // On a full disk, the marker of a later sync covers these bytes too.
    }
  }

  private boolean isUnusable() {
    return isRewriteRequired || file.hasSyncFailed();
  }

  private byte[] encodeCopies(Consumer<WireWriter> encoder) {
    byte[] block = Blocks.encodeBlock(encoder);
    byte[] copies = copyCount == 1 ? block : Arrays.copyOf(block, copyCount * block.length);
    for (int index = 1; index < copyCount; index++) {
      System.arraycopy(block, 0, copies, index * block.length, block.length);
    }
    return copies;
  }

  /** Replaces the file with a snapshot of the state. */
  void rewriteFile() throws IOException {
    if (!isUnusable()) {
      // A round in progress may still sync the old file, which must succeed after it is closed.
      file.syncPrefix(file.getSize());
    }
    isRewriteRequired = true;
    file.close();
    context.lock().requireIntactStore();
    Files.createDirectories(getDirectory());
    long size =
        context.replaceFile(
            path, output -> state.emitSnapshot(encoder -> output.write(encodeCopies(encoder))));
    context.disk().syncDirectory(context.getDirectory());
    file = createFile(size, size);
    isRewriteRequired = false;
    updateEnd = size;
    markedBytes = 0;
    appendSyncMarker();
  }

  private AppendFile createFile(long size, long syncedSize) {
    return new AppendFile(context, path, size, syncedSize);
  }

  /** A valid block: an update, or else a sync marker. */
  private record ScannedBlock(long start, long end, @Nullable Update update) {}

  /** A decoded update. */
  interface Update {
    void apply() throws IOException;
  }

  /** Receives the updates of a snapshot. */
  interface UpdateSink {
    void addUpdate(Consumer<WireWriter> encoder) throws IOException;
  }

  /** The state that a file's updates build. */
  interface State {
    /** Decodes an update, and returns the action that applies it. */
    Update readUpdate(WireReader reader);

    /** Emits updates that rebuild the current state. */
    void emitSnapshot(UpdateSink sink) throws IOException;

    /** Returns at least the size of a snapshot. */
    long getLiveBytes();
  }
}
