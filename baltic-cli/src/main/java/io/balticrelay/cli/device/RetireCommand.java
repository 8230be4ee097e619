package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic retire}. */
@Command(
    name = "retire",
    description = {
      "Wait until three other members hold everything that this device holds. After exit code 0, stop the node and erase it.",
      "Until it restarts, the node pauses all channels and counts as nobody's holder."
    },
    footer = {"", "Example:", "  baltic retire --data laptop1"})
public final class RetireCommand implements Callable<Integer> {
  private static final int POLL_INTERVAL_MILLIS = 250;

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Option(
      names = "--timeout-s",
      paramLabel = "N",
      description = "Exit with 1 after this time; the node continues. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 0) {
      throw new IllegalArgumentException("--timeout-s must be at least 0, got " + timeoutSeconds);
    }
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    client.sendRequest("POST", "/v1/retire");
    while (true) {
      // This request can wait, so the status is read after it.
      boolean areRevocationsConfirmed = client.isConfirmed("/v1/revocations");
      JsonNode status = client.getStatus();
      if (!status.path("retiring").asBoolean()) {
        throw new IOException("the node has restarted; run 'baltic retire' again");
      }
      List<Finding> obstacles = StatusChecks.checkRetirement(status);
      if (obstacles.isEmpty() && !areRevocationsConfirmed) {
        obstacles =
            List.of(
                Finding.createWarning(
                    "revocations",
                    "no linked member that stays has confirmed this device's revocations",
                    "Connect the node, or repeat 'baltic device revoke' through another."));
      }
      if (obstacles.isEmpty()) {
        String text = "other members hold everything; the device can be retired";
        json.printResult(text, Json.createObject("result", text));
        return ExitCodes.SUCCESS;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        System.err.println("baltic: do not retire this device yet");
        obstacles.forEach(
            finding -> System.err.println(finding.message() + ". " + finding.advice()));
        return ExitCodes.FAILURE;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
