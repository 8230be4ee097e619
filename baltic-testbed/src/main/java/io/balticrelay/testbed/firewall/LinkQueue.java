package io.balticrelay.testbed.firewall;

import io.netty.channel.socket.DatagramPacket;
import io.netty.util.concurrent.EventExecutor;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One direction of an access link: a tail-drop queue before a fixed rate, then a delay. */
final class LinkQueue {
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_QUEUE_BYTES = 8 * 1500;
  private static final int MAX_PACKET_COUNT = 50_000;
  private static final int IPV4_UDP_HEADER_BYTES = 28;
  private static final int IPV6_UDP_HEADER_BYTES = 48;

  /** Release times are rounded to the nearest tick, so that one wake-up serves many packets. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A coarser tick for packets that wait in a backlog anyway, at least twice this long. */
  private static final long BACKLOG_TICK_NANOS = 4 * TICK_NANOS;

  private final ArrayDeque<TimedPacket> packets = new ArrayDeque<>();
  private final EventExecutor executor;
  private final Consumer<DatagramPacket> receiver;
  private final Runnable afterBatch;
  private final Runnable releaseTask = this::releaseDuePackets;
  private long busyUntilNanos;
  private boolean isTimerSet;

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

  /** Takes ownership of {@code packet}. Returns false if the queue was full. */
  boolean offerPacket(
      DatagramPacket packet, int ipBytes, double bytesPerSecond, double delayMillis) {
    double nanosPerByte = 1e9 / bytesPerSecond;
    if (nanosPerByte == 0 && delayMillis == 0 && packets.isEmpty()) {
      receiver.accept(packet);
      return true;
    }
    long now = executor.ticker().nanoTime();
    long waitNanos = Math.max(0, busyUntilNanos - now);
    if (waitNanos > Math.max(QUEUE_NANOS, (long) (MIN_QUEUE_BYTES * nanosPerByte))
        || packets.size() >= MAX_PACKET_COUNT) {
      packet.release();
      return false;
    }
    busyUntilNanos = now + waitNanos + (long) (ipBytes * nanosPerByte);
    long tickNanos = waitNanos < 2 * BACKLOG_TICK_NANOS ? TICK_NANOS : BACKLOG_TICK_NANOS;
    long dueNanos = busyUntilNanos + (long) (delayMillis * 1e6) + tickNanos / 2;
    dueNanos -= Math.floorMod(dueNanos, tickNanos);
    packets.add(new TimedPacket(packet, dueNanos));
    setTimer(now);
    return true;
  }

  /** Returns the time until the last queued packet is released. */
  long getDrainNanos() {
    return packets.isEmpty()
        ? 0
        : Math.max(0, packets.getLast().dueNanos() - executor.ticker().nanoTime())
            + BACKLOG_TICK_NANOS;
  }

  void clear() {
    packets.forEach(timed -> timed.packet().release());
    packets.clear();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void setTimer(long now) {
    if (!isTimerSet && !packets.isEmpty()) {
      isTimerSet = true;
      executor.schedule(releaseTask, packets.element().dueNanos() - now, TimeUnit.NANOSECONDS);
    }
  }

  private void releaseDuePackets() {
    long now = executor.ticker().nanoTime();
    while (!packets.isEmpty() && packets.element().dueNanos() - now <= 0) {
      receiver.accept(packets.remove().packet());
    }
    afterBatch.run();
    isTimerSet = false;
    setTimer(executor.ticker().nanoTime());
  }

  private record TimedPacket(DatagramPacket packet, long dueNanos) {}
}
