package io.balticrelay.protocol.budget;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import java.util.function.BooleanSupplier;

/**
 * Keeps a log within {@link Channel#getMaxBytes}.
 *
 * <p>Invariant: nothing is evicted before the store has durably marked the log as a cache. That
 * follows the handover of all that the device may have acknowledged, and a cache acknowledges
 * nothing for as long as the log exists.
 */
public final class LogEvictor {
  /** The limit that leaves no message. */
  public static final long EVICT_ALL_BYTES = 1;

  private final Channel channel;
  private final NodeContext context;
  private final BooleanSupplier isHandedOver;
  private final BooleanSupplier isOwnFeedSaved;

  /**
   * Takes {@code isOwnFeedSaved}, which is false while an own message outside the outbox lacks
   * holders. The log itself keeps the posts of the outbox.
   */
  public LogEvictor(Channel channel, BooleanSupplier isHandedOver, BooleanSupplier isOwnFeedSaved) {
    this.channel = channel;
    this.context = channel.getContext();
    this.isHandedOver = isHandedOver;
    this.isOwnFeedSaved = isOwnFeedSaved;
  }

  /** Returns whether the log is to lose all its messages, and has not yet. */
  public boolean isDeleting() {
    return channel.getMaxBytes() == EVICT_ALL_BYTES
        && (!channel.isCache()
            || context.getStore().getLogBytes(channel.getId()) > 0
            || channel.getLog().isPruning());
  }

  /** Called once a second, and when the limit changes. */
  public void runMaintenance() {
    if (channel.getMaxBytes() == 0) {
      return;
    }
    if (!channel.isCache() && isHandedOver.getAsBoolean()) {
      context.tryStoreOperation(channel::markCache);
    }
    if (channel.isCache() && isOwnFeedSaved.getAsBoolean()) {
      channel.getLog().evictMessages(channel.getMaxBytes());
    }
  }
}
