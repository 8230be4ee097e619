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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Decodes frames as an earlier build encoded them. A failure means that a change needs a new
 * protocol version: do not regenerate the fixture without one.
 */
class ReleasedFramesTest {
  private static final String SEED_FILE_NAME = "seed-frames.txt";

  /** Frames that nodes of release 0.2.0 sent: each of its types, with its optional fields. */
  private static final String RELEASE_FILE_NAME = "release-0.2.0-frames.txt";

  private static final int RELEASE_TYPE_COUNT = 59;

  /** One line of the fixture. */
  record EncodedFrame(String className, String hex) {
    byte[] parseBytes() {
      return HexFormat.of().parseHex(hex);
    }
  }

  /** Returns the fuzzer's seeds. */
  static List<EncodedFrame> readFrames() throws IOException {
    return readFrames(SEED_FILE_NAME);
  }

  private static List<EncodedFrame> readFrames(String fileName) throws IOException {
    return Files.readAllLines(Path.of("src/test/fixtures", fileName)).stream()
        .map(line -> line.split(" ", 2))
        .map(fields -> new EncodedFrame(fields[0], fields[1]))
        .toList();
  }

  @Test
  void hasEachFrameTypeOfTheRelease() throws IOException {
    assertThat(
            readFrames(RELEASE_FILE_NAME).stream().map(frame -> frame.parseBytes()[0]).distinct())
        .hasSize(RELEASE_TYPE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {SEED_FILE_NAME, RELEASE_FILE_NAME})
  void decodesEachFrameAndEncodesTheSameBytes(String fileName) throws IOException {
    assertThat(readFrames(fileName))
        .isNotEmpty()
        .allSatisfy(
            encoded -> {
              Frame frame = FrameCodec.decodeFrame(ByteBuffer.wrap(encoded.parseBytes()));
              assertThat(frame.getClass().getSimpleName()).isEqualTo(encoded.className());
              assertThat(LinkedPair.encodeFrame(frame)).isEqualTo(encoded.parseBytes());
            });
  }
}
