package io.balticrelay.testbed.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkTest {
  private static final AccessLink LINK = new AccessLink(8, 8, 10, 0);
  private static final int PORT = Host.LISTEN_PORT;

  private final Engine engine = new Engine(4, 0, 1);
  private final Network network = new Network(engine);
  private long seed;

  /** A host with one UDP socket, which records what it and its TCP streams receive. */
  private final class Peer implements SimulatedTcpStream.Listener {
    final Host host;
    final VirtualProcess process;
    final SimulatedSocket socket;
    final List<InetSocketAddress> senders = new ArrayList<>();
    final List<Object> streamEvents = new ArrayList<>();

    Peer(NatType natType, AccessLink link) {
      this(engine.createLoop("peer"), natType, link, LocalNetwork.DEFAULT);
    }

    Peer(EventLoop loop, NatType natType, AccessLink link, LocalNetwork localNetwork) {
      host = network.addHost(loop, natType, link, localNetwork, ++seed);
      process = new VirtualProcess(loop, 0);
      socket =
          host.openSocket(
              PORT, process, (receiver, sender, payload, lostMask) -> senders.add(sender));
    }

    InetSocketAddress getAddress() {
      return new InetSocketAddress(host.getInterfaceAddress(), PORT);
    }

    void sendDatagram(InetSocketAddress recipient) {
      socket.sendDatagram(recipient, "", 972);
    }

    @Override
    public void onConnected(SimulatedTcpStream stream) {
      streamEvents.add("connected");
    }

    @Override
    public void onMessage(SimulatedTcpStream stream, Object message) {
      streamEvents.add(message);
    }

    @Override
    public void onWritable(SimulatedTcpStream stream) {}

    @Override
    public void onClosed(SimulatedTcpStream stream) {
      streamEvents.add("closed");
    }
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  private void advanceTime(double seconds) {
    engine.runUntil(engine.getTimeMicros() + Micros.fromSeconds(seconds), () -> {});
  }

  @Test
  void symmetricNatKeepsLimitedMappingsFor30Seconds() {
    Peer contact = new Peer(NatType.PUBLIC, LINK);
    Peer phone =
        new Peer(
            engine.createLoop("phone"), NatType.SYMMETRIC, LINK, new LocalNetwork(3, false, null));
    phone.sendDatagram(contact.getAddress());
    for (int index = 0; index < 4; index++) {
      phone
          .host
          .openSocket(0, phone.process, (socket, sender, payload, lostMask) -> {})
          .sendDatagram(contact.getAddress(), "", 1);
    }
    advanceTime(29);
    assertThat(contact.senders).hasSize(3).doesNotHaveDuplicates();

    contact.sendDatagram(contact.senders.get(0));
    advanceTime(2);
    contact.sendDatagram(contact.senders.get(0));
    phone.sendDatagram(contact.getAddress());
    advanceTime(1);
    assertThat(phone.senders).hasSize(1);
    assertThat(contact.senders).hasSize(4).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"0, 32", "100, 101", "2000, 500"})
  void queueOrPolicerLimitsABurst(double queueMillis, int expectedCount) {
    Peer sender = new Peer(NatType.CONE, new AccessLink(8, 8, 10, 0, queueMillis));
    Peer receiver = new Peer(NatType.PUBLIC, AccessLink.IDEAL);
    IntStream.range(0, 500).forEach(index -> sender.sendDatagram(receiver.getAddress()));
    advanceTime(1);
    assertThat(receiver.senders).hasSize(expectedCount);
  }

  @Test
  void blockedUdpReachesOnlyTheOwnSite() {
    EventLoop loop = engine.createLoop("site");
    LocalNetwork site = new LocalNetwork(10, true, "site");
    Peer first = new Peer(loop, NatType.CONE, LINK, site);
    Peer second = new Peer(loop, NatType.CONE, LINK, site);
    Peer contact = new Peer(NatType.PUBLIC, LINK);
    first.sendDatagram(second.getAddress());
    first.sendDatagram(contact.getAddress());
    contact.sendDatagram(second.getAddress());
    advanceTime(1);
    assertThat(second.senders).containsExactly(first.getAddress());
    assertThat(contact.senders).isEmpty();
  }

  @Test
  void tcpDeliversInOrderDespiteLossAndThenCloses() {
    Peer client = new Peer(NatType.SYMMETRIC, new AccessLink(8, 8, 10, 5));
    Peer server = new Peer(NatType.PUBLIC, LINK);
    server.host.listenTcp(PORT, server.process, server);
    SimulatedTcpStream stream = client.host.connectTcp(server.getAddress(), client.process, client);
    List<Object> expected = new ArrayList<>(List.of("connected"));
    for (int index = 0; index < 500; index++) {
      stream.sendMessage(index, 4_000);
      expected.add(index);
    }
    advanceTime(1);
    stream.close();
    expected.add("closed");
    advanceTime(30);
    assertThat(server.streamEvents).isEqualTo(expected);
    assertThat(client.streamEvents).containsExactly("connected");
  }

  /** Linux's CUBIC carries 0.43 to 0.48 Mbit/s on this link (journal/decisions/udp-or-tcp.md). */
  @ParameterizedTest
  @ValueSource(ints = {100, 1_496, 16_000})
  void lossyTcpHasTheRateOfAKernelAtAnyMessageSize(int messageBytes) {
    Peer client = new Peer(NatType.CONE, new AccessLink(50, 50, 100, 2));
    Peer server = new Peer(NatType.PUBLIC, LINK);
    server.host.listenTcp(PORT, server.process, server);
    SimulatedTcpStream stream = client.host.connectTcp(server.getAddress(), client.process, client);
    for (int index = 0; index < 20_000_000 / messageBytes; index++) {
      stream.sendMessage(index, messageBytes);
    }
    advanceTime(200);
    double mbitPerSecond = 8e-6 * messageBytes * server.streamEvents.size() / 200;
    assertThat(mbitPerSecond).isBetween(0.4, 0.55);
  }

  @Test
  void tcpReportsADeadProcessAndAClosedPort() {
    Peer client = new Peer(NatType.CONE, LINK);
    Peer server = new Peer(NatType.PUBLIC, LINK);
    server.host.listenTcp(PORT, server.process, server);
    client.host.connectTcp(server.getAddress(), client.process, client);
    advanceTime(1);
    server.host.closeSockets();
    client.host.connectTcp(server.getAddress(), client.process, client);
    advanceTime(1);
    assertThat(client.streamEvents).containsExactly("connected", "closed", "closed");
  }

  @Test
  void suspensionPostponesTimersByItsLength() {
    VirtualProcess process = new VirtualProcess(engine.createLoop("peer"), 0);
    List<Long> times = new ArrayList<>();
    process.schedule(
        2_000,
        () -> times.addAll(List.of(process.getTimeMillis(), process.getVirtualTimeMicros())));
    advanceTime(1);
    process.suspendProcess();
    advanceTime(10);
    process.wakeProcess();
    advanceTime(5);
    assertThat(times).containsExactly(2_000L, 12 * Micros.SECOND);
  }
}
