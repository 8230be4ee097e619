package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;

/** Prints messages for people, one per line. */
final class MessagePrinter {
  private static final int MAX_ESCAPE_BYTES = 4;

  /** The first UTF-8 byte of U+0080 to U+00BF, whose second byte equals the code point. */
  private static final int LATIN_1_LEAD_BYTE = 0xC2;

  private MessagePrinter() {}

  /** Prints a message whose payload is in its JSON object. */
  static void printMessage(String prefix, JsonNode message) throws IOException {
    writeMessage(System.out, prefix, message, message.path("payload").binaryValue());
  }

  static void writeMessage(OutputStream output, String prefix, JsonNode message, byte[] payload)
      throws IOException {
    String head =
        prefix
            + " "
            + message.path("authorName").asText(message.path("author").asText())
            + (message.path("authorRevoked").asBoolean() ? "(revoked)" : "")
            + (message.path("backfill").asBoolean() ? "(backfill)" : "")
            + (message.path("preview").asBoolean() ? "(preview) " : " ");
    output.write(head.getBytes(StandardCharsets.UTF_8));
    output.write(escapePayload(payload));
    output.write('\n');
  }

  static String formatTimestamp(JsonNode message) {
    return message.hasNonNull("timestamp")
        ? Instant.ofEpochSecond(message.path("timestamp").asLong() / 1_000).toString()
        : "-";
  }

  /** Returns valid UTF-8 that stays on one line and sends no command to the terminal. */
  static byte[] escapePayload(byte[] payload) {
    byte[] text = new String(payload, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8);
    byte[] escaped = new byte[MAX_ESCAPE_BYTES * payload.length];
    int length = 0;
    for (int index = 0; index < text.length; index++) {
      int value = text[index];
      if ((value & 0xFF) == LATIN_1_LEAD_BYTE && Character.isISOControl(text[index + 1] & 0xFF)) {
        value = text[++index] & 0xFF;
      }
      if (value == '\\' || value == '\n') {
        escaped[length++] = '\\';
        escaped[length++] = (byte) (value == '\n' ? 'n' : '\\');
      } else if (Character.isISOControl(value)) {
        escaped[length++] = '\\';
        escaped[length++] = 'x';
        escaped[length++] = (byte) HexFormat.of().toHighHexDigit(value);
        escaped[length++] = (byte) HexFormat.of().toLowHexDigit(value);
      } else {
        escaped[length++] = (byte) value;
      }
    }
    return Arrays.copyOf(escaped, length);
  }
}
