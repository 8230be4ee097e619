package io.balticrelay.protocol.channel;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** One run of the retention, for data outside the logs. */
public interface PruningRun {
  /**
   * Passes the retention period of {@code channel} to {@code callback}, or 0 if retention is off.
   * If that period would delete data, the members in reach are first asked for a later policy.
   * Without a policy, {@code callback} does not run.
   *
   * @param holderScope the scope of the other members that hold the data
   * @param isDeletionDue takes a period above 0
   */
  void findPeriod(
      ChannelId channel, ChannelId holderScope, LongPredicate isDeletionDue, LongConsumer callback);

  /**
   * Returns the time of this run, for the {@link #getMillisSince} of a later one, in any process.
   */
  ByteString getTime();

  /** Returns a lower bound on the time since {@code earlierTime}, which no clock step can raise. */
  long getMillisSince(ByteString earlierTime);

  /**
   * Returns {@code earlierTime}, made no later than this run. If this run has a confirmed time, so
   * has the result, and the downtime after this run counts for it.
   */
  ByteString limitTime(ByteString earlierTime);
}
