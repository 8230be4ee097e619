package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The order of the calls that make a rename durable, on Windows and elsewhere. */
class DurableRenameTest {
  @TempDir Path directory;

  private final List<String> calls = new ArrayList<>();
  private final FaultyDisk files = new FaultyDisk();
  private int blockedMoveCount;
  private int blockedOpenCount;

  private Disk createDisk(boolean isWindows) {
    files.syncListener = path -> calls.add("sync /" + directory.relativize(path));
    return new Disk(isWindows) {
      @Override
      public FileChannel openFile(Path path, OpenOption... options) throws IOException {
        if (path.endsWith("state") && blockedOpenCount-- > 0) {
          throw new FileSystemException(path.toString(), null, "sharing violation");
        }
        return files.openFile(path, options);
      }

      @Override
      public void moveFile(Path source, Path target) throws IOException {
        calls.add("move");
        if (blockedMoveCount-- > 0) {
          throw new FileSystemException(source.toString(), null, "sharing violation");
        }
        super.moveFile(source, target);
      }
    };
  }

  private void replaceState(boolean isWindows) throws IOException {
    createDisk(isWindows).replaceFile(directory.resolve("state"), output -> output.write(1));
  }

  @Test
  void syncsDirectoryAfterRename() throws IOException {
    replaceState(false);

    assertThat(calls).containsExactly("sync /state.tmp", "move", "sync /");
  }

  @Test
  void syncsTargetAfterRenameOnWindows() throws IOException {
    replaceState(true);

    assertThat(calls).containsExactly("sync /state.tmp", "move", "sync /state");
  }

  @Test
  void syncsFilesOfRenamedDirectoryOnWindows() throws IOException {
    Path staging = Files.createDirectory(directory.resolve("staging"));
    Files.createFile(staging.resolve("key"));

    createDisk(true).renameFile(staging, directory.resolve("identity"));

    assertThat(calls).containsExactly("move", "sync /" + Path.of("identity", "key"));
  }

  @Test
  void retriesSharingViolationsOnWindows() throws IOException {
    blockedMoveCount = 1;
    blockedOpenCount = 2;

    replaceState(true);

    assertThat(calls).containsExactly("sync /state.tmp", "move", "move", "sync /state");
  }

  @Test
  void retriesNoOtherFailure() {
    blockedMoveCount = 1;
    assertThatThrownBy(() -> replaceState(false)).isInstanceOf(FileSystemException.class);
    assertThatThrownBy(
            () ->
                createDisk(true).renameFile(directory.resolve("absent"), directory.resolve("new")))
        .isInstanceOf(NoSuchFileException.class);

    assertThat(calls).containsExactly("sync /state.tmp", "move", "move");
    assertThat(directory).isEmptyDirectory();
  }
}
