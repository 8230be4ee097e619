package io.balticrelay.protocol.channel;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;

/** One run of the retention, for data outside the logs. */
public interface PruningRun {
  boolean hasLog(ChannelId channel);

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
