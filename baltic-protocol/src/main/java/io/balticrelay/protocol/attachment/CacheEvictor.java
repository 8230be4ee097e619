package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.port.Counter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Deletes the least recently used attachments that are not open, for the quota or for space. */
final class CacheEvictor {
  private final NodeContext context;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final Map<AttachmentId, AttachmentDownload> downloads;

  /** The callbacks of {@link #freeSpace} that wait for the running deletions. */
  private final List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>();

  private int runningDeletionCount;

  /** Takes a view of the open {@code downloads}. */
  CacheEvictor(
      NodeContext context,
      AttachmentStore store,
      AttachmentTable table,
      Map<AttachmentId, AttachmentDownload> downloads) {
    this.context = context;
    this.store = store;
    this.table = table;
    this.downloads = downloads;
    table.getCachedIds().forEach(this::measurePartialAttachment);
    trimCache();
  }

  /** Charges {@code id} for its written blocks if it is partial, and deletes it if it has none. */
  void measurePartialAttachment(AttachmentId id) {
    if (table.findRole(id) != AttachmentRole.PARTIAL) {
      return;
    }
    store.countWrittenBlocks(
        id,
        chunkCount -> {
          table.setWrittenChunkCount(id, chunkCount);
          if (chunkCount == 0
              && table.findRole(id) == AttachmentRole.PARTIAL
              && !downloads.containsKey(id)) {
            table.deleteAttachment(id);
          }
          trimCache();
        },
        failure -> context.incrementCounter(Counter.STORE_FAILURES));
  }

  /** Evicts down to the quota. The blocks of a running pin belong to the other quota. */
  void trimCache() {
    long excessBytes = table.getExcessCacheBytes();
    if (excessBytes <= 0) {
      return;
    }
    for (AttachmentDownload download : downloads.values()) {
      if (Demand.hasPurpose(download.demands, Demand.Purpose.PIN)) {
        excessBytes -= table.getChargedCacheBytes(download.id);
      }
    }
    selectIds(excessBytes, table::getChargedCacheBytes).forEach(this::evictAttachment);
  }

  /**
   * Evicts {@code byteCount} bytes, or nothing if the cache has fewer.
   *
   * @param callback takes, now or later, whether deletions have ended since this call. The caller
   *     must then check the free space again.
   */
  void freeSpace(long byteCount, Consumer<Boolean> callback) {
    if (runningDeletionCount == 0) {
      List<AttachmentId> ids = selectIds(byteCount, table::getWrittenBytes);
      if (ids.isEmpty() || ids.stream().mapToLong(table::getWrittenBytes).sum() < byteCount) {
        callback.accept(false);
        return;
      }
      ids.forEach(this::evictAttachment);
    }
    waitingCallbacks.add(callback);
  }

  private List<AttachmentId> selectIds(long byteCount, ToLongFunction<AttachmentId> sizeFunction) {
    List<AttachmentId> selectedIds = new ArrayList<>();
    long remainingBytes = byteCount;
    for (Iterator<AttachmentId> ids = table.getCachedIds().iterator();
        remainingBytes > 0 && ids.hasNext(); ) {
      AttachmentId id = ids.next();
      if (!downloads.containsKey(id)) {
        selectedIds.add(id);
        remainingBytes -= sizeFunction.applyAsLong(id);
      }
    }
    return selectedIds;
  }

  private void evictAttachment(AttachmentId id) {
    runningDeletionCount++;
    table.deleteAttachment(
        id,
        this::onDeletionEnded,
        failure -> {
          context.incrementCounter(Counter.STORE_FAILURES);
          onDeletionEnded();
        });
  }

  private void onDeletionEnded() {
    if (--runningDeletionCount == 0) {
      List<Consumer<Boolean>> callbacks = new ArrayList<>(waitingCallbacks);
      waitingCallbacks.clear();
      callbacks.forEach(callback -> callback.accept(true));
    }
  }
}
