package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryPageReaderTest {
  @Test
  void unreadablePartFromAPeerEndsThePage() {
    History unreadablePart = new History(List.of(), "position", false);

    PageResponse.Part part =
        new HistoryPageReader(
                query -> CompletableFuture.completedFuture(unreadablePart), HistoryQuery.NEWEST, 50)
            .readPart(65_536)
            .join();

    assertThat(part.isLast()).isTrue();
    assertThat(part.content().toString(StandardCharsets.UTF_8))
        .isEqualTo("{\"messages\":[],\"next\":\"position\",\"complete\":false}\n");
  }
}
