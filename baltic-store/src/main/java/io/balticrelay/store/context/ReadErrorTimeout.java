package io.balticrelay.store.context;

import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Distinguishes a persistent read error in one file from a transient error, and from an error in
 * all files of its directory. Calls for one directory must not be concurrent.
 */
public final class ReadErrorTimeout {
  /** Messages that are unreadable for this long count as lost, so that peers supply them. */
  public static final int LOSS_DELAY_TICK_COUNT = 10;

  private static final String PROBE_FILE_NAME = "probe" + Disk.TEMPORARY_SUFFIX;

  private final StoreContext context;

  public ReadErrorTimeout(StoreContext context) {
    this.context = context;
  }

  /**
   * Records a failed read of {@code file}. Returns whether its reads have failed for {@link
   * #LOSS_DELAY_TICK_COUNT} ticks, while its directory was usable. Blocks for a sync.
   */
  public boolean recordFailure(Path file) {
    if (!isDirectoryUsable(Disk.getParent(file))) {
      resetTimeout(file);
      return false;
    }
    return context.clock().recordFailure(file) >= LOSS_DELAY_TICK_COUNT;
  }

  /** Records that {@code file} is readable, or has been replaced. */
  public void resetTimeout(Path file) {
    context.clock().recordSuccess(file);
  }

  /** Writes, syncs and reads a new file, because {@code directory} may have no other to read. */
  private boolean isDirectoryUsable(Path directory) {
    Path path = directory.resolve(PROBE_FILE_NAME);
    try {
      context.lock().requireIntactStore();
      try (FileChannel probe =
          context.disk().openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        Disk.writeFully(probe, ByteBuffer.allocate(1), 0);
        probe.force(false);
      }
      return context.files().readBytes(path, 0, 1).hasRemaining();
    } catch (IOException e) {
      return false;
    } finally {
      context.files().deleteFile(path);
    }
  }
}
