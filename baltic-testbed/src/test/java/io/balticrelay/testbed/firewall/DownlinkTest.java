package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DownlinkTest {
  private static final int PACKET_BYTES = 1000;
  private static final double ONE_PACKET_PER_MILLISECOND = 1e6;

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final List<DatagramPacket> released = new ArrayList<>();
  private final LinkQueue queue = new LinkQueue();
  private Downlink downlink;

  @BeforeEach
  void createDownlink() {
    clock.freezeTime();
    // Releases are rounded to ticks of the absolute time, so every run starts at a whole second.
    clock.advanceTimeBy(
        Math.floorMod(-clock.eventLoop().ticker().nanoTime(), 1_000_000_000), TimeUnit.NANOSECONDS);
    downlink =
        new Downlink(clock.eventLoop(), queue, packet -> released.add(packet.datagram), () -> {});
  }

  private DatagramPacket offerPacket(int senderPort, double bytesPerSecond, int transitMillis) {
    DatagramPacket packet =
        new DatagramPacket(Unpooled.EMPTY_BUFFER, null, new InetSocketAddress(senderPort));
    queue.setBytesPerSecond(bytesPerSecond);
    int length = PACKET_BYTES - LinkPacket.IP_AND_UDP_HEADER_BYTES;
    downlink.offerPackets(
        List.of(new LinkPacket(packet, 0, length, transitMillis * 1000)), downlink.getNowMicros());
    return packet;
  }

  private void advanceMillis(int millis) {
    clock.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    clock.runScheduledPendingTasks();
  }

  @Test
  void dropsWhatExceedsOneHundredMillisecondsAndReleasesTheRestAtTheRate() {
    for (int index = 0; index < 500; index++) {
      offerPacket(1, ONE_PACKET_PER_MILLISECOND, 25);
    }

    advanceMillis(25);
    assertThat(released).isEmpty();
    advanceMillis(50);
    assertThat(released).hasSizeBetween(48, 52); // Half a tick either way.
    advanceMillis(54);
    assertThat(released).hasSize(101);
    advanceMillis(1000);
    assertThat(released).hasSize(101);
  }

  @Test
  void keepsTheRateAndLosesNothingWhileTheNodePausesItsReads() {
    for (int index = 0; index < 100; index++) {
      offerPacket(1, ONE_PACKET_PER_MILLISECOND, 25);
    }

    downlink.setPaused(true);
    advanceMillis(75);
    assertThat(released).isEmpty();
    downlink.setPaused(false);
    advanceMillis(0);
    assertThat(released).hasSizeBetween(48, 52);
    advanceMillis(54);
    assertThat(released).hasSize(100);
  }

  @Test
  void releasesPacketWithShorterDelayFirst() {
    offerPacket(1, AccessLink.NO_CAP, 300);
    offerPacket(2, AccessLink.NO_CAP, 20);

    advanceMillis(21);
    assertThat(released).hasSize(1);
    advanceMillis(280);
    assertThat(released).hasSize(2);
  }

  @Test
  void keepsTheOrderOfOneSender() {
    DatagramPacket first = offerPacket(1, AccessLink.NO_CAP, 55);
    DatagramPacket second = offerPacket(1, AccessLink.NO_CAP, 50);

    advanceMillis(53);
    assertThat(released).isEmpty();
    advanceMillis(3);
    assertThat(released).containsExactly(first, second);
  }

  @Test
  void delaysPacketOfSlowLinkByItsTransmissionTime() {
    offerPacket(1, ONE_PACKET_PER_MILLISECOND / 40, 10);

    advanceMillis(49);
    assertThat(released).isEmpty();
    advanceMillis(2);
    assertThat(released).hasSize(1);
  }
}
