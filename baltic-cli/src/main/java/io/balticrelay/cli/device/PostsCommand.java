package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code baltic posts}. */
@Command(
    name = "posts",
    description = "Print the own posts that are not yet saved: channel, time, holders and payload.",
    footer = {"", "Example:", "  baltic posts --data phone1"})
public final class PostsCommand implements Callable<Integer> {
  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    String next = null;
    do {
      JsonNode page =
          client.sendRequest(
              "GET", "/v1/posts?state=stored" + ApiClient.formatParameter("after", next));
      for (JsonNode post : page.path("posts")) {
        if (json.isEnabled) {
          JsonOption.printLine(post.toString());
        } else {
          MessagePrinter.printMessage(
              String.format(
                  "[%s] %s holders:%s",
                  post.path("channel").asText(),
                  MessagePrinter.formatTimestamp(post),
                  post.path("holderCount")),
              post);
        }
      }
      next = page.path("next").textValue();
    } while (next != null);
    return ExitCodes.SUCCESS;
  }
}
