package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Gives tests in other packages a store whose few messages fill several segments and runs. */
public final class SmallStores {
  private SmallStores() {}

  public static DiskStore openStore(
      Path directory,
      MemberId self,
      int segmentBytes,
      Predicate<Path> isUnreadable,
      UnsyncedWrites unsyncedWrites,
      Executor protocolExecutor,
      Executor diskExecutor,
      MigrationListener listener)
      throws IOException {
    StoreLimits limits =
        new StoreLimits(segmentBytes, 2 * segmentBytes)
            .withWal(new WriteAheadLog.Limits(4, 16 * segmentBytes));
    return DiskStore.open(
        new ObservedDisk(isUnreadable, unsyncedWrites),
        directory,
        self,
        limits,
        protocolExecutor,
        diskExecutor,
        listener);
  }
}
