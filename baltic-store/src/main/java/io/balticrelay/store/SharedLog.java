package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.StoreLock;
import io.balticrelay.store.index.Checkpoint;
import io.balticrelay.store.index.RunList;
import io.balticrelay.store.log.CheckProgress;
import io.balticrelay.store.log.DiskChannelLog;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.TreeSet;

/**
 * Writes a log of which many stores then take a prefix through hard links, without copying. It
 * keeps each checkpoint, so that such a store starts as one that received the messages itself. It
 * seeds the stores of a test fleet.
 */
public final class SharedLog implements Closeable {
  private static final String SNAPSHOT_PREFIX = "snapshot-";

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Path directory;
  private final DiskStore store;
  private final DiskChannelLog log;

  /** Starts a log of {@code channel} in {@code logDirectory}, which must not exist. */
  public SharedLog(Path logDirectory, ChannelId channel) throws IOException {
    directory = Files.createDirectory(logDirectory);
    store = DiskStore.open(directory, new MemberId(0), tasks::add, tasks::add);
    store.setFailureListener(
        failure -> {
          throw failure;
        });
    log = store.getLog(channel);
  }

  /**
   * Gives the store in {@code storeDirectory}, which must have no log of {@code channel}, the
   * records of a closed shared log up to {@code endPosition}. The store never modifies them.
   */
  public static void linkPrefix(
      Path logDirectory, long endPosition, Path storeDirectory, ChannelId channel)
      throws IOException {
    Disk disk = new Disk();
    SegmentDirectory source =
        new SegmentDirectory(SegmentDirectory.getChannelPath(logDirectory, channel), 0);
    try (StoreLock lock = StoreLock.acquireLock(disk, storeDirectory)) {
      Path path = SegmentDirectory.getChannelPath(lock.getDirectory(), channel);
      SegmentDirectory target = new SegmentDirectory(Files.createDirectory(path), 0);
      // An empty last segment seals the linked ones, and ends the previous one at endPosition.
      Files.createFile(target.getSegmentPath(endPosition));
      for (long position : source.getStartPositions().headSet(endPosition)) {
        Files.createLink(target.getSegmentPath(position), source.getSegmentPath(position));
        Files.createLink(target.getIndexPath(position), source.getIndexPath(position));
      }
      String snapshot =
          new TreeSet<>(Disk.listFileNames(logDirectory))
              .floor(SNAPSHOT_PREFIX + Identifiers.formatHex(endPosition));
      if (snapshot != null && snapshot.startsWith(SNAPSHOT_PREFIX)) {
        linkCheckpoint(logDirectory.resolve(snapshot), path);
      }
      // Like a device that has run during the last day, the store has no daily pass due.
      CheckProgress.writeCompletePass(path);
      disk.syncDirectory(path);
      disk.syncDirectory(lock.getDirectory());
    }
  }

  /** Appends {@code range}, whose predecessor is in the log, and returns the log's end position. */
  public long appendRange(VerifiedRange range) throws IOException {
    log.appendRange(range);
    if (log.getOpenLog().getIndex().getMemtableWeight() >= StoreLimits.DEFAULT.memtableBytes()) {
      syncLog();
      Path snapshot =
          directory.resolve(SNAPSHOT_PREFIX + Identifiers.formatHex(log.getAppendPosition()));
      linkCheckpoint(log.getDirectory(), Files.createDirectory(snapshot));
    }
    return log.getAppendPosition();
  }

  /** Makes the log durable. */
  @Override
  public void close() throws IOException {
    try (store) {
      syncLog();
    }
  }

  private void syncLog() {
    store.syncWrites(failure -> {});
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static void linkCheckpoint(Path source, Path target) throws IOException {
    for (String name : Disk.listFileNames(source)) {
      if (name.equals(Checkpoint.FILE_NAME) || name.endsWith(RunList.SUFFIX)) {
        Files.createLink(target.resolve(name), source.resolve(name));
      }
    }
  }
}
