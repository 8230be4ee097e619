package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An uplink of 14 Mbit/s that drops packets before it has delayed them by 20 ms. */
class PolicedUplinkTest {
  private static final int UPLINK_MBIT_PER_SECOND = 14;
  private static final long UPLINK_BYTES_PER_SECOND = UPLINK_MBIT_PER_SECOND * 125_000L;
  private static final Frame SMALL_FRAME = TestFrame.createRandom(Lane.CONTROL, 10, 1);

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost member = createHost();
  private long receivedBytes;

  private VirtualHost createHost() {
    VirtualHost host = new VirtualHost(clock);
    host.address = new InetSocketAddress("192.0.2." + clock.hosts.size(), 1);
    clock.hosts.put(host.address, host);
    host.frameHandler =
        (connection, frame) -> receivedBytes += ((TestFrame) frame).payload().remaining();
    return host;
  }

  private void configureUplink(int policerBytes, int queueMillis) {
    member.uplink.mbitPerSecond = UPLINK_MBIT_PER_SECOND;
    member.uplink.policerBytes = policerBytes;
    member.uplink.queueMillis = queueMillis;
  }

  /** Returns the member's end of a new connection, on which it sends a small frame now and then. */
  private Connection connectPeer(VirtualHost peer) {
    Connection connection = member.dialContact(peer);
    clock.runUntil(() -> member.connected.contains(connection), 5000);
    clock.repeatTask(300, () -> connection.sendFrame(SMALL_FRAME));
    return connection;
  }

  private void startRelayedTransfers() {
    Candidate path = new Candidate(Candidate.Kind.RELAY, member.address);
    List<Connection> links = new ArrayList<>();
    List<VirtualHost> senders = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      VirtualHost sender = createHost();
      VirtualHost receiver = createHost();
      connectPeer(sender);
      long nonce = clock.random.nextLong();
      member.transport.openRelay(nonce);
      receiver.openLink(nonce, sender, false, path);
      links.add(sender.openLink(nonce, receiver, true, path));
      senders.add(sender);
    }
    clock.runFor(3000);
    senders.forEach(sender -> sender.writableHandler = Transfer::fillQueue);
    links.forEach(Transfer::fillQueue);
  }

  /** Starts a transfer to each of {@code clients}, beside eight peers that are almost idle. */
  private void startOwnTransfers(List<VirtualHost> clients) {
    for (int index = 0; index < 8; index++) {
      connectPeer(createHost());
    }
    clients.forEach(client -> client.downlink.delayMicros = 30_000);
    List<Connection> connections = clients.stream().map(this::connectPeer).toList();
    for (int seconds = 0; seconds < 10; seconds++) {
      member.transport.probeUplink();
      clock.runFor(1000);
    }
    member.writableHandler = Transfer::fillQueue;
    connections.forEach(Transfer::fillQueue);
  }

  private List<VirtualHost> createClients() {
    return List.of(createHost(), createHost(), createHost(), createHost());
  }

  /** Returns the goodput of the next 30 s as a fraction of the uplink, and restarts its counts. */
  private double measureUtilization() {
    receivedBytes = 0;
    member.uplink.offeredBytes = 0;
    member.uplink.droppedBytes = 0;
    clock.runFor(30_000);
    return receivedBytes / (30.0 * UPLINK_BYTES_PER_SECOND);
  }

  private long getCapacity() {
    return member.transport.getUplinkStatus().capacityBytesPerSecond();
  }

  @ParameterizedTest
  @CsvSource({"32000, 0", "0, 15"})
  void relayLimitsItsRate(int policerBytes, int queueMillis) {
    configureUplink(policerBytes, queueMillis);
    startRelayedTransfers();
    clock.runFor(10_000);

    assertThat(measureUtilization()).isGreaterThan(0.85);
    assertThat((double) member.uplink.droppedBytes / member.uplink.offeredBytes).isLessThan(0.04);
    assertThat(getCapacity()).isCloseTo(UPLINK_BYTES_PER_SECOND, withinPercentage(20));
  }

  @Test
  void sourceCorrectsTheCapacityOfItsPacketTrains() {
    configureUplink(32_000, 0);
    startOwnTransfers(createClients());
    assertThat(getCapacity()).isGreaterThan(5 * UPLINK_BYTES_PER_SECOND);

    clock.runFor(5000);

    assertThat(getCapacity()).isCloseTo(UPLINK_BYTES_PER_SECOND, withinPercentage(20));
    assertThat(measureUtilization()).isGreaterThan(0.8);
  }

  @Test
  void policersOfTheClientsDoNotLowerTheCapacity() {
    member.uplink.mbitPerSecond = 100;
    List<VirtualHost> clients = createClients();
    for (VirtualHost client : clients) {
      client.downlink.mbitPerSecond = 3;
      client.downlink.policerBytes = 8000;
    }
    startOwnTransfers(clients);

    clock.runFor(20_000);

    assertThat(member.transport.uplink.policer.getCapacity()).isZero();
  }

  @Test
  void burstsThatOverflowTheQueueSetNoLimit() {
    configureUplink(0, 15);
    List<Connection> connections = createClients().stream().map(this::connectPeer).toList();
    Frame post = TestFrame.createRandom(Lane.LIVE, 60_000, 1);
    clock.repeatTask(600, () -> connections.forEach(connection -> connection.sendFrame(post)));

    clock.runFor(30_000);

    assertThat(member.uplink.droppedBytes).isPositive();
    assertThat(member.transport.uplink.policer.getCapacity()).isZero();
  }

  @Test
  void randomLossSetsNoLimit() {
    configureUplink(0, 100);
    member.uplink.mbitPerSecond = 1000;
    member.uplink.lossPercent = 10;
    List<VirtualHost> clients = createClients();
    clients.forEach(client -> client.downlink.mbitPerSecond = UPLINK_MBIT_PER_SECOND / 4.0);
    startOwnTransfers(clients);
    clock.runFor(30_000);

    assertThat(measureUtilization()).isGreaterThan(0.75);
  }
}
