package io.balticrelay.store.index;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a log keeps of its pruned records, which nothing can rebuild: their totals, the floors of
 * the feeds, and the proof of the retention policy. There are two self-contained copies, and none
 * is ever deleted. One is named like a segment, so that a backup which copies the segments last has
 * a floor that explains each missing one. Thread-safe.
 *
 * <p>A copy is a header block, one block for each feed's row, and an empty block. Store format 3
 * had one copy, a {@link Checkpoint} whose rows were in a run.
 */
public final class FloorFiles {
  static final List<String> FILE_NAMES = List.of("floor.segment", "floor");

  /** The first byte of a header. That of format 3 starts a positive position. */
  private static final int HEADER_MARKER = 0;

  private final StoreContext context;
  private final Path directory;

  /** The copies with a valid header, the highest floor first. */
  private volatile List<Copy> copies;

  /** The failure to read a copy, which may be valid. */
  private volatile @Nullable IOException readFailure;

  private volatile byte[] proof;

  /** Reads the headers. */
  public FloorFiles(StoreContext context, Path directory) {
    this.context = context;
    this.directory = directory;
    List<Copy> found = new ArrayList<>();
    for (String name : FILE_NAMES) {
      try {
        Copy copy = readHeader(directory.resolve(name));
        if (copy != null) {
          found.add(copy);
        }
      } catch (IOException e) {
        readFailure = e;
        context.reportFailure("read " + name, directory, e);
      }
    }
    found.sort(Comparator.comparingLong(copy -> -copy.floor.position()));
    copies = found;
    proof = found.isEmpty() ? new byte[0] : found.get(0).proof;
  }

  /** The state of a log before its first record that is not pruned. */
  public record Contents(LogPrefix floor, List<Feed> feeds) {}

  /** Returns the end of the pruned records, or 0 if no copy is valid. */
  public long getPosition() {
    List<Copy> current = copies;
    return current.isEmpty() ? 0 : current.get(0).floor.position();
  }

  public byte[] getProof() {
    return proof.clone();
  }

  /** Sets the proof for the next {@link #writeCopies}. */
  public void setProof(byte[] newProof) {
    proof = newProof.clone();
  }

  /** Returns whether a log that is pruned up to {@code position} needs {@link #writeCopies}. */
  public boolean isStale(long position) {
    List<Copy> current = copies;
    for (Copy copy : current) {
      if (copy.floor.position() != position
          || copy.feedRuns != null
          || !Arrays.equals(copy.proof, proof)) {
        return true;
      }
    }
    // An unreadable copy is replaced only if all that it may have is known.
    return current.size() < FILE_NAMES.size()
        && (proof.length > 0 || (position > 0 && (readFailure == null || !current.isEmpty())));
  }

  /** Returns whether a copy may name a run, as in format 3. */
  boolean mayNeedRuns() {
    List<Copy> current = copies;
    return current.isEmpty()
        ? readFailure != null
        : current.stream().allMatch(copy -> copy.feedRuns != null);
  }

  /**
   * Reads the best valid copy. Without one, the result is that of an unpruned log.
   *
   * @throws IOException if no copy is valid, and one is unreadable
   */
  public Contents readContents() throws IOException {
    IOException failure = readFailure;
    for (Copy copy : copies) {
      try {
        return new Contents(copy.floor, readFeeds(copy));
      } catch (IOException e) {
        context.reportFailure("read " + copy.path.getFileName(), directory, e);
        failure = e instanceof IndexDamagedException ? failure : e;
        List<Copy> others = new ArrayList<>(copies);
        others.remove(copy);
        copies = others;
      }
    }
    if (failure != null) {
      readFailure = failure;
      throw failure;
    }
    return new Contents(LogPrefix.EMPTY, List.of());
  }

  /** Durably replaces both copies. {@code feedRuns} has the feeds at {@code floor} or later. */
  void writeCopies(LogPrefix floor, RunList feedRuns) throws IOException {
    byte[] writtenProof = proof;
    List<Copy> written = new ArrayList<>();
    for (String name : FILE_NAMES) {
      Copy copy = new Copy(directory.resolve(name), floor, writtenProof, null);
      context.replaceFile(copy.path, output -> emitBlocks(copy, feedRuns, output));
      written.add(copy);
    }
    copies = written;
    readFailure = null;
  }

  private static void emitBlocks(Copy copy, RunList feedRuns, OutputStream output)
      throws IOException {
    output.write(
        Blocks.encodeBlock(
            writer -> {
              writer.writeByte(HEADER_MARKER);
              copy.floor.writeTo(writer);
              writer.writeBuffer(ByteBuffer.wrap(copy.proof));
            }));
    RowCursor rows = feedRuns.mergeRows(0, List.of(), FeedTable.KEY_LENGTH);
    for (long[] row = rows.readRow(); row != null; row = rows.readRow()) {
      Feed feed = Feed.fromRow(row);
      feed.truncateToFloor(copy.floor.position());
      if (!feed.getBranches().isEmpty()) {
        output.write(encodeRow(feed.toRow()));
      }
    }
    output.write(encodeRow(new long[0]));
  }

  private static byte[] encodeRow(long[] row) {
    return Blocks.encodeBlock(
        writer -> {
          writer.writeVarint(row.length);
          for (long word : row) {
            writer.writeLong(word);
          }
        });
  }

  private static long[] decodeRow(WireReader reader) {
    long[] row = new long[reader.readCount(Blocks.MAX_CONTENT_BYTES / Long.BYTES)];
    for (int index = 0; index < row.length; index++) {
      row[index] = reader.readLong();
    }
    return row;
  }

  private @Nullable Copy readHeader(Path path) throws IOException {
    try (BlockScanner scanner = new BlockScanner(context.disk(), path)) {
      Copy copy =
          scanner.readBlock(
              0,
              scanner.readBlockBytes(0),
              reader -> {
                WireReader.requireRange("marker", reader.readByte(), HEADER_MARKER, HEADER_MARKER);
                return new Copy(
                    path,
                    LogPrefix.readFrom(reader),
                    reader.readBytes(reader.readCount(Blocks.MAX_CONTENT_BYTES)),
                    null);
              });
      if (copy != null) {
        return copy;
      }
    }
    Checkpoint checkpoint = Checkpoint.readFile(context, path);
    if (checkpoint == null) {
      return null;
    }
    List<SortedRun> runs = new ArrayList<>();
    for (SortedRun derived : checkpoint.feedRuns().runs()) {
      runs.add(new SortedRun(context, derived.getPath(), derived.getFileBytes()));
    }
    return new Copy(path, checkpoint.floor(), new byte[0], new RunList(runs));
  }

  private List<Feed> readFeeds(Copy copy) throws IOException {
    List<Feed> feeds = new ArrayList<>();
    if (copy.feedRuns != null) {
      RowCursor rows = copy.feedRuns.mergeRows(0, List.of(), FeedTable.KEY_LENGTH);
      for (long[] row = rows.readRow(); row != null; row = rows.readRow()) {
        feeds.add(Feed.fromRow(row));
      }
      return feeds;
    }
    try (BlockScanner scanner = new BlockScanner(context.disk(), copy.path)) {
      for (long position = scanner.readBlockBytes(0); ; ) {
        int blockBytes = position < 0 ? -1 : scanner.readBlockBytes(position);
        long[] row = scanner.readBlock(position, blockBytes, FloorFiles::decodeRow);
        if (row == null) {
          throw new IndexDamagedException(copy.path + " is damaged at position " + position);
        } else if (row.length == 0) {
          return feeds;
        }
        feeds.add(Feed.fromRow(row));
        position += blockBytes;
      }
    }
  }

  /** The header of a copy. Only format 3 has {@code feedRuns}. */
  @SuppressWarnings("ArrayRecordComponent") // Copies differ in their paths.
  private record Copy(Path path, LogPrefix floor, byte[] proof, @Nullable RunList feedRuns) {}
}
