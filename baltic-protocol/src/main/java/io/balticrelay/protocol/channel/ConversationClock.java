package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.message.MessageHeader;
import org.jspecify.annotations.Nullable;

/**
 * A channel's hybrid logical clock: the network's time, and above every clock that the device has
 * seen in the channel.
 *
 * <p>A clock that is ahead advances at half speed from the moment at which it was seen. So posts
 * whose authors have not seen each other's stay in time order, and the network's time catches up.
 */
public final class ConversationClock {
  private final NodeContext context;
  private long observedClock;
  private long observedMillis;

  ConversationClock(NodeContext context) {
    this.context = context;
    this.observedMillis = context.getTimeMillis();
  }

  /** Takes the header of a verified message that the application can see. */
  public void observeHeader(@Nullable MessageHeader header) {
    if (header != null && header.clock() > getProjectedClock()) {
      observedClock = header.clock();
      observedMillis = context.getTimeMillis();
    }
  }

  /**
   * Returns the clock of a post that was made at {@code timestampMillis} of the own wall clock.
   *
   * @param newest the header with the highest clock that the device knows in the channel
   */
  public long computeClock(long timestampMillis, @Nullable MessageHeader newest) {
    observeHeader(newest);
    long timeMillis = context.getNetworkClock().correctTimestamp(timestampMillis);
    return Math.min(MessageHeader.MAX_CLOCK, Math.max(timeMillis, getProjectedClock() + 1));
  }

  private long getProjectedClock() {
    return observedClock + (context.getTimeMillis() - observedMillis) / 2;
  }
}
