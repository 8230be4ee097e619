package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.node.Subscription;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The routes that post and read messages. */
final class MessageRoutes {
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

  private static final String KEY_HEADER = "idempotency-key";

  /** Leaves room for a slash and an index. */
  private static final int MAX_LINES_KEY_LENGTH = BalticNode.MAX_KEY_LENGTH - 20;

  private final BalticNode node;

  MessageRoutes(BalticNode node) {
    this.node = node;
  }

  void addRoutes(Router router) {
    String path = "/v1/channels/{channel}/messages";
    router.addRoute("POST", path, this::postMessage);
    router.addRoute("POST", "/v1/channels/{channel}/lines", this::postLines);
    router.addRoute("GET", path, this::streamMessages);
    router.addRoute("GET", path + "/{id}", this::getPostStatus);
  }

  private void postMessage(Exchange exchange, List<String> pathParameters) {
    long timeoutMillis = getSavedTimeoutMillis(exchange);
    PostReceipt receipt =
        submitPost(pathParameters.get(0), exchange.getBody(), exchange.getHeader(KEY_HEADER));
    exchange.sendWhenComplete(
        awaitPosts(exchange, List.of(receipt), timeoutMillis)
            .thenApply(status -> createResponse(status, describePost(status))));
  }

  /** Posts many small messages in order, with shared syncs. */
  private void postLines(Exchange exchange, List<String> pathParameters) {
    long timeoutMillis = getSavedTimeoutMillis(exchange);
    long firstIndex = exchange.getLongParameter("first_index", 0, Long.MAX_VALUE / 2);
    String key = exchange.getHeader(KEY_HEADER);
    if (key != null && key.length() > MAX_LINES_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "the idempotency key of lines must have at most "
              + MAX_LINES_KEY_LENGTH
              + " characters, got "
              + key.length());
    }
    List<PostReceipt> receipts = new ArrayList<>();
    for (String line : splitLines(exchange.getBody())) {
      String lineKey = key == null ? null : key + "/" + (firstIndex + receipts.size());
      PostReceipt receipt =
          submitPost(pathParameters.get(0), line.getBytes(StandardCharsets.ISO_8859_1), lineKey);
      receipts.add(receipt);
      if (receipt.stored().isCompletedExceptionally()) {
        break;
      }
    }
    exchange.sendWhenComplete(
        awaitPosts(exchange, receipts, timeoutMillis)
            .thenApply(
                status -> {
                  Map<String, Object> fields = describePost(status);
                  fields.put("ids", receipts.stream().map(PostReceipt::id).toList());
                  return createResponse(status, fields);
                }));
  }

  /** ISO-8859-1 maps bytes to characters one to one, so a line keeps its bytes. */
  private static List<String> splitLines(byte[] body) {
    List<String> lines =
        Arrays.stream(
                new String(body, StandardCharsets.ISO_8859_1)
                    .replaceFirst("^\u00EF\u00BB\u00BF", "")
                    .split("\r?\n"))
            .filter(line -> !line.isEmpty())
            .toList();
    if (lines.isEmpty() || lines.size() > ApiServer.MAX_LINE_COUNT) {
      throw new IllegalArgumentException(
          "the body must have 1 to "
              + ApiServer.MAX_LINE_COUNT
              + " non-empty lines, got "
              + lines.size());
    }
    return lines;
  }

  private PostReceipt submitPost(String channel, byte[] payload, @Nullable String key) {
    return key == null ? node.post(channel, payload) : node.post(channel, payload, key);
  }

  /** Returns 0 if the request waits only for stored. */
  private static long getSavedTimeoutMillis(Exchange exchange) {
    long timeoutMillis =
        exchange.getLongParameter("timeout_ms", DEFAULT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    return exchange.getChoiceParameter("wait", "saved", "stored").equals("saved")
        ? timeoutMillis
        : 0;
  }

  /**
   * Returns the status of the last post, whose holders also hold the earlier ones. The timeout
   * never shortens the wait for stored, because 202 promises durability.
   */
  private static CompletableFuture<PostStatus> awaitPosts(
      Exchange exchange, List<PostReceipt> receipts, long timeoutMillis) {
    PostReceipt last = receipts.get(receipts.size() - 1);
    receipts.subList(0, receipts.size() - 1).forEach(receipt -> receipt.saved().cancel(false));
    Future<?> timer =
        exchange
            .getConnection()
            .eventLoop()
            .schedule(() -> last.saved().cancel(false), timeoutMillis, TimeUnit.MILLISECONDS);
    return CompletableFuture.allOf(
            receipts.stream().map(PostReceipt::stored).toArray(CompletableFuture[]::new))
        .thenCompose(stored -> last.saved().exceptionally(failure -> List.of()))
        .whenComplete((holders, failure) -> timer.cancel(false))
        .thenApply(holders -> new PostStatus(last.id(), holders));
  }

  private void getPostStatus(Exchange exchange, List<String> pathParameters) {
    exchange.sendWhenComplete(
        node.getPostStatus(pathParameters.get(0), MessageId.parse(pathParameters.get(1)))
            .thenApply(
                status -> Responses.createJson(HttpResponseStatus.OK, describePost(status))));
  }

  private static FullHttpResponse createResponse(PostStatus status, Map<String, Object> fields) {
    return Responses.createJson(
        status.isSaved() ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED, fields);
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
    new MessageStream(exchange, openSubscription(exchange, pathParameters.get(0)), format, follows)
        .start();
  }

  private Subscription openSubscription(Exchange exchange, String channel) {
    // A client of server-sent events repeats its first URL when it reconnects.
    String lastEventId = exchange.getHeader("last-event-id");
    if (lastEventId != null) {
      return node.subscribe(channel, Cursor.parse(lastEventId));
    }
    String cursor = exchange.getParameter("cursor");
    String afterId = exchange.getParameter("after_id");
    if (cursor != null) {
      if (afterId != null || exchange.getParameter("after") != null) {
        throw new IllegalArgumentException("cursor excludes after and after_id");
      }
      return node.subscribe(channel, Cursor.parse(cursor));
    }
    long afterOffset = exchange.getLongParameter("after", 0, Long.MAX_VALUE);
    return afterId == null
        ? node.subscribe(channel, afterOffset)
        : node.subscribe(channel, afterOffset, MessageId.parse(afterId));
  }
}
