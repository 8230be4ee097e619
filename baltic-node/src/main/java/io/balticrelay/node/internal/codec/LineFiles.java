package io.balticrelay.node.internal.codec;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads UTF-8 text files with one entry per line. */
public final class LineFiles {
  private static final int MAX_FILE_BYTES = 1 << 20;

  private LineFiles() {}

  /**
   * Parses each line that is not blank, without its surrounding white space or a byte-order mark.
   *
   * @throws IllegalArgumentException if the file exceeds 1 MiB or is not UTF-8, or if {@code
   *     parser} throws it; the message names the file and the line
   */
  public static <T> List<T> readEntries(Path file, Function<String, T> parser) throws IOException {
    List<T> entries = new ArrayList<>();
    int lineNumber = 0;
    for (String line : readText(file).split("\r\n|\r|\n", -1)) {
      lineNumber++;
      try {
        if (!line.trim().isEmpty()) {
          entries.add(parser.apply(line.trim()));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            file + ", line " + lineNumber + ": " + e.getMessage(), e);
      }
    }
    return entries;
  }

  private static String readText(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(file + " exceeds " + MAX_FILE_BYTES + " bytes");
    }
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(Files.readAllBytes(file)))
          .toString()
          .replace("\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text", e);
    }
  }
}
