package io.balticrelay.testbed.firewall;

import io.netty.channel.socket.DatagramPacket;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One direction of an access link: a tail-drop queue before a fixed rate, then a delay. A wake-up
 * costs more CPU time than a packet, so release times are rounded to ticks; the order is exact.
 */
final class LinkQueue {
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_QUEUE_BYTES = 8 * 1500;
  private static final int MAX_PACKET_COUNT = 50_000;
  private static final int IPV4_UDP_HEADER_BYTES = 28;
  private static final int IPV6_UDP_HEADER_BYTES = 48;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A coarser tick for packets that wait in a backlog of at least twice this length. */
  private static final long BACKLOG_TICK_NANOS = 4 * TICK_NANOS;

  private final PriorityQueue<TimedPacket> packets = new PriorityQueue<>();
  private final EventExecutor executor;
  private final Consumer<DatagramPacket> receiver;
  private final Runnable afterBatch;
  private final Runnable releaseTask = this::releaseDuePackets;
  private long busyUntilNanos;
  private long packetCount;
  private @Nullable Future<?> timer;

  LinkQueue(EventExecutor executor, Consumer<DatagramPacket> receiver, Runnable afterBatch) {
    this.executor = executor;
    this.receiver = receiver;
    this.afterBatch = afterBatch;
    busyUntilNanos = executor.ticker().nanoTime();
  }

  static int getIpBytes(DatagramPacket packet, InetSocketAddress remote) {
    boolean isIpv6 = remote.getAddress() instanceof Inet6Address;
    return packet.content().readableBytes()
        + (isIpv6 ? IPV6_UDP_HEADER_BYTES : IPV4_UDP_HEADER_BYTES);
  }

  /**
   * Takes ownership of {@code packet}, and passes it on at once if it is due within a tick.
   *
   * @return false if the queue was full
   */
  boolean offerPacket(
      DatagramPacket packet, int ipBytes, double bytesPerSecond, double delayMillis) {
    double nanosPerByte = 1e9 / bytesPerSecond;
    long now = executor.ticker().nanoTime();
    long waitNanos = Math.max(0, busyUntilNanos - now);
    if (waitNanos > Math.max(QUEUE_NANOS, (long) (MIN_QUEUE_BYTES * nanosPerByte))
        || packets.size() >= MAX_PACKET_COUNT) {
      packet.release();
      return false;
    }
    busyUntilNanos = now + waitNanos + (long) (ipBytes * nanosPerByte);
    long dueNanos = busyUntilNanos + (long) (delayMillis * 1e6);
    if (packets.isEmpty() && dueNanos - now <= TICK_NANOS) {
      receiver.accept(packet);
      return true;
    }
    long tickNanos = waitNanos < 2 * BACKLOG_TICK_NANOS ? TICK_NANOS : BACKLOG_TICK_NANOS;
    long releaseNanos = Math.floorDiv(dueNanos + tickNanos / 2, tickNanos) * tickNanos;
    TimedPacket timed = new TimedPacket(packet, dueNanos, packetCount++, releaseNanos);
    packets.add(timed);
    if (packets.element().index() == timed.index()) {
      resetTimer();
    }
    return true;
  }

  /** Returns the time until the last queued packet is released, if packets have no delay. */
  long getDrainNanos() {
    return packets.isEmpty()
        ? 0
        : Math.max(0, busyUntilNanos - executor.ticker().nanoTime()) + BACKLOG_TICK_NANOS;
  }

  void clear() {
    packets.forEach(timed -> timed.packet().release());
    packets.clear();
    resetTimer();
  }

  private void resetTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    if (!packets.isEmpty()) {
      long delayNanos = packets.element().releaseNanos() - executor.ticker().nanoTime();
      timer = executor.schedule(releaseTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void releaseDuePackets() {
    timer = null;
    long now = executor.ticker().nanoTime();
    try {
      while (!packets.isEmpty() && packets.element().releaseNanos() <= now) {
        receiver.accept(packets.remove().packet());
      }
      afterBatch.run();
    } finally {
      resetTimer();
    }
  }

  private record TimedPacket(DatagramPacket packet, long dueNanos, long index, long releaseNanos)
      implements Comparable<TimedPacket> {
    @Override
    public int compareTo(TimedPacket other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(index, other.index);
    }
  }
}
