package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.attachment.AttachmentStore.SpaceMargin;
import io.balticrelay.protocol.port.StoreException;
import java.util.function.Predicate;

/**
 * The disk space of one download. It admits the demands one at a time, each with its own margin,
 * and reserves only the missing chunks that they need. A demand without space fails alone.
 */
final class SpaceReservation {
  private final AttachmentDownload download;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final Downloads downloads;

  /** Whether a request or its eviction is running. */
  private boolean isPending;

  private boolean wasRequested;

  /** The stored chunks at the last {@link #renewReservation}. */
  private int renewalChunkCount = -1;

  SpaceReservation(
      AttachmentDownload download,
      AttachmentStore store,
      AttachmentTable table,
      Downloads downloads) {
    this.download = download;
    this.store = store;
    this.table = table;
    this.downloads = downloads;
  }

  /** Admits the demands that need no space, and requests it for the first other one. */
  void admitDemands() {
    for (Demand demand : download.demands) {
      if (demand.hasSpace || download.isScanning()) {
        continue;
      }
      SpaceMargin margin = selectMargin(demand);
      // The pin of a cached copy takes space that could otherwise be freed.
      if (margin == SpaceMargin.READER && countMissingBytes(demand::equals) == 0) {
        demand.hasSpace = true;
      } else if (!isPending) {
        requestSpace(demand, margin);
      }
    }
  }

  private SpaceMargin selectMargin(Demand demand) {
    return demand.getPurpose() == Demand.Purpose.READ || table.isDurable(download.id)
        ? SpaceMargin.READER
        : SpaceMargin.HOLDER;
  }

  private long countMissingBytes(Predicate<Demand> isSelected) {
    return download.getMissingChunks(isSelected).stream()
        .mapToLong(download.id::getBlockBytes)
        .sum();
  }

  private void requestSpace(Demand demand, SpaceMargin margin) {
    isPending = true;
    wasRequested = true;
    store.reserveSpace(
        download.id,
        countMissingBytes(other -> other.hasSpace || other.equals(demand)),
        margin,
        deficitBytes -> {
          if (deficitBytes == 0) {
            demand.hasSpace = true;
            finishRequest();
          } else if (margin == SpaceMargin.READER && download.demands.contains(demand)) {
            downloads.evictor.freeSpace(
                deficitBytes,
                hasEvicted -> {
                  if (hasEvicted) {
                    finishRequest();
                  } else {
                    failRequest(demand, createDiskFullFailure(deficitBytes));
                  }
                });
          } else {
            failRequest(demand, createDiskFullFailure(deficitBytes));
          }
        },
        failure -> failRequest(demand, failure));
  }

  private static StoreException createDiskFullFailure(long deficitBytes) {
    return new StoreException(
        "the disk is too full for the attachment, which needs " + deficitBytes + " more free bytes",
        true,
        null);
  }

  private void failRequest(Demand demand, StoreException failure) {
    downloads.failDemand(download.id, demand, failure);
    finishRequest();
  }

  private void finishRequest() {
    isPending = false;
    download.reportProgress();
  }

  /**
   * Admits all demands again, since a put or a log has taken the reserved space. Returns false if
   * nothing has been written since the last renewal.
   */
  boolean renewReservation() {
    if (!isPending) {
      if (renewalChunkCount == download.getStoredChunkCount()) {
        return false;
      }
      renewalChunkCount = download.getStoredChunkCount();
      download.demands.forEach(demand -> demand.hasSpace = false);
      download.reportProgress();
    }
    return true;
  }

  /** Releases what the remaining demands do not need. */
  void reduceReservation() {
    if (wasRequested) {
      store.reduceReservation(download.id, countMissingBytes(demand -> true));
    }
  }
}
