package io.balticrelay.cli.device;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --data} option of the commands that use a device's data directory. */
final class DataOption {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DATA_DIR",
      defaultValue = "${env:BALTIC_DATA}",
      description = "The device's data directory. Default: the environment variable BALTIC_DATA.")
  Path directory = Path.of("");
}
