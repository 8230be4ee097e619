package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.wire.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Decodes one frame of each type, as release 0.1.0 encoded it. A failure means that a change needs
 * a new version of the wire format: never regenerate the fixture.
 */
class ReleasedFramesTest {
  private static final Path FIXTURE_FILE = Path.of("src/test/fixtures/release-0.1.0-frames.txt");

  /** Returns the encoded frames by the name of their class. */
  static Map<String, byte[]> readFrames() throws IOException {
    Map<String, byte[]> frames = new LinkedHashMap<>();
    for (String line : Files.readAllLines(FIXTURE_FILE)) {
      String[] fields = line.split(" ", 2);
      frames.put(fields[0], HexFormat.of().parseHex(fields[1]));
    }
    return frames;
  }

  @Test
  void decodesEachFrameAndEncodesTheSameBytes() throws IOException {
    assertThat(readFrames())
        .isNotEmpty()
        .allSatisfy(
            (className, bytes) -> {
              Frame frame = FrameCodec.decodeFrame(ByteBuffer.wrap(bytes));
              assertThat(frame.getClass().getSimpleName()).isEqualTo(className);
              assertThat(LinkedPair.encodeFrame(frame)).isEqualTo(bytes);
            });
  }
}
