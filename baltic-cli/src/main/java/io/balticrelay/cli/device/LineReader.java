package io.balticrelay.cli.device;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a stream into lines of bytes, without decoding them. */
final class LineReader {
  private static final int BUFFER_BYTES = 256 * 1024;

  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int start;
  private int end;

  /** The bytes from {@link #start} to this index hold no line feed. */
  private int scanEnd;

  LineReader(InputStream input) {
    this.input = input;
  }

  /** Returns the next line without its line feed, or null at the end of the stream. */
  byte @Nullable [] readLine() throws IOException {
    while (!hasBufferedLine()) {
      if (end - start == BUFFER_BYTES) {
        throw new IllegalArgumentException("a line exceeds " + BUFFER_BYTES + " bytes");
      }
      if (end == BUFFER_BYTES) {
        System.arraycopy(buffer, start, buffer, 0, end - start);
        end -= start;
        scanEnd = end;
        start = 0;
      }
      int byteCount = input.read(buffer, end, BUFFER_BYTES - end);
      if (byteCount < 0) {
        return start == end ? null : takeLine(end);
      }
      end += byteCount;
    }
    return takeLine(scanEnd + 1);
  }

  /** Returns the next {@code byteCount} bytes, which may contain line feeds. */
  byte[] readBytes(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    int bufferedCount = Math.min(byteCount, end - start);
    System.arraycopy(buffer, start, bytes, 0, bufferedCount);
    start += bufferedCount;
    scanEnd = start;
    if (input.readNBytes(bytes, bufferedCount, byteCount - bufferedCount)
        < byteCount - bufferedCount) {
      throw new IOException("the stream has ended within a payload");
    }
    return bytes;
  }

  /** Returns whether the buffer holds a whole line, so that {@link #readLine} cannot block. */
  boolean hasBufferedLine() {
    int index = scanEnd;
    while (index < end && buffer[index] != '\n') {
      index++;
    }
    scanEnd = index;
    return index < end;
  }

  private byte[] takeLine(int nextStart) {
    byte[] line = Arrays.copyOfRange(buffer, start, scanEnd);
    start = nextStart;
    scanEnd = nextStart;
    return line;
  }
}
