package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The segments of one channel's log. A position is a byte offset in the whole log. A segment is
 * named after the position of its first byte, and ends where the next one starts, even if its file
 * is longer. Only the last segment is ever written. Thread-safe.
 */
final class SegmentDirectory {
  static final String CHANNEL_PREFIX = "channel-";
  static final String SEGMENT_SUFFIX = ".segment";
  private static final String INDEX_SUFFIX = ".index";
  private static final String DAMAGE_SUFFIX = ".damaged";
  private static final int POSITION_DIGIT_COUNT = 16;

  private final Path path;

  /** The segments' paths by their start positions. Never empty. */
  private final ConcurrentNavigableMap<Long, Path> segments = new ConcurrentSkipListMap<>();

  private final Set<Long> markedSegments = ConcurrentHashMap.newKeySet();

  /**
   * Lists the segments of {@code path}, which need not exist. One starts at {@code floorPosition}.
   */
  SegmentDirectory(Path path, long floorPosition) throws IOException {
    this.path = path;
    addSegment(floorPosition);
    for (String name : Disk.listFileNames(path)) {
      long position = parsePosition(name);
      String suffix = position < 0 ? "" : name.substring(POSITION_DIGIT_COUNT);
      if (suffix.equals(DAMAGE_SUFFIX)) {
        markedSegments.add(position);
      } else if (suffix.equals(SEGMENT_SUFFIX) || suffix.equals(INDEX_SUFFIX)) {
        addSegment(position);
      }
    }
  }

  static Path getChannelPath(Path storeDirectory, ChannelId channel) {
    return storeDirectory.resolve(CHANNEL_PREFIX + channel);
  }

  Path getPath() {
    return path;
  }

  /** Returns a view of the segments' start positions. */
  NavigableSet<Long> getStartPositions() {
    return segments.keySet();
  }

  /** Returns the start of the segment with {@code position}, or of the first one. */
  long findStartPosition(long position) {
    Long start = segments.floorKey(position);
    return start != null ? start : segments.firstKey();
  }

  /** Returns the start of the next segment, or {@link Long#MAX_VALUE}. */
  long findEndPosition(long position) {
    Long end = segments.higherKey(position);
    return end != null ? end : Long.MAX_VALUE;
  }

  void addSegment(long startPosition) {
    segments.computeIfAbsent(startPosition, this::getSegmentPath);
  }

  Path getSegmentPath(long startPosition) {
    return getFilePath(startPosition, SEGMENT_SUFFIX);
  }

  Path getIndexPath(long startPosition) {
    return getFilePath(startPosition, INDEX_SUFFIX);
  }

  /** Reads from one segment, as {@link FileCache#readBytes} does. */
  ByteBuffer readBytes(FileCache files, long position, int byteCount) throws IOException {
    Map.Entry<Long, Path> segment = segments.floorEntry(position);
    return segment == null
        ? ByteBuffer.allocate(0)
        : files.readBytes(segment.getValue(), position - segment.getKey(), byteCount);
  }

  /** Sets whether each recovery checks all records of the segment. */
  void setDamaged(StoreContext context, long startPosition, boolean isDamaged) {
    Path marker = getFilePath(startPosition, DAMAGE_SUFFIX);
    try {
      if (!isDamaged) {
        markedSegments.remove(startPosition);
        context.files().deleteFile(marker);
      } else if (markedSegments.add(startPosition) || !Files.exists(marker)) {
        context.replaceFile(marker, output -> {});
      }
    } catch (IOException expected) {
      // On a full or failing disk, a read finds the damage again after a restart.
    }
  }

  /** Returns the segments that are marked as damaged, or whose files are short. */
  List<Long> listSuspectSegments() {
    List<Long> suspects = new ArrayList<>(markedSegments);
    for (Map.Entry<Long, Path> segment : segments.headMap(segments.lastKey()).entrySet()) {
      long start = segment.getKey();
      if (segment.getValue().toFile().length() < findEndPosition(start) - start) {
        suspects.add(start);
      }
    }
    return suspects;
  }

  void deleteIndexFilesBefore(long startPosition, FileCache files) {
    for (long start : segments.headMap(startPosition).keySet()) {
      files.deleteFile(getIndexPath(start));
    }
  }

  void deleteSegmentsBefore(long startPosition, FileCache files) {
    for (long start : segments.headMap(startPosition).keySet()) {
      segments.remove(start);
      for (String suffix : List.of(DAMAGE_SUFFIX, INDEX_SUFFIX, SEGMENT_SUFFIX)) {
        files.deleteFile(getFilePath(start, suffix));
      }
    }
  }

  private Path getFilePath(long startPosition, String suffix) {
    return path.resolve(Identifiers.formatHex(startPosition) + suffix);
  }

  /** Returns the position with which {@code name} starts, or -1. */
  private static long parsePosition(String name) {
    try {
      return name.length() > POSITION_DIGIT_COUNT && name.startsWith("00")
          ? Long.parseLong(name.substring(0, POSITION_DIGIT_COUNT), 16)
          : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
