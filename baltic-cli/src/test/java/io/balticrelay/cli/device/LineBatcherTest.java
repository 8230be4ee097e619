package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineBatcherTest {
  @Test
  void keepsEveryLineInOrderWithinTheLimitsOfARequest() throws IOException {
    List<String> expectedLines =
        IntStream.range(0, 6_000)
            .mapToObj(index -> index % 1_500 < 3 ? "x".repeat(65_536) : "line " + index)
            .toList();
    LineBatcher batcher = createBatcher("\uFEFF" + String.join("\r\n\r\n", expectedLines));
    List<String> lines = new ArrayList<>();

    for (byte[] batch = batcher.readBatch(); batch.length > 0; batch = batcher.readBatch()) {
      List<String> batchLines = List.of(new String(batch, StandardCharsets.UTF_8).split("\n"));
      assertThat(batch.length).isLessThanOrEqualTo(65_536);
      assertThat(batchLines.size()).isLessThanOrEqualTo(1_024);
      lines.addAll(batchLines);
    }

    assertThat(lines).isEqualTo(expectedLines);
  }

  @Test
  void returnsALineWithoutWaitingForTheNext() throws IOException {
    try (PipedOutputStream output = new PipedOutputStream()) {
      LineBatcher batcher = new LineBatcher(new PipedInputStream(output));
      output.write("first\n\nsec".getBytes(StandardCharsets.UTF_8));

      assertThat(batcher.readBatch()).asString().isEqualTo("first");
    }
  }

  @Test
  void returnsTheEarlierLinesAndThenNamesAnOversizedOne() throws IOException {
    LineBatcher batcher = createBatcher("first\n" + "x".repeat(65_537) + "\n");

    assertThat(batcher.readBatch()).asString().isEqualTo("first");
    assertThatIllegalArgumentException()
        .isThrownBy(batcher::readBatch)
        .withMessageStartingWith("line 2");
  }

  @Test
  void leavesNothingThatTheApiStripsFromSomeLinesOfARequest() throws IOException {
    assertThat(createBatcher("\uFEFFmonday\r\r\n\uFEFFtuesday\r\n").readBatch())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("monday\ntuesday");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void returnsTheSameLinesForEachEncodingAndLineTerminator(String charsetName) throws IOException {
    String expected = "Åland\n\u0A0D\uD83D\uDE00\nlast";
    for (String terminator : List.of("\n", "\r\n", "\r")) {
      byte[] bytes = ("\uFEFF" + expected.replace("\n", terminator)).getBytes(charsetName);
      for (int splitIndex = 0; splitIndex < bytes.length; splitIndex++) {
        LineBatcher batcher =
            new LineBatcher(
                new SequenceInputStream(
                    new ByteArrayInputStream(bytes, 0, splitIndex),
                    new ByteArrayInputStream(bytes, splitIndex, bytes.length)));
        List<String> batches = new ArrayList<>();
        for (byte[] batch = batcher.readBatch(); batch.length > 0; batch = batcher.readBatch()) {
          batches.add(new String(batch, StandardCharsets.UTF_8));
        }
        assertThat(String.join("\n", batches)).isEqualTo(expected);
      }
    }
  }

  @Test
  void returnsTheEarlierLinesAndThenNamesAnUndecodableOne() throws IOException {
    LineBatcher batcher =
        new LineBatcher(
            new ByteArrayInputStream(
                "first\r\n\r\ncafé\r\n".getBytes(StandardCharsets.ISO_8859_1)));

    assertThat(batcher.readBatch()).asString().isEqualTo("first");
    assertThatIllegalArgumentException()
        .isThrownBy(batcher::readBatch)
        .withMessageStartingWith("line 3 is not valid UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "X-UTF-32LE-BOM"})
  void rejectsUtf32AndUtf16WithoutByteOrderMark(String charsetName) throws IOException {
    LineBatcher batcher = new LineBatcher(new ByteArrayInputStream("ab\n".getBytes(charsetName)));

    assertThatIllegalArgumentException()
        .isThrownBy(batcher::readBatch)
        .withMessageStartingWith("line 1 has a NUL character");
  }

  private static LineBatcher createBatcher(String text) {
    return new LineBatcher(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }
}
