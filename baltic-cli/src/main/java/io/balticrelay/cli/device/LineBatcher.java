package io.balticrelay.cli.device;

import io.balticrelay.cli.http.ApiServer;
import io.balticrelay.node.BalticNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Groups the non-empty lines of a text into request bodies, without carriage returns and a leading
 * byte-order mark. It never waits for input while it holds a line.
 */
final class LineBatcher {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final LineReader reader;
  private byte @Nullable [] heldLine;
  private long lineCount;

  LineBatcher(InputStream input) {
    reader = new LineReader(input);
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
            "line " + lineCount + " exceeds " + BalticNode.MAX_PAYLOAD_BYTES + " bytes");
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
    byte[] line = reader.readLine();
    if (line == null) {
      return null;
    }
    int markLength = BYTE_ORDER_MARK.length;
    boolean hasMark =
        lineCount++ == 0 && Arrays.equals(Arrays.copyOf(line, markLength), BYTE_ORDER_MARK);
    boolean hasReturn = line.length > 0 && line[line.length - 1] == '\r';
    return Arrays.copyOfRange(line, hasMark ? markLength : 0, line.length - (hasReturn ? 1 : 0));
  }
}
