package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.http.Json;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic channel set-retention}. */
@Command(
    name = "set-retention",
    description = {
      "Sign a policy by which every member deletes the messages that it has held for N days.",
      "With --data, a running follower spreads it. Otherwise it is only printed, for POST /v1/channels/CHANNEL/retention.",
      "An extension, or 0, succeeds only once three other members that hold the channel's log have it."
    },
    footer = {
      "",
      "Example:",
      "  baltic channel set-retention --deployment authority --data laptop1 crew --days 30"
    })
final class SetRetentionCommand implements Callable<Integer> {
  @Mixin DeviceCommand.DeploymentOption deployment = new DeviceCommand.DeploymentOption();
  @Mixin StatementSubmission submission = new StatementSubmission();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(paramLabel = "CHANNEL", description = "The channel's name.")
  String channel = "";

  @Option(
      names = "--days",
      required = true,
      paramLabel = "N",
      description = "0 turns retention off.")
  int dayCount;

  @Option(
      names = "--exact",
      description = "Do not normalize the name: for a channel that release 0.1.0 created.")
  boolean isExactName;

  @Option(
      names = "--timeout-s",
      paramLabel = "N",
      description =
          "For an extension: exit with 1 after waiting this long for three holders. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 25;

  @Override
  public Integer call() throws IOException {
    ApiClient.checkTimeout(timeoutSeconds);
    Authority authority = Authority.loadKey(deployment.directory);
    ApiClient client = submission.findClient();
    // As in the node's own calls, a followed channel with exactly this name comes first.
    boolean isExact =
        isExactName || (client != null && client.getStatus().path("channels").has(channel));
    String name =
        isExact ? ChannelNames.checkExactName(channel) : ChannelNames.normalizeName(channel);
    String path = ApiClient.getChannelPath(name);
    ChannelId id = ChannelId.fromName(name);
    TreeMap<Long, Integer> knownPolicies = new TreeMap<>(authority.readPolicies(id));
    if (client != null) {
      knownPolicies.putAll(readPolicies(client, path));
    }
    long minVersion = knownPolicies.isEmpty() ? 1 : knownPolicies.lastKey() + 1;
    long version = authority.reserveVersion(id, Math.max(minVersion, System.currentTimeMillis()));
    String policy = RetentionPolicies.signPolicy(authority, name, dayCount, version, knownPolicies);
    if (client != null) {
      client.postText(path + "/retention", policy);
      // A holder may have any earlier policy. An equal one may be an extension that is not saved.
      if (dayCount == 0
          || knownPolicies.values().stream().anyMatch(days -> days > 0 && days <= dayCount)) {
        requireSaved(client, path);
      } else {
        submission.requireConfirmation(client, path + "/retention", "policy");
      }
    } else {
      System.err.println(
          "not in effect until a follower receives it: use --data or POST " + path + "/retention");
    }
    String summary = "retention of " + name + ": " + (dayCount == 0 ? "off" : dayCount + " days");
    json.printResult(
        client == null ? policy : summary,
        Json.createObject(
            "channel", name, "days", dayCount, "policy", policy, "submitted", client != null));
    return 0;
  }

  /** Returns the days of each policy that the node knows, by version. */
  private static Map<Long, Integer> readPolicies(ApiClient client, String path) throws IOException {
    JsonNode floor = client.sendRequest("GET", path + "/floor");
    Map<Long, Integer> policies = new TreeMap<>();
    floor
        .path("recordedPolicies")
        .forEachEntry((version, days) -> policies.put(Long.valueOf(version), days.asInt()));
    if (floor.path("retentionVersion").asLong() > 0) {
      policies.putIfAbsent(
          floor.path("retentionVersion").asLong(), floor.path("retentionDays").asInt());
    }
    return policies;
  }

  private void requireSaved(ApiClient client, String path) throws IOException {
    System.err.println(
        "a holder that has not received this policy still deletes by the earlier period");
    if (!client
        .sendWithTimeout("GET", path + "/retention/saved", timeoutSeconds)
        .path("saved")
        .asBoolean()) {
      throw new IOException(
          "the policy is not yet saved: the node on "
              + submission.directory
              + " has stored it, but fewer than three other members that hold the log have it."
              + " The node keeps trying; bring the channel's holders online, and repeat the command");
    }
  }
}
