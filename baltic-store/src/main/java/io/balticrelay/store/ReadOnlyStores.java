package io.balticrelay.store;

import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.StoreLock;
import io.balticrelay.store.file.WriteAheadLog;
import io.balticrelay.store.state.DiskOutbox;
import io.balticrelay.store.state.StateMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a short fault from making a store read-only for good. A store stays read-only while it is
 * open, because its users have read an incomplete state, so each remedy opens it again.
 */
public final class ReadOnlyStores {
  /** With the pauses between them, as long as a log waits for an unreadable file. */
  static final int MAX_ATTEMPT_COUNT = 21;

  private static final int RETRY_MILLIS = 500;
  private static final int READ_CHUNK_BYTES = 1 << 16;

  private ReadOnlyStores() {}

  interface Opener {
    DiskStore openStore() throws IOException;
  }

  /** Repeats an opening that a read error has made read-only, with {@code pause} in between. */
  static DiskStore openWithRetries(Opener opener, Runnable pause) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      DiskStore store = opener.openStore();
      if (store.getReadOnlyReason() == null
          || store.isFileSystemReadOnly()
          || attemptCount == MAX_ATTEMPT_COUNT) {
        return store;
      }
      store.close();
      pause.run();
    }
  }

  static void pauseBeforeRetry() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
  }

  /** Returns whether {@code failure}, from a node's status, reports a read-only store. */
  public static boolean isReadOnlyReason(@Nullable String failure) {
    return failure != null && failure.startsWith(StoreLock.READ_ONLY_PREFIX);
  }

  /** Returns whether the store in {@code directory} would now open for writing. */
  public static boolean hasFaultEnded(Path directory) {
    return hasFaultEnded(new Disk(), directory);
  }

  static boolean hasFaultEnded(Disk disk, Path directory) {
    return Files.isWritable(directory)
        && List.of(WriteAheadLog.FILE_NAME, DiskOutbox.FILE_NAME, StateMap.FILE_NAME).stream()
            .allMatch(name -> isReadable(disk, directory.resolve(name)));
  }

  private static boolean isReadable(Disk disk, Path path) {
    try (FileChannel file = disk.openFile(path, StandardOpenOption.READ)) {
      for (long position = 0; position < file.size(); position += READ_CHUNK_BYTES) {
        file.read(ByteBuffer.allocate(READ_CHUNK_BYTES), position);
      }
      return true;
    } catch (IOException e) {
      return e instanceof NoSuchFileException;
    }
  }
}
