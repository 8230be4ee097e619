package io.balticrelay.store.index;

import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A blocked Bloom filter of the posts whose tombstones a cache has dropped. Each row has the index
 * and the words of one block. The block count is a power of two, so that it can grow with the
 * limit. It never shrinks: the false positives of a folded filter would stay at any later limit.
 */
final class TombstoneFilter {
  private static final int BLOCK_WORD_COUNT = 32;
  private static final int BLOCK_BYTES = BLOCK_WORD_COUNT * Long.BYTES;

  /** Bounds the heap of an update. */
  private static final long MAX_BYTES = 4 << 20;

  /** The size during {@code evict}, which leaves no limit. It is that of a limit of 8 MiB. */
  private static final long DEFAULT_BYTES = 256 << 10;

  private final long[][] rows;

  /** Copies the filter in {@code source}, and enlarges it to at most {@code maxBytes}. */
  TombstoneFilter(@Nullable SortedRun source, long maxBytes) throws IOException {
    long filterBytes = maxBytes == 0 ? DEFAULT_BYTES : Math.max(maxBytes, BLOCK_BYTES);
    filterBytes = Math.max(filterBytes, source == null ? 0 : countBlocks(source) * BLOCK_BYTES);
    int blockCount = (int) Long.highestOneBit(Math.min(filterBytes, MAX_BYTES) / BLOCK_BYTES);
    rows = new long[blockCount][1 + BLOCK_WORD_COUNT];
    try {
      if (source != null) {
        copyBlocks(source);
      }
    } catch (IndexDamagedException e) {
      Arrays.stream(rows).forEach(row -> Arrays.fill(row, -1));
    }
  }

  private static long countBlocks(SortedRun run) throws IOException {
    try {
      return run.readRowCount();
    } catch (IndexDamagedException e) {
      return 0;
    }
  }

  private void copyBlocks(SortedRun source) throws IOException {
    long sourceCount = source.readRowCount();
    RowCursor blocks = source.scanRows();
    for (long[] block = blocks.readRow(); block != null; block = blocks.readRow()) {
      for (long index = block[0] % rows.length; index < rows.length; index += sourceCount) {
        for (int word = 1; word <= BLOCK_WORD_COUNT; word++) {
          rows[(int) index][word] |= block[word];
        }
      }
    }
  }

  void addHash(long hash) {
    rows[(int) getBlockIndex(hash, rows.length)][getWordIndex(hash)] |= getMask(hash);
  }

  RowCursor scanRows() {
    for (int index = 0; index < rows.length; index++) {
      rows[index][0] = index;
    }
    return RowCursor.iterateRows(Arrays.asList(rows));
  }

  /** Returns false only if {@code hash} was never added to the filter in {@code run}. */
  static boolean mayContainHash(SortedRun run, long hash) throws IOException {
    try {
      long[] row = run.findRow(getBlockIndex(hash, run.readRowCount()));
      return row == null || (row[getWordIndex(hash)] & getMask(hash)) == getMask(hash);
    } catch (IndexDamagedException e) {
      return true;
    }
  }

  private static long getBlockIndex(long hash, long blockCount) {
    return (hash >>> Integer.SIZE) % blockCount;
  }

  private static int getWordIndex(long hash) {
    return 1 + (int) ((hash >>> 12) % BLOCK_WORD_COUNT);
  }

  /** Selects two bits. */
  private static long getMask(long hash) {
    return (1L << (hash & 63)) | (1L << ((hash >>> 6) & 63));
  }
}
