package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.transfer.TransferScheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A device's open attachments: one download for all demands of each, and the repair of damage. */
final class Downloads implements AttachmentDownload.Listener {
  /** The interval at which a download looks for new links and sources. */
  private static final int POLL_MILLIS = 100;

  private static final int REPAIR_POLL_MILLIS = 1_000;

  private final NodeContext context;
  private final TransferScheduler transfers;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final HolderRoutes routes;
  private final Consumer<AttachmentId> changeListener;
  private final Map<AttachmentId, AttachmentDownload> downloads = new LinkedHashMap<>();
  private final Timer pollTimer;

  /** Tells {@code changeListener} when a download has progressed or ended. */
  Downloads(
      NodeContext context,
      TransferScheduler transfers,
      AttachmentStore store,
      AttachmentTable table,
      HolderRoutes routes,
      Consumer<AttachmentId> changeListener) {
    this.context = context;
    this.transfers = transfers;
    this.store = store;
    this.table = table;
    this.routes = routes;
    this.changeListener = changeListener;
    pollTimer = context.createTimer(this::pollDownloads);
  }

  @Nullable AttachmentDownload findDownload(AttachmentId id) {
    return downloads.get(id);
  }

  /** Calls {@code demand} only after this method has returned. */
  AttachmentDownload addDemand(AttachmentId id, Demand demand) {
    table.addAttachment(id, AttachmentRole.PARTIAL);
    table.recordUse(id);
    AttachmentDownload download =
        downloads.computeIfAbsent(
            id,
            unused ->
                new AttachmentDownload(
                    id, table.isComplete(id), context, transfers, store, routes, this));
    download.demands.add(demand);
    // A reader verifies each block that it reads, but a receipt needs all of them.
    if (!download.isScanned()
        && !(demand.getPurpose() == Demand.Purpose.READ && table.isComplete(id))) {
      download.scanBlocks();
    }
    download.updateState();
    pollTimer.scheduleWithin(POLL_MILLIS);
    return download;
  }

  void removeDemand(AttachmentId id, Demand demand) {
    AttachmentDownload download = downloads.get(id);
    if (download == null || !download.demands.remove(demand)) {
      return;
    }
    if (download.demands.isEmpty()) {
      closeDownload(download, download.isScanned() && download.getStoredChunkCount() == 0);
    } else {
      download.updateState();
    }
  }

  /** Fails the demands of {@code id}, if it has any. */
  void failDemands(AttachmentId id, StoreException failure) {
    AttachmentDownload download = downloads.get(id);
    if (download != null) {
      closeDownload(download, true);
      List.copyOf(download.demands).forEach(demand -> demand.onFailure(failure));
    }
  }

  private void closeDownload(AttachmentDownload download, boolean discardsBlocks) {
    downloads.remove(download.id);
    download.close();
    if (discardsBlocks && !table.isDurable(download.id)) {
      table.deleteAttachment(download.id);
    }
    table.trimCache(downloads.keySet());
    changeListener.accept(download.id);
  }

  /** Reports that the block {@code chunkIndex} could not be read. */
  void onReadFailure(AttachmentId id, int chunkIndex) {
    AttachmentDownload download = downloads.get(id);
    if (download == null
        ? !table.isComplete(id)
        : download.isScanning() || download.countStoredRun(chunkIndex) == 0) {
      return;
    }
    context.incrementCounter(Counter.ATTACHMENTS_DAMAGED);
    if (table.isDurable(id)
        && (download == null || !Demand.hasPurpose(download.demands, Demand.Purpose.REPAIR))) {
      download = addDemand(id, new Repair(id));
    }
    if (download == null) {
      table.deleteAttachment(id);
    } else {
      download.scanBlocks();
    }
  }

  /** Evicts cached attachments for {@code byteCount} bytes. Returns false if there are none. */
  boolean freeSpace(long byteCount) {
    return table.freeSpace(downloads.keySet(), byteCount);
  }

  @Override
  public void onProgress(AttachmentDownload download) {
    if (download.getStoredChunkCount() > 0) {
      table.trimCache(downloads.keySet());
    }
    if (download.isVerified() && !table.isComplete(download.id)) {
      // After a failure the attachment stays partial, and the next reader scans it.
      table.raiseRole(
          download.id,
          AttachmentRole.CACHED,
          () -> changeListener.accept(download.id),
          failure -> {});
    }
    changeListener.accept(download.id);
    List.copyOf(download.demands).forEach(demand -> demand.onProgress(download));
    pollTimer.scheduleWithin(POLL_MILLIS);
  }

  @Override
  public void onFailure(AttachmentDownload download, StoreException failure) {
    if (failure.isDiskFull() && freeSpace(download.id.getTotalBytes())) {
      // The deletions run beside this attachment's operations, so the retry waits for them.
      store.awaitOperations(() -> retryDownload(download));
    } else {
      context.incrementCounter(Counter.STORE_FAILURES);
      failDemands(download.id, failure);
    }
  }

  private void retryDownload(AttachmentDownload download) {
    if (download.equals(downloads.get(download.id))) {
      download.scanBlocks();
    }
  }

  private void pollDownloads() {
    for (AttachmentDownload download : downloads.values()) {
      if (download.hasDueChunks()) {
        download.updateState();
        boolean isRepair = download.demands.stream().allMatch(Repair.class::isInstance);
        pollTimer.scheduleWithin(isRepair ? REPAIR_POLL_MILLIS : POLL_MILLIS);
      }
    }
  }

  /** Fetches the damaged blocks of a durable attachment, for as long as that takes. */
  private final class Repair extends Demand {
    private final AttachmentId id;

    Repair(AttachmentId id) {
      super(0, id.getChunkCount());
      this.id = id;
    }

    @Override
    Purpose getPurpose() {
      return Purpose.REPAIR;
    }

    @Override
    void onProgress(AttachmentDownload download) {
      if (download.isVerified()) {
        // This syncs the blocks, and leaves any durable role as it is.
        table.raiseRole(id, AttachmentRole.OWN, () -> {}, this::onFailure);
        removeDemand(id, this);
      }
    }

    /** The next read of a damaged block starts another repair. */
    @Override
    void onFailure(StoreException failure) {}
  }
}
