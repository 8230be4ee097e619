package io.balticrelay.cli.device;

import io.balticrelay.cli.http.ApiServer;
import io.balticrelay.node.BalticNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Groups the non-empty lines of a text into request bodies. It never waits for input while it holds
 * a line. No line keeps a leading byte-order mark or a trailing carriage return: the API would
 * strip those depending on the line's index in its request, and so on the timing of the input.
 */
final class LineBatcher {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final TextLineReader reader;
  private byte @Nullable [] heldLine;

  LineBatcher(InputStream input) {
    reader = new TextLineReader(input);
  }

  /** Returns lines joined by line feeds, or no bytes at the end of the input. */
  byte[] readBatch() throws IOException {
    ByteArrayOutputStream batch = new ByteArrayOutputStream();
    int batchLineCount = 0;
    while (batchLineCount < ApiServer.MAX_LINE_COUNT) {
      if (heldLine == null && batchLineCount > 0 && !reader.hasBufferedLine()) {
        break;
      }
      byte[] line = heldLine == null ? readLine() : heldLine;
      heldLine = null;
      if (line == null) {
        break;
      }
      if (batchLineCount > 0 && batch.size() + 1 + line.length > BalticNode.MAX_PAYLOAD_BYTES) {
        heldLine = line;
        break;
      }
      if (line.length > BalticNode.MAX_PAYLOAD_BYTES) {
        throw new IllegalArgumentException(
            "line "
                + reader.getLineNumber()
                + " exceeds "
                + BalticNode.MAX_PAYLOAD_BYTES
                + " bytes");
      }
      if (line.length > 0) {
        if (batchLineCount++ > 0) {
          batch.write('\n');
        }
        batch.writeBytes(line);
      }
    }
    return batch.toByteArray();
  }

  private byte @Nullable [] readLine() throws IOException {
    String line = reader.readLine();
    if (line == null) {
      return null;
    }
    int start = 0;
    while (line.startsWith(BYTE_ORDER_MARK, start)) {
      start++;
    }
    return line.substring(start).getBytes(StandardCharsets.UTF_8);
  }
}
