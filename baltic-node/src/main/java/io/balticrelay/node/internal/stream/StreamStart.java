package io.balticrelay.node.internal.stream;

import io.balticrelay.node.Cursor;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a reader from {@link Cursor#START} that has had no message stops skipping gaps.
 * Floors of the old history can be stored just after the channel is caught up, whereas retention
 * keeps a later message for at least a day. A cache removes messages of any age, so it has no grace
 * period. One read runs at a time.
 */
final class StreamStart {
  private static final long GRACE_PERIOD_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final Supplier<Set<ChannelId>> caughtUpChannels;
  private final Predicate<ChannelId> isCache;
  private final LongSupplier wallClock;

  /** The channels that were caught up before a read that reached the stream's end. */
  private final Set<ChannelId> finishedChannels = new HashSet<>();

  private Set<ChannelId> caughtUpBeforeRead = Set.of();
  private @Nullable Long caughtUpTimeMillis;

  StreamStart(
      Supplier<Set<ChannelId>> caughtUpChannels,
      Predicate<ChannelId> isCache,
      LongSupplier wallClock) {
    this.caughtUpChannels = caughtUpChannels;
    this.isCache = isCache;
    this.wallClock = wallClock;
  }

  /** Precedes each read at the start, and returns whether that read may skip removed messages. */
  boolean beginRead() {
    long nowMillis = wallClock.getAsLong();
    caughtUpBeforeRead = caughtUpChannels.get();
    if (caughtUpTimeMillis == null && !caughtUpBeforeRead.isEmpty()) {
      caughtUpTimeMillis = nowMillis;
    }
    return finishedChannels.stream().noneMatch(isCache)
        && (caughtUpTimeMillis == null || nowMillis - caughtUpTimeMillis < GRACE_PERIOD_MILLIS);
  }

  /** Follows each read. */
  void endRead(MessageSource.Batch batch) {
    if (batch.remainder() == MessageSource.Remainder.NONE) {
      finishedChannels.addAll(caughtUpBeforeRead);
    }
    caughtUpBeforeRead = Set.of();
  }
}
