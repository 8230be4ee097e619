package io.balticrelay.testbed.firewall;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.testbed.firewall.FirewalledEndpoint.OpaqueFrame;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the transport alone, on real sockets. The arguments are one of:
 *
 * <ul>
 *   <li>{@code transfer SENDER_COUNT MEGABYTES REPEAT_COUNT}: laptops send to a phone
 *   <li>{@code loopback MEGABYTES REPEAT_COUNT}: one sender, no emulated link
 *   <li>{@code live LINK_COUNT MESSAGES_PER_SECOND MESSAGE_BYTES}: CPU and bytes per message
 *   <li>{@code connect LINK_COUNT LOSS_PERCENT}: time from a ticket to the first frame
 * </ul>
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class TransportBenchmark {
  private static final AccessLink LAPTOP = new AccessLink(100, 20, 10, 0);
  private static final AccessLink PHONE = new AccessLink(50, 10, 25, 0.1);
  private static final int FRAME_BYTES = 32 << 10;
  private static final int LIVE_SECONDS = 10;

  private final EventLoopGroup senderLoop = Sockets.createEventLoopGroup(1, Thread::new);
  private final EventLoopGroup receiverLoop = Sockets.createEventLoopGroup(1, Thread::new);
  private final FirewalledEndpoint receiver =
      new FirewalledEndpoint(receiverLoop.next(), 0, NatBehavior.CONE);
  private final List<FirewalledEndpoint> senders = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();

  private TransportBenchmark(int senderCount, AccessLink senderLink, AccessLink receiverLink)
      throws InterruptedException {
    receiver.firewall.setLink(receiverLink);
    for (int index = 1; index <= senderCount; index++) {
      FirewalledEndpoint sender =
          new FirewalledEndpoint(senderLoop.next(), index, NatBehavior.CONE);
      sender.firewall.setLink(senderLink);
      sender.openLink(index, receiver, null, false);
      receiver.openLink(index, sender, null, true);
      senders.add(sender);
      connections.add(sender.connected.take());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    int[] values = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    switch (arguments[0]) {
      case "transfer" -> {
        for (int run = 0; run < values[2]; run++) {
          new TransportBenchmark(values[0], LAPTOP, PHONE).measureTransfer(values[1] * 1_000_000L);
        }
      }
      case "loopback" -> {
        for (int run = 0; run < values[1]; run++) {
          new TransportBenchmark(1, AccessLink.IDEAL, AccessLink.IDEAL)
              .measureTransfer(values[0] * 1_000_000L);
        }
      }
      case "live" ->
          new TransportBenchmark(values[0], LAPTOP, LAPTOP).measureLive(values[1], values[2]);
      case "connect" ->
          new TransportBenchmark(1, LAPTOP, new AccessLink(50, 10, 25, values[1]))
              .measureConnect(values[0]);
      default -> throw new IllegalArgumentException("unknown benchmark " + arguments[0]);
    }
  }

  /** Also sends a small live frame every 20 ms, whose one-way delay shows the queues. */
  private void measureTransfer(long totalBytes) {
    CompletableFuture<Long> end = new CompletableFuture<>();
    AtomicLong receivedBytes = new AtomicLong();
    List<Long> liveMillis = new ArrayList<>();
    receiver.frameListener =
        (connection, frame) -> {
          if (frame.lane() == Lane.LIVE) {
            liveMillis.add(readAgeMillis(frame));
          } else if (receivedBytes.addAndGet(FRAME_BYTES) >= totalBytes) {
            end.complete(System.nanoTime());
          }
        };
    Frame bulk = new OpaqueFrame(Lane.BULK, ByteBuffer.allocate(FRAME_BYTES));
    Runnable refill =
        () -> {
          for (Connection connection : connections) {
            for (long queued = connection.getQueuedBytes(Lane.BULK);
                queued < 4 << 20;
                queued += FRAME_BYTES) {
              connection.sendFrame(bulk);
            }
          }
        };
    Runnable sendLive = () -> connections.get(0).sendFrame(createTimestampFrame());
    long start = System.nanoTime();
    senderLoop.scheduleWithFixedDelay(refill, 0, 2, TimeUnit.MILLISECONDS);
    senderLoop.scheduleAtFixedRate(sendLive, 0, 20, TimeUnit.MILLISECONDS);
    double seconds = (end.join() - start) / 1e9;
    List<Long> delays = receiver.callOnEventLoop(() -> liveMillis.stream().sorted().toList());
    System.out.printf(
        Locale.ROOT,
        "%.3f s, %.1f Mbit/s, IP bytes per payload byte: received %.3f, sent %.3f, returned %.4f; live p50 %d ms, p99 %d ms; CPU ms: send %d, receive %d%n",
        seconds,
        totalBytes * 8e-6 / seconds,
        (double) receiver.firewall.getReceivedBytes() / totalBytes,
        (double) senders.stream().mapToLong(sender -> sender.firewall.getSentBytes()).sum()
            / totalBytes,
        (double) receiver.firewall.getSentBytes() / totalBytes,
        delays.get(delays.size() / 2),
        delays.get(delays.size() * 99 / 100),
        getCpuNanos(senders.get(0)) / 1_000_000,
        getCpuNanos(receiver) / 1_000_000);
    close();
  }

  /** The phone dials a new link every 20 ms. The minimum is one and a half round trips, 105 ms. */
  private void measureConnect(int linkCount) throws InterruptedException {
    FirewalledEndpoint laptop = senders.get(0);
    BlockingQueue<Long> delayMillis = new LinkedBlockingQueue<>();
    laptop.frameListener =
        (connection, frame) -> {
          delayMillis.add(readAgeMillis(frame));
          connection.close();
        };
    for (int nonce = 2; nonce < 2 + linkCount; nonce++) {
      laptop.openLink(nonce, receiver, null, false);
      Frame first = createTimestampFrame();
      Connection connection = receiver.openLink(nonce, laptop, null, true);
      receiver.runOnEventLoop(() -> connection.sendFrame(first));
      TimeUnit.MILLISECONDS.sleep(20);
    }
    List<Long> delays = new ArrayList<>();
    while (delays.size() < linkCount) {
      delays.add(delayMillis.take());
    }
    Collections.sort(delays);
    System.out.printf(
        Locale.ROOT,
        "first frame ms: p50 %d, p90 %d, p99 %d; CPU us per link: accept %d, dial %d%n",
        delays.get(linkCount / 2),
        delays.get(linkCount * 9 / 10),
        delays.get(linkCount * 99 / 100),
        getCpuNanos(laptop) / linkCount / 1000,
        getCpuNanos(receiver) / linkCount / 1000);
    close();
  }

  private static Frame createTimestampFrame() {
    return new OpaqueFrame(
        Lane.LIVE, ByteBuffer.allocate(Long.BYTES).putLong(0, System.nanoTime()));
  }

  private static long readAgeMillis(OpaqueFrame frame) {
    long sendNanos = new WireReader(frame.payload()).readBuffer(Long.BYTES).getLong();
    return (System.nanoTime() - sendNanos) / 1_000_000;
  }

  /** The first of two rounds warms the JVM up. */
  private void measureLive(int messagesPerSecond, int messageBytes) throws InterruptedException {
    Frame frame = new OpaqueFrame(Lane.LIVE, ByteBuffer.allocate(messageBytes));
    AtomicLong sentCount = new AtomicLong();
    senderLoop.scheduleAtFixedRate(
        () ->
            connections
                .get((int) (sentCount.getAndIncrement() % connections.size()))
                .sendFrame(frame),
        0,
        1_000_000 / messagesPerSecond,
        TimeUnit.MICROSECONDS);
    for (int round = 0; round < 2; round++) {
      long[] before = sampleLive(sentCount);
      TimeUnit.SECONDS.sleep(LIVE_SECONDS);
      long[] after = sampleLive(sentCount);
      long count = after[0] - before[0];
      System.out.printf(
          Locale.ROOT,
          "per message: CPU us: send %d, receive %d; IP bytes: forward %d, returned %d%n",
          (after[1] - before[1]) / count / 1000,
          (after[2] - before[2]) / count / 1000,
          (after[3] - before[3]) / count,
          (after[4] - before[4]) / count);
    }
    close();
  }

  private long[] sampleLive(AtomicLong sentCount) {
    return new long[] {
      sentCount.get(),
      getCpuNanos(senders.get(0)),
      getCpuNanos(receiver),
      receiver.firewall.getReceivedBytes(),
      receiver.firewall.getSentBytes()
    };
  }

  private static long getCpuNanos(FirewalledEndpoint endpoint) {
    return endpoint.callOnEventLoop(
        () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  private void close() {
    senders.forEach(sender -> sender.transport.close().syncUninterruptibly());
    receiver.transport.close().syncUninterruptibly();
    senderLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    receiverLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
