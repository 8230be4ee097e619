package io.balticrelay.testbed.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** The files that one shard writes. Several shards may share an output directory. */
final class ShardOutput {
  static final String SUMMARY_SUFFIX = "summary";
  static final String WORKLOAD_FILE = "fleet-workload";
  static final String RUNNER_FILE = "fleet-runner.txt";

  private final Path directory;
  private final int shardIndex;

  ShardOutput(Path directory, int shardIndex) {
    this.directory = directory;
    this.shardIndex = shardIndex;
  }

  /** Creates the directories. The first shard also leaves what the merge needs. */
  void createFiles(Path workloadFile, String runnerDescription) throws IOException {
    Files.createDirectories(getLogDirectory());
    Files.deleteIfExists(getFile(SUMMARY_SUFFIX));
    if (shardIndex == 0) {
      Files.copy(
          workloadFile, directory.resolve(WORKLOAD_FILE), StandardCopyOption.REPLACE_EXISTING);
      Files.writeString(directory.resolve(RUNNER_FILE), runnerDescription);
    }
  }

  Path getFile(String suffix) {
    return directory.resolve("shard-" + shardIndex + "." + suffix);
  }

  Path getLogDirectory() {
    return getFile("logs");
  }

  void deleteEmptyLogs() throws IOException {
    try (Stream<Path> files = Files.list(getLogDirectory())) {
      for (Path file : files.toList()) {
        if (Files.size(file) == 0) {
          Files.delete(file);
        }
      }
    }
  }
}
