package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.node.HistoryQuery;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic history}. */
@Command(
    name = "history",
    description = {
      "Print a page of a channel in conversation order: time, author and payload.",
      "The newest message is printed last; --json prints the API's page, which has it first."
    },
    footer = {"", "Example:", "  baltic history --data phone1 crew --limit 20 --preview"})
public final class HistoryCommand implements Callable<Integer> {
  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(paramLabel = "CHANNEL", description = "A followed channel.")
  String channel = "";

  @Option(
      names = "--before",
      paramLabel = "POSITION",
      description = "Continue from the end of a page. Default: the newest messages.")
  @Nullable String before;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The number of messages. Default: ${DEFAULT-VALUE}.")
  int limit = HistoryQuery.DEFAULT_LIMIT;

  @Option(
      names = "--preview",
      description = "Include verified messages whose predecessors have not arrived.")
  boolean includesPreview;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String target =
        ApiClient.getChannelPath(channel)
            + "/history?limit="
            + limit
            + "&preview="
            + includesPreview
            + ApiClient.formatParameter("before", before);
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    // A page from a peer on a slow link takes long, and only the node sees its progress.
    JsonNode page =
        client.callWhileResponsive(
            () -> {
              try (InputStream body = client.openContent(target)) {
                return ApiClient.MAPPER.readTree(body.readAllBytes());
              }
            });
    if (json.isEnabled) {
      JsonOption.printLine(page.toString());
      return ExitCodes.SUCCESS;
    }
    for (int index = page.path("messages").size() - 1; index >= 0; index--) {
      JsonNode message = page.path("messages").get(index);
      MessagePrinter.printMessage(MessagePrinter.formatTimestamp(message), message);
    }
    if (!page.path("complete").asBoolean()) {
      System.err.println("baltic: messages may be missing from this page; see 'baltic status'");
    }
    if (page.hasNonNull("next")) {
      System.err.println("baltic: for older messages, pass --before " + page.path("next").asText());
    }
    return ExitCodes.SUCCESS;
  }
}
