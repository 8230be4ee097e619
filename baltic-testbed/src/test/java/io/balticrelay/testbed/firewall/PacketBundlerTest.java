package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacketBundlerTest {
  /** The marker, two packets of 4 bytes and the clock. */
  private static final int MAX_BUNDLE_BYTES = 8 + 21 + Integer.BYTES;

  private final List<DatagramPacket> bundles = new ArrayList<>();
  private final PacketBundler bundler =
      new PacketBundler(ByteBufAllocator.DEFAULT, MAX_BUNDLE_BYTES, bundles::add);

  private void addPacket(String text, int port, int delayMicros) {
    bundler.addPacket(
        new DatagramPacket(
            Unpooled.copiedBuffer(text, StandardCharsets.UTF_8), new InetSocketAddress(port)),
        PacketBundler.Route.REAL,
        delayMicros);
  }

  private static List<String> describePackets(DatagramPacket bundle) {
    List<String> descriptions = new ArrayList<>();
    for (LinkPacket packet : PacketBundler.readPackets(bundle)) {
      String text = packet.selectContent().content().toString(StandardCharsets.UTF_8);
      int port = packet.datagram.recipient().getPort();
      descriptions.add(text + " to " + port + " in " + packet.senderDelayMicros);
      packet.datagram.release();
    }
    bundle.release();
    return descriptions;
  }

  @Test
  void bundlesConsecutivePacketsOfOneRecipientUpToTheLimit() {
    addPacket("aaaa", 1, 10);
    addPacket("bbbb", 1, 20);
    addPacket("cccc", 1, 30);
    addPacket("dddd", 2, 40);
    bundler.sendBundle();

    assertThat(bundles.stream().map(PacketBundlerTest::describePackets))
        .containsExactly(
            List.of("aaaa to 1 in 10", "bbbb to 1 in 20"),
            List.of("cccc to 1 in 30"),
            List.of("dddd to 2 in 40"));
    assertThat(bundles).allMatch(bundle -> bundle.refCnt() == 0);
  }

  @Test
  void dropsTruncatedPacket() {
    addPacket("aaaa", 1, 10);
    addPacket("bbbb", 1, 20);
    bundler.sendBundle();
    bundles.get(0).content().writerIndex(MAX_BUNDLE_BYTES - Integer.BYTES - 1);

    assertThat(describePackets(bundles.get(0))).containsExactly("aaaa to 1 in 10");
  }
}
