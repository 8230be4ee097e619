package io.balticrelay.cli.device;

import io.balticrelay.cli.http.Json;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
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
      "With --data, a running follower spreads it. Otherwise it is only printed, for POST /v1/channels/CHANNEL/retention."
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

  @Override
  public Integer call() throws IOException {
    Authority authority = Authority.loadKey(deployment.directory);
    ApiClient client = submission.findClient();
    // As in the node's own calls, a followed channel with exactly this name comes first.
    boolean isExact =
        isExactName || (client != null && client.getStatus().path("channels").has(channel));
    String name =
        isExact ? ChannelNames.checkExactName(channel) : ChannelNames.normalizeName(channel);
    String path = ApiClient.getChannelPath(name);
    long currentVersion =
        client == null
            ? 0
            : client.sendRequest("GET", path + "/floor").path("retentionVersion").asLong();
    long version =
        authority.reserveVersion(
            ChannelId.fromName(name), Math.max(currentVersion + 1, System.currentTimeMillis()));
    String policy = RetentionPolicies.signPolicy(authority, name, dayCount, version);
    if (client != null) {
      client.postText(path + "/retention", policy);
      submission.requireConfirmation(client, path + "/retention", "policy");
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
}
