package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** When a device uses TCP, and how many connections. */
class TcpPathTest {
  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost phone = new VirtualHost(clock);
  private final VirtualHost contact = new VirtualHost(clock);

  private Connection dialContact() {
    Connection connection =
        phone.transport.dialContact(
            List.of(
                Candidate.createDirect(contact.address),
                new Candidate(Candidate.Kind.TCP, contact.address)));
    clock.runFor(200);
    return connection;
  }

  private void startTransfer(VirtualHost sender) {
    sender.writableHandler = Transfer::fillQueue;
    Transfer.fillQueue(sender.connected.get(sender.connected.size() - 1));
    // A receiver's requests measure the inbound queue.
    Connection own = phone.connected.get(phone.connected.size() - 1);
    clock.repeatTask(300, () -> own.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1)));
  }

  private static void throttleLink(VirtualLink link, double mbitPerSecond, int policerBytes) {
    link.mbitPerSecond = mbitPerSecond;
    link.policerBytes = policerBytes;
    link.queueMillis = 1000;
  }

  @ParameterizedTest
  @CsvSource({
    // whether the phone uploads, UDP's Mbit/s, policer, loss
    "false, 0.256, 8000, 0",
    "false, 2, 32000, 0",
    "false, 0.5, 0, 0",
    "false, 3, 0, 30",
    "true, 0.256, 8000, 0",
  })
  void movesToTcpIfOnlyUdpIsSlow(
      boolean isUpload, double mbitPerSecond, int policerBytes, double lossPercent) {
    VirtualLink link = isUpload ? phone.uplink : phone.downlink;
    phone.tcpDownlink.mbitPerSecond = 20;
    phone.tcpUplink.mbitPerSecond = 20;
    Connection first = dialContact();
    throttleLink(link, mbitPerSecond, policerBytes);
    link.lossPercent = lossPercent;
    startTransfer(isUpload ? phone : contact);

    clock.runUntil(phone.transport::isUdpThrottled, 15_000);
    clock.runFor(100);

    assertThat(phone.closed).containsExactly(first);
    assertThat(dialContact().getPath().kind()).isEqualTo(Candidate.Kind.TCP);
    assertThat(phone.connected).hasSize(2);
  }

  @Test
  void keepsUdpAndComparesOnceIfTcpIsAsSlow() {
    dialContact();
    throttleLink(phone.downlink, 0.256, 8000);
    phone.tcpDownlink.mbitPerSecond = 0.4;
    startTransfer(contact);

    clock.runFor(60_000);

    assertThat(phone.closed).isEmpty();
    assertThat(phone.tcpDownlink.offeredBytes).isBetween(100_000L, 130_000L);
    assertThat(phone.tcpSockets).isEmpty();
  }

  @Test
  void comparesNothingOnWeakLinkThatLosesLittle() {
    dialContact();
    phone.downlink.mbitPerSecond = 2;
    phone.downlink.lossPercent = 4;
    startTransfer(contact);

    clock.runFor(30_000);

    assertThat(phone.tcpUplink.offeredBytes).isZero();
  }

  @Test
  void comparesNothingWhileLossyUdpCarriesAllThatIsOffered() {
    dialContact();
    phone.downlink.lossPercent = 20;
    Connection connection = contact.connected.get(0);
    clock.repeatTask(50, () -> connection.sendFrame(TestFrame.createRandom(Lane.LIVE, 1000, 1)));

    clock.runFor(30_000);

    assertThat(phone.tcpUplink.offeredBytes).isZero();
  }

  @Test
  void takesNoOverloadedRelayForThrottling() {
    dialContact();
    throttleLink(contact.uplink, 0.5, 8000);
    VirtualHost source = new VirtualHost(clock);
    Candidate relayed = new Candidate(Candidate.Kind.RELAY, contact.address);
    contact.transport.openRelay(1);
    phone.openLink(1, source, true, relayed);
    source.openLink(1, phone, false, relayed);
    clock.runFor(1000);
    startTransfer(source);

    clock.runFor(30_000);

    assertThat(phone.frames).isNotEmpty();
    assertThat(phone.tcpUplink.offeredBytes).isZero();
  }

  @Test
  void usesUdpAgainOnceNoTcpConnectionIsLeft() {
    dialContact();
    throttleLink(phone.downlink, 0.256, 8000);
    startTransfer(contact);
    clock.runUntil(phone.transport::isUdpThrottled, 15_000);
    Connection overUdp = phone.dialContact(contact);
    clock.runFor(2000);
    assertThat(phone.connected).doesNotContain(overUdp);

    clock.runFor(13_000);

    assertThat(phone.connected).contains(overUdp);
  }

  @Test
  void reportsNoQueueForDelaysOfTcp() {
    Connection connection =
        phone.transport.dialContact(List.of(new Candidate(Candidate.Kind.TCP, contact.address)));
    clock.runFor(1000);
    phone.tcpDownlink.delayMicros = 300_000;
    clock.repeatTask(100, () -> connection.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1)));
    clock.runFor(3000);

    assertThat(connection.getPathStatistics().minRoundTripMillis()).isGreaterThan(250);
    assertThat(connection.getPathStatistics().inboundQueueMillis()).isZero();
  }

  @Test
  void stripesAreLimitedAndTakeNoCapacityFromJoins() {
    List<VirtualHost> phones = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      phones.add(new VirtualHost(clock));
      phones
          .get(index)
          .transport
          .dialContact(List.of(new Candidate(Candidate.Kind.TCP, contact.address)));
    }
    clock.runFor(1000);
    for (int index = 0; index < 5; index++) {
      contact.connected.forEach(end -> end.sendFrame(TestFrame.createRandom(Lane.BULK, 50_000, 1)));
      clock.runFor(200);
    }
    assertThat(phones).allMatch(host -> host.frames.size() == 5 && host.closed.isEmpty());
    assertThat(contact.tcpSockets).hasSize(40 + 256);

    for (int count = 40; count <= TcpPool.CAPACITY; count++) {
      assertThat(contact.transport.hasTcpCapacity()).isTrue();
      contact.transport.onSocketActive(phone.connectTcp(contact.address));
    }
    assertThat(contact.transport.hasTcpCapacity()).isFalse();
  }

  @Test
  void devicesWithWorkingUdpLeaveTheStripesToOneWithout() {
    List<Candidate> tcpPath = List.of(new Candidate(Candidate.Kind.TCP, contact.address));
    VirtualHost udpPeer = new VirtualHost(clock);
    for (int index = 0; index < 12; index++) {
      VirtualHost laptop = new VirtualHost(clock);
      laptop.transport.dialContact(tcpPath);
      Connection udpConnection =
          laptop.transport.dialContact(List.of(Candidate.createDirect(udpPeer.address)));
      clock.repeatTask(
          1000, () -> udpConnection.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1)));
    }
    clock.runFor(5000);
    clock.repeatTask(
        200,
        () ->
            contact.connected.forEach(
                end -> end.sendFrame(TestFrame.createRandom(Lane.BULK, 20_000, 1))));
    clock.runFor(4000);

    phone.transport.dialContact(tcpPath);
    clock.runFor(4000);

    assertThat(phone.tcpSockets).hasSize(1 + 24);
    assertThat(contact.tcpSockets).hasSize(12 + 1 + 24);
  }

  @ParameterizedTest
  @EnumSource(names = {"TCP", "RELAY_TCP"})
  void linksShareOneConnectionExceptWhileTheyCarryBulkData(Candidate.Kind kind) {
    List<Connection> farEnds = new ArrayList<>();
    for (int nonce = 0; nonce < 4; nonce++) {
      VirtualHost peer = kind == Candidate.Kind.TCP ? contact : new VirtualHost(clock);
      Connection own = phone.openLink(nonce, peer, true, new Candidate(kind, contact.address));
      if (kind == Candidate.Kind.TCP) {
        farEnds.add(peer.openLink(nonce, phone, false));
      } else {
        contact.transport.openRelay(nonce);
        farEnds.add(
            peer.openLink(
                nonce, phone, false, new Candidate(Candidate.Kind.RELAY, contact.address)));
      }
      clock.repeatTask(10_000, () -> own.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1)));
      clock.runFor(7000);
    }
    clock.runFor(15_000);
    assertThat(contact.tcpSockets).hasSize(1);

    for (int index = 0; index < 20; index++) {
      farEnds.forEach(end -> end.sendFrame(TestFrame.createRandom(Lane.BULK, 10_000, 1)));
      clock.runFor(100);
    }
    assertThat(contact.tcpSockets).hasSize(25);
    assertThat(contact.tcpSockets).allMatch(socket -> socket.sentBytes < 150_000);

    clock.runFor(20_000);
    assertThat(contact.tcpSockets).hasSize(1);
    farEnds.forEach(end -> end.sendFrame(TestFrame.createRandom(Lane.LIVE, 10, 1)));
    clock.runFor(100);
    assertThat(phone.frames).hasSize(84);
    assertThat(phone.closed).isEmpty();
  }
}
