package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Reads each branch of an open or archived log backwards from its head, as far as needed. */
final class FrontierScan {
  private static final int MAX_READ_QUERY_COUNT = 256;
  private static final int MAX_READ_MESSAGE_COUNT = 4_096;
  private static final int MAX_READ_BYTES = 1 << 20;

  private final NodeContext context;
  private final ChannelId channel;
  private final Predicate<MessageRange> visitor;
  private final Consumer<Boolean> onFinished;
  private final ArrayDeque<RangeQuery> queries = new ArrayDeque<>();
  private final Set<RangeQuery> repeatedQueries = new HashSet<>();
  private boolean areHeadsReadable = true;

  /**
   * Creates a scan that {@link #startScan} starts.
   *
   * @param visitor takes each range, and returns whether its predecessor has to be read too
   * @param onFinished takes false if the log or one of its heads was unreadable
   */
  FrontierScan(
      NodeContext context,
      ChannelId channel,
      Predicate<MessageRange> visitor,
      Consumer<Boolean> onFinished) {
    this.context = context;
    this.channel = channel;
    this.visitor = visitor;
    this.onFinished = onFinished;
  }

  void startScan() {
    runWithLog(
        log -> {
          log.getHeads()
              .forEach(head -> queries.add(new RangeQuery(head, head.sequence(), head.sequence())));
          readRanges(log);
        });
  }

  /** Opens the log again for each step, since an archive can be closed at any time. */
  private void runWithLog(Consumer<ChannelLog> step) {
    Runnable task = () -> step.accept(context.getStore().openLog(channel));
    context
        .getStore()
        .prepareLog(
            channel,
            () -> {
              if (!context.tryStoreOperation(task)) {
                onFinished.accept(false);
              }
            });
  }

  private void readRanges(ChannelLog log) {
    if (queries.isEmpty()) {
      onFinished.accept(areHeadsReadable);
      return;
    }
    log.readRanges(
        queries.stream().limit(MAX_READ_QUERY_COUNT).collect(Collectors.toList()),
        MAX_READ_BYTES,
        results ->
            runWithLog(
                currentLog -> {
                  results.forEach(result -> handleResult(queries.remove(), result));
                  readRanges(currentLog);
                }));
  }

  /**
   * Queues the next query of the branch, if any. Its length doubles after a complete result, and
   * halves after one that a floor, damage or {@link #MAX_READ_BYTES} has truncated.
   */
  private void handleResult(RangeQuery query, RangeResult result) {
    List<MessageRange> ranges = result.ranges();
    long length = query.lastSequence() - query.firstSequence() + 1;
    if (length > 1
        && (ranges.isEmpty()
            || ranges.get(ranges.size() - 1).getLastSequence() < query.lastSequence())) {
      queries.add(
          new RangeQuery(query.head(), query.firstSequence() + length / 2, query.lastSequence()));
      return;
    }
    if (ranges.isEmpty() && repeatedQueries.add(query)) {
      queries.add(query); // The log may have been closed during the read.
      return;
    }
    areHeadsReadable &= !ranges.isEmpty() || query.firstSequence() < query.head().sequence();
    boolean needsPredecessor = false;
    for (MessageRange range : ranges) {
      needsPredecessor |= visitor.test(range);
    }
    long lastSequence = query.firstSequence() - 1;
    if (needsPredecessor && lastSequence > 0) {
      long maxLength = MAX_READ_MESSAGE_COUNT / Math.min(queries.size() + 1, MAX_READ_QUERY_COUNT);
      long nextLength = Math.min(Math.min(2 * length, lastSequence), maxLength);
      queries.add(new RangeQuery(query.head(), lastSequence - nextLength + 1, lastSequence));
    }
  }
}
