package io.balticrelay.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits a connection's send rate while its path drops most packets. Quiche's BBR never shrinks its
 * window below the initial one, and Netty does not pace, so a slow path with a short queue would
 * get that whole window in each round trip (journal/transport-connections.md).
 *
 * <p>Packets pass unchanged until two consecutive intervals have lost over half of theirs. They
 * then go through a tail-drop queue, whose rate follows the delivery rate.
 */
final class LossShaper {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossShaper.class);
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Without a limit, an interval also has at least this many packets. */
  private static final int MIN_INTERVAL_PACKET_COUNT = 256;

  private static final double HEAVY_LOSS_SHARE = 0.5;
  private static final double LIGHT_LOSS_SHARE = 0.1;

  /** The rate grows by this share for each consecutive interval with light loss. */
  private static final double PROBE_SHARE = 0.05;

  /** The additive part of the rate, which evens out the connections that share a bottleneck. */
  private static final double MIN_BYTES_PER_SECOND = 16_000;

  private static final double MAX_BYTES_PER_SECOND = 12_500_000;
  private static final double MAX_QUEUE_SECONDS = 0.1;
  private static final int MIN_QUEUE_BYTES = 16_000;

  private final EventExecutor executor;
  private final LongSupplier lostPacketCounter;
  private final Consumer<ByteBuf> sender;
  private final ArrayDeque<ByteBuf> queue = new ArrayDeque<>();
  private @Nullable Future<?> timer;
  private int queuedBytes;
  private long nextSendNanos;

  /** 0 while there is no limit. */
  private double bytesPerSecond;

  private int probeCount;
  private boolean hadHeavyLoss;
  private long intervalStartNanos;
  private int intervalPacketCount;
  private long intervalBytes;

  /** The losses that earlier intervals have counted, and the queue's own drops. */
  private long knownLossCount;

  /** {@code lostPacketCounter} returns the number of packets that QUIC has declared lost. */
  LossShaper(EventExecutor executor, LongSupplier lostPacketCounter, Consumer<ByteBuf> sender) {
    this.executor = executor;
    this.lostPacketCounter = lostPacketCounter;
    this.sender = sender;
    intervalStartNanos = executor.ticker().nanoTime();
  }

  /** Takes ownership of {@code packet}. */
  void sendPacket(ByteBuf packet) {
    if (bytesPerSecond > 0 || intervalPacketCount >= MIN_INTERVAL_PACKET_COUNT) {
      updateRate();
    }
    if (bytesPerSecond == 0) {
      transmitPacket(packet);
    } else if (queuedBytes >= Math.max(MIN_QUEUE_BYTES, bytesPerSecond * MAX_QUEUE_SECONDS)) {
      knownLossCount++;
      packet.release();
    } else {
      queue.add(packet);
      queuedBytes += packet.readableBytes();
      if (timer == null) {
        nextSendNanos = Math.max(nextSendNanos, executor.ticker().nanoTime());
        sendDuePackets();
      }
    }
  }

  /** Sends the queued packets at once, and lets later ones pass. */
  void removeLimit() {
    bytesPerSecond = 0;
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    while (!queue.isEmpty()) {
      transmitPacket(queue.remove());
    }
    queuedBytes = 0;
  }

  private void sendDuePackets() {
    timer = null;
    long nowNanos = executor.ticker().nanoTime();
    while (!queue.isEmpty() && nextSendNanos <= nowNanos) {
      ByteBuf packet = queue.remove();
      queuedBytes -= packet.readableBytes();
      nextSendNanos += (long) (packet.readableBytes() * 1e9 / bytesPerSecond);
      transmitPacket(packet);
    }
    if (!queue.isEmpty()) {
      timer = executor.schedule(this::sendDuePackets, nextSendNanos - nowNanos, NANOSECONDS);
    }
  }

  private void transmitPacket(ByteBuf packet) {
    intervalPacketCount++;
    intervalBytes += packet.readableBytes();
    sender.accept(packet);
  }

  private void updateRate() {
    long elapsedNanos = executor.ticker().nanoTime() - intervalStartNanos;
    if (elapsedNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    // QUIC declares the queue's drops lost a little later, so the difference can be negative.
    long lossCount = Math.max(0, lostPacketCounter.getAsLong() - knownLossCount);
    double lossShare = Math.min(1, (double) lossCount / Math.max(1, intervalPacketCount));
    double sendRate = intervalBytes * 1e9 / elapsedNanos;
    boolean isHeavyLoss = lossShare > HEAVY_LOSS_SHARE;
    if (bytesPerSecond > 0 && lossShare <= LIGHT_LOSS_SHARE) {
      probeCount++;
      bytesPerSecond *= 1 + PROBE_SHARE * probeCount;
    } else if (bytesPerSecond > 0 || (isHeavyLoss && hadHeavyLoss)) {
      probeCount = 0;
      reduceRate(sendRate, sendRate * (1 - lossShare));
    }
    hadHeavyLoss = isHeavyLoss;
    knownLossCount += lossCount;
    intervalStartNanos += elapsedNanos;
    intervalPacketCount = 0;
    intervalBytes = 0;
    if (bytesPerSecond > MAX_BYTES_PER_SECOND) {
      removeLimit();
    }
  }

  /** Moves the limit halfway to {@code deliveryRate}. Both rates are in bytes per second. */
  private void reduceRate(double sendRate, double deliveryRate) {
    if (bytesPerSecond == 0) {
      LOGGER.debug(
          "Limiting a connection that delivers {} of {} bytes/s",
          (long) deliveryRate,
          (long) sendRate);
      bytesPerSecond = 2 * deliveryRate;
    }
    bytesPerSecond =
        (Math.min(bytesPerSecond, 2 * sendRate) + deliveryRate) / 2 + MIN_BYTES_PER_SECOND;
  }
}
