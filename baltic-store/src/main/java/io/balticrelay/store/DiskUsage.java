package io.balticrelay.store;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A store's use of its disk.
 *
 * @param usableBytes the free space that this process may use
 * @param growthBytesPerDay the daily mean of the files written in the last week, or since the store
 *     was created, but over at least one day. It ignores what retention deletes.
 */
public record DiskUsage(long storeBytes, long usableBytes, long growthBytesPerDay) {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final long WINDOW_MILLIS = 7 * DAY_MILLIS;

  static DiskUsage measureUsage(Path directory, long wallTimeMillis) {
    long storeBytes = 0;
    long recentBytes = 0;
    long periodMillis = DAY_MILLIS;
    Deque<File> files = new ArrayDeque<>(List.of(directory.toFile()));
    while (!files.isEmpty()) {
      File file = files.remove();
      File[] children = file.isDirectory() ? file.listFiles() : null;
      if (children != null) {
        Collections.addAll(files, children);
        continue;
      }
      long modifiedMillis = file.lastModified();
      // A file that has been deleted meanwhile has a time of 0.
      if (modifiedMillis > 0) {
        long ageMillis = wallTimeMillis - modifiedMillis;
        long fileBytes = file.length();
        storeBytes += fileBytes;
        recentBytes += ageMillis < WINDOW_MILLIS ? fileBytes : 0;
        periodMillis = Math.max(periodMillis, Math.min(ageMillis, WINDOW_MILLIS));
      }
    }
    return new DiskUsage(
        storeBytes,
        directory.toFile().getUsableSpace(),
        Math.round((double) recentBytes * DAY_MILLIS / periodMillis));
  }
}
