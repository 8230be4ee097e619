package io.balticrelay.store.context;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.file.DirectoryEntries;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.FileCache;
import io.balticrelay.store.file.GroupCommitter;
import io.balticrelay.store.file.SpaceReserve;
import io.balticrelay.store.file.StoreLock;
import io.balticrelay.store.file.WriteAheadLog;
import io.balticrelay.store.record.RecentRecords;
import io.balticrelay.store.row.PageCache;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What the logs of one store share. */
public record StoreContext(
    Disk disk,
    StoreLock lock,
    FileCache files,
    DirectoryEntries entries,
    SpaceReserve reserve,
    PageCache pages,
    TickClock clock,
    RecentRecords recentRecords,
    MemberId self,
    StoreLimits limits,
    WriteAheadLog wal,
    GroupCommitter committer,
    Listener listener) {
  public Path getDirectory() {
    return lock.getDirectory();
  }

  /** Atomically and durably replaces a file of the store, and returns its size. */
  public long replaceFile(Path path, Disk.BlockSource source) throws IOException {
    lock.requireIntactStore();
    return disk.replaceFile(path, source);
  }

  /** Describes a failed {@code operation}, and reports it to the listener. */
  public StoreException reportFailure(String operation, Path directory, IOException cause) {
    StoreException failure = Disk.createFailure(operation, directory, cause);
    listener.onFailure(failure);
    return failure;
  }

  /** Receives the events of a store's logs, on the protocol thread except where noted. */
  public interface Listener {
    /** The application can read more. */
    void onDelivery(ChannelId channel);

    /** The vector has changed without an append. */
    void onDamage(ChannelId channel);

    /** A memtable has grown. */
    void onMemtableGrowth();

    /** Returns whether a catch-up is running, for which routine upkeep waits. */
    boolean isUpkeepPostponed();

    /** Messages have expired, so no other file may keep their payloads. */
    void onPruning();

    /** Returns the first own post of {@code channel} that is not yet saved, or null. */
    @Nullable Post findOldestPendingPost(ChannelId channel);

    /** Runs on any thread. */
    void onFailure(StoreException failure);
  }
}
