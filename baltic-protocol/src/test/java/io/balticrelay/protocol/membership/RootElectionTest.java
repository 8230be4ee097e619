package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RootElectionTest {
  private static final ChannelId ALPHA = ChannelId.fromName("alpha");

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP, "alpha");
  private final List<TestMember> laptops = network.addMembers(20, CONE, LAPTOP, "alpha");
  private final TestMember phone = network.addMembers(20, CONE, PHONE, "alpha").get(0);
  private TestMember root;

  @BeforeEach
  void electRoot() {
    network.runFor(40_000);
    root = findCommonRoot();
  }

  private TestMember findCommonRoot() {
    return findCommonRoot(network);
  }

  private static TestMember findCommonRoot(TestNetwork network) {
    Set<MemberId> roots =
        network.members.stream()
            .filter(member -> member.isRunning)
            .map(member -> member.membership.getRoot(ALPHA))
            .collect(Collectors.toSet());
    assertThat(roots).hasSize(1);
    return network.findMember(roots.iterator().next());
  }

  private void sendBeacon(TestMember sender, Beacon beacon) {
    Heartbeat heartbeat = new Heartbeat(Heartbeat.Kind.UNSOLICITED, 0, false, List.of(beacon), 0);
    sender.neighbors.forEach(neighbor -> neighbor.sendFrame(heartbeat));
  }

  @Test
  void rootIsALaptopAndOutlastsItsHashChains() {
    long changeCount = network.sumCounter("root_changes");

    network.runFor(5L * HashChain.LENGTH * 1000);

    assertThat(root).isIn(laptops);
    assertThat(network.sumCounter("root_changes")).isEqualTo(changeCount);
  }

  @Test
  void deadRootIsReplacedWithFewMerges() {
    // The count of one seed has a mean of 3.7 and a standard deviation of 1.3.
    int seedCount = 60;
    long mergeCount = 0;
    for (int seed = 1; seed <= seedCount; seed++) {
      TestNetwork fleet = new TestNetwork(seed);
      fleet.addMember(PUBLIC, LAPTOP, "alpha");
      List<TestMember> candidates = fleet.addMembers(20, CONE, LAPTOP, "alpha");
      fleet.addMembers(20, CONE, PHONE, "alpha");
      fleet.runFor(40_000);
      TestMember deadRoot = findCommonRoot(fleet);
      mergeCount -= fleet.sumCounter("merges_started");
      deadRoot.isRunning = false;

      fleet.runFor(14_000);

      assertThat(findCommonRoot(fleet)).isNotEqualTo(deadRoot).isIn(candidates);
      mergeCount += fleet.sumCounter("merges_started");
    }
    assertThat(mergeCount).isLessThanOrEqualTo(4L * seedCount);
  }

  @Test
  void membersAgreeOnALastingRootAfterTheRootRestarts() {
    root.start();

    network.runFor(20_000);

    TestMember successor = findCommonRoot();
    assertThat(successor).isIn(laptops);
    long changeCount = network.sumCounter("root_changes");
    network.runFor(60_000);
    assertThat(network.sumCounter("root_changes")).isEqualTo(changeCount);
  }

  @Test
  void joinersThatElectTheirOwnRootDoNotReplaceTheExistingOne() {
    List<TestMember> joiners = network.addMembers(40, CONE, LAPTOP, "alpha");
    network.frameFilter =
        (sender, frame) ->
            joiners.contains(sender)
                || !(frame instanceof Heartbeat heartbeat)
                || heartbeat.beacons().stream().noneMatch(beacon -> beacon.scope().equals(ALPHA));
    network.runFor(2_500);
    assertThat(joiners).anyMatch(joiner -> joiner.membership.getRoot(ALPHA).equals(joiner.id));

    network.frameFilter = (sender, frame) -> true;
    network.runFor(40_000);

    assertThat(findCommonRoot()).isEqualTo(root);
  }

  @Test
  void overloadedRootOfAChannelIsReplacedOnce() {
    root.queueMillis = 500;
    network.runFor(25_000);
    TestMember successor = findCommonRoot();

    root.queueMillis = 0;
    network.runFor(60_000);

    assertThat(findCommonRoot()).isEqualTo(successor).isNotEqualTo(root);
  }

  @Test
  void forgedCounterChangesNoRootAndCostsItsSenderItsLinks() {
    List<Beacon> beacons = new ArrayList<>();
    network.frameFilter =
        (sender, frame) -> {
          if (frame instanceof Heartbeat heartbeat) {
            heartbeat.beacons().stream()
                .filter(beacon -> beacon.scope().equals(ALPHA))
                .forEach(beacons::add);
          }
          return true;
        };
    network.runFor(2000);
    long changeCount = contact.getCounter("root_changes");

    sendBeacon(
        phone, new Beacon(ALPHA, beacons.get(0).anchor(), HashChain.LENGTH, 1, 1, true, null));
    network.runFor(100);
    assertThat(network.sumCounter("peers_rejected")).isGreaterThan(3);
    network.runFor(30_000);

    assertThat(findCommonRoot()).isEqualTo(root);
    assertThat(contact.getCounter("root_changes")).isEqualTo(changeCount);
  }

  /** Returns a beacon that {@code signer} has signed, with the lowest penalty. */
  private static Beacon createBeacon(TestMember signer, Credential candidate) {
    RootCertificate signed =
        RootCertificate.signCertificate(
            new LocalMember(signer.ports, LAPTOP), ALPHA, 1, 1, 0, List.of());
    return new Beacon(
        ALPHA,
        1,
        0,
        1,
        0,
        true,
        new RootCertificate(candidate, signed.incarnation(), 1, 0, List.of(), signed.signature()));
  }

  private static long computeRank(TestMember member) {
    return Identifiers.mixBits(member.id.value() ^ ALPHA.value());
  }

  private TestMember findOtherLaptop() {
    return laptops.get(laptops.get(0).equals(root) ? 1 : 0);
  }

  @Test
  void rootThatAdvancesIsKeptWhateverANeighborDeclaresAboutItself() {
    TestMember faulty = findOtherLaptop();
    long changeCount = network.sumCounter("root_changes");

    for (int index = 0; index < 100; index++) {
      sendBeacon(faulty, createBeacon(faulty, faulty.getCredential()));
      network.runFor(300);
    }

    assertThat(network.sumCounter("root_changes")).isEqualTo(changeCount);
  }

  @Test
  void silentRootIsReplacedAsSoonAsTwoNeighborsHaveReplacedIt() {
    TestMember successor = findOtherLaptop();
    Beacon beacon = createBeacon(successor, successor.getCredential());
    network.frameFilter =
        (sender, frame) ->
            !(frame instanceof Heartbeat heartbeat) || heartbeat.beacons().contains(beacon);
    network.runFor(3000);
    List<TestMember> neighbors =
        contact.neighbors.stream()
            .map(link -> network.findMember(link.getDescriptor().id()))
            .toList();

    sendBeacon(neighbors.get(0), beacon);
    network.runFor(TestNetwork.DELAY_MILLIS);
    assertThat(contact.membership.getRoot(ALPHA)).isEqualTo(root.id);
    sendBeacon(neighbors.get(1), beacon);
    network.runFor(TestNetwork.DELAY_MILLIS);

    assertThat(contact.membership.getRoot(ALPHA)).isEqualTo(successor.id);
  }

  @Test
  void candidacyInTheNameOfADeadRootIsRejected() {
    // Only a candidacy that would win is verified, and a root need not outrank its successor.
    TestMember successor = root;
    do {
      root = successor;
      root.isRunning = false;
      network.runFor(20_000);
      successor = findCommonRoot();
    } while (computeRank(successor) < computeRank(root));

    sendBeacon(phone, createBeacon(phone, root.getCredential()));
    network.runFor(100);

    assertThat(findCommonRoot()).isEqualTo(successor);
    assertThat(network.sumCounter("peers_rejected")).isPositive();
  }
}
