package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.signaling.LinkPriority;
import io.balticrelay.protocol.signaling.PunchFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  private void addContacts(boolean isRelayFull) {
    network
        .addMembers(2, PUBLIC, LAPTOP)
        .forEach(contact -> contact.transport.isRelayFull = isRelayFull);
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

  @Test
  void punchesForAPendingTicketThatGetsNoRelay() {
    addContacts(true);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);

    assertThat(laptop.transport.probedHosts).containsExactly(phone.address.getAddress());
    assertThat(phone.transport.socketPunchCount).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"CONE", "SYMMETRIC"})
  void punchesOnlyIfBothEndsHaveALease(NatType exhaustedType) {
    addContacts(true);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    exhaustLease(exhaustedType == CONE ? laptop : phone);

    network.runFor(25_000);
    assertThat(List.of(laptop, phone)).allMatch(end -> end.transport.startedPunches.size() == 1);
    network.runFor(20_000);
    assertThat(List.of(laptop, phone)).allMatch(end -> end.transport.startedPunches.size() > 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONE", "SYMMETRIC"})
  void punchesARelayedLinkAtOnceOnlyForACatchUp(NatType requesterType) {
    addContacts(false);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    assertThat(laptop.transport.probedHosts).isEmpty();

    (requesterType == CONE ? laptop : phone).membership.requestSources(ALPHA, 1);
    network.runFor(3 * TestNetwork.DELAY_MILLIS);

    assertThat(laptop.transport.probedHosts).hasSize(1);
    assertThat(phone.transport.socketPunchCount).isOne();
  }

  @Test
  void probesPortsAtABoundedRateHoweverOftenThePeerProposes() {
    addContacts(false);
    TestMember laptop = addMember(CONE);
    TestMember phone = addMember(SYMMETRIC);
    long nonce =
        phone.transport.openedTickets.stream()
            .filter(ticket -> ticket.peer().equals(laptop.id))
            .findAny()
            .orElseThrow()
            .nonce();

    for (int index = 0; index < 100; index++) {
      phone.transport.injectFrame(
          laptop, new PunchFrame(nonce, laptop.id, true, LinkPriority.ISOLATED, true));
      network.runFor(100);
    }

    assertThat(laptop.transport.probedHosts).hasSizeBetween(1, 2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsItsInvariantsUnderRandomEvents(long seed) {
    network = new TestNetwork(seed);
    Random random = new Random(seed);
    boolean hasRelays = seed % 2 == 0;
    addContacts(!hasRelays);
    List<TestMember> members = network.addMembers(4, CONE, LAPTOP, "alpha");
    members.addAll(network.addMembers(4, SYMMETRIC, PHONE, "alpha"));
    Map<TestMember, Set<Long>> leasedNonces = new HashMap<>();
    Map<TestMember, List<Charge>> charges = new HashMap<>();
    network.frameFilter =
        (sender, frame) -> {
          if (frame instanceof PunchFrame punch && punch.hasLease()) {
            leasedNonces.computeIfAbsent(sender, unused -> new HashSet<>()).add(punch.nonce());
          }
          return !(frame instanceof PunchFrame) || random.nextInt(10) > 0;
        };

    for (int step = 0; step < 1500; step++) {
      network.runFor(random.nextInt(800));
      TestMember member = members.get(random.nextInt(members.size()));
      switch (random.nextInt(40)) {
        case 0 -> member.membership.disconnect();
        case 1, 2, 3 -> member.membership.requestSources(ALPHA, 1 + random.nextInt(6));
        case 4, 5, 6, 7, 8, 9 -> member.membership.connect();
        default -> {}
      }
      List<Charge> history = charges.computeIfAbsent(member, unused -> new ArrayList<>());
      for (TestTransport.StartedPunch punch : member.transport.startedPunches) {
        assertThat(members)
            .as("the ends that have taken a lease")
            .filteredOn(end -> leasedNonces.getOrDefault(end, Set.of()).contains(punch.nonce()))
            .hasSize(2);
        int mappingCount = 32 * random.nextInt(8);
        if (punch.lease().tryConsume(mappingCount)) {
          history.add(new Charge(network.getTimeMillis(), mappingCount));
        }
      }
      assertThat(countMappings(history, 30_000)).isLessThanOrEqualTo(hasRelays ? 640 : 896);
      assertThat(countMappings(history, 300_000))
          .isLessThanOrEqualTo(896 * (!hasRelays ? 3 : member.natType == CONE ? 2 : 1));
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
