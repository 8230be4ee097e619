package io.balticrelay.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --data} option of the commands that sign with the authority's key. */
final class StatementSubmission {
  @Option(
      names = "--data",
      paramLabel = "DATA_DIR",
      defaultValue = "${env:BALTIC_DATA}",
      description =
          "The data directory of a running node that spreads it. Default: the environment variable BALTIC_DATA.")
  @Nullable Path directory;

  /** Returns null if the statement is only to be printed. */
  @Nullable ApiClient findClient() throws IOException {
    return directory == null ? null : ApiClient.forDataDirectory(directory);
  }

  /** Fails unless another member has received the statement that was posted to {@code path}. */
  void requireConfirmation(ApiClient client, String path, String description) throws IOException {
    if (!client.isConfirmed(path)) {
      throw new IOException(
          "the "
              + description
              + " is not yet in effect: the node on "
              + directory
              + " has stored it, but no other member has confirmed it."
              + " Connect that node, or repeat the command through another");
    }
  }
}
