package io.balticrelay.protocol.delivery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The durable channel streams that a {@link StreamMerger} reads. */
public interface ChannelStreams {
  /** The offset of a message that may still arrive. */
  long ABSENT = -1;

  /** The offset of a message that its author has released. */
  long NOT_AWAITED = 0;

  /** The offset of a message that is paused, excluded or pruned. Its predecessors may be here. */
  long SKIPPED = -2;

  /**
   * Returns whether only a missing key makes {@code channel} incomplete, and {@code author} has no
   * message there after {@code afterOffset}.
   */
  default boolean isCompleteFor(ChannelId channel, MemberId author, long afterOffset) {
    return false;
  }

  /** Returns the last pruned offset, or 0. */
  long getFloorOffset(ChannelId channel);

  /** Returns the gap at {@link #getFloorOffset}. */
  StreamEntry getFloorEntry(ChannelId channel);

  /**
   * Returns whether the predecessor of {@code entry} in its feed is pruned, or has no earlier
   * offset.
   */
  boolean followsFloor(StreamEntry entry);

  /**
   * Returns whether {@code gap} may stand for messages of {@code author} after {@code sequence}.
   */
  default boolean mayInterruptFeed(StreamEntry gap, MemberId author, long sequence) {
    return true;
  }

  /** Returns the fetched channels that may lack messages which are older than some floor. */
  Set<ChannelId> getIncompleteChannels();

  long getLastOffset(ChannelId channel);

  /** Returns consecutive entries, and stops before a damaged message. A gap comes alone. */
  List<StreamEntry> readEntries(ChannelId channel, long afterOffset, int maxCount);

  /**
   * Returns only the author, sequence number and prefix hash at {@code offset}, also of a damaged
   * message, or null.
   */
  default @Nullable StreamEntry findPosition(ChannelId channel, long offset) {
    return null;
  }

  /** Returns whether the last {@link #readEntries} stopped before a message that lacks its key. */
  default boolean isAwaitingKey(ChannelId channel) {
    return false;
  }

  /** Returns whether the message at {@code offset} waits for a key that is not expected. */
  default boolean isUnreadable(ChannelId channel, long offset) {
    return false;
  }

  /** Returns whether this device's removal from {@code channel} makes {@code offset} unreadable. */
  default boolean isAfterRemoval(ChannelId channel, long offset) {
    return false;
  }

  /** Returns whether this device is a former member of the private {@code channel}. */
  default boolean isFormerMember(ChannelId channel) {
    return false;
  }

  /** Returns whether some author's first message after {@code afterOffset} has its key. */
  default boolean hasReadableFeed(ChannelId channel, long afterOffset) {
    return false;
  }

  /** Returns the offset of the next unpruned message of {@code author}, or {@link #ABSENT}. */
  long findNextOffset(ChannelId channel, MemberId author, long afterOffset);

  /**
   * Returns every offset that {@code dependency} stands for; each may also be {@link #ABSENT},
   * {@link #NOT_AWAITED} or {@link #SKIPPED}. A repeated or released post has several.
   */
  List<Long> findDependency(MemberId author, Dependency dependency);

  /**
   * Returns whether {@code dependency} names a repeat: a message without an offset, whose post is
   * at the last offset of {@link #findDependency}.
   */
  default boolean isRepeat(MemberId author, Dependency dependency) {
    return false;
  }

  /**
   * Returns a number that changes whenever a result of {@link #findDependency} may have changed.
   */
  long getVersion(ChannelId channel);
}
