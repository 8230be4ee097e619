package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.BatchReceipt;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The routes that post messages and report their states. */
final class PostRoutes {
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

  private static final String KEY_HEADER = "idempotency-key";

  /** Leaves room for a slash and an index. */
  private static final int MAX_LINES_KEY_LENGTH = BalticNode.MAX_KEY_LENGTH - 20;

  private final BalticNode node;
  private final ReadBudget budget;

  PostRoutes(BalticNode node, ReadBudget budget) {
    this.node = node;
    this.budget = budget;
  }

  void addRoutes(Router router) {
    String path = "/v1/channels/{channel}/messages";
    router.addBodyRoute(path + "?wait&timeout_ms", this::postMessage);
    router.addBodyRoute(
        "/v1/channels/{channel}/lines?wait&timeout_ms&first_index", this::postLines);

    router.addRoute("GET", path + "/{id}", this::getPostStatus);
    router.addRoute(
        "GET", "/v1/posts?state&after&channel&last", (exchange, parameters) -> listPosts(exchange));
  }

  private void postMessage(Exchange exchange, List<String> pathParameters) {
    long timeoutMillis = getSavedTimeoutMillis(exchange);
    String channel = pathParameters.get(0);
    String key = exchange.getHeader(KEY_HEADER);
    byte[] payload = exchange.getBody();
    PostReceipt receipt =
        key == null ? node.postMessage(channel, payload) : node.postMessage(channel, payload, key);
    exchange.sendWhenComplete(
        awaitPost(exchange, receipt, timeoutMillis)
            .thenApply(status -> createResponse(status, describePost(status))));
  }

  /** Posts many small messages in order, with shared syncs. */
  private void postLines(Exchange exchange, List<String> pathParameters) {
    long timeoutMillis = getSavedTimeoutMillis(exchange);
    long firstIndex = exchange.getLongParameter("first_index", 0, Long.MAX_VALUE / 2);
    String key = exchange.getHeader(KEY_HEADER);
    if (key != null && (key.isEmpty() || key.length() > MAX_LINES_KEY_LENGTH)) {
      throw new IllegalArgumentException(
          "the idempotency key of lines must have 1 to "
              + MAX_LINES_KEY_LENGTH
              + " characters, got "
              + key.length());
    }
    List<byte[]> lines = splitLines(exchange.getBody());
    BatchReceipt receipt =
        key == null
            ? node.postAll(pathParameters.get(0), lines)
            : node.postAll(
                pathParameters.get(0),
                lines,
                LongStream.range(firstIndex, firstIndex + lines.size())
                    .mapToObj(index -> key + "/" + index)
                    .toList());
    exchange.sendWhenComplete(
        awaitPost(exchange, receipt.last(), timeoutMillis)
            .thenApply(
                status -> {
                  Map<String, Object> fields = describePost(status);
                  fields.put("ids", receipt.ids());
                  return createResponse(status, fields);
                })
            .exceptionallyCompose(
                failure ->
                    findPostedIds(pathParameters.get(0), receipt.ids(), 0)
                        .thenApply(
                            ids ->
                                ApiException.fromFailure(failure)
                                    .withPostedIds(ids)
                                    .toResponse())));
  }

  /**
   * Returns the {@code ids} before the first one from {@code index} on that is not posted. Later
   * ones may be known from an earlier request with the same key.
   */
  private CompletableFuture<List<MessageId>> findPostedIds(
      String channel, List<MessageId> ids, int index) {
    if (index == ids.size()) {
      return CompletableFuture.completedFuture(ids);
    }
    return node.getPostStatus(channel, ids.get(index))
        .handle((status, failure) -> failure == null)
        // Asynchronous, so that lookups which are already complete do not deepen the stack.
        .thenComposeAsync(
            isPosted ->
                isPosted
                    ? findPostedIds(channel, ids, index + 1)
                    : CompletableFuture.completedFuture(ids.subList(0, index)));
  }

  /** ISO-8859-1 maps bytes to characters one to one, so a line keeps its bytes. */
  private static List<byte[]> splitLines(byte[] body) {
    // A regular expression would cost a tenth of a post's CPU time.
    String text = new String(body, StandardCharsets.ISO_8859_1);
    List<byte[]> lines = new ArrayList<>();
    for (int start = text.startsWith("\u00EF\u00BB\u00BF") ? 3 : 0; start < body.length; ) {
      int newline = text.indexOf('\n', start);
      int end = newline < 0 ? body.length : newline;
      int contentEnd = newline > start && body[newline - 1] == '\r' ? end - 1 : end;
      if (contentEnd > start) {
        lines.add(Arrays.copyOfRange(body, start, contentEnd));
      }
      start = end + 1;
    }
    if (lines.isEmpty() || lines.size() > ApiServer.MAX_LINE_COUNT) {
      throw new IllegalArgumentException(
          "the body must have 1 to "
              + ApiServer.MAX_LINE_COUNT
              + " non-empty lines, got "
              + lines.size());
    }
    return lines;
  }

  /** Returns 0 if the request waits only for stored. */
  static long getSavedTimeoutMillis(Exchange exchange) {
    long timeoutMillis = getTimeoutMillis(exchange);
    return exchange.getChoiceParameter("wait", "saved", "stored").equals("saved")
        ? timeoutMillis
        : 0;
  }

  static long getTimeoutMillis(Exchange exchange) {
    return exchange.getLongParameter("timeout_ms", DEFAULT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
  }

  /** The timeout never shortens the wait for stored, because 202 promises durability. */
  private static CompletableFuture<PostStatus> awaitPost(
      Exchange exchange, PostReceipt receipt, long timeoutMillis) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    return receipt
        .stored()
        .thenCompose(stored -> awaitHolders(exchange, receipt.saved(), deadlineNanos))
        .thenApply(holders -> new PostStatus(receipt.id(), holders));
  }

  /** Returns no holders after the deadline, or once the client has gone. */
  static CompletableFuture<List<MemberId>> awaitHolders(
      Exchange exchange, CompletableFuture<List<MemberId>> saved, long deadlineNanos) {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      saved.cancel(false); // Has no effect on the repeat of a saved post.
      return saved.exceptionally(PostRoutes::getHoldersAfterFailure);
    }
    Channel connection = exchange.getConnection();
    Future<?> timer =
        connection
            .eventLoop()
            .schedule(() -> saved.cancel(false), remainingNanos, TimeUnit.NANOSECONDS);
    ChannelFutureListener closeListener = closed -> saved.cancel(false);
    connection.closeFuture().addListener(closeListener);
    return saved.handle(
        (holders, failure) -> {
          timer.cancel(false);
          connection.closeFuture().removeListener(closeListener);
          return failure == null ? holders : getHoldersAfterFailure(failure);
        });
  }

  /**
   * A repeat whose state cannot be read may be saved, so that is an error and not {@code stored}.
   */
  private static List<MemberId> getHoldersAfterFailure(Throwable failure) {
    if ((failure instanceof CompletionException ? failure.getCause() : failure)
        instanceof StoreException e) {
      throw e;
    }
    return List.of();
  }

  private void getPostStatus(Exchange exchange, List<String> pathParameters) {
    exchange.sendWhenComplete(
        node.getPostStatus(pathParameters.get(0), MessageId.parse(pathParameters.get(1)))
            .thenApply(
                status -> Responses.createJson(HttpResponseStatus.OK, describePost(status))));
  }

  private void listPosts(Exchange exchange) {
    String state = exchange.getParameter("state");
    if (state != null && !state.equals("stored")) {
      throw new IllegalArgumentException("state must be stored, got '" + state + "'");
    }
    if ((exchange.getParameter("channel") == null) != (exchange.getParameter("last") == null)) {
      throw new IllegalArgumentException("channel and last must be given together");
    }
    StoredPostsReader reader =
        new StoredPostsReader(
            node,
            exchange.getParameter("channel"),
            (int) exchange.getLongParameter("last", 0, Integer.MAX_VALUE),
            exchange.getParameter("after"));
    PageResponse.sendPage(exchange, budget, reader::readPart);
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
}
