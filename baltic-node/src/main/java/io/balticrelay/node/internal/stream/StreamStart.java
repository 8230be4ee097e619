package io.balticrelay.node.internal.stream;

import io.balticrelay.node.Cursor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a reader from {@link Cursor#START} that has had no message stops skipping gaps.
 * Floors of the old history can be stored just after the channel is caught up, whereas a later
 * message is kept for at least a day. One read runs at a time.
 */
final class StreamStart {
  private static final long GRACE_PERIOD_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final BooleanSupplier isCaughtUp;
  private final LongSupplier wallClock;
  private @Nullable Long caughtUpTimeMillis;

  StreamStart(BooleanSupplier isCaughtUp, LongSupplier wallClock) {
    this.isCaughtUp = isCaughtUp;
    this.wallClock = wallClock;
  }

  /** Precedes each read at the start, and returns whether that read may skip removed messages. */
  boolean beginRead() {
    long nowMillis = wallClock.getAsLong();
    if (caughtUpTimeMillis == null && isCaughtUp.getAsBoolean()) {
      caughtUpTimeMillis = nowMillis;
    }
    return caughtUpTimeMillis == null || nowMillis - caughtUpTimeMillis < GRACE_PERIOD_MILLIS;
  }
}
