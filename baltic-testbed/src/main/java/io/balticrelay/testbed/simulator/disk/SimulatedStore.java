package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** One process's view of its disk, with group commit in virtual time. */
public final class SimulatedStore implements MessageStore {
  /** The time to hand a read to a disk thread and back, with a warm page cache. */
  private static final long READ_MICROS = 100;

  private final SimulatedDisk disk;
  private final VirtualProcess process;
  private final long syncMicros;
  private Consumer<ChannelId> damageListener = channel -> {};
  private List<SyncCallback> waitingCallbacks = new ArrayList<>();
  private boolean isSyncing;
  private boolean isNextSyncFailing;

  /** Opens {@code disk}. The unsynced writes that survived a crash become durable. */
  public SimulatedStore(SimulatedDisk disk, VirtualProcess process, long syncMicros) {
    this.disk = disk;
    this.process = process;
    this.syncMicros = syncMicros;
    disk.callbackExecutor = task -> process.scheduleMicros(READ_MICROS, task);
    disk.writeCache.commitUntil(Long.MAX_VALUE);
  }

  /** Makes the next sync fail, which loses the unsynced messages. */
  public void failNextSync() {
    isNextSyncFailing = true;
  }

  /** Syncs, and then loses a random suffix of one feed of {@code channel}. */
  public void damageLog(ChannelId channel, Random random) {
    syncWrites(
        failure -> {
          disk.writeCache.commitUntil(Long.MAX_VALUE);
          if (disk.openLog(channel).damageFeed(random)) {
            process.schedule(0, () -> damageListener.accept(channel));
          }
        });
  }

  @Override
  public ChannelLog openLog(ChannelId channel) {
    return disk.getArchive().getLogDecorator().openLog(disk, process, channel);
  }

  @Override
  public Outbox getOutbox() {
    return disk.outbox;
  }

  @Override
  public void closeLog(ChannelId channel) {}

  @Override
  public List<ChannelId> listLogs() {
    return disk.listStoredChannels();
  }

  @Override
  public long getLogBytes(ChannelId channel) {
    return disk.openLog(channel).getPayloadBytes();
  }

  @Override
  public StateStore getState() {
    return disk.state;
  }

  @Override
  public StateStore getChannelState(ChannelId channel) {
    return disk.getChannelState(channel);
  }

  @Override
  public void syncWrites(SyncCallback callback) {
    waitingCallbacks.add(callback);
    if (!isSyncing) {
      startSync();
    }
  }

  @Override
  public void setDamageListener(Consumer<ChannelId> listener) {
    damageListener = listener;
  }

  private void startSync() {
    isSyncing = true;
    List<SyncCallback> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    long endPosition = disk.writeCache.getEndPosition();
    process.scheduleMicros(syncMicros, () -> finishSync(callbacks, endPosition));
  }

  private void finishSync(List<SyncCallback> callbacks, long endPosition) {
    StoreException failure = null;
    if (isNextSyncFailing) {
      isNextSyncFailing = false;
      failure = new StoreException("the simulated sync failed", false, null);
      callbacks.addAll(waitingCallbacks);
      waitingCallbacks.clear();
      discardUnsyncedMessages();
    } else {
      disk.writeCache.commitUntil(endPosition);
    }
    for (SyncCallback callback : callbacks) {
      callback.onResult(failure);
    }
    isSyncing = false;
    if (!waitingCallbacks.isEmpty()) {
      startSync();
    }
  }

  private void discardUnsyncedMessages() {
    for (ChannelId channel : disk.getChannels()) {
      SimulatedLog log = disk.openLog(channel);
      long previousCount = log.getMessageCount();
      disk.writeCache.discardSuffixes(write -> write.getFile() == log);
      if (log.getMessageCount() < previousCount) {
        damageListener.accept(channel);
      }
    }
  }

  @Override
  public List<ChannelId> listOpenLogs() {
    return listLogs();
  }
}
