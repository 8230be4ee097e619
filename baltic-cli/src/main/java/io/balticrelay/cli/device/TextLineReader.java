package io.balticrelay.cli.device;

import io.balticrelay.node.BalticNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Splits UTF-8, or UTF-16 with a byte-order mark, at LF, CRLF and CR. Unlike a {@code
 * BufferedReader}, it bounds a line, knows whether a whole one is buffered, and returns every line
 * before a decoding error.
 */
final class TextLineReader {
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final String ENCODING_HINT =
      "; --lines reads UTF-8, or UTF-16 with a byte-order mark";

  private final InputStream input;
  private final ByteBuffer bytes = ByteBuffer.allocate(BUFFER_BYTES);
  private final CharBuffer characters = CharBuffer.allocate(BUFFER_BYTES);
  private final StringBuilder partialLine = new StringBuilder();
  private final Queue<String> lines = new ArrayDeque<>();
  private @Nullable CharsetDecoder decoder;

  /** What is wrong with the line after {@link #lines}. */
  private @Nullable String error;

  private long lineNumber;
  private boolean followsCarriageReturn;
  private boolean isAtEnd;

  TextLineReader(InputStream input) {
    this.input = input;
  }

  /**
   * Returns the next line without its terminator, or null at the end of the input.
   *
   * @throws IllegalArgumentException if that line cannot be decoded, or is too long for a payload
   */
  @Nullable String readLine() throws IOException {
    while (lines.isEmpty() && error == null && !isAtEnd) {
      decodeInput();
    }
    lineNumber++;
    if (lines.isEmpty() && error != null) {
      throw new IllegalArgumentException("line " + lineNumber + " " + error);
    }
    return lines.poll();
  }

  /** Returns the number of the last line that was read, from 1. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether {@link #readLine} returns a line without blocking. */
  boolean hasBufferedLine() {
    return !lines.isEmpty();
  }

  private void decodeInput() throws IOException {
    int byteCount =
        input.read(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    isAtEnd = byteCount < 0;
    bytes.position(bytes.position() + Math.max(0, byteCount));
    if (decoder == null) {
      if (bytes.position() < Character.BYTES && !isAtEnd) {
        return;
      }
      boolean isUtf16 = bytes.getChar(0) == 0xFEFF || bytes.getChar(0) == 0xFFFE;
      decoder = (isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8).newDecoder();
    }
    if (decoder.decode(bytes.flip(), characters.clear(), isAtEnd).isError()) {
      error = "is not valid " + decoder.charset() + ENCODING_HINT;
    }
    bytes.compact();
    splitLines(characters.flip().toString());
  }

  private void splitLines(String text) {
    int start = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == 0) {
        // ASCII in UTF-32, or in UTF-16 without a byte-order mark, decodes without an error.
        error = "has a NUL character" + ENCODING_HINT;
        return;
      } else if (character == '\r' || character == '\n') {
        if (character == '\r' || !followsCarriageReturn) {
          lines.add(partialLine + text.substring(start, index));
          partialLine.setLength(0);
        }
        start = index + 1;
      }
      followsCarriageReturn = character == '\r';
    }
    partialLine.append(text, start, text.length());
    if (partialLine.length() > BUFFER_BYTES) {
      error = "exceeds " + BalticNode.MAX_PAYLOAD_BYTES + " bytes";
    } else if (isAtEnd && error == null && !partialLine.isEmpty()) {
      lines.add(partialLine.toString());
    }
  }
}
