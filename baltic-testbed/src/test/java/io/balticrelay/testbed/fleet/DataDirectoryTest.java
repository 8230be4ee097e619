package io.balticrelay.testbed.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void refusesADirectoryWithOtherFiles() throws IOException {
    Path file = Files.writeString(directory.resolve("notes"), "text");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new DataDirectory(directory))
        .withMessageContaining("not empty");
    assertThat(file).hasContent("text");
  }

  @Test
  void keepsTheRecordForTheSameStartTimeAndRefusesAnother() throws IOException {
    try (DataDirectory data = new DataDirectory(directory)) {
      Path record = directory.resolve("record");
      data.bindToRun(5, record);
      Files.writeString(record, "entries");
      data.bindToRun(5, record);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> data.bindToRun(6, record))
          .withMessageContaining("another run");
      assertThat(record).hasContent("entries");
    }
  }

  @Test
  void restoresTheStoreAsOfItsSnapshot() throws IOException {
    try (DataDirectory data = new DataDirectory(directory)) {
      Path store = Files.createDirectories(data.getDeviceDirectory(3).resolve("store"));
      Files.writeString(store.resolve("old"), "before");
      data.takeSnapshot(3);
      Files.writeString(store.resolve("old"), "after");
      Files.writeString(store.resolve("new"), "after");
      data.restoreSnapshot(3);
      assertThat(store.resolve("old")).hasContent("before");
      assertThat(store.resolve("new")).doesNotExist();
    }
  }
}
