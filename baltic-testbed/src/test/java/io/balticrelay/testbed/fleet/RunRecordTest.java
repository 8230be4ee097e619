package io.balticrelay.testbed.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunRecordTest {
  @TempDir Path directory;

  private static void appendEntries(Path file, int... values) throws IOException {
    try (RunRecord record = new RunRecord(file, () -> 7, (kind, timeMicros, body) -> {})) {
      for (int value : values) {
        record.appendEntry(RunRecord.Kind.OBSERVATIONS, new byte[] {(byte) value});
      }
    }
  }

  private static List<Integer> readValues(Path file) throws IOException {
    List<Integer> values = new ArrayList<>();
    RunRecord.readEntries(file, (kind, timeMicros, body) -> values.add((int) body.get()));
    return values;
  }

  @Test
  void writesAnObservationBeforeAnySyncOrClose() throws IOException {
    Path file = Files.createFile(directory.resolve("record"));
    try (RunRecord record = new RunRecord(file, () -> 7, (kind, timeMicros, body) -> {})) {
      record.appendEntry(RunRecord.Kind.OBSERVATIONS, new byte[] {1});

      assertThat(readValues(file)).containsExactly(1);
    }
  }

  @Test
  void continuesAfterTheLastWholeEntryWhereverTheTailIsTorn() throws IOException {
    Path file = Files.createFile(directory.resolve("record"));
    appendEntries(file, 1, 2);
    byte[] bytes = Files.readAllBytes(file);
    for (int length = bytes.length / 2; length < bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      appendEntries(file, 3);
      assertThat(readValues(file)).containsExactly(1, 3);

      Files.write(file, Arrays.copyOf(Arrays.copyOf(bytes, length), bytes.length + 100));
      appendEntries(file, 4);
      assertThat(readValues(file)).containsExactly(1, 4);
    }
  }
}
