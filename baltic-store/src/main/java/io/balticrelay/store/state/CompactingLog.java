package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.context.AppendFile;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.Syncable;
import io.balticrelay.store.file.UnreadableFileException;
import io.balticrelay.store.file.WriteAheadLog;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file of updates to an in-memory state, which is rewritten from that state when most of the file
 * is obsolete, or after a failed sync. A rewrite is part of a commit, on the sync thread. Each sync
 * is followed by a sync marker, a block with the synced size, by which a replay tells a damaged
 * block from one that a power loss has torn.
 */
final class CompactingLog implements Syncable, Closeable {
  static final int MIN_OBSOLETE_BYTES = 2 << 20;

  /** The first byte of a sync marker. No update starts with it. */
  private static final int SYNC_MARKER = 0;

  private final StoreContext context;
  private final @Nullable ChannelId channel;
  private final Path path;
  private final State state;
  private final int copyCount;
  private final int minObsoleteBytes;
  private AppendFile file;

  /** Whether a rewrite has failed, so that {@link #file} may no longer be the one at the path. */
  private boolean isRewriteRequired;

  /** Whether the next commit rewrites the file although it is usable. */
  private boolean isRewriteRequested;

  /** The updates that follow the snapshot of the running rewrite, or null if none runs. */
  private @Nullable ByteArrayOutputStream deferredUpdates;

  private volatile boolean isClosed;

  /** The end of the last update in {@link #file}. */
  private long updateEnd;

  /** The synced size in the last sync marker of {@link #file}. */
  private long markedBytes;

  /** The end of the bytes that only the write-ahead log had at the replay, or 0. */
  private long overlayEnd;

  /**
   * Replays the file into {@code state}, without damaged blocks and without a torn tail.
   *
   * @param channel the channel that the file belongs to, or null for the device
   * @param copyCount how often each update is written; updates must be idempotent if it exceeds 1
   */
  CompactingLog(
      StoreContext context,
      @Nullable ChannelId channel,
      Path path,
      State state,
      int copyCount,
      int minObsoleteBytes)
      throws IOException {
    this.context = context;
    this.channel = channel;
    this.path = path;
    this.copyCount = copyCount;
    this.minObsoleteBytes = minObsoleteBytes;
    this.state = state;
    long size = replayOrSetReadOnly();
    // After a process crash, the updates after the last marker are not durable until the next sync.
    file = createFile(size, Math.max(markedBytes, Math.min(size, overlayEnd)));
    try {
      context.files().rewriteBytes(path, markedBytes, updateEnd);
    } catch (IOException e) {
      isRewriteRequired = true;
    }
    if (!isDurable()) {
      context.committer().markModified(this);
    }
  }

  /** Appends an update, which the caller then applies to the state. */
  void appendUpdate(Consumer<WireWriter> encoder) {
    String readOnlyReason = context.lock().getReadOnlyReason();
    if (readOnlyReason != null) {
      throw new StoreException(readOnlyReason, false, null);
    }
    byte[] block = encodeCopies(encoder);
    context.committer().markModified(this);
    if (deferredUpdates != null) {
      deferredUpdates.write(block, 0, block.length);
    } else if (!isUnusable()) {
      if (file.getSize() > 2 * state.getLiveBytes() * copyCount + minObsoleteBytes) {
        isRewriteRequested = true;
      }
      try {
        if (state.mayUseReserve()) {
          context.reserve().writeWithReserve(() -> appendBlocks(block));
        } else {
          appendBlocks(block);
        }
      } catch (IOException e) {
        throw context.reportFailure("write " + path.getFileName(), getDirectory(), e);
      }
    }
  }

  /** Starts a commit that drops the obsolete updates. */
  void requestRewrite() {
    isRewriteRequested = true;
    context.committer().requestCommit(this);
  }

  /** Rewrites the file on the calling thread, before any commit has begun. */
  void rewriteFileNow() throws IOException {
    Commit rewrite = new Rewrite();
    try {
      rewrite.syncWrites();
    } finally {
      rewrite.finishCommit(true);
    }
  }

  boolean isDurable() {
    return !isUnusable()
        && !isRewriteRequested
        && deferredUpdates == null
        && file.getSyncedSize() >= updateEnd;
  }

  @Override
  public Commit prepareCommit() {
    if (isRewriteRequested || isUnusable()) {
      return new Rewrite();
    }
    AppendFile current = file;
    long size = updateEnd;
    return new Commit() {
      @Override
      public boolean addWrites(WriteAheadLog.Batch batch) {
        return current.addPrefix(batch, size);
      }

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
  public @Nullable ChannelId getChannel() {
    return channel;
  }

  @Override
  public Path getDirectory() {
    return Disk.getParent(path);
  }

  /** Waits for a running rewrite, which must not replace the file of the store's next user. */
  @Override
  public synchronized void close() {
    isClosed = true;
    file.close();
  }

  /**
   * An unreadable file of the device makes the store read-only, so that the logs are still served.
   * Any write could overtake or replace the unread updates.
   */
  private long replayOrSetReadOnly() throws IOException {
    try {
      context.wal().restoreFiles(path);
      overlayEnd = context.files().readOverlayEnd(path);
      return replayUpdates();
    } catch (UnreadableFileException | FileSystemException e) {
      if (channel != null || e instanceof AccessDeniedException) {
        throw e;
      }
      context.lock().setReadOnly("its file '" + path.getFileName() + "' is unreadable", e);
      context.files().evictFiles(context.getDirectory()); // Some may be open for writing.
      return updateEnd;
    }
  }

  /**
   * Returns the end of the last block that is kept. Invalid bytes are damage if a sync marker
   * covers them. Otherwise they start the torn tail, even if intact updates follow: a power loss
   * can keep any subset of the unsynced pages, and an update must not overtake a lost one.
   */
  private long replayUpdates() throws IOException {
    try (BlockScanner scanner = context.files().scanFile(path)) {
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
    long syncedBytes = reader.readVarint();
    if (syncedBytes == 0) {
      reader.readLong(); // The id of a rewritten file.
    }
    return syncedBytes;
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

  private void appendBlocks(byte[] blocks) throws IOException {
    file.appendBytes(ByteBuffer.wrap(blocks));
    updateEnd = file.getSize();
  }

  private AppendFile createFile(long size, long syncedSize) {
    return new AppendFile(context, path, size, syncedSize, false);
  }

  /** Replaces the file with a snapshot. Until the rename, a failure leaves the old file in use. */
  private final class Rewrite implements Commit {
    private final List<Consumer<WireWriter>> snapshot = new ArrayList<>();
    private final ByteArrayOutputStream laterUpdates = new ByteArrayOutputStream();
    private final boolean isOldFileUsable = !isUnusable();
    private boolean isOldFileClosed;
    private long newSize = -1;
    private final long fileId = ThreadLocalRandom.current().nextLong();

    Rewrite() {
      state.emitSnapshot(snapshot::add);
      deferredUpdates = laterUpdates;
      isRewriteRequested = false;
    }

    @Override
    public void syncWrites() throws IOException {
      synchronized (CompactingLog.this) {
        if (isClosed) {
          throw new ClosedChannelException();
        }
        context.lock().requireIntactStore();
        long size;
        try {
          context.entries().createDirectory(getDirectory());
          size = context.disk().writeReplacement(path, this::emitBlocks);
        } catch (IOException e) {
          if (!isOldFileUsable) {
            throw e;
          }
          context.reportFailure("rewrite " + path.getFileName(), getDirectory(), e);
          file.syncPrefix(updateEnd);
          return;
        }
        isOldFileClosed = true;
        file.close();
        context.disk().installReplacement(path);
        context.entries().syncDirectoryEntry(getDirectory());
        newSize = size;
      }
    }

    private void emitBlocks(OutputStream output) throws IOException {
      // A unique first block keeps the write-ahead log's entries for the old file out of this one.
      output.write(
          Blocks.encodeBlock(
              writer -> {
                writer.writeByte(SYNC_MARKER);
                writer.writeVarint(0);
                writer.writeLong(fileId);
              }));
      for (Consumer<WireWriter> encoder : snapshot) {
        output.write(encodeCopies(encoder));
      }
    }

    @Override
    public void finishCommit(boolean isDurable) {
      deferredUpdates = null;
      isRewriteRequired |= isOldFileClosed;
      if (newSize >= 0) {
        file = createFile(newSize, newSize);
        isRewriteRequired = false;
        updateEnd = newSize;
        markedBytes = 0;
        state.onRewritten();
      }
      appendSyncMarker();
      try {
        if (laterUpdates.size() > 0 && !isUnusable()) {
          appendBlocks(laterUpdates.toByteArray());
        }
      } catch (IOException e) {
        isRewriteRequired = true; // The state has these updates, and their commit is still due.
      }
    }
  }

  /** A valid block: an update, or else a sync marker. */
  private record ScannedBlock(long start, long end, @Nullable Update update) {}

  /** A decoded update. */
  interface Update {
    void apply() throws IOException;
  }

  /** Receives the updates of a snapshot. */
  interface UpdateSink {
    /** Takes an {@code encoder} that runs later, on another thread. */
    void addUpdate(Consumer<WireWriter> encoder);
  }

  /** The state that a file's updates build. */
  interface State {
    /** Decodes an update, and returns the action that applies it. */
    Update readUpdate(WireReader reader);

    /** Emits updates that rebuild the current state. */
    void emitSnapshot(UpdateSink sink);

    /** Reports that the file has become the last snapshot, and the updates after it. */
    default void onRewritten() {}

    /** Returns whether an update on a full disk may release the {@code SpaceReserve}. */
    default boolean mayUseReserve() {
      return false;
    }

    /** Returns at least the size of a snapshot. */
    long getLiveBytes();
  }
}
