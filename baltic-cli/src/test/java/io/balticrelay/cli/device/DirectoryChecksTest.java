package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DirectoryChecksTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void measuresTheVolumeOfTheStore(@TempDir Path directory) throws IOException {
    assertThat(DirectoryChecks.measureFreeBytes(directory)).isPositive();

    // Like a full volume, this file system has no free block.
    Path link = Files.createSymbolicLink(directory.resolve("store"), Path.of("/proc"));

    assertThat(DirectoryChecks.measureFreeBytes(directory)).isZero();
    Files.delete(link);
  }
}
