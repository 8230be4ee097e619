package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.PunchPacket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PathTest {
  private static final long NONCE = 0x1234_5678_9ABCL;

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost dialer = new VirtualHost(clock);
  private final VirtualHost acceptor = new VirtualHost(clock);
  private final VirtualHost relay = new VirtualHost(clock);
  private final Candidate relayed = new Candidate(Candidate.Kind.RELAY, relay.address);
  private List<Connection> ends;

  private void openLink() {
    ends =
        List.of(
            dialer.openLink(
                NONCE, acceptor, true, Candidate.createDirect(acceptor.address), relayed),
            acceptor.openLink(
                NONCE, dialer, false, Candidate.createDirect(dialer.address), relayed));
  }

  private void openRelayedLink() {
    setDirectPathBlocked(true);
    relay.transport.openRelay(NONCE);
    openLink();
    assertWorksOver(Candidate.Kind.RELAY, 300);
  }

  private void setDirectPathBlocked(boolean isBlocked) {
    dialer.isDropped = (packet, recipient) -> isBlocked && !recipient.equals(relay.address);
    acceptor.isDropped = dialer.isDropped;
  }

  private void assertWorksOver(Candidate.Kind kind, long timeoutMillis) {
    Frame frame = TestFrame.createRandom(Lane.LIVE, 3000, clock.nowMicros);
    ends.forEach(end -> end.sendFrame(frame));
    clock.runFor(timeoutMillis);
    assertThat(dialer.frames).containsOnlyOnce(frame);
    assertThat(acceptor.frames).containsOnlyOnce(frame);
    assertThat(ends).extracting(end -> end.getPath().kind()).containsOnly(kind);
  }

  @Test
  void startsRelayedAndMovesToDirectPathDuringTransfer() {
    openRelayedLink();
    relay.uplink.mbitPerSecond = 1;
    for (int index = 0; index < 50; index++) {
      ends.get(0).sendFrame(TestFrame.createRandom(Lane.BULK, 100_000, index));
    }
    clock.runFor(1000);

    setDirectPathBlocked(false);

    assertWorksOver(Candidate.Kind.DIRECT, 2000);
    assertThat(acceptor.frames).hasSize(52);
  }

  /** The relay's own live frames leave nothing for the bulk lane. */
  @Test
  void relayPassesControlFramesWhileItStarvesTheBulkPacketsBeforeThem() {
    openRelayedLink();
    relay.uplink.mbitPerSecond = 1;
    List<Connection> floods =
        Stream.generate(() -> relay.dialContact(new VirtualHost(clock))).limit(3).toList();
    List<Frame> heartbeats = new ArrayList<>();
    for (int seconds = 0; seconds < 30; seconds++) {
      for (Connection flood : floods) {
        flood.sendFrame(TestFrame.createRandom(Lane.LIVE, 50_000, seconds));
      }
      if (seconds == 10) {
        ends.get(0).sendFrame(TestFrame.createRandom(Lane.BULK, 200_000, seconds));
      } else if (seconds > 10 && seconds < 25) {
        heartbeats.add(TestFrame.createRandom(Lane.CONTROL, 20, seconds));
        ends.get(0).sendFrame(heartbeats.get(heartbeats.size() - 1));
      }
      clock.runFor(1000);
    }

    assertThat(acceptor.frames).containsAll(heartbeats);
  }

  @Test
  void staysRelayedWhileDirectPathDropsFullPackets() {
    openRelayedLink();
    dialer.isDropped =
        (packet, recipient) -> !recipient.equals(relay.address) && packet.getByteCount() > 1000;
    acceptor.isDropped = (packet, recipient) -> false;
    clock.runFor(7000);

    assertWorksOver(Candidate.Kind.RELAY, 300);
  }

  @Test
  void answersPunchFromUnknownAddressWithOneHello() {
    dialer.openLink(NONCE, acceptor, true);
    clock.runFor(10);
    dialer.transport.receivePacket(
        new PunchPacket(ConnectionIds.fromNonce(NONCE)), dialer, relay.address);
    dialer
        .transport
        .getConnections(0)
        .get(0)
        .addCandidates(List.of(Candidate.createDirect(acceptor.address)));
    clock.runFor(7000);

    assertThat(relay.downlink.offeredBytes).isEqualTo(1228);
  }

  @Test
  void movesToAddedRelayWhenDirectPathFails() {
    openLink();
    assertWorksOver(Candidate.Kind.DIRECT, 20_000);
    relay.transport.openRelay(NONCE);
    ends.forEach(end -> end.addCandidates(List.of(relayed)));
    assertWorksOver(Candidate.Kind.DIRECT, 10_000);

    setDirectPathBlocked(true);

    assertWorksOver(Candidate.Kind.RELAY, 1500);
  }

  @Test
  void linksThroughRelayThatOpensLate() {
    setDirectPathBlocked(true);
    openLink();
    clock.runFor(2500);

    relay.transport.openRelay(NONCE);

    assertWorksOver(Candidate.Kind.RELAY, 100);
  }

  @Test
  void followsPeerToNewAddressAfterValidation() {
    openLink();
    clock.runFor(1000);

    dialer.changeAddress();

    assertWorksOver(Candidate.Kind.DIRECT, 100);
    assertThat(ends.get(1).getRemoteAddress()).isEqualTo(dialer.address);
  }

  @Test
  void relayFollowsEndThatChangesItsAddress() {
    openRelayedLink();
    dialer.changeAddress();

    assertWorksOver(Candidate.Kind.RELAY, 300);
  }

  @Test
  void keepsPathAndSendsLittleWhenCopiesArriveFirstFromAnotherAddress() {
    openLink();
    clock.runFor(1000);
    VirtualHost bystander = new VirtualHost(clock);
    dialer.isDropped =
        (packet, recipient) -> {
          byte[] bytes = VirtualHost.encodePacket(packet);
          clock.scheduleTask(0, () -> acceptor.receiveBytes(bytes, bystander.address));
          return false;
        };

    assertWorksOver(Candidate.Kind.DIRECT, 10_000);

    assertThat(ends.get(1).getRemoteAddress()).isEqualTo(dialer.address);
    assertThat(bystander.downlink.offeredBytes).isLessThan(1500);
  }

  @Test
  void moveFromRelayRepeatsNoDataThatIsStillUnderWay() {
    relay.uplink.delayMicros = 25_000;
    openRelayedLink();
    clock.runFor(500);
    long previousBytes = dialer.uplink.offeredBytes;
    for (int index = 0; index < 7; index++) {
      ends.get(0).sendFrame(TestFrame.createRandom(Lane.BULK, 10_000, index));
    }

    setDirectPathBlocked(false);
    ends.get(0).addCandidates(List.of(Candidate.createDirect(acceptor.address)));
    clock.runFor(1000);

    assertThat(ends.get(0).getPath().isRelayed()).isFalse();
    assertThat(acceptor.frames).filteredOn(frame -> frame.getLane() == Lane.BULK).hasSize(7);
    assertThat(dialer.uplink.offeredBytes - previousBytes).isLessThan(90_000);
  }

  @Test
  void relayKeepsItsOwnLiveFramesAheadOfRelayedBulk() {
    openRelayedLink();
    relay.uplink.mbitPerSecond = 2;
    relay.uplink.queueMillis = 5000;
    List<Connection> own = List.of(relay.dialContact(dialer), relay.dialContact(acceptor));
    dialer.writableHandler = Transfer::fillQueue;
    for (int nonce = 0; nonce < 6; nonce++) {
      relay.transport.openRelay(nonce);
      acceptor.openLink(nonce, dialer, false, relayed);
      Transfer.fillQueue(dialer.openLink(nonce, acceptor, true, relayed));
    }
    clock.runFor(10_000);

    assertThat(relay.transport.getUplinkStatus().capacityBytesPerSecond())
        .isBetween(200_000L, 300_000L);
    Frame frame = TestFrame.createRandom(Lane.LIVE, 100, 1);
    own.get(0).sendFrame(frame);
    assertThat(clock.runUntil(() -> dialer.frames.contains(frame), 1000)).isLessThan(100);
  }

  /** An equal share of the 100 Mbit/s for 8 s is 1 MB. */
  @Test
  void relaySharesItsRateEquallyAndDelaysNoQuietLink() {
    openRelayedLink();
    long[] receivedBytes = new long[100];
    for (int index = 0; index < receivedBytes.length; index++) {
      int linkIndex = index;
      VirtualHost sender = new VirtualHost(clock);
      VirtualHost receiver = new VirtualHost(clock);
      sender.uplink.delayMicros = 1000L * (1 + index);
      sender.writableHandler = Transfer::fillQueue;
      receiver.frameHandler =
          (connection, frame) -> receivedBytes[linkIndex] += FrameCodec.getEncodedSize(frame);
      relay.transport.openRelay(index);
      receiver.openLink(index, sender, false, relayed);
      Transfer.fillQueue(sender.openLink(index, receiver, true, relayed));
    }
    clock.runFor(4000);
    Arrays.fill(receivedBytes, 0);
    clock.runFor(8000);

    assertThat(Arrays.stream(receivedBytes).min().orElseThrow()).isGreaterThan(600_000);
    assertThat(Arrays.stream(receivedBytes).sum()).isBetween(85_000_000L, 105_000_000L);
    Frame frame = TestFrame.createRandom(Lane.LIVE, 100, 1);
    ends.get(0).sendFrame(frame);
    assertThat(clock.runUntil(() -> acceptor.frames.contains(frame), 1000)).isLessThan(50);
  }

  /** The relayed links offer far more than the uplink carries, and no peer reports their losses. */
  @Test
  void relayDoesNotCountDroppedPacketsAsCapacity() {
    relay.uplink.mbitPerSecond = 2;
    relay.uplink.queueMillis = 100;
    List<Connection> senders = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      VirtualHost sender = new VirtualHost(clock);
      VirtualHost receiver = new VirtualHost(clock);
      sender.writableHandler = Transfer::fillQueue;
      relay.transport.openRelay(index);
      receiver.openLink(index, sender, false, relayed);
      senders.add(sender.openLink(index, receiver, true, relayed));
    }
    for (int index = 0; index < 4; index++) {
      Connection own = relay.dialContact(new VirtualHost(clock));
      clock.repeatTask(50, () -> own.sendFrame(TestFrame.createRandom(Lane.LIVE, 100, 1)));
    }
    clock.runFor(5000);
    senders.forEach(Transfer::fillQueue);

    clock.runFor(2000);
    List<Long> offeredRates = new ArrayList<>();
    List<Long> capacities = new ArrayList<>();
    for (int second = 0; second < 21; second++) {
      long startBytes = relay.uplink.offeredBytes;
      clock.runFor(1000);
      offeredRates.add(relay.uplink.offeredBytes - startBytes);
      capacities.add(relay.transport.getUplinkStatus().capacityBytesPerSecond());
    }

    offeredRates.sort(null);
    capacities.sort(null);
    assertThat(offeredRates.get(10)).isBetween(200_000L, 320_000L);
    assertThat(capacities.get(10)).isBetween(150_000L, 350_000L);
    assertThat(offeredRates.stream().mapToLong(Long::longValue).sum()).isLessThan(21 * 400_000L);
  }

  @Test
  void relayLimitsItsRate() {
    openRelayedLink();
    dialer.writableHandler = Transfer::fillQueue;
    Transfer.fillQueue(ends.get(0));
    clock.runFor(2000);

    assertThat(relay.uplink.offeredBytes).isBetween(15_000_000L, 28_000_000L);
  }

  @Test
  void relayExpiresIfOnlyOneEndUsesIt() {
    setDirectPathBlocked(true);
    relay.transport.openRelay(NONCE);
    dialer.openLink(NONCE, acceptor, true, relayed);
    clock.runFor(RelayTable.UNUSED_EXPIRY_MICROS / 1000);
    acceptor.openLink(NONCE, dialer, false, relayed);
    clock.runFor(3000);

    assertThat(relay.sentPacketCount).isZero();
  }

  @Test
  void fullRelayEvictsUnusedLinksAndRefusesUntilUsedOnesExpire() {
    relay.transport.openRelay(NONCE);
    for (int nonce = 0; nonce < RelayTable.MAX_RELAY_COUNT; nonce++) {
      assertThat(relay.transport.openRelay(nonce)).isTrue();
      long dialerId = ConnectionIds.fromNonce(nonce);
      relay.transport.receivePacket(new PunchPacket(dialerId), relay, acceptor.address);
      relay.transport.receivePacket(
          new PunchPacket(ConnectionIds.toPeerId(dialerId)), relay, dialer.address);
    }
    assertThat(relay.transport.openRelay(NONCE)).isFalse();

    clock.runFor(RelayTable.EXPIRY_MICROS / 1000 + 1);

    assertThat(relay.transport.openRelay(NONCE)).isTrue();
  }
}
