package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;

/**
 * The segments of one channel's log. A position is a byte offset in the whole log. A segment is
 * named after the position of its first byte, and ends where the next one starts, even if its file
 * is longer. Only the last segment is ever written. Thread-safe.
 */
final class SegmentDirectory {
  static final String CHANNEL_PREFIX = "channel-";
  private static final String SEGMENT_SUFFIX = ".segment";
  private static final String DEFLATED_SUFFIX = ".segment-deflated";
  private static final String INDEX_SUFFIX = ".index";
  private static final String DAMAGE_SUFFIX = ".damaged";
  private static final int POSITION_DIGIT_COUNT = 16;

  /** Returning devices fetch from the newest segments, so those stay as they are. */
  static final int PLAIN_SEGMENT_COUNT = 8;

  private final Path path;

  /** The segments by their start positions. Never empty. */
  private final ConcurrentNavigableMap<Long, SegmentFile> segments = new ConcurrentSkipListMap<>();

  private final Set<Long> markedSegments = ConcurrentHashMap.newKeySet();

  /**
   * Lists the segments of {@code path}, which need not exist. One starts at {@code floorPosition}.
   */
  SegmentDirectory(Path path, long floorPosition) throws IOException {
    this.path = path;
    addSegment(floorPosition);
    Set<String> names = new HashSet<>(Disk.listFileNames(path));
    List<Long> deflatedSegments = new ArrayList<>();
    for (String name : names) {
      long position = parsePosition(name);
      String suffix = position < 0 ? "" : name.substring(POSITION_DIGIT_COUNT);
      if (suffix.equals(DAMAGE_SUFFIX)) {
        markedSegments.add(position);
      } else if (suffix.equals(SEGMENT_SUFFIX) || suffix.equals(INDEX_SUFFIX)) {
        addSegment(position);
      } else if (suffix.equals(DEFLATED_SUFFIX)
          && !names.contains(name.replace(DEFLATED_SUFFIX, SEGMENT_SUFFIX))) {
        addSegment(position);
        deflatedSegments.add(position);
      }
    }
    // Without a successor, its size is unknown, and it counts as lost.
    deflatedSegments.remove(segments.lastKey());
    for (long start : deflatedSegments) {
      segments.put(start, createDeflatedSegment(start));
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
    segments.computeIfAbsent(startPosition, start -> new SegmentFile.Plain(getSegmentPath(start)));
  }

  Path getSegmentPath(long startPosition) {
    return getFilePath(startPosition, SEGMENT_SUFFIX);
  }

  Path getIndexPath(long startPosition) {
    return getFilePath(startPosition, INDEX_SUFFIX);
  }

  /** Reads from one segment, as {@link FileCache#fillBuffer} does. */
  void fillBuffer(FileCache files, long position, ByteBuffer target) throws IOException {
    int byteCount = target.limit();
    while (true) {
      Map.Entry<Long, SegmentFile> segment = segments.floorEntry(position);
      if (segment == null) {
        ((Buffer) target).flip();
        return;
      }
      segment.getValue().fillBuffer(files, position - segment.getKey(), target);
      // Compression may have replaced the file during the read.
      if (target.remaining() == byteCount
          || segment.getValue().equals(segments.get(segment.getKey()))) {
        return;
      }
      ((Buffer) target).clear().limit(byteCount);
    }
  }

  BlockScanner scanSegment(StoreContext context, long startPosition) throws IOException {
    return segments.get(startPosition) instanceof DeflatedSegment segment
        ? new BlockScanner(
            (position, byteCount) -> segment.readBytes(context.files(), position, byteCount),
            findEndPosition(startPosition) - startPosition)
        : new BlockScanner(context.disk(), getSegmentPath(startPosition), true);
  }

  /** Returns the start of the {@link #PLAIN_SEGMENT_COUNT} last segments. */
  long findArchiveEnd() {
    long end = segments.lastKey();
    for (int count = 1; count < PLAIN_SEGMENT_COUNT; count++) {
      end = findStartPosition(end - 1);
    }
    return end;
  }

  /** Replaces a sealed segment with its deflated form, unless that would save little. */
  void compressSegment(StoreContext context, long start, BooleanSupplier isCancelled)
      throws IOException {
    if (segments.get(start) instanceof SegmentFile.Plain plain && !markedSegments.contains(start)) {
      DeflatedSegment deflated = createDeflatedSegment(start);
      if (deflated.writeFile(context, plain, isCancelled)) {
        boolean isPruned = !segments.replace(start, plain, deflated);
        context.files().deleteFile(isPruned ? deflated.getPath() : plain.path());
      }
    }
  }

  /** Durably deletes the last segment, of which nothing was synced. */
  void discardLastSegment(StoreContext context) throws IOException {
    long start = segments.lastKey();
    context.lock().requireIntactStore();
    boolean hasRecords = getSegmentPath(start).toFile().length() > 0;
    Files.deleteIfExists(getIndexPath(start));
    Files.deleteIfExists(getSegmentPath(start));
    context.files().evictFiles(path);
    if (hasRecords) {
      context.disk().syncDirectory(path);
    }
    segments.remove(start);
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
    for (Map.Entry<Long, SegmentFile> segment : segments.headMap(segments.lastKey()).entrySet()) {
      long start = segment.getKey();
      if (segment.getValue() instanceof SegmentFile.Plain plain
          && plain.path().toFile().length() < findEndPosition(start) - start) {
        suspects.add(start);
      }
    }
    return suspects;
  }

  /** Returns the size of the segments before compression. */
  long measureSegments() {
    long byteCount = 0;
    for (Map.Entry<Long, SegmentFile> segment : segments.entrySet()) {
      long start = segment.getKey();
      long fileBytes =
          segment.getValue() instanceof SegmentFile.Plain plain
              ? plain.path().toFile().length()
              : Long.MAX_VALUE;
      byteCount += Math.min(fileBytes, findEndPosition(start) - start);
    }
    return byteCount;
  }

  void deleteIndexFilesBefore(long startPosition, FileCache files) {
    for (long start : segments.headMap(startPosition).keySet()) {
      files.deleteFile(getIndexPath(start));
    }
  }

  void deleteSegmentsBefore(long startPosition, FileCache files) {
    for (long start : segments.headMap(startPosition).keySet()) {
      segments.remove(start);
      for (String suffix :
          List.of(
              DAMAGE_SUFFIX,
              INDEX_SUFFIX,
              DEFLATED_SUFFIX + Disk.TEMPORARY_SUFFIX,
              DEFLATED_SUFFIX,
              SEGMENT_SUFFIX)) {
        files.deleteFile(getFilePath(start, suffix));
      }
    }
  }

  private DeflatedSegment createDeflatedSegment(long startPosition) {
    return new DeflatedSegment(
        getFilePath(startPosition, DEFLATED_SUFFIX),
        findEndPosition(startPosition) - startPosition);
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
