package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic status}. */
@Command(
    name = "status",
    description = "Print the running node's state, links and channels.",
    footer = {
      "",
      "Examples:",
      "  baltic status --data phone1",
      "  baltic status --data phone1 --wait"
    })
public final class StatusCommand implements Callable<Integer> {
  private static final int POLL_INTERVAL_MILLIS = 100;
  private static final int START_POLL_COUNT = 100;

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Option(
      names = "--wait",
      description =
          "First wait until every channel has caught up or is paused or on demand, with a progress bar.")
  boolean awaitsCatchUp;

  @Option(
      names = "--timeout-s",
      paramLabel = "N",
      description = "With --wait: exit with 1 after this time. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean hasTimedOut = awaitsCatchUp && !isCaughtUp(awaitCatchUp());
    JsonNode status = ApiClient.forDataDirectory(data.directory).probeStatus();
    if (json.isEnabled) {
      JsonOption.printLine(status.toString());
    } else {
      printStatus(status);
    }
    if (hasTimedOut) {
      System.err.println("baltic: not caught up within " + timeoutSeconds + " s");
      return ExitCodes.FAILURE;
    }
    return ExitCodes.SUCCESS;
  }

  private JsonNode awaitCatchUp() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    // The node may have been started just before this command.
    for (int pollCount = 0;
        pollCount < START_POLL_COUNT && ApiAddressFile.findAddress(data.directory) == null;
        pollCount++) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    JsonNode status = client.getStatus();
    long initialCount = sumChannelField(status, "messageCount");
    try (ProgressBar progressBar = new ProgressBar()) {
      while (!isCaughtUp(status) && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        status = client.getStatus();
        long receivedCount = sumChannelField(status, "messageCount") - initialCount;
        progressBar.showProgress(
            receivedCount,
            receivedCount + sumChannelField(status, "missingCount"),
            status.path("state").asText());
      }
    }
    return status;
  }

  private static long sumChannelField(JsonNode status, String field) {
    return status
        .path("channels")
        .valueStream()
        .mapToLong(channel -> channel.path(field).asLong())
        .sum();
  }

  private static boolean isCaughtUp(JsonNode status) {
    return status
        .path("channels")
        .valueStream()
        .allMatch(
            channel -> channel.path("caughtUp").asBoolean() || !StatusChecks.isFetched(channel));
  }

  private static void printStatus(JsonNode status) {
    System.out.printf(
        "member %s (%s, %s NAT, version %s) is %s%n",
        status.path("id").asText(),
        status.path("deviceClass").asText(),
        status.path("natType").asText().replace("public", "no"),
        status.path("version").asText(),
        status.path("state").asText());
    System.out.println(StorageChecks.describeUsage(status.path("storage")));
    JsonNode attachments = status.path("attachments");
    if (attachments.isNull()) {
      System.out.println(
          "attachments: ? unsaved, because they cannot be listed; run 'baltic doctor'");
    } else if (attachments.valueStream().anyMatch(field -> field.asLong() > 0)) {
      System.out.printf(
          "attachments: %d unsaved, %d MiB held for others, %d MiB cached%n",
          attachments.path("unsavedCount").asLong(),
          attachments.path("pinnedBytes").asLong() >> 20,
          attachments.path("cacheBytes").asLong() >> 20);
    }

    System.out.printf(
        "traffic: %s bytes received and %s sent; metered: %s and %s%n",
        status.path("receivedBytes"),
        status.path("sentBytes"),
        status.path("meteredReceivedBytes"),
        status.path("meteredSentBytes"));
    String channelFormat = "%10s %10s %8s %8s  %-7s  %-9s  %s%n";
    System.out.printf(
        "%n" + channelFormat,
        "MESSAGES",
        "MISSING",
        "HELD",
        "UNSAVED",
        "STATE",
        "PRIORITY",
        "CHANNEL");
    Map<String, String> unsavedCounts = new LinkedHashMap<>();
    status
        .path("unfollowedUnsavedCounts")
        .forEachEntry((id, count) -> unsavedCounts.put(id, count.asText()));
    status.path("uncountedChannels").forEach(id -> unsavedCounts.put(id.asText(), "?"));
    Set<String> unconfirmedIds = new HashSet<>();
    status.path("unconfirmedChannels").forEach(id -> unconfirmedIds.add(id.asText()));
    for (Map.Entry<String, JsonNode> channel : status.path("channels").properties()) {
      JsonNode progress = channel.getValue();
      boolean isUnconfirmed =
          unconfirmedIds.remove(progress.path("id").asText())
              && progress.path("unsavedCount").asLong() == 0;
      boolean isUncounted = unsavedCounts.remove(progress.path("id").asText()) != null;
      System.out.printf(
          channelFormat,
          StatusChecks.isLogClosed(status, progress) ? "?" : progress.path("messageCount"),
          progress.path("missingCount"),
          progress.path("heldCount"),
          isUncounted || isUnconfirmed ? "?" : progress.path("unsavedCount"),
          progress.path("syncState").asText(),
          progress.path("priority").asText(),
          channel.getKey());
    }
    unsavedCounts.forEach(
        (id, count) ->
            System.out.printf(
                channelFormat, "-", "-", "-", count, "-", "-", id + " (not followed)"));
    unconfirmedIds.removeAll(unsavedCounts.keySet());
    if (!unconfirmedIds.isEmpty()) {
      System.out.printf(
          channelFormat, "-", "-", "-", "?", "-", "-", unconfirmedIds.size() + " not followed");
    }
    StatusChecks.checkUncounted(status).ifPresent(finding -> System.out.println(finding.message()));
    StatusChecks.checkCopies(status)
        .ifPresent(finding -> System.out.println(finding.message() + ". " + finding.advice()));
    for (Map.Entry<String, JsonNode> channel : status.path("channels").properties()) {
      StatusChecks.checkAccess(channel.getKey(), channel.getValue())
          .ifPresent(finding -> System.out.println(finding.message()));
    }
    String linkFormat = "%-16s  %-16s  %-7s  %6s  %s%n";
    System.out.printf("%n" + linkFormat, "PEER", "BROKER", "PATH", "RTT MS", "CHANNELS");
    for (JsonNode link : status.path("links")) {
      System.out.printf(
          linkFormat,
          link.path("peer").asText(),
          link.path("broker").asText(),
          link.path("relayed").asBoolean() ? "relayed" : "direct",
          link.path("roundTripMillis"),
          String.join(", ", link.path("channels").valueStream().map(JsonNode::asText).toList()));
    }
  }
}
