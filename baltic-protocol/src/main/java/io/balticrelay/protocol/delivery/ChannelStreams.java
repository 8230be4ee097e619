package io.balticrelay.protocol.delivery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import java.util.List;

/** The durable channel streams that a {@link StreamMerger} reads. */
public interface ChannelStreams {
  /** The offset of a message that may still arrive. */
  long ABSENT = -1;

  /** The offset of a message that is not awaited: it is paused, excluded, pruned or released. */
  long NOT_AWAITED = 0;

  /** Returns the last pruned offset, or 0. */
  long getFloorOffset(ChannelId channel);

  long getLastOffset(ChannelId channel);

  /** Returns consecutive entries, and stops before a damaged message. */
  List<StreamEntry> readEntries(ChannelId channel, long afterOffset, int maxCount);

  /** Returns whether the last {@link #readEntries} stopped before a message that lacks its key. */
  default boolean isAwaitingKey(ChannelId channel) {
    return false;
  }

  /** Returns the offset of the next unpruned message of {@code author}, or {@link #ABSENT}. */
  long findNextOffset(ChannelId channel, MemberId author, long afterOffset);

  /**
   * Returns the offset that satisfies {@code dependency}, {@link #ABSENT} or {@link #NOT_AWAITED}.
   */
  long findDependency(MemberId author, Dependency dependency);

  /**
   * Returns a number that changes whenever a result of {@link #findDependency} may have changed.
   */
  long getVersion(ChannelId channel);
}
