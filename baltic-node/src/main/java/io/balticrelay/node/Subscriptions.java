package io.balticrelay.node;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.store.DiskStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node's open subscriptions. Thread-safe. */
final class Subscriptions {
  private final DiskStore store;
  private final Executor diskExecutor;
  private final Map<ChannelId, Set<Subscription>> byChannel = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  Subscriptions(DiskStore store, Executor diskExecutor) {
    this.store = store;
    this.diskExecutor = diskExecutor;
  }

  Subscription open(ChannelId channel, long afterOffset, @Nullable MessageId afterId) {
    Set<Subscription> subscriptions =
        byChannel.computeIfAbsent(channel, key -> ConcurrentHashMap.newKeySet());
    Subscription subscription =
        new Subscription(
            () -> store.getReader(channel),
            afterOffset,
            afterId,
            diskExecutor,
            subscriptions::remove);
    subscriptions.add(subscription);
    if (isClosed) {
      subscription.terminate(ProtocolCalls.createClosedException());
    }
    return subscription;
  }

  void onDelivery(ChannelId channel) {
    byChannel.getOrDefault(channel, Set.of()).forEach(Subscription::onDelivery);
  }

  void terminateChannel(ChannelId channel, BalticException reason) {
    byChannel
        .getOrDefault(channel, Set.of())
        .forEach(subscription -> subscription.terminate(reason));
  }

  void close() {
    isClosed = true;
    for (ChannelId channel : byChannel.keySet()) {
      terminateChannel(channel, ProtocolCalls.createClosedException());
    }
  }
}
