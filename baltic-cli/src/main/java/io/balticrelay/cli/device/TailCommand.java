package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.console.StandardOutput;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic tail}. */
@Command(
    name = "tail",
    description = {
      "Print a channel's messages: offset, author and payload.",
      "Without CHANNEL, print all followed channels, with each author's order kept across them.",
      "Where retention or an eviction has removed unread messages, it fails and names the cursor to resume from.",
      "Payloads are shown as UTF-8 with control characters escaped; --json gives the exact bytes in base64."
    },
    footer = {
      "",
      "Examples:",
      "  baltic tail --data phone1 crew --follow",
      "  baltic tail --data phone1 crew --after 120 --json",
      "  baltic tail --data phone1 --cursor 120-7be0c2d9 --json"
    })
public final class TailCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 64 * 1024;

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(arity = "0..1", paramLabel = "CHANNEL", description = "A followed channel.")
  @Nullable String channel;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description =
          "Resume after the message with this cursor (see --json), or fail if the store was restored.")
  @Nullable String cursor;

  @Option(names = "--after", paramLabel = "OFFSET", description = "Start after this offset.")
  @Nullable String afterOffset;

  @Option(
      names = "--after-id",
      paramLabel = "ID",
      description = "Fail unless the message at --after has this id.")
  @Nullable String afterId;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing new messages.")
  boolean follows;

  @Option(
      names = "--backfill",
      description = "Also print pruned messages that have turned up after their successors.")
  boolean includesBackfill;

  @Override
  public Integer call() throws IOException {
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    String path =
        (channel == null ? "/v1" : ApiClient.getChannelPath(channel))
            + "/messages?"
            + (includesBackfill ? "backfill=true&" : "")
            + "follow=";
    String position =
        ApiClient.formatParameter("cursor", cursor)
            + ApiClient.formatParameter("after", afterOffset)
            + ApiClient.formatParameter("after_id", afterId);
    byte[] lastLine = null;
    // Unlike System.out, this stream reports a closed pipe.
    try (OutputStream output =
            new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
        ApiClient.StreamResponse response =
            client.openStream(path + follows + position, !json.isEnabled)) {
      if (response.startCursor() != null) {
        position = ApiClient.formatParameter("cursor", response.startCursor());
      }
      LineReader input = new LineReader(response.body());
      for (byte[] line = readLine(input); line != null; line = readLine(input)) {
        lastLine = line.length > 0 ? line : lastLine;
        if (line.length > 0 && json.isEnabled) {
          output.write(line);
          output.write('\n');
        } else if (line.length > 0) {
          JsonNode message = ApiClient.MAPPER.readTree(line);
          String prefix = channel == null ? "[" + message.path("channel").asText() + "] " : "";
          MessagePrinter.writeMessage(
              output,
              prefix + message.path("offset").asText(),
              message,
              input.readBytes(message.path("size").asInt()));
        }
        if (!input.hasBufferedLine() && response.body().available() == 0) {
          output.flush();
        }
      }
    } catch (IOException e) {
      // A consumer such as head closes the pipe when it has read enough.
      if (!StandardOutput.isBrokenPipe(e)) {
        throw e;
      }
      return ExitCodes.SUCCESS;
    }
    if (lastLine != null) {
      String lastCursor = ApiClient.MAPPER.readTree(lastLine).path("cursor").asText();
      position = ApiClient.formatParameter("cursor", lastCursor);
    }
    // A stream ends normally at a gap, and only the next request is refused.
    client.openStream(path + false + position, false).close();
    return ExitCodes.SUCCESS;
  }

  private static byte @Nullable [] readLine(LineReader input) throws IOException {
    try {
      return input.readLine();
    } catch (IOException e) {
      throw new IOException(
          "the node has stopped, no longer follows the channel, or has a damaged message ("
              + e.getMessage()
              + ")",
          e);
    }
  }
}
