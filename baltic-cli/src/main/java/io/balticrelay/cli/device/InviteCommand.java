package io.balticrelay.cli.device;

import io.balticrelay.cli.device.ControlCommands.ControlCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code baltic invite}. */
@Command(
    name = "invite",
    description =
        "Link two running nodes that reach no contact, by passing an offer and an answer by hand.",
    subcommands = {
      InviteCommand.Create.class,
      InviteCommand.Accept.class,
      InviteCommand.Complete.class
    },
    footer = {
      "",
      "Example:",
      "  offer=$(baltic invite create --data phone1)",
      "  answer=$(baltic invite accept --data phone2 \"$offer\")",
      "  baltic invite complete --data phone1 \"$answer\""
    })
public final class InviteCommand {
  @Command(name = "create", description = "Print a single-use offer for the other device.")
  static final class Create extends ControlCommand {
    @Override
    String callNode(ApiClient client) throws IOException {
      return client.sendRequest("POST", "/v1/invites").path(getFieldName()).asText();
    }

    @Override
    String getFieldName() {
      return "offer";
    }
  }

  @Command(name = "accept", description = "Take an offer, and print the answer to pass back.")
  static final class Accept extends ControlCommand {
    @Parameters(paramLabel = "OFFER", description = "The output of 'invite create'.")
    String offer = "";

    @Override
    String callNode(ApiClient client) throws IOException {
      return client.postText("/v1/invites/accept", offer).path(getFieldName()).asText();
    }

    @Override
    String getFieldName() {
      return "answer";
    }
  }

  @Command(name = "complete", description = "Take the answer, and open the link.")
  static final class Complete extends ControlCommand {
    @Parameters(paramLabel = "ANSWER", description = "The output of 'invite accept'.")
    String answer = "";

    @Override
    String callNode(ApiClient client) throws IOException {
      client.postText("/v1/invites/complete", answer);
      return "opening the link";
    }
  }
}
