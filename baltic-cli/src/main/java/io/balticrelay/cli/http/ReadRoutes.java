package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.identity.MemberId;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that read messages. */
final class ReadRoutes {
  private final BalticNode node;
  private final ReadBudget budget;
  private final Executor batchExecutor;

  ReadRoutes(BalticNode node, ReadBudget budget, Executor batchExecutor) {
    this.batchExecutor = batchExecutor;
    this.node = node;
    this.budget = budget;
  }

  void addRoutes(Router router) {
    router.addRoute(
        "GET",
        "/v1/channels/{channel}/messages?cursor&after&after_id&follow&backfill",
        (exchange, path) ->
            streamMessages(
                exchange,
                true,
                () -> subscribeChannel(exchange, path.get(0)),
                getChannelHeaders(exchange, path.get(0))));
    router.addRoute(
        "GET",
        "/v1/messages?cursor&follow&backfill",
        (exchange, path) ->
            streamMessages(
                exchange,
                false,
                () ->
                    node.subscribeAll(
                        Objects.requireNonNullElse(getCursor(exchange), Cursor.START)),
                CompletableFuture.completedFuture(Map.of())));
    router.addRoute(
        "POST", "/v1/messages/release?author", (exchange, path) -> releaseMessages(exchange));
    router.addRoute(
        "GET",
        "/v1/channels/{channel}/history?before&before_time&limit&preview",
        (exchange, path) -> sendHistory(exchange, path.get(0)));
  }

  private CompletableFuture<Map<String, Object>> getChannelHeaders(
      Exchange exchange, String channel) {
    Map<String, Object> headers = new HashMap<>();
    if (getCursor(exchange) == null && exchange.getLongParameter("after", 0, Long.MAX_VALUE) > 0) {
      headers.put(MessageStream.RESUME_HEADER, "unverified");
    }
    return node.getHistoryFloor(channel)
        .thenApply(
            floor -> {
              headers.put("Baltic-Floor-Offset", floor.floorOffset());
              headers.put("Baltic-Since", floor.sinceMillis());
              return headers;
            });
  }

  private void streamMessages(
      Exchange exchange,
      boolean isChannelStream,
      Supplier<Subscription> subscriptionFactory,
      CompletableFuture<Map<String, Object>> headers) {
    StreamFormat format = StreamFormat.fromAcceptHeader(exchange.getAcceptedTypes());
    boolean follows = exchange.getBooleanParameter("follow", format == StreamFormat.EVENTS);
    boolean includesBackfill = exchange.getBooleanParameter("backfill", false);
    Supplier<Subscription> configuredFactory =
        () -> {
          Subscription subscription = subscriptionFactory.get();
          subscription.setBackfill(includesBackfill);
          return subscription;
        };
    new MessageStream(
            exchange, configuredFactory, format, isChannelStream, follows, budget, batchExecutor)
        .startResponse(headers);
  }

  /**
   * A client of server-sent events repeats its first URL when it reconnects, so its header wins.
   */
  private static @Nullable Cursor getCursor(Exchange exchange) {
    String lastEventId = exchange.getHeader("last-event-id");
    String text = lastEventId == null ? exchange.getParameter("cursor") : lastEventId;
    return text == null ? null : Cursor.parse(text);
  }

  private Subscription subscribeChannel(Exchange exchange, String channel) {
    String afterId = exchange.getParameter("after_id");
    if (exchange.getParameter("cursor") != null
        && (afterId != null || exchange.getParameter("after") != null)) {
      throw new IllegalArgumentException("cursor excludes after and after_id");
    }
    Cursor cursor = getCursor(exchange);
    if (cursor != null) {
      return node.subscribe(channel, cursor);
    }
    long afterOffset = exchange.getLongParameter("after", 0, Long.MAX_VALUE);
    return afterId == null
        ? node.subscribe(channel, afterOffset)
        : node.subscribe(channel, afterOffset, MessageId.parse(afterId));
  }

  private void releaseMessages(Exchange exchange) {
    String author = exchange.getParameter("author");
    exchange.sendEmptyWhenComplete(
        author == null
            ? node.releaseHeldMessages()
            : node.releaseHeldMessages(MemberId.parse(author)));
  }

  private void sendHistory(Exchange exchange, String channel) {
    int limit =
        (int) exchange.getLongParameter("limit", HistoryQuery.DEFAULT_LIMIT, Integer.MAX_VALUE);
    HistoryQuery query = HistoryQuery.NEWEST.withLimit(limit);
    String before = exchange.getParameter("before");
    if (before != null) {
      query = query.withBefore(before);
    } else if (exchange.getParameter("before_time") != null) {
      long millis = exchange.getLongParameter("before_time", 0, Long.MAX_VALUE);
      query = query.withBeforeTime(Instant.ofEpochMilli(millis));
    }
    if (exchange.getBooleanParameter("preview", false)) {
      query = query.withPreview();
    }
    PageResponse.sendPage(
        exchange,
        budget,
        new HistoryPageReader(part -> node.readHistory(channel, part), query, limit)::readPart);
  }
}
