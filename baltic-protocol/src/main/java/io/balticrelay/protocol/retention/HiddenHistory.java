package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;

/**
 * Keeps history that a device has fetched only as a holder out of its streams, and appends it to
 * them once a lower {@code since} includes it.
 */
final class HiddenHistory {
  /** The records that one task copies on the protocol thread. */
  private static final int MAX_BATCH_RECORD_COUNT = 64;

  private static final int RETRY_MILLIS = 1_000;

  private final Channel channel;
  private final NodeContext context;
  private final FeedBounds bounds;
  private final Runnable progressListener;
  private final Timer timer;
  private boolean isSyncPending;
  private boolean isClosed;

  HiddenHistory(Channel channel, FeedBounds bounds, Runnable progressListener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.bounds = bounds;
    this.progressListener = progressListener;
    this.timer = context.createTimer(this::deliverBatch);
    channel.getLog().setHiddenFloorTest(bounds::isHidden);
  }

  boolean isDeliveryPending() {
    return isSyncPending
        || (channel.getRole() == Channel.Role.FOLLOWER
            && channel.getLog().hasHiddenMessages(bounds.getSinceMillis()));
  }

  /** Defers the delivery to another task, because a follow sets its {@code since} afterwards. */
  void scheduleDelivery() {
    if (isDeliveryPending()) {
      timer.scheduleWithin(0);
    }
  }

  private void deliverBatch() {
    if (isSyncPending || !isDeliveryPending()) {
      return;
    }
    context.tryStoreOperation(
        () -> {
          for (int count = 0;
              count < MAX_BATCH_RECORD_COUNT
                  && channel.getLog().deliverHiddenMessages(bounds.getSinceMillis());
              count++) {
            isSyncPending = true;
          }
        });
    if (!isSyncPending) {
      timer.scheduleWithin(RETRY_MILLIS);
      return;
    }
    context
        .getStore()
        .syncWrites(
            channel.getId(),
            failure -> {
              isSyncPending = false;
              if (!isClosed) {
                timer.scheduleWithin(failure == null ? 0 : RETRY_MILLIS);
                progressListener.run();
              }
            });
  }

  void close() {
    isClosed = true;
    timer.cancel();
  }
}
