package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PageResponseTest {
  @Test
  void aPageThatWaitsForItsLogDelaysNoOther() {
    ReadBudget budget = new ReadBudget();
    EmbeddedChannel connection = new EmbeddedChannel();
    PageResponse.sendPage(
        createExchange(new EmbeddedChannel()), budget, maxBytes -> new CompletableFuture<>());

    PageResponse.sendPage(
        createExchange(connection),
        budget,
        maxBytes ->
            CompletableFuture.completedFuture(new PageResponse.Part(Unpooled.EMPTY_BUFFER, true)));
    connection.runPendingTasks();

    assertThat(connection.outboundMessages()).hasSize(1);
  }

  private static Exchange createExchange(EmbeddedChannel connection) {
    return new Exchange(
        connection,
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        finished -> {});
  }
}
