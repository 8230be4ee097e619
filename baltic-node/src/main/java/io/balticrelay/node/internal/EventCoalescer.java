package io.balticrelay.node.internal;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.Scheduler;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Merges a burst of one channel's events into one. Confined to the protocol thread. */
final class EventCoalescer {
  private final Scheduler scheduler;
  private final long delayMillis;
  private final Consumer<ChannelId> receiver;
  private final Set<ChannelId> pendingChannels = new HashSet<>();

  EventCoalescer(Scheduler scheduler, long delayMillis, Consumer<ChannelId> receiver) {
    this.scheduler = scheduler;
    this.delayMillis = delayMillis;
    this.receiver = receiver;
  }

  /** Passes {@code channel} to {@code receiver} after this call, within {@code delayMillis}. */
  void addEvent(ChannelId channel) {
    if (pendingChannels.add(channel)) {
      scheduler.schedule(
          delayMillis,
          () -> {
            pendingChannels.remove(channel);
            receiver.accept(channel);
          });
    }
  }
}
