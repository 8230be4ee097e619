package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.overlay.Neighbor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leases, congestion and resumptions. */
class FailureDetectionTest {
  private static final ChannelId ALPHA = ChannelId.fromName("alpha");

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP, "alpha");
  private final List<TestMember> laptops = network.addMembers(5, CONE, LAPTOP, "alpha");
  private final TestMember laptop = laptops.get(0);
  private final TestMember phone = network.addMember(CONE, PHONE, "alpha");

  @BeforeEach
  void connectMembers() {
    network.runFor(60_000);
  }

  @Test
  void suspectsADeadPeerWithinSecondsAndDropsItLater() {
    laptops.get(1).isRunning = false;

    network.runFor(3500);
    assertThat(laptop.neighbors).filteredOn(Neighbor::isSuspected).hasSize(1);
    network.runFor(10_000);
    assertThat(laptop.getPeers()).doesNotContain(laptops.get(1).id);
  }

  @Test
  void pingsOnceForMissingHeartbeatBeforeSuspectingItsSender() {
    laptop.pingCount = 0;
    network.runFor(10_000);
    assertThat(laptop.pingCount).isZero();
    laptops.get(1).isRunning = false;

    for (int index = 0; index < 350 && laptop.pingCount == 0; index++) {
      network.runFor(10);
    }

    assertThat(laptop.neighbors).noneMatch(Neighbor::isSuspected);
    network.runFor(5000);
    assertThat(laptop.pingCount).isOne();
  }

  @Test
  void queueOfEightSecondsExpiresNoLeaseAndIsCongestionAtItsOwnerOnly() {
    laptop.queueMillis = 8000;
    phone.queueMillis = 8000;

    network.runFor(120_000);

    assertThat(network.members).allMatch(member -> member.getCounter("leases_expired") == 0);
    assertThat(network.members)
        .filteredOn(member -> member.membership.getCongestionLevel() != CongestionLevel.NORMAL)
        .containsExactly(laptop, phone);
    laptop.queueMillis = 0;
    network.runFor(40_000);
    assertThat(laptop.membership.getCongestionLevel()).isEqualTo(CongestionLevel.NORMAL);
  }

  /** Under heavy loss no round trip is measured, and frames arrive late instead. */
  @Test
  void peersThatKeepFallingSilentAndResumingIndicateCongestion() {
    network.frameFilter =
        (sender, frame) ->
            sender.equals(laptop)
                || (network.getTimeMillis() / 2000 + sender.address.getPort()) % 3 == 0;

    // A released link would change the share of peers that are silent.
    for (int seconds = 0; seconds < 30; seconds++) {
      network.members.forEach(member -> member.neighbors.forEach(member.membership::retainLink));
      network.runFor(1000);
    }

    assertThat(laptop.getCounter("congestion_periods")).isPositive();
  }

  /** A policer or a radio link loses packets without a queue. */
  @ParameterizedTest
  @CsvSource({"100, 30, true", "100, 5, false", "0, 30, false"})
  void shortQueueIndicatesCongestionOnlyWithLoss(
      int queueMillis, int lossPercent, boolean isCongested) {
    laptop.queueMillis = queueMillis;
    laptop.inboundLossPercent = lossPercent;

    network.runFor(4_000);

    assertThat(laptop.getCounter("congestion_periods") > 0).isEqualTo(isCongested);
  }

  @Test
  void congestedMemberKeepsASilentLinkUntilTheLongestLeaseEnds() {
    laptop.queueMillis = 100;
    laptop.inboundLossPercent = 80;
    TestMember peer = network.findMember(laptop.neighbors.get(0).getDescriptor().id());
    network.runFor(4_000);
    long expiredCount = laptop.getCounter("leases_expired");
    peer.isRunning = false;

    network.runFor(20_000);
    assertThat(laptop.getCounter("leases_expired")).isEqualTo(expiredCount);
    network.runFor(6_000);

    assertThat(laptop.getPeers()).doesNotContain(peer.id);
  }

  @Test
  void minorityOfPeersThatResumeIndicatesNoCongestion() {
    network.frameFilter =
        (sender, frame) ->
            !laptops.subList(1, 3).contains(sender) || network.getTimeMillis() / 2000 % 3 == 0;

    network.runFor(30_000);

    assertThat(laptop.getCounter("congestion_periods")).isZero();
  }

  @Test
  void shortStallsAreNeitherSilenceNorCongestionNorResumptions() {
    for (int index = 0; index < 20; index++) {
      laptop.pausedUntilMillis = network.getTimeMillis() + 1900;
      network.runFor(1899);
      assertThat(laptop.neighbors).noneMatch(Neighbor::isSuspected);
      network.runFor(200);
    }

    assertThat(laptop.getCounter("congestion_periods")).isZero();
    assertThat(laptop.membership.getResumeCount()).isZero();
  }

  @Test
  void queryBeforeTheNextTickDetectsASuspensionAndRedialsAtOnce() {
    long dialCount = phone.getCounter("contact_dials");
    phone.wallOffsetMillis += 600_000;

    assertThat(phone.membership.getResumeCount()).isOne();
    network.runFor(0);

    assertThat(phone.resumeEventCount).isOne();
    assertThat(phone.membership.isSettled(ALPHA)).isFalse();
    assertThat(phone.neighbors).isNotEmpty().allMatch(Neighbor::isSuspected);
    assertThat(phone.getCounter("contact_dials")).isGreaterThan(dialCount);
  }

  @Test
  void peerThatWasSuspendedTooDetectsThatBeforeItAnswersTheProbe() {
    network.members.forEach(member -> member.wallOffsetMillis += 600_000);
    phone.membership.getResumeCount();
    network.runFor(0);

    network.runUntil(() -> !phone.neighbors.stream().allMatch(Neighbor::isSuspected), 1000);

    assertThat(phone.neighbors)
        .filteredOn(link -> !link.isSuspected())
        .allMatch(link -> network.findMember(link.getDescriptor().id()).resumeEventCount == 1);
  }

  @Test
  void queryBeforeTheOverdueTickDetectsALongPauseOnce() {
    phone.pausedUntilMillis = network.getTimeMillis() + 4000;
    network.runFor(3999);

    assertThat(phone.membership.getResumeCount()).isOne();
    network.runFor(5000);

    assertThat(phone.resumeEventCount).isOne();
    assertThat(phone.membership.isSettled(ALPHA)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3600000, 1", "-3600000, 0"})
  void jumpOfTheWallClockCostsNoLink(long jumpMillis, int expectedResumeCount) {
    List<Neighbor> links = List.copyOf(phone.neighbors);
    links.forEach(phone.membership::retainLink);
    phone.wallOffsetMillis += jumpMillis;

    network.runFor(9000);

    assertThat(phone.resumeEventCount).isEqualTo(expectedResumeCount);
    assertThat(phone.neighbors).containsAll(links).noneMatch(Neighbor::isSuspected);
  }

  /** Each heartbeat is charged a packet and an acknowledgement of 60 bytes each. */
  @Test
  void restingPhoneSendsUnderFiveKilobytesAMinute() {
    long[] byteCount = new long[1];
    network.frameFilter =
        (sender, frame) -> {
          byteCount[0] += sender.equals(phone) ? 120 + FrameCodec.getEncodedSize(frame) : 0;
          return true;
        };

    network.runFor(1_200_000);

    assertThat(byteCount[0] / 20).isLessThan(5000);
    assertThat(phone.getCounter("links_released")).isLessThan(network.members.size());
    assertThat(network.members).allMatch(member -> member.getCounter("leases_expired") == 0);
  }

  @Test
  void restingPhoneSuspectsAllItsLinksWithinElevenSeconds() {
    for (int trial = 0; trial < 10; trial++) {
      phone.partition = 1;
      network.runFor(11_000);
      assertThat(phone.neighbors).allMatch(Neighbor::isSuspected);
      network.runFor(15_000);
      assertThat(contact.getPeers()).doesNotContain(phone.id);
      phone.partition = 0;
      network.runFor(61_700);
    }
  }

  @Test
  void memberThatHearsNothingOnALinkNeverLengthensItsInterval() {
    TestMember peer = network.findMember(phone.neighbors.get(0).getDescriptor().id());
    Neighbor link =
        peer.neighbors.stream()
            .filter(neighbor -> neighbor.getDescriptor().id().equals(phone.id))
            .findAny()
            .orElseThrow();
    peer.membership.retainLink(link);
    phone.membership.retainLink(phone.neighbors.get(0));
    link.sendFrame(new DataFrame());
    network.runFor(2000);
    List<Integer> requests = new ArrayList<>();
    phone.partition = 1;

    while (peer.neighbors.contains(link)) {
      requests.add(((ActiveLink) link).ownRequestMillis);
      network.runFor(500);
    }

    assertThat(requests).containsOnly(FailureDetector.MIN_INTERVAL_MILLIS);
  }

  @Test
  void resumedPhoneRelinksAtOnceToThePeersThatDroppedIt() {
    phone.wallOffsetMillis += 600_000;
    for (TestMember peer : network.members) {
      peer.neighbors.stream()
          .filter(link -> link.getDescriptor().id().equals(phone.id))
          .forEach(link -> ((ActiveLink) link).session.getConnection().close());
    }
    phone.membership.connect();

    network.runFor(1000);

    assertThat(phone.neighbors).hasSizeGreaterThan(3).noneMatch(Neighbor::isSuspected);
  }
}
