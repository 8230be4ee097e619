package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.VerifiedRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes a log of which many stores then take a prefix through hard links, without copying. It
 * seeds the stores of a test fleet.
 */
public final class SharedLog implements Closeable {
  private final Disk disk = new Disk();
  private final LogWriter writer;

  /** Starts a log in {@code logDirectory}, which must not exist. */
  public SharedLog(Path logDirectory) throws IOException {
    SegmentDirectory directory =
        new SegmentDirectory(Files.createDirectory(logDirectory).toAbsolutePath());
    ActiveSegment segment = new ActiveSegment(disk, directory, 0, 0, 0, List.of());
    writer = new LogWriter(disk, directory, LogWriter.DEFAULT_SEGMENT_BYTES, segment);
  }

  /**
   * Gives the store in {@code storeDirectory}, which must have no log of {@code channel}, the
   * records of a closed shared log up to {@code endPosition}. The store never modifies them.
   */
  public static void linkPrefix(
      Path logDirectory, long endPosition, Path storeDirectory, ChannelId channel)
      throws IOException {
    Disk disk = new Disk();
    SegmentDirectory source = new SegmentDirectory(logDirectory);
    try (StoreLock lock = StoreLock.acquireLock(disk, storeDirectory)) {
      Path path = SegmentDirectory.getChannelPath(lock.getDirectory(), channel);
      SegmentDirectory target = new SegmentDirectory(Files.createDirectory(path));
      // An empty last segment seals the linked ones, and ends the previous one at endPosition.
      Files.createFile(target.getSegmentPath(endPosition));
      for (long position : source.getStartPositions()) {
        if (position < endPosition) {
          Files.createLink(target.getSegmentPath(position), source.getSegmentPath(position));
          Files.createLink(target.getIndexPath(position), source.getIndexPath(position));
        }
      }
      disk.syncDirectory(path);
      disk.syncDirectory(lock.getDirectory());
    }
  }

  /** Appends {@code range}, whose predecessor is in the log, and returns the log's end position. */
  public long appendRange(VerifiedRange range) throws IOException {
    writer.appendRange(range);
    return writer.getSegment().getEndPosition();
  }

  /** Makes the log durable. */
  @Override
  public void close() throws IOException {
    try (writer) {
      writer.getSegment().syncPrefix(writer.getSegment().getSize());
    }
  }
}
