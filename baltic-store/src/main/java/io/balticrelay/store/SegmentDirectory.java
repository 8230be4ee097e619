package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of one channel's log. A position is a byte offset in the whole log. A segment is named
 * after the position of its first byte, and ends where the next one starts, even if its file is
 * longer. Only the last segment is ever written.
 */
final class SegmentDirectory {
  private static final String SEGMENT_SUFFIX = ".segment";
  private static final String INDEX_SUFFIX = ".index";
  private static final String DAMAGE_SUFFIX = ".damaged";
  private static final Pattern FILE_NAME = Pattern.compile("(00[0-9a-f]{14})\\.(segment|index)");

  private final Path path;

  /** Ascending and never empty. Replaced as a whole, because readers use it without a lock. */
  private volatile long[] startPositions;

  /** Lists the segments of {@code path}, which need not exist. */
  SegmentDirectory(Path path) throws IOException {
    this.path = path;
    Set<Long> positions = new TreeSet<>();
    positions.add(0L);
    if (Files.exists(path)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
        for (Path file : files) {
          Matcher name = FILE_NAME.matcher(file.getFileName().toString());
          if (name.matches()) {
            positions.add(Identifiers.parseHex(name.group(1)));
          }
        }
      }
    }
    long[] sorted = new long[positions.size()];
    int index = 0;
    for (long position : positions) {
      sorted[index++] = position;
    }
    startPositions = sorted;
  }

  static Path getChannelPath(Path storeDirectory, ChannelId channel) {
    return storeDirectory.resolve("channel-" + channel);
  }

  Path getPath() {
    return path;
  }

  /** Returns the start of each segment. The caller must not modify the array. */
  long[] getStartPositions() {
    return startPositions;
  }

  long findStartPosition(long position) {
    long[] positions = startPositions;
    int index = Arrays.binarySearch(positions, position);
    return positions[index >= 0 ? index : -index - 2];
  }

  void addSegment(long startPosition) {
    long[] positions = Arrays.copyOf(startPositions, startPositions.length + 1);
    positions[positions.length - 1] = startPosition;
    startPositions = positions;
  }

  Path getSegmentPath(long startPosition) {
    return path.resolve(Identifiers.formatHex(startPosition) + SEGMENT_SUFFIX);
  }

  /** Makes every later recovery check each record of the segment, whatever its index says. */
  void markDamaged(Disk disk, long startPosition) {
    try {
      if (!isMarkedDamaged(startPosition)) {
        Files.createFile(getDamageMarkerPath(startPosition));
        disk.syncDirectory(path);
      }
    } catch (IOException expected) {
      // On a full or failing disk, a read finds the damage again after a restart.
    }
  }

  boolean isMarkedDamaged(long startPosition) {
    return Files.exists(getDamageMarkerPath(startPosition));
  }

  private Path getDamageMarkerPath(long startPosition) {
    return path.resolve(Identifiers.formatHex(startPosition) + DAMAGE_SUFFIX);
  }

  Path getIndexPath(long startPosition) {
    return path.resolve(Identifiers.formatHex(startPosition) + INDEX_SUFFIX);
  }
}
