package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic sync}. */
@Command(
    name = "sync",
    description =
        "Go online, and wait until the channels have caught up and the own posts are saved.",
    footer = {
      "",
      "Example:",
      "  baltic sync --data phone1 --timeout-s 25; baltic disconnect --data phone1"
    })
public final class SyncCommand implements Callable<Integer> {
  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Option(
      names = "--timeout-s",
      paramLabel = "N",
      description = "Exit with 1 after this time. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 25;

  @Override
  public Integer call() throws IOException {
    JsonNode result =
        ApiClient.forDataDirectory(data.directory).postWithTimeout("/v1/sync", timeoutSeconds);
    boolean isCaughtUp = result.path("caughtUp").asBoolean();
    JsonOption.printLine(
        json.isEnabled
            ? result.toString()
            : (isCaughtUp ? "caught up" : "not caught up")
                + "; missing: "
                + result.path("missingCount")
                + "; unsaved: "
                + result.path("unsavedCount"));
    return isCaughtUp && result.path("unsavedCount").asLong() == 0
        ? ExitCodes.SUCCESS
        : ExitCodes.FAILURE;
  }
}
