package io.balticrelay.cli.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Sends a page of JSON in parts. It reads a part only when the previous one is written, so a
 * stalled client costs one part of the {@link ReadBudget}, and neither delays nor shortens
 * another's page.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class PageResponse {
  private static final String CONTENT_TYPE = "application/json";

  private final Exchange exchange;
  private final ReadBudget budget;
  private final IntFunction<CompletableFuture<Part>> partReader;
  private boolean hasSentHead;

  record Part(ByteBuf content, boolean isLast) {}

  private PageResponse(
      Exchange exchange, ReadBudget budget, IntFunction<CompletableFuture<Part>> partReader) {
    this.exchange = exchange;
    this.budget = budget;
    this.partReader = partReader;
  }

  /** {@code partReader} takes a limit on the payload bytes, which one message may exceed. */
  static void sendPage(
      Exchange exchange, ReadBudget budget, IntFunction<CompletableFuture<Part>> partReader) {
    budget.addStream();
    new PageResponse(exchange, budget, partReader).readPart();
  }

  private void readPart() {
    CompletableFuture.completedFuture(budget.getBatchBytes())
        .thenCompose(partReader::apply)
        .whenCompleteAsync(
            (part, failure) -> {
              if (failure == null) {
                sendPart(part);
              } else {
                sendFailure(failure);
              }
            },
            exchange.getConnection().eventLoop());
  }

  private void sendPart(Part part) {
    int byteCount = part.content().readableBytes();
    if (part.isLast()) {
      budget.removeStream();
      Object last =
          hasSentHead
              ? new DefaultLastHttpContent(part.content())
              : Responses.createFull(HttpResponseStatus.OK, CONTENT_TYPE, part.content());
      budget.chargeWrite(byteCount, exchange.writeLast(last));
      return;
    }
    if (!hasSentHead) {
      hasSentHead = true;
      exchange.sendStreamHead(CONTENT_TYPE, Map.of());
    }
    ChannelFuture write =
        exchange.getConnection().writeAndFlush(new DefaultHttpContent(part.content()));
    budget.chargeWrite(byteCount, write);
    write.addListener(
        written -> {
          if (written.isSuccess()) {
            readPart();
          } else {
            sendFailure(written.cause());
          }
        });
  }

  /** After the head, the missing last chunk tells the client that the page is incomplete. */
  private void sendFailure(Throwable failure) {
    budget.removeStream();
    if (hasSentHead) {
      exchange.getConnection().close();
    } else {
      exchange.sendLast(ApiException.fromFailure(failure).toResponse());
    }
  }
}
