package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.transfer.TransferScheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A device's open attachments: one download for all demands of each. A failure of the disk ends
 * only the demands that it affects, and deletes no block.
 */
final class Downloads implements AttachmentDownload.Listener {
  /** The interval at which a download looks for new links and sources. */
  private static final int POLL_MILLIS = 100;

  private static final int REPAIR_POLL_MILLIS = 1_000;

  final CacheEvictor evictor;
  final Repairs repairs;

  private final NodeContext context;
  private final TransferScheduler transfers;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final HolderRoutes routes;
  private final Consumer<AttachmentId> changeListener;
  private final Map<AttachmentId, AttachmentDownload> downloads = new LinkedHashMap<>();
  private final Map<AttachmentId, DiskState> diskStates = new HashMap<>();
  private final Timer pollTimer;

  private record DiskState(SpaceReservation reservation, BlockRescan rescan) {}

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
    evictor = new CacheEvictor(context, store, table, downloads);
    repairs = new Repairs(context, store, table, this);
  }

  @Nullable AttachmentDownload findDownload(AttachmentId id) {
    return downloads.get(id);
  }

  /** Calls {@code demand} only after this method has returned. */
  AttachmentDownload addDemand(AttachmentId id, Demand demand) {
    table.addAttachment(id, AttachmentRole.PARTIAL);
    table.recordUse(id);
    AttachmentDownload download = downloads.computeIfAbsent(id, this::createDownload);
    download.demands.add(demand);
    // A reader verifies each block that it reads, but a receipt needs all of them.
    if (download.isScanned()) {
      getDiskState(id).rescan().rescanBlocks(() -> {});
    } else if (demand.getPurpose() != Demand.Purpose.READ || !table.isComplete(id)) {
      download.scanBlocks();
    }
    getDiskState(id).reservation().admitDemands();
    download.updateState();
    pollTimer.scheduleWithin(POLL_MILLIS);
    return download;
  }

  private AttachmentDownload createDownload(AttachmentId id) {
    AttachmentDownload download =
        new AttachmentDownload(id, table.isComplete(id), context, transfers, store, routes, this);
    diskStates.put(
        id,
        new DiskState(
            new SpaceReservation(download, store, table, this),
            new BlockRescan(context, store, table, download)));
    return download;
  }

  private DiskState getDiskState(AttachmentId id) {
    return Objects.requireNonNull(diskStates.get(id));
  }

  /** Returns false if {@code demand} has already ended. */
  boolean removeDemand(AttachmentId id, Demand demand) {
    AttachmentDownload download = downloads.get(id);
    if (download == null || !download.demands.remove(demand)) {
      return false;
    }
    getDiskState(id).reservation().reduceReservation();
    if (download.demands.isEmpty()) {
      closeDownload(download);
    } else {
      download.updateState();
    }
    return true;
  }

  private void closeDownload(AttachmentDownload download) {
    AttachmentId id = download.id;
    getDiskState(id).rescan().close();
    diskStates.remove(id);
    downloads.remove(id);
    download.close();
    if (download.getStoredChunkCount() < id.getChunkCount()) {
      table.markIncomplete(id);
      evictor.measurePartialAttachment(id);
    }
    evictor.trimCache();
    changeListener.accept(id);
  }

  /** Does nothing if {@code demand} has already ended. */
  void failDemand(AttachmentId id, Demand demand, StoreException failure) {
    if (removeDemand(id, demand)) {
      demand.onFailure(failure);
    }
  }

  /** Fails the demands of {@code id}, if it has any. */
  void failDemands(AttachmentId id, StoreException failure) {
    AttachmentDownload download = downloads.get(id);
    if (download != null) {
      List.copyOf(download.demands).forEach(demand -> failDemand(id, demand, failure));
    }
  }

  /** Fails the {@code demand} that has requested a sync. The system may have dropped blocks. */
  void onSyncFailure(AttachmentId id, Demand demand, StoreException failure) {
    context.incrementCounter(Counter.STORE_FAILURES);
    failDemand(id, demand, failure);
    AttachmentDownload download = downloads.get(id);
    if (download != null) {
      download.scanBlocks();
    }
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
    if (download == null) {
      table.markIncomplete(id);
    } else {
      download.scanBlocks();
    }
    if (table.isDurable(id)) {
      repairs.addRepair(id);
    }
  }

  /** Passes the number of content bytes that this device has to {@code callback}, now or later. */
  void countStoredBytes(AttachmentId id, LongConsumer callback) {
    AttachmentDownload download = downloads.get(id);
    if (download != null && download.isScanned()) {
      getDiskState(id).rescan().rescanBlocks(() -> callback.accept(download.getStoredBytes()));
    } else if (table.findRole(id) == AttachmentRole.PARTIAL || repairs.isDamaged(id)) {
      store.scanBlocks(
          id,
          id.getAllChunks(),
          chunks -> callback.accept(AttachmentDownload.countPlaintextBytes(id, chunks)),
          failure -> callback.accept(0));
    } else {
      callback.accept(table.isComplete(id) ? id.size() : 0);
    }
  }

  @Override
  public void onProgress(AttachmentDownload download) {
    AttachmentId id = download.id;
    if (download.getStoredChunkCount() > table.getWrittenChunkCount(id)) {
      table.setWrittenChunkCount(id, download.getStoredChunkCount());
      evictor.trimCache();
    }
    getDiskState(id).rescan().scheduleRescan();
    getDiskState(id).reservation().admitDemands();
    if (download.isVerified() && !table.isComplete(id)) {
      // After a failure the attachment stays partial, and the next reader scans it.
      table.raiseRole(id, AttachmentRole.CACHED, () -> changeListener.accept(id), failure -> {});
    } else if (download.isScanned()
        && !download.isScanning()
        && !download.isVerified()
        && table.isDurable(id)
        && !repairs.isDamaged(id)) {
      repairs.addRepair(id);
    }
    changeListener.accept(id);
    List.copyOf(download.demands).forEach(demand -> demand.onProgress(download));
    pollTimer.scheduleWithin(POLL_MILLIS);
  }

  /** A failed write affects only the demands that lack a chunk, and a failed scan all. */
  @Override
  public void onFailure(AttachmentDownload download, StoreException failure) {
    context.incrementCounter(Counter.STORE_FAILURES);
    if (!download.isScanned()) {
      failDemands(download.id, failure);
    } else if (!failure.isDiskFull()
        || !getDiskState(download.id).reservation().renewReservation()) {
      for (Demand demand : List.copyOf(download.demands)) {
        if (!download.getMissingChunks(demand::equals).isEmpty()) {
          failDemand(download.id, demand, failure);
        }
      }
    }
  }

  private void pollDownloads() {
    for (AttachmentDownload download : downloads.values()) {
      if (download.hasDueChunks()) {
        download.updateState();
        boolean isRepair =
            download.demands.stream().allMatch(each -> each.getPurpose() == Demand.Purpose.REPAIR);
        pollTimer.scheduleWithin(isRepair ? REPAIR_POLL_MILLIS : POLL_MILLIS);
      }
    }
  }
}
