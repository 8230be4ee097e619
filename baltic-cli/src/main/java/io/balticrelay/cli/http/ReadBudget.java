package io.balticrelay.cli.http;

import io.balticrelay.node.Subscription;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One memory budget for the responses of all readers. A read gets a share of what stalled clients
 * have left, and at least one message, so that no reader waits for another. Thread-safe.
 */
final class ReadBudget {
  static final int MAX_UNSENT_BYTES = 16 << 20;

  /** Base64, metadata and a second batch in flight multiply the payload bytes by less than this. */
  private static final int EXPANSION_FACTOR = 4;

  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicInteger streamCount = new AtomicInteger();

  void addStream() {
    streamCount.incrementAndGet();
  }

  void removeStream() {
    streamCount.decrementAndGet();
  }

  long getUnsentBytes() {
    return unsentBytes.get();
  }

  /** Returns the limit on the payload bytes of a stream's next batch. */
  int getBatchBytes() {
    return Math.min(
        Subscription.MAX_BATCH_BYTES,
        getFreeBytes() / EXPANSION_FACTOR / Math.max(1, streamCount.get()));
  }

  /** Counts {@code byteCount} against the budget until {@code write} has ended. */
  void chargeWrite(int byteCount, ChannelFuture write) {
    unsentBytes.addAndGet(byteCount);
    write.addListener(written -> unsentBytes.addAndGet(-byteCount));
  }

  private int getFreeBytes() {
    return (int) Math.max(0, MAX_UNSENT_BYTES - unsentBytes.get());
  }
}
