package io.balticrelay.node.internal.lan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBufUtil;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetSocketAddress;
import java.net.MulticastSocket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Multicasts only on the loopback interface, to a port of its own. */
final class MdnsDiscoveryTest {
  private static final int NODE_COUNT = 8;
  private static final int RENEWAL_COUNT = 3;

  private static InetSocketAddress getAddress(int index) {
    return new InetSocketAddress(NetUtil.LOCALHOST4, 7000 + index);
  }

  @Test
  void nodesFindEachOtherWithMessagesLinearInTheirNumber() throws IOException {
    assumeTrue("Linux".equals(System.getProperty("os.name")));
    List<MdnsDiscovery> nodes = new ArrayList<>();
    Set<String> pairs = ConcurrentHashMap.newKeySet();
    try (MulticastSocket observer = new MulticastSocket(0)) {
      observer.joinGroup(new InetSocketAddress("224.0.0.251", 0), NetUtil.LOOPBACK_IF);
      for (int index = 0; index < NODE_COUNT * RENEWAL_COUNT; index++) {
        int nodeIndex = index % NODE_COUNT;
        if (index == nodeIndex) {
          nodes.add(new MdnsDiscovery(observer.getLocalPort(), () -> false));
        }
        nodes
            .get(nodeIndex)
            .announceOnInterfaces(
                List.of(getAddress(nodeIndex)),
                found -> pairs.add(nodeIndex + " " + found.getPort()));
      }

      // Each node sends its announcements, one query, and at most one answer.
      assertThat(countMessages(observer))
          .isBetween(NODE_COUNT * (RENEWAL_COUNT + 1), NODE_COUNT * (RENEWAL_COUNT + 2));
      nodes.get(0).announceOnInterfaces(List.of(), found -> {});
      nodes
          .get(0)
          .announceOnInterfaces(List.of(getAddress(0)), found -> pairs.add("0 " + found.getPort()));
      countMessages(observer);
      assertThat(pairs).hasSize(NODE_COUNT * (NODE_COUNT - 1));
    } finally {
      nodes.forEach(node -> node.announceOnInterfaces(List.of(), found -> {}));
    }
  }

  private static int countMessages(MulticastSocket observer) throws IOException {
    observer.setSoTimeout(3000);
    for (int count = 0; ; count++) {
      try {
        observer.receive(new DatagramPacket(new byte[1], 1));
      } catch (SocketTimeoutException e) {
        return count;
      }
    }
  }

  @Test
  void readsCompressedNamesOfOtherResponders() {
    byte[] bytes =
        ByteBufUtil.decodeHexDump(
            "000084000000000100000001"
                + "075f62616c746963045f756470056c6f63616c00000c0001000000780004"
                + "0158c00c"
                + "c02a00218001000000780008"
                + "000000001ce8c019");

    assertThat(MdnsMessage.decodeMessage(ByteBuffer.wrap(bytes)).portsByInstance())
        .isEqualTo(Map.of("x._baltic._udp.local", 7400));
  }

  @Test
  void ignoresWithdrawnAndDamagedAnnouncements() throws IOException {
    byte[] withdrawal = MdnsMessage.encodeAnnouncement("a", getAddress(0), 0);
    assertThat(MdnsMessage.decodeMessage(ByteBuffer.wrap(withdrawal)).portsByInstance()).isEmpty();
    byte[] pointerLoop = ByteBufUtil.decodeHexDump("000000000001000000000000c00c");
    assertThat(MdnsMessage.decodeMessage(ByteBuffer.wrap(pointerLoop))).isNull();

    Random random = new Random(1);
    for (int count = 0; count < 10_000; count++) {
      byte[] bytes = MdnsMessage.encodeAnnouncement("a", getAddress(0), 1);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      MdnsMessage message =
          MdnsMessage.decodeMessage(ByteBuffer.wrap(bytes, 0, bytes.length - count % 2));
      assertThat(message == null ? Map.of() : message.portsByInstance()).hasSizeLessThan(2);
    }
  }
}
