package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.protocol.identity.MemberId;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The routes that post and read messages. */
final class MessageRoutes {
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

  private final BalticNode node;

  MessageRoutes(BalticNode node) {
    this.node = node;
  }

  void addRoutes(Router router) {
    String path = "/v1/channels/{channel}/messages";
    router.addRoute("POST", path, this::postMessage);
    router.addRoute("GET", path, this::streamMessages);
    router.addRoute("GET", path + "/{id}", this::getPostStatus);
  }

  private void postMessage(Exchange exchange, List<String> pathParameters) {
    String channel = pathParameters.get(0);
    boolean awaitsSaved = exchange.getChoiceParameter("wait", "saved", "stored").equals("saved");
    long timeoutMillis =
        exchange.getLongParameter("timeout_ms", DEFAULT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    String key = exchange.getHeader("idempotency-key");
    PostReceipt receipt =
        key == null
            ? node.post(channel, exchange.getBody())
            : node.post(channel, exchange.getBody(), key);
    CompletableFuture<List<MemberId>> holders =
        awaitsSaved
            ? awaitHolders(exchange, receipt, timeoutMillis)
            : CompletableFuture.completedFuture(List.of());
    // The timeout never shortens the wait for stored, because 202 promises durability.
    exchange.sendWhenComplete(
        receipt
            .stored()
            .thenCompose(stored -> holders)
            .thenApply(members -> createResponse(new PostStatus(receipt.id(), members))));
  }

  /** Returns the holders, or no holders if the timeout passes or the node closes first. */
  private static CompletableFuture<List<MemberId>> awaitHolders(
      Exchange exchange, PostReceipt receipt, long timeoutMillis) {
    CompletableFuture<List<MemberId>> holders = receipt.saved().exceptionally(failure -> List.of());
    Future<?> timer =
        exchange
            .getConnection()
            .eventLoop()
            .schedule(() -> holders.complete(List.of()), timeoutMillis, TimeUnit.MILLISECONDS);
    return holders.whenComplete((members, failure) -> timer.cancel(false));
  }

  private void getPostStatus(Exchange exchange, List<String> pathParameters) {
    exchange.sendWhenComplete(
        node.getPostStatus(pathParameters.get(0), MessageId.parse(pathParameters.get(1)))
            .thenApply(
                status -> Responses.createJson(HttpResponseStatus.OK, describePost(status))));
  }

  private static FullHttpResponse createResponse(PostStatus status) {
    return Responses.createJson(
        status.isSaved() ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED,
        describePost(status));
  }

  private static Map<String, Object> describePost(PostStatus status) {
    return Json.createObject(
        "id", status.id(),
        "state", status.isSaved() ? "saved" : "stored",
        "holders", status.holders());
  }

  private void streamMessages(Exchange exchange, List<String> pathParameters) {
    String acceptedTypes = exchange.getHeader(HttpHeaderNames.ACCEPT);
    StreamFormat format =
        acceptedTypes != null && acceptedTypes.contains(StreamFormat.EVENTS.getContentType())
            ? StreamFormat.EVENTS
            : StreamFormat.JSON_LINES;
    boolean follows =
        exchange.getParameter("follow") == null
            ? format == StreamFormat.EVENTS
            : exchange.getChoiceParameter("follow", "false", "true").equals("true");
    long afterOffset = exchange.getLongParameter("after", 0, Long.MAX_VALUE - 1);
    String afterId = exchange.getParameter("after_id");
    String lastEventId = exchange.getHeader("last-event-id");
    if (lastEventId != null) {
      String[] parts = lastEventId.split(":", 2);
      afterOffset = Exchange.parseLong("Last-Event-ID", parts[0], Long.MAX_VALUE - 1);
      afterId = parts.length == 2 ? parts[1] : null;
    }
    String channel = pathParameters.get(0);
    new MessageStream(
            exchange,
            afterId == null
                ? node.subscribe(channel, afterOffset)
                : node.subscribe(channel, afterOffset, MessageId.parse(afterId)),
            format,
            follows)
        .start();
  }
}
