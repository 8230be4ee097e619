package io.balticrelay.protocol.channel;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;

/** One run of the retention, for data outside the logs. It is valid only during its callback. */
public interface PruningRun {
  /**
   * Returns 0 unless this device has the log of {@code channel}, and no peer may have a newer
   * policy.
   */
  long getPeriodMillis(ChannelId channel);

  /**
   * Returns the time of this run, for the {@link #getMillisSince} of a later one, in any process.
   */
  ByteString getTime();

  /** Returns a lower bound on the time since {@code earlierTime}, which no clock step can raise. */
  long getMillisSince(ByteString earlierTime);
}
