package io.balticrelay.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.store.TestStore;
import io.balticrelay.store.file.Crc32c;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.RunPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedRunTest {
  @Test
  void seeksLikeSortedSetAtEveryTreeHeight(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    try (TestStore store = new TestStore(directory)) {
      for (int rowCount : List.of(0, 1, 60, 300, 20_000)) {
        NavigableSet<long[]> expected = new TreeSet<>(Arrays::compareUnsigned);
        while (expected.size() < rowCount) {
          expected.add(createRow(random, 14));
        }
        SortedRun run =
            SortedRun.writeRun(
                store.store.getContext(),
                store.directory.resolve("test.run"),
                RowCursor.iterateRows(expected));
        assertThat(run.readRowCount()).isEqualTo(rowCount);
        RowCursor rows = run.scanRows();
        for (long[] row : expected) {
          assertThat(rows.readRow()).isEqualTo(row);
        }
        assertThat(rows.readRow()).isNull();
        for (int count = 0; count < 1000; count++) {
          long[] key = createRow(random, RunPage.KEY_LENGTH);
          assertThat(run.seekRow(key).readRow()).isEqualTo(expected.ceiling(key));
        }
      }
    }
  }

  @Test
  void computesSameChecksumWithoutPlatformClass() {
    Random random = new Random(1);
    for (int size = 0; size < 100; size++) {
      byte[] bytes = new byte[size];
      random.nextBytes(bytes);
      assertThat(Crc32c.Portable.computeChecksum(ByteBuffer.wrap(bytes)))
          .isEqualTo(Crc32c.computeChecksum(ByteBuffer.wrap(bytes)));
    }
  }

  private static long[] createRow(Random random, int maxLength) {
    return random
        .longs(1 + random.nextInt(maxLength))
        .map(word -> word % 5 == 0 ? word : word % 3)
        .toArray();
  }
}
