package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ExitCodes;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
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
      "Payloads are shown as UTF-8 with control characters escaped; --json gives the exact bytes in base64."
    },
    footer = {
      "",
      "Examples:",
      "  baltic tail --data phone1 crew --follow",
      "  baltic tail --data phone1 crew --after 120 --json"
    })
public final class TailCommand implements Callable<Integer> {
  private static final int BUFFER_CHARS = 64 * 1024;

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(paramLabel = "CHANNEL", description = "A followed channel.")
  String channel = "";

  @Option(names = "--after", paramLabel = "OFFSET", description = "Start after this offset.")
  long afterOffset;

  @Option(
      names = "--after-id",
      paramLabel = "ID",
      description = "Fail unless the message at --after has this id.")
  @Nullable String afterId;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing new messages.")
  boolean follows;

  @Override
  public Integer call() throws IOException {
    String target =
        ApiClient.getChannelPath(channel)
            + "/messages?after="
            + afterOffset
            + "&follow="
            + follows
            + (afterId == null ? "" : "&after_id=" + ApiClient.encodeComponent(afterId));
    // Unlike System.out, this writer reports a closed pipe.
    try (Writer output =
            new BufferedWriter(
                new OutputStreamWriter(
                    new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8),
                BUFFER_CHARS);
        BufferedReader input =
            new BufferedReader(
                new InputStreamReader(
                    ApiClient.connect(data.directory).openStream(target), StandardCharsets.UTF_8),
                BUFFER_CHARS)) {
      for (String line = readLine(input); line != null; line = readLine(input)) {
        if (!line.isEmpty()) {
          output.write(json.isEnabled ? line : formatMessage(ApiClient.MAPPER.readTree(line)));
          output.write('\n');
        }
        if (!input.ready()) {
          output.flush();
        }
      }
    } catch (IOException e) {
      // A consumer such as head closes the pipe when it has read enough.
      if (!"Broken pipe".equals(e.getMessage())) {
        throw e;
      }
    }
    return ExitCodes.SUCCESS;
  }

  private static @Nullable String readLine(BufferedReader input) throws IOException {
    try {
      return input.readLine();
    } catch (IOException e) {
      throw new IOException(
          "the node has stopped, or no longer follows the channel (" + e.getMessage() + ")", e);
    }
  }

  private static String formatMessage(JsonNode message) throws IOException {
    String payload = new String(message.path("payload").binaryValue(), StandardCharsets.UTF_8);
    return message.path("offset").asText()
        + " "
        + message.path("author").asText()
        + " "
        + escapeControlCharacters(payload);
  }

  /** Keeps a payload on one line, and keeps it from sending commands to the terminal. */
  static String escapeControlCharacters(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\\') {
        escaped.append("\\\\");
      } else if (character == '\n') {
        escaped.append("\\n");
      } else if (Character.isISOControl(character)) {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
