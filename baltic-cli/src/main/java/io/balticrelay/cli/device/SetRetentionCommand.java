package io.balticrelay.cli.device;

import io.balticrelay.cli.http.Json;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.identity.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      names = "--data",
      paramLabel = "DATA_DIR",
      description = "The data directory of a running node that follows the channel.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--exact",
      description = "Do not normalize the name: for a channel that release 0.1.0 created.")
  boolean isExactName;

  @Override
  public Integer call() throws IOException {
    String name =
        isExactName ? ChannelNames.checkExactName(channel) : ChannelNames.normalizeName(channel);
    String path = ApiClient.getChannelPath(name);
    Authority authority = Authority.loadKey(deployment.directory);
    ApiClient client = dataDirectory == null ? null : ApiClient.forDataDirectory(dataDirectory);
    long currentVersion =
        client == null
            ? 0
            : client.sendRequest("GET", path + "/floor").path("retentionVersion").asLong();
    long version = Math.max(currentVersion + 1, System.currentTimeMillis());
    String policy = RetentionPolicies.signPolicy(authority, name, dayCount, version);
    if (client != null) {
      client.postText(path + "/retention", policy);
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
