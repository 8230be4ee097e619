package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Fetches and syncs the damaged blocks of durable attachments, for as long as that takes. Each such
 * attachment has a state record until then, since its sources may be offline for many restarts.
 */
final class Repairs {
  private static final String KEY_PREFIX = "attachment-damaged/";
  private static final int SYNC_DELAY_MILLIS = 1_000;

  /** Each repair searches for holders, and one disk fault can affect every attachment. */
  private static final int MAX_ACTIVE_COUNT = 16;

  /** A repair without progress for this long passes its slot to a waiting one. */
  private static final int STALL_TIMEOUT_MILLIS = 60_000;

  private static final Backoff FAILURE_BACKOFF = new Backoff(1_000, 600_000);

  private final NodeContext context;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final Downloads downloads;
  private final Map<AttachmentId, Repair> activeRepairs = new LinkedHashMap<>();
  private final Set<AttachmentId> waitingIds = new LinkedHashSet<>();
  private final Timer timer;
  private int failureCount;

  /** The recorded repairs wait for {@link #startRepairs}. */
  Repairs(NodeContext context, AttachmentStore store, AttachmentTable table, Downloads downloads) {
    this.context = context;
    this.store = store;
    this.table = table;
    this.downloads = downloads;
    timer = context.createTimer(this::startRepairs);
    context.tryStoreOperation(this::readRecords);
  }

  private void readRecords() {
    for (String key : context.getStore().getState().listKeys(KEY_PREFIX)) {
      AttachmentId id = AttachmentId.parseId(key.substring(KEY_PREFIX.length()));
      if (id != null) {
        waitingIds.add(id);
      }
    }
  }

  boolean isDamaged(AttachmentId id) {
    return activeRepairs.containsKey(id) || waitingIds.contains(id);
  }

  void addRepair(AttachmentId id) {
    if (!isDamaged(id)) {
      waitingIds.add(id);
      context.tryStoreOperation(
          () -> context.getStore().getState().writeValue(KEY_PREFIX + id, new byte[1]));
      context.requestDelayedSync(SYNC_DELAY_MILLIS);
    }
    if (!activeRepairs.containsKey(id) && activeRepairs.size() < MAX_ACTIVE_COUNT) {
      startRepair(id);
    }
    timer.scheduleWithin(STALL_TIMEOUT_MILLIS);
  }

  void startRepairs() {
    if (waitingIds.size() > MAX_ACTIVE_COUNT - activeRepairs.size()) {
      for (Repair repair : new ArrayList<>(activeRepairs.values())) {
        if (context.getTimeMillis() - repair.progressMillis >= STALL_TIMEOUT_MILLIS) {
          repair.endRepair();
          waitingIds.add(repair.id);
        }
      }
    }
    while (!waitingIds.isEmpty() && activeRepairs.size() < MAX_ACTIVE_COUNT) {
      startRepair(waitingIds.iterator().next());
    }
    if (!waitingIds.isEmpty()) {
      timer.scheduleWithin(STALL_TIMEOUT_MILLIS);
    }
  }

  private void startRepair(AttachmentId id) {
    waitingIds.remove(id);
    if (table.isDurable(id)) {
      Repair repair = new Repair(id);
      activeRepairs.put(id, repair);
      downloads.addDemand(id, repair).scanBlocks();
    } else {
      removeRecord(id);
    }
  }

  private void removeRecord(AttachmentId id) {
    context.tryStoreOperation(() -> context.getStore().getState().removeValue(KEY_PREFIX + id));
    context.requestDelayedSync(SYNC_DELAY_MILLIS);
  }

  private final class Repair extends Demand {
    final AttachmentId id;
    long progressMillis = context.getTimeMillis();
    private boolean isSyncing;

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
      progressMillis = context.getTimeMillis();
      if (download.isVerified() && !isSyncing) {
        isSyncing = true;
        // This syncs the blocks, and leaves any durable role as it is.
        store.raiseRole(
            id,
            AttachmentRole.OWN,
            () -> onSynced(download),
            failure -> downloads.onSyncFailure(id, this, failure));
      }
    }

    private void onSynced(AttachmentDownload download) {
      isSyncing = false;
      if (download.isVerified() && equals(activeRepairs.get(id))) {
        failureCount = 0;
        endRepair();
        removeRecord(id);
        startRepairs();
      }
    }

    void endRepair() {
      activeRepairs.remove(id);
      downloads.removeDemand(id, this);
    }

    @Override
    void onFailure(StoreException failure) {
      activeRepairs.remove(id);
      waitingIds.add(id);
      timer.scheduleWithin(FAILURE_BACKOFF.getDelayMillis(++failureCount, context.getRandom()));
    }
  }
}
