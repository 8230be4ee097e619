package io.balticrelay.store.segment;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.FileCache;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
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
public final class SegmentDirectory {
  public static final String CHANNEL_PREFIX = "channel-";
  private static final String SEGMENT_SUFFIX = ".segment";

  /** Only store format 3 wrote such files. */
  private static final String DEFLATED_SUFFIX = ".segment-deflated";

  private static final String INDEX_SUFFIX = ".index";
  private static final String DAMAGE_SUFFIX = ".damaged";

  /** An empty file. It is named like a segment, so that a backup with a later floor has it too. */
  private static final String CACHE_FILE_NAME = "cache.segment";

  private static final int POSITION_DIGIT_COUNT = 16;

  /** Returning devices fetch from the newest segments, so those stay as they are. */
  public static final int PLAIN_SEGMENT_COUNT = 8;

  private final Path path;
  private volatile boolean isCache;

  /** The segments by their start positions. Never empty. */
  private final ConcurrentNavigableMap<Long, StoredSegment> segments =
      new ConcurrentSkipListMap<>();

  private final Set<Long> markedSegments = ConcurrentHashMap.newKeySet();
  private final Set<Long> unindexedSegments = ConcurrentHashMap.newKeySet();

  /**
   * Lists the segments of {@code path}, which need not exist. One starts at {@code floorPosition}.
   */
  public SegmentDirectory(Path path, long floorPosition) throws IOException {
    this.path = path;
    addSegment(floorPosition);
    Set<String> names = new HashSet<>(Disk.listFileNames(path));
    isCache = names.contains(CACHE_FILE_NAME);
    List<Long> deflatedSegments = new ArrayList<>();
    for (String name : names) {
      long position = parsePosition(name);
      String suffix = position < 0 ? "" : name.substring(POSITION_DIGIT_COUNT);
      if (suffix.equals(DAMAGE_SUFFIX)) {
        markedSegments.add(position);
      } else if (suffix.equals(SEGMENT_SUFFIX) || suffix.equals(INDEX_SUFFIX)) {
        segments.put(position, new StoredSegment(getSegmentPath(position)));
      } else if (suffix.equals(DEFLATED_SUFFIX)
          && !names.contains(name.replace(DEFLATED_SUFFIX, SEGMENT_SUFFIX))) {
        addSegment(position);
        deflatedSegments.add(position);
      }
    }
    // Without a successor, its size is unknown, and it counts as lost.
    deflatedSegments.remove(segments.lastKey());
    for (long start : deflatedSegments) {
      segments.put(
          start,
          new StoredSegment(
              DeflatedSegment.withoutDescriptor(
                  getFilePath(start, DEFLATED_SUFFIX), findEndPosition(start) - start)));
    }
  }

  public static Path getChannelPath(Path storeDirectory, ChannelId channel) {
    return storeDirectory.resolve(CHANNEL_PREFIX + channel);
  }

  /** Returns whether the channel's directory {@code path} is known to be that of a cache. */
  public static boolean isCache(Path path) {
    return Files.exists(path.resolve(CACHE_FILE_NAME));
  }

  public boolean isCache() {
    return isCache;
  }

  /** Durably creates the file that {@link #isCache} reports. */
  public void markCache(StoreContext context) throws IOException {
    context.lock().requireIntactStore();
    Files.createDirectories(path);
    context.disk().syncDirectory(context.getDirectory());
    context.replaceFile(path.resolve(CACHE_FILE_NAME), output -> {});
    isCache = true;
  }

  public Path getPath() {
    return path;
  }

  /** Returns a view of the segments' start positions. */
  public NavigableSet<Long> getStartPositions() {
    return segments.keySet();
  }

  /** Returns the start of the segment with {@code position}, or of the first one. */
  public long findStartPosition(long position) {
    Long start = segments.floorKey(position);
    return start != null ? start : segments.firstKey();
  }

  /** Returns the start of the next segment, or {@link Long#MAX_VALUE}. */
  public long findEndPosition(long position) {
    Long end = segments.higherKey(position);
    return end != null ? end : Long.MAX_VALUE;
  }

  public void addSegment(long startPosition) {
    segments.computeIfAbsent(
        startPosition, start -> new StoredSegment(new SegmentFile.Plain(getSegmentPath(start))));
  }

  public Path getSegmentPath(long startPosition) {
    return getFilePath(startPosition, SEGMENT_SUFFIX);
  }

  public Path getIndexPath(long startPosition) {
    return getFilePath(startPosition, INDEX_SUFFIX);
  }

  /** Reads from one segment, as {@link FileCache#fillBuffer} does. */
  public void fillBuffer(FileCache files, long position, ByteBuffer target) throws IOException {
    Map.Entry<Long, StoredSegment> segment = segments.floorEntry(position);
    if (segment == null) {
      ((Buffer) target).flip();
    } else {
      segment.getValue().fillBuffer(files, position - segment.getKey(), target);
    }
  }

  public boolean isDeflated(FileCache files, long startPosition) throws IOException {
    return getSegment(startPosition).isDeflated(files);
  }

  /** Adds an empty segment if the last is deflated, as after the loss of its successors. */
  public void ensurePlainEnd(FileCache files) throws IOException {
    long start = segments.lastKey();
    if (isDeflated(files, start)) {
      addSegment(start + getSegment(start).readSegmentBytes(files));
    }
    files.evictFiles(getSegmentPath(start)); // An idle log keeps no descriptor.
  }

  public BlockScanner scanSegment(StoreContext context, long startPosition) throws IOException {
    StoredSegment segment = getSegment(startPosition);
    return segment.isDeflated(context.files())
        ? new BlockScanner(
            (position, byteCount) -> segment.readBytes(context.files(), position, byteCount),
            segment.readSegmentBytes(context.files()))
        : context.files().scanFile(getSegmentPath(startPosition));
  }

  /** Returns the start of the {@link #PLAIN_SEGMENT_COUNT} last segments. */
  public long findArchiveEnd() {
    long end = segments.lastKey();
    for (int count = 1; count < PLAIN_SEGMENT_COUNT; count++) {
      end = findStartPosition(end - 1);
    }
    return end;
  }

  /** Replaces a sealed segment with its deflated form, unless that would save little. */
  void compressSegment(StoreContext context, long start, BooleanSupplier isCancelled)
      throws IOException {
    StoredSegment segment = segments.get(start);
    if (segment != null && !markedSegments.contains(start)) {
      segment.compressFile(context, findEndPosition(start) - start, isCancelled);
      if (!segments.containsKey(start)) {
        context.files().deleteFile(segment.getPath()); // It was pruned meanwhile.
      }
    }
  }

  /** Durably deletes the last segment, of which nothing was synced. */
  public void discardLastSegment(StoreContext context) throws IOException {
    long start = segments.lastKey();
    context.lock().requireIntactStore();
    boolean hasRecords = Disk.readFileBytes(getSegmentPath(start)) > 0;
    Files.deleteIfExists(getIndexPath(start));
    Files.deleteIfExists(getSegmentPath(start));
    context.files().evictFiles(path);
    if (hasRecords) {
      context.disk().syncDirectory(path);
    }
    segments.remove(start);
  }

  /**
   * Syncs the index file of a segment. After damage to the segment it has the only copy of the
   * headers, which determine the offsets of all later messages.
   */
  public void syncIndexFile(StoreContext context, long startPosition) {
    // Not a cached descriptor, which an interrupt would close for ActiveSegment too.
    try (FileChannel file =
        context.disk().openFile(getIndexPath(startPosition), StandardOpenOption.WRITE)) {
      file.force(false);
      context.disk().syncDirectory(path);
    } catch (IOException expected) {
      // The log must still be served. The next check that finds damage tries again.
    }
  }

  /** Returns the mutable set of the sealed segments whose index file a failed write left short. */
  public Set<Long> getUnindexedSegments() {
    return unindexedSegments;
  }

  /** Sets whether each recovery checks all records of the segment. */
  public void setDamaged(StoreContext context, long startPosition, boolean isDamaged) {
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
  public List<Long> listSuspectSegments(FileCache files) {
    List<Long> suspects = new ArrayList<>(markedSegments);
    for (long start : segments.headMap(segments.lastKey()).keySet()) {
      StoredSegment segment = getSegment(start);
      long expectedBytes = findEndPosition(start) - start;
      try {
        if (Disk.readFileBytes(segment.getPath()) < expectedBytes
            && segment.readSegmentBytes(files) < expectedBytes) {
          suspects.add(start);
        }
      } catch (IOException e) {
        suspects.add(start);
      }
    }
    return suspects;
  }

  /** Returns the size of the segments before compression, including the renamed ones. */
  public long measureSegments() throws IOException {
    long byteCount = 0;
    for (Path renamed : UnreadableSegments.listRenamedFiles(path)) {
      byteCount += Disk.readFileBytes(renamed);
    }
    for (Map.Entry<Long, StoredSegment> segment : segments.entrySet()) {
      long fileBytes = Disk.readFileBytes(segment.getValue().getPath());
      Long end = segments.higherKey(segment.getKey());
      byteCount += end == null || fileBytes == 0 ? fileBytes : end - segment.getKey();
    }
    return byteCount;
  }

  public void deleteIndexFilesBefore(long startPosition, FileCache files) {
    for (long start : segments.headMap(startPosition).keySet()) {
      files.deleteFile(getIndexPath(start));
    }
  }

  public void deleteSegmentsBefore(long startPosition, FileCache files) {
    if (segments.firstKey() < startPosition) {
      UnreadableSegments.deleteFilesBefore(files, getSegmentPath(startPosition));
    }
    for (long start : segments.headMap(startPosition).keySet()) {
      segments.remove(start);
      for (String suffix :
          List.of(
              DAMAGE_SUFFIX,
              INDEX_SUFFIX,
              DEFLATED_SUFFIX + Disk.TEMPORARY_SUFFIX,
              SEGMENT_SUFFIX + Disk.TEMPORARY_SUFFIX,
              DEFLATED_SUFFIX,
              SEGMENT_SUFFIX)) {
        files.deleteFile(getFilePath(start, suffix));
      }
    }
  }

  private StoredSegment getSegment(long startPosition) {
    return Objects.requireNonNull(segments.get(startPosition));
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
