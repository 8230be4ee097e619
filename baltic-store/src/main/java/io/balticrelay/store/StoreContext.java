package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What the logs of one store share. */
record StoreContext(
    Disk disk,
    StoreLock lock,
    FileCache files,
    SpaceReserve reserve,
    PageCache pages,
    TickClock clock,
    RecentRecords recentRecords,
    MemberId self,
    StoreLimits limits,
    GroupCommitter committer,
    Listener listener) {
  Path getDirectory() {
    return lock.getDirectory();
  }

  /** Atomically and durably replaces a file of the store, and returns its size. */
  long replaceFile(Path path, Disk.BlockSource source) throws IOException {
    lock.requireIntactStore();
    return disk.replaceFile(path, source);
  }

  /** Describes a failed {@code operation}, and reports it to the listener. */
  StoreException reportFailure(String operation, Path directory, IOException cause) {
    StoreException failure = Disk.createFailure(operation, directory, cause);
    listener.onFailure(failure);
    return failure;
  }

  /** Receives the events of a store's logs, on the protocol thread except where noted. */
  interface Listener {
    /** The application can read more. */
    void onDelivery(ChannelId channel);

    /** The vector has changed without an append. */
    void onDamage(ChannelId channel);

    /** A memtable has grown. */
    void onMemtableGrowth();

    /** Messages have expired, so no other file may keep their payloads. */
    void onPruning();

    /** Returns the first own post of {@code channel} that is not yet saved, or null. */
    @Nullable Post findOldestPendingPost(ChannelId channel);

    /** Runs on any thread. */
    void onFailure(StoreException failure);
  }
}
