package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.wire.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Decodes frames as an earlier build encoded them. A failure means that a change needs a new
 * protocol version: do not regenerate the fixture without one.
 */
class ReleasedFramesTest {
  /** One line of the fixture. */
  record EncodedFrame(String className, String hex) {
    byte[] parseBytes() {
      return HexFormat.of().parseHex(hex);
    }
  }

  static List<EncodedFrame> readFrames() throws IOException {
    return Files.readAllLines(Path.of("src/test/fixtures/seed-frames.txt")).stream()
        .map(line -> line.split(" ", 2))
        .map(fields -> new EncodedFrame(fields[0], fields[1]))
        .toList();
  }

  @Test
  void decodesEachFrameAndEncodesTheSameBytes() throws IOException {
    assertThat(readFrames())
        .isNotEmpty()
        .allSatisfy(
            encoded -> {
              Frame frame = FrameCodec.decodeFrame(ByteBuffer.wrap(encoded.parseBytes()));
              assertThat(frame.getClass().getSimpleName()).isEqualTo(encoded.className());
              assertThat(LinkedPair.encodeFrame(frame)).isEqualTo(encoded.parseBytes());
            });
  }
}
