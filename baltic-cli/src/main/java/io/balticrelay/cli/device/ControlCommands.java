package io.balticrelay.cli.device;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that make one call to the running node. */
public final class ControlCommands {
  private ControlCommands() {}

  /** A command that prints the outcome of its call. */
  abstract static class ControlCommand implements Callable<Integer> {
    @Mixin DataOption data = new DataOption();
    @Mixin JsonOption json = new JsonOption();

    /** Makes the call, and returns the text to print. */
    abstract String callNode(ApiClient client) throws IOException;

    /** Returns the name under which {@code --json} prints the text. */
    String getFieldName() {
      return "result";
    }

    @Override
    public final Integer call() throws IOException {
      String text = callNode(ApiClient.forDataDirectory(data.directory));
      json.printResult(text, Json.createObject(getFieldName(), text));
      return ExitCodes.SUCCESS;
    }
  }

  /** {@code baltic follow}. */
  @Command(
      name = "follow",
      description = "Follow a channel, persistently, and fetch its history.",
      footer = {"", "Example:", "  baltic follow --data phone1 crew"})
  public static final class Follow extends ControlCommand {
    @Parameters(paramLabel = "CHANNEL", description = "Any text of up to 255 bytes.")
    String channel = "";

    @Option(
        names = "--exact",
        description = "Do not normalize the name: for a channel that release 0.1.0 created.")
    boolean isExactName;

    @Option(
        names = "--priority",
        paramLabel = "high|normal|paused|on-demand",
        description =
            "The order in which backlogs are fetched. A paused channel stays readable. One that is on demand gets no messages, and pages from peers.")
    @Nullable String priority;

    @Option(
        names = "--since",
        paramLabel = "EPOCH_MS",
        description = "The oldest history to fetch; 0 for all. A lower value extends the history.")
    @Nullable String since;

    @Option(
        names = "--max-bytes",
        paramLabel = "N",
        description =
            "Keep only the newest N bytes, at least 8388608; 0 for all. The device stops being a holder of the channel permanently.")
    @Nullable String maxBytes;

    @Override
    String callNode(ApiClient client) throws IOException {
      client.sendRequest(
          "PUT",
          ApiClient.getChannelPath(channel)
              + "?exact="
              + isExactName
              + ApiClient.formatParameter("priority", priority)
              + ApiClient.formatParameter("since", since)
              + ApiClient.formatParameter("max_bytes", maxBytes));
      return "following " + channel;
    }
  }

  /** {@code baltic unfollow}. */
  @Command(
      name = "unfollow",
      description = "Stop following a channel. Without --evict, its messages stay on the disk.",
      footer = {"", "Example:", "  baltic unfollow --data phone1 crew"})
  public static final class Unfollow extends ControlCommand {
    @Parameters(paramLabel = "CHANNEL", description = "The channel's name.")
    String channel = "";

    @Option(
        names = "--evict",
        description = "Delete the messages once three other members have acknowledged them.")
    boolean evictsMessages;

    @Option(
        names = "--timeout-s",
        paramLabel = "N",
        description =
            "With --evict: exit with 1 after this time; the node continues. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    @Override
    String callNode(ApiClient client) throws IOException {
      if (evictsMessages) {
        if (!client
            .postWithTimeout(ApiClient.getChannelPath(channel) + "/evict", timeoutSeconds)
            .path("evicted")
            .asBoolean()) {
          throw new IOException(
              "not following "
                  + channel
                  + ", but its messages stay until three other members have acknowledged them");
        }
        return "evicted " + channel;
      }
      client.sendRequest("DELETE", ApiClient.getChannelPath(channel));
      return "not following " + channel;
    }
  }

  /** {@code baltic connect}. */
  @Command(
      name = "connect",
      description = "Bring the running node online.",
      footer = {
        "",
        "Example:",
        "  baltic connect --data phone1 && baltic status --data phone1 --wait"
      })
  public static final class Connect extends ControlCommand {
    @Override
    String callNode(ApiClient client) throws IOException {
      client.sendRequest("POST", "/v1/connect");
      return "online";
    }
  }

  /** {@code baltic disconnect}. */
  @Command(
      name = "disconnect",
      description = "Take the running node offline. Posting and reading continue locally.",
      footer = {"", "Example:", "  baltic disconnect --data phone1"})
  public static final class Disconnect extends ControlCommand {
    @Override
    String callNode(ApiClient client) throws IOException {
      client.sendRequest("POST", "/v1/disconnect");
      return "offline";
    }
  }

  /** {@code baltic metered}. */
  @Command(
      name = "metered",
      description =
          "Set whether the network is metered. If so, the node serves backlogs only to its LAN or as a last resort.",
      footer = {"", "Example:", "  baltic metered --data phone1 true"})
  public static final class Metered extends ControlCommand {
    @Parameters(
        arity = "1",
        paramLabel = "true|false",
        description = "The value until the node stops.")
    boolean isMetered;

    @Override
    String callNode(ApiClient client) throws IOException {
      client.sendRequest(isMetered ? "PUT" : "DELETE", "/v1/metered");
      return isMetered ? "metered" : "not metered";
    }
  }

  /** {@code baltic release}. */
  @Command(
      name = "release",
      description =
          "Deliver the messages that streams hold back for missing earlier ones, and skip the private posts whose keys are missing.",
      footer = {"", "Example:", "  baltic release --data phone1"})
  public static final class Release extends ControlCommand {
    @Option(names = "--author", paramLabel = "MEMBER_ID", description = "Default: all authors.")
    @Nullable String author;

    @Override
    String callNode(ApiClient client) throws IOException {
      client.sendRequest(
          "POST", "/v1/messages/release?" + ApiClient.formatParameter("author", author));
      return "released";
    }
  }

  /** {@code baltic forget-backlog}. */
  @Command(
      name = "forget-backlog",
      description =
          "Stop reporting a channel as behind when all holders of its missing messages are lost.",
      footer = {"", "Example:", "  baltic forget-backlog --data phone1 crew"})
  public static final class ForgetBacklog extends ControlCommand {
    @Parameters(paramLabel = "CHANNEL", description = "A followed channel.")
    String channel = "";

    @Override
    String callNode(ApiClient client) throws IOException {
      client.sendRequest("POST", ApiClient.getChannelPath(channel) + "/forget-backlog");
      return "forgot the backlog of " + channel;
    }
  }

  /** {@code baltic dashboard}. */
  @Command(
      name = "dashboard",
      description =
          "Print the URL of the running node's dashboard. Its token lasts until the node stops.",
      footer = {"", "Example:", "  baltic dashboard --data phone1"})
  public static final class Dashboard extends ControlCommand {
    @Override
    String callNode(ApiClient client) throws IOException {
      return client.getDashboardUrl();
    }

    @Override
    String getFieldName() {
      return "url";
    }
  }
}
