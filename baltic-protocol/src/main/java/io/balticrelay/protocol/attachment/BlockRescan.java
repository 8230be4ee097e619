package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.link.Backoff;
import java.util.BitSet;

/**
 * Reads the written blocks that one download lacks again, since a read error may be transient. They
 * are fetched meanwhile, since it may be permanent.
 */
final class BlockRescan {
  private static final Backoff BACKOFF = new Backoff(500, 60_000);

  private final NodeContext context;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final AttachmentDownload download;
  private final Timer timer;
  private int attemptCount;
  private boolean isScheduled;
  private boolean isClosed;

  BlockRescan(
      NodeContext context,
      AttachmentStore store,
      AttachmentTable table,
      AttachmentDownload download) {
    this.context = context;
    this.store = store;
    this.table = table;
    this.download = download;
    timer = context.createTimer(() -> rescanBlocks(this::onScheduledRescanEnded));
  }

  private boolean lacksWrittenBlocks() {
    return !isClosed
        && download.isScanned()
        && download.getStoredChunkCount() < table.getWrittenChunkCount(download.id);
  }

  /** Follows each change of the stored chunks. */
  void scheduleRescan() {
    if (!lacksWrittenBlocks()) {
      attemptCount = 0;
    } else if (!isScheduled) {
      isScheduled = true;
      timer.scheduleWithin(BACKOFF.getDelayMillis(++attemptCount, context.getRandom()));
    }
  }

  private void onScheduledRescanEnded() {
    isScheduled = false;
    scheduleRescan();
  }

  /** Runs {@code callback} after the scan, or now if none is needed. */
  void rescanBlocks(Runnable callback) {
    if (!lacksWrittenBlocks()) {
      callback.run();
      return;
    }
    BitSet chunks = download.id.getAllChunks();
    chunks.andNot(download.getStoredChunks());
    store.scanBlocks(
        download.id,
        chunks,
        intactChunks -> {
          if (!intactChunks.isEmpty()) {
            download.addStoredChunks(intactChunks);
          }
          callback.run();
        },
        failure -> callback.run());
  }

  void close() {
    isClosed = true;
    timer.cancel();
  }
}
