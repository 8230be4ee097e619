package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Determines whether all messages of a log are younger than a retention period, by the clock of the
 * first held message of each branch. A wrong clock changes the result, so it must cause no
 * deletion.
 */
public final class LogAgeCheck {
  private final NodeContext context;
  private final ChannelId channel;
  private final long periodMillis;
  private final Consumer<Result> callback;

  /** The outcome of a check. */
  public enum Result {
    UNEXPIRED,
    /** The log is empty, or a message has no clock within one period of the network's time. */
    POSSIBLY_EXPIRED,
    READ_FAILED
  }

  public LogAgeCheck(
      NodeContext context, ChannelId channel, RetentionPolicy policy, Consumer<Result> callback) {
    this.context = context;
    this.channel = channel;
    this.periodMillis = policy.getPeriodMillis();
    this.callback = callback;
  }

  /** Opens the log and leaves it open. Runs {@code callback} once, on the protocol thread. */
  public void startCheck() {
    runWithLog(log -> readNextBranch(log, log.getHeads().iterator()));
  }

  /** A session or the pruner may have closed the log since the previous read. */
  private void runWithLog(Consumer<ChannelLog> task) {
    context
        .getStore()
        .prepareLog(
            channel,
            () -> {
              if (!context.tryStoreOperation(
                  () -> task.accept(context.getStore().openLog(channel)))) {
                callback.accept(Result.READ_FAILED);
              }
            });
  }

  private void readNextBranch(ChannelLog log, Iterator<FeedPosition> heads) {
    if (!heads.hasNext()) {
      callback.accept(log.getMessageCount() > 0 ? Result.UNEXPIRED : Result.POSSIBLY_EXPIRED);
      return;
    }
    FeedPosition head = heads.next();
    long firstSequence = 1;
    for (FeedFloor floor : log.getFloors(head.author())) {
      if (floor.sequence() < head.sequence()) {
        firstSequence = Math.max(firstSequence, floor.sequence() + 1);
      }
    }
    log.readRanges(
        List.of(new RangeQuery(head, firstSequence, firstSequence)),
        1,
        results -> checkFirstMessage(results.get(0).ranges(), heads));
  }

  private void checkFirstMessage(List<MessageRange> ranges, Iterator<FeedPosition> heads) {
    if (ranges.isEmpty()) {
      callback.accept(Result.READ_FAILED);
      return;
    }
    MessageHeader header = ranges.get(0).posts().get(0).header();
    long nowMillis = context.getNetworkClock().correctTimestamp(context.getWallTimeMillis());
    if (header == null || Math.abs(nowMillis - header.clock()) >= periodMillis) {
      callback.accept(Result.POSSIBLY_EXPIRED);
    } else {
      runWithLog(log -> readNextBranch(log, heads));
    }
  }
}
