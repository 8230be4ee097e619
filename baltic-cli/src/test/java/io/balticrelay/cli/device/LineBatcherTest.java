package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  private static LineBatcher createBatcher(String text) {
    return new LineBatcher(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }
}
