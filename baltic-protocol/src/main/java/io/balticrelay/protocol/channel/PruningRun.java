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
}
