package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.signaling.PunchFrame;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The punch handshake and its budget. No birthday punch succeeds on the test network. */
class HolePunchTest {
  private static final ChannelId ALPHA = ChannelId.fromName("alpha");

  private record Charge(long timeMillis, int mappingCount) {}

  private TestNetwork network = new TestNetwork(1);

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 12);
  }

  private TestMember addMember(NatType natType) {
    TestMember member = network.addMember(natType, natType == CONE ? LAPTOP : PHONE, "alpha");
    network.runFor(2000);
    return member;
  }

  /** Consumes all that the first lease of {@code member} allows, and returns how much. */
  private static int exhaustLease(TestMember member) {
    MappingLease lease = member.transport.startedPunches.get(0).lease();
    int mappingCount = 0;
    while (lease.tryConsume(32)) {
      mappingCount += 32;
    }
    return mappingCount;
  }

  /** Links a further laptop to a symmetric phone through its broker, and returns the two. */
  private List<TestMember> addTunneledPair() {
    network.addMembers(2, PUBLIC, LAPTOP);
    addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    network.members.stream()
        .filter(member -> member.natType == PUBLIC)
        .forEach(contact -> contact.transport.isRelayFull = true);
    return List.of(addMember(CONE), phone);
  }

  @Test
  void linksThroughTheBrokerAndPunchesAtOnceIfNoPublicMemberRelays() {
    List<TestMember> ends = addTunneledPair();
    network.runFor(6000);

    assertThat(ends.get(0).getPeers()).contains(ends.get(1).id);
    assertThat(ends.get(0).transport.probedHosts).containsExactly(ends.get(1).address.getAddress());
  }

  @ParameterizedTest
  @EnumSource(names = {"CONE", "SYMMETRIC"})
  void punchesOnlyIfBothEndsHaveALease(NatType exhaustedType) {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    runCatchUp(phone, 1);
    exhaustLease(exhaustedType == CONE ? laptop : phone);

    runCatchUp(phone, 290);
    assertThat(List.of(laptop, phone)).allMatch(end -> end.transport.startedPunches.size() == 1);
    runCatchUp(phone, 320);
    assertThat(List.of(laptop, phone)).allMatch(end -> end.transport.startedPunches.size() > 1);
  }

  @ParameterizedTest
  @CsvSource({"30000, 31", "60000, 61", "120000, 121", "180000, 301"})
  void chargesMappingsForTheirMeasuredLifetime(int lifetimeMillis, int expectedSeconds) {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    laptop.transport.mappingLifetimeMillis = lifetimeMillis;
    TestMember idle = addMember(SYMMETRIC);
    network.runFor(250_000);
    idle.isRunning = false;
    network.runFor(30_000);
    TestMember first = addMember(SYMMETRIC);
    runCatchUp(first, 1);
    exhaustLease(laptop);
    first.isRunning = false;

    network.runFor(1000L * (expectedSeconds - 6));
    TestMember early = addMember(SYMMETRIC);
    runCatchUp(early, 1);
    assertThat(early.transport.startedPunches).isEmpty();
    early.isRunning = false;
    network.runFor(4000);
    TestMember late = addMember(SYMMETRIC);
    runCatchUp(late, 1);

    assertThat(late.transport.startedPunches).hasSize(1);
  }

  @Test
  void punchesAnIdleLinkOnceBothNatsHaveShortLifetimes() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    laptop.transport.mappingLifetimeMillis = 30_000;
    phone.transport.mappingLifetimeMillis = 30_000;

    network.runFor(35_000);

    assertThat(laptop.transport.startedPunches).hasSize(1);
  }

  @Test
  void linksToAndPunchesTheFastestSourcesFirst() {
    network.addMembers(2, PUBLIC, LAPTOP);
    List<TestMember> laptops = network.addMembers(24, CONE, LAPTOP, "alpha");
    laptops.forEach(laptop -> laptop.transport.uplinkStatus = new UplinkStatus(250_000, 0, 0));
    network.runFor(20_000);
    TestMember phone = addMember(SYMMETRIC);
    network.runFor(120_000);
    List<TestMember> fastLaptops =
        laptops.stream()
            .filter(laptop -> !phone.getPeers().contains(laptop.id))
            .filter(laptop -> !Collections.disjoint(laptop.getPeers(), phone.getPeers()))
            .limit(2)
            .toList();
    fastLaptops.forEach(
        laptop -> laptop.transport.uplinkStatus = new UplinkStatus(12_500_000, 0, 0));
    network.runFor(20_000);

    phone.membership.requestSources(ALPHA, phone.getPeers().size() + 2);
    network.runFor(1000);

    assertThat(phone.getPeers()).contains(fastLaptops.get(0).id, fastLaptops.get(1).id);
    assertThat(fastLaptops).allMatch(laptop -> laptop.transport.startedPunches.size() == 1);
  }

  @Test
  void punchesOnlyForTheChannelWithTheLargestBacklog() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember major = network.addMember(CONE, LAPTOP, "alpha");
    TestMember minor = network.addMember(CONE, LAPTOP, "beta");
    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha", "beta");
    network.runFor(5000);

    phone.membership.requestSources(ChannelId.fromName("beta"), 3);
    phone.membership.requestSources(ALPHA, 12);
    network.runFor(1000);

    assertThat(major.transport.startedPunches).hasSize(1);
    assertThat(minor.transport.startedPunches).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"12", "11"})
  void keepsTheLargestBacklogWhileItsSourcesRejectPunchesOrItsRequestFalls(int laterLinkCount) {
    ChannelId beta = ChannelId.fromName("beta");
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember major = addMember(CONE);
    TestMember minor = network.addMember(CONE, LAPTOP, "beta");
    TestMember firstPhone = addMember(SYMMETRIC);
    runCatchUp(firstPhone, 1);
    exhaustLease(major);
    firstPhone.isRunning = false;
    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha", "beta");
    network.runFor(5000);
    assertThat(phone.getPeers()).contains(major.id, minor.id);

    for (int elapsedSeconds = 0; elapsedSeconds < 20; elapsedSeconds++) {
      phone.membership.requestSources(ALPHA, elapsedSeconds == 0 ? 12 : laterLinkCount);
      phone.membership.requestSources(beta, 3);
      network.runFor(1000);
    }

    assertThat(minor.transport.startedPunches).isEmpty();
  }

  @Test
  void probesNoPortsOfANatThatHasRefusedTheSockets() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    phone.transport.isNatFull = true;

    runCatchUp(phone, 5);

    assertThat(phone.transport.socketPunchCount).isPositive();
    assertThat(laptop.transport.probedHosts).isEmpty();
  }

  @Test
  void leavesItsMappingsToAFasterSourceForSomeSeconds() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember slow = addMember(CONE);
    TestMember fast = addMember(CONE);
    slow.transport.uplinkStatus = new UplinkStatus(250_000, 0, 0);
    fast.transport.uplinkStatus = new UplinkStatus(2_500_000, 0, 0);
    network.runFor(5000);
    TestMember phone = addMember(SYMMETRIC);

    runCatchUp(phone, 3);
    assertThat(fast.transport.startedPunches).hasSize(1);
    assertThat(slow.transport.startedPunches).isEmpty();
    runCatchUp(phone, 3);

    assertThat(slow.transport.startedPunches).hasSize(1);
  }

  @Test
  void spendsNoMappingsOfASymmetricPhoneOnAPeerThatHasADirectSource() {
    network.addMembers(2, PUBLIC, LAPTOP);
    addMember(CONE);
    TestMember symmetric = addMember(SYMMETRIC);
    TestMember returning = network.addMember(CONE, PHONE, "alpha");
    network.runFor(5000);
    assertThat(returning.getPeers()).contains(symmetric.id);

    runCatchUp(returning, 5);

    assertThat(symmetric.transport.startedPunches).isEmpty();
  }

  @Test
  void repeatsARejectedPunchWithinSeconds() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    laptop.transport.mappingLifetimeMillis = 30_000;
    network.runFor(40_000);
    TestMember first = addMember(SYMMETRIC);
    runCatchUp(first, 1);
    exhaustLease(laptop);
    first.isRunning = false;
    TestMember second = addMember(SYMMETRIC);
    List<Frame> proposals = new ArrayList<>();
    network.frameFilter =
        (sender, frame) ->
            sender != second || !(frame instanceof PunchFrame) || proposals.add(frame);

    runCatchUp(second, 28);
    assertThat(proposals).hasSizeBetween(6, 14);
    assertThat(second.transport.startedPunches).isEmpty();
    runCatchUp(second, 6);

    assertThat(second.transport.startedPunches).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void measuresTheLifetimeAlthoughOneServerLeaves(int leavingIndex) {
    List<TestMember> contacts = network.addMembers(2, PUBLIC, LAPTOP, "alpha");
    addMember(CONE).transport.mappingLifetimeMillis = 30_000;
    TestMember phone = addMember(SYMMETRIC);
    phone.transport.mappingLifetimeMillis = 30_000;
    runCatchUp(phone, 1);
    exhaustLease(phone);
    contacts.get(leavingIndex).isRunning = false;

    runCatchUp(phone, 45);

    assertThat(phone.transport.startedPunches).hasSizeGreaterThan(1);
  }

  private void runCatchUp(TestMember member, int durationSeconds) {
    for (int elapsedSeconds = 0; elapsedSeconds < durationSeconds; elapsedSeconds++) {
      member.membership.requestSources(ALPHA, 1);
      network.runFor(1000);
    }
  }

  @Test
  void punchesAnIdleLinkAfterFiveMinutesAndBacksOffWhileThatFails() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    addMember(SYMMETRIC);

    network.runFor(290_000);
    assertThat(laptop.transport.startedPunches).isEmpty();
    network.runFor(20_000);
    assertThat(laptop.transport.startedPunches).isNotEmpty();
    network.runFor(600_000);
    assertThat(laptop.transport.startedPunches).hasSizeBetween(4, 12);
  }

  @Test
  void replacesTheSourcesThatRejectThePunchesOfACatchUp() {
    network.addMembers(2, PUBLIC, LAPTOP);
    List<TestMember> laptops = network.addMembers(20, CONE, LAPTOP, "alpha");
    network.runFor(10_000);
    TestMember phone = addMember(SYMMETRIC);
    Set<MemberId> formerPeers = phone.getPeers();
    network.frameFilter =
        (sender, frame) -> !(frame instanceof PunchFrame punch && punch.hasLease());
    phone.membership.requestSources(ALPHA, formerPeers.size());
    network.runFor(500);
    assertThat(phone.getPeers()).isEqualTo(formerPeers);

    // The phone has two proposals open at a time.
    for (int round = 0; round < formerPeers.size() / 2; round++) {
      laptops.forEach(laptop -> laptop.transport.injectFrame(phone, new PunchFrame(false, true)));
      network.runFor(500);
    }

    assertThat(phone.getPeers()).containsAll(formerPeers).hasSize(2 * formerPeers.size());
  }

  @Test
  void releasesTheLeaseOfAPunchThatEndsWithoutAPath() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    runCatchUp(addMember(SYMMETRIC), 7);
    MappingLease lease = laptop.transport.startedPunches.get(0).lease();
    assertThat(lease.tryConsume(1)).isTrue();

    network.runFor(3000);

    assertThat(lease.tryConsume(1)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"CONE", "SYMMETRIC"})
  void punchesARelayedLinkAtOnceOnlyForACatchUp(NatType requesterType) {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    assertThat(laptop.transport.probedHosts).isEmpty();

    (requesterType == CONE ? laptop : phone).membership.requestSources(ALPHA, 1);
    network.runFor(4 * TestNetwork.DELAY_MILLIS);

    assertThat(laptop.transport.probedHosts).hasSize(1);
    assertThat(phone.transport.socketPunchCount).isOne();
  }

  @Test
  void probesPortsAtABoundedRateHoweverOftenThePeerProposes() {
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);

    for (int index = 0; index < 100; index++) {
      phone.transport.injectFrame(laptop, new PunchFrame(true, true));
      network.runFor(100);
    }

    assertThat(laptop.transport.probedHosts).hasSizeBetween(1, 2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsItsInvariantsUnderRandomEvents(long seed) {
    network = new TestNetwork(seed);
    Random random = new Random(seed);
    network.addMembers(2, PUBLIC, LAPTOP);
    List<TestMember> members = network.addMembers(4, CONE, LAPTOP, "alpha");
    members.addAll(network.addMembers(4, SYMMETRIC, PHONE, "alpha"));
    Map<TestMember, List<Charge>> charges = new HashMap<>();
    network.frameFilter =
        (sender, frame) -> !(frame instanceof PunchFrame) || random.nextInt(10) > 0;

    for (int step = 0; step < 1500; step++) {
      network.runFor(random.nextInt(800));
      TestMember member = members.get(random.nextInt(members.size()));
      switch (random.nextInt(40)) {
        case 0 -> member.membership.disconnect();
        case 1, 2, 3 -> member.membership.requestSources(ALPHA, 1 + random.nextInt(6));
        case 4, 5, 6, 7, 8, 9 -> member.membership.connect();
        case 10 -> network.members.get(random.nextInt(2)).transport.isRelayFull ^= true;
        default -> {}
      }
      List<Charge> history = charges.computeIfAbsent(member, unused -> new ArrayList<>());
      for (TestTransport.StartedPunch punch : member.transport.startedPunches) {
        assertThat(members)
            .as("the ends that have taken a lease")
            .filteredOn(end -> end.transport.leasedNonces.contains(punch.nonce()))
            .hasSize(2);
        int mappingCount = 32 * random.nextInt(8);
        if (punch.lease().tryConsume(mappingCount)) {
          history.add(new Charge(network.getTimeMillis(), mappingCount));
        }
      }
      assertThat(countMappings(history, 300_000)).isLessThanOrEqualTo(896);
    }

    assertThat(charges.values()).anyMatch(history -> countMappings(history, 300_000) > 448);
    members.forEach(member -> member.membership.disconnect());
    assertThat(members)
        .flatMap(member -> member.transport.startedPunches)
        .as("the leases after the end of their connections")
        .noneMatch(punch -> punch.lease().tryConsume(0));
  }

  private int countMappings(List<Charge> history, int lifetimeMillis) {
    return history.stream()
        .filter(charge -> charge.timeMillis() + lifetimeMillis >= network.getTimeMillis())
        .mapToInt(Charge::mappingCount)
        .sum();
  }
}
