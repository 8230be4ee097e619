package io.balticrelay.node;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A node's open subscriptions. Thread-safe. */
final class Subscriptions {
  private final DiskStore store;
  private final Executor diskExecutor;
  private final FollowedChannels followedChannels;
  private final Map<ChannelId, Set<Subscription>> byChannel = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  Subscriptions(DiskStore store, Executor diskExecutor, FollowedChannels followedChannels) {
    this.store = store;
    this.diskExecutor = diskExecutor;
    this.followedChannels = followedChannels;
  }

  /**
   * Opens a subscription whose reads fail unless the store holds {@code afterOffset} now and {@code
   * isExpectedPrefix} accepts it. That test may read the disk, and runs before the first read.
   */
  Subscription resumeSubscription(
      String name, long afterOffset, Predicate<ChannelReader> isExpectedPrefix) {
    ChannelId channel = checkArguments(name, afterOffset);
    // Compared now, because catch-up may pass afterOffset before the first read.
    long lastOffset =
        isClosed || afterOffset == 0 ? afterOffset : store.getReader(channel).getMessageCount();
    return openSubscription(
        channel,
        afterOffset,
        reader -> {
          if (afterOffset > lastOffset) {
            throw createMismatchException(
                "offset " + afterOffset + " is beyond the last offset " + lastOffset);
          }
          if (!isExpectedPrefix.test(reader)) {
            throw createMismatchException(
                "the stream up to offset " + afterOffset + " is not the one that was read");
          }
        });
  }

  private static BalticException createMismatchException(String cause) {
    return new BalticException(
        BalticException.Reason.OFFSET_MISMATCH,
        cause + "; read again from offset 0 and skip the ids that you have processed");
  }

  CompletableFuture<Void> awaitMessageCount(String name, long messageCount) {
    ChannelId channel = checkArguments(name, messageCount);
    if (messageCount == 0) {
      return CompletableFuture.completedFuture(null);
    }
    Subscription subscription = openSubscription(channel, messageCount - 1, reader -> {});
    CompletableFuture<Void> result = subscription.readNext().thenAccept(batch -> {});
    // The caller's timeout or cancellation closes the subscription too.
    CompletableFuture<?> unused = result.whenComplete((value, failure) -> subscription.close());
    return result;
  }

  private ChannelId checkArguments(String name, long offset) {
    String resolvedName = followedChannels.resolveName(name);
    if (offset < 0) {
      throw new IllegalArgumentException("an offset must not be negative, got " + offset);
    }
    followedChannels.checkFollowed(resolvedName);
    return ChannelId.fromName(resolvedName);
  }

  private Subscription openSubscription(
      ChannelId channel, long afterOffset, Consumer<ChannelReader> startCheck) {
    Set<Subscription> subscriptions =
        byChannel.computeIfAbsent(channel, key -> ConcurrentHashMap.newKeySet());
    Subscription subscription =
        new Subscription(
            () -> store.getReader(channel),
            afterOffset,
            startCheck,
            diskExecutor,
            subscriptions::remove);
    subscriptions.add(subscription);
    if (isClosed) {
      subscription.closeWithReason(ProtocolCalls.createClosedException());
    }
    return subscription;
  }

  void onDelivery(ChannelId channel) {
    byChannel.getOrDefault(channel, Set.of()).forEach(Subscription::onDelivery);
  }

  void terminateChannel(ChannelId channel, BalticException reason) {
    byChannel
        .getOrDefault(channel, Set.of())
        .forEach(subscription -> subscription.closeWithReason(reason));
  }

  void close() {
    isClosed = true;
    for (ChannelId channel : byChannel.keySet()) {
      terminateChannel(channel, ProtocolCalls.createClosedException());
    }
  }
}
