package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Channels whose members notice the loss of the root without its counters. */
class CoveredChannelTest {
  private final TestNetwork network = new TestNetwork(1);
  private final List<TestMember> carriers = new ArrayList<>();
  private final List<Beacon> beacons = new ArrayList<>();
  private String[] channels;

  private void startCarriers(int channelCount) {
    channels =
        IntStream.range(0, channelCount).mapToObj(index -> "c" + index).toArray(String[]::new);
    network.addMember(PUBLIC, LAPTOP);
    carriers.addAll(network.addMembers(3, CONE, LAPTOP, channels));
    carriers.addAll(network.addMembers(2, CONE, PHONE, channels));
    network.runFor(60_000);
    network.frameFilter =
        (sender, frame) -> {
          if (frame instanceof Heartbeat heartbeat) {
            heartbeat.beacons().stream()
                .filter(beacon -> !Scopes.isDirectory(beacon.scope()))
                .forEach(beacons::add);
          }
          return true;
        };
  }

  private void assertCommonRunningRoots() {
    for (String name : channels) {
      List<MemberId> roots =
          carriers.stream()
              .filter(member -> member.isRunning)
              .map(member -> member.membership.getRoot(ChannelId.fromName(name)))
              .distinct()
              .toList();
      assertThat(roots).hasSize(1).allMatch(root -> network.findMember(root).isRunning);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void idleChannelsAddNothingToHeartbeats(int channelCount) {
    startCarriers(channelCount);

    network.runFor(3L * HashChain.LENGTH * 1000);

    assertThat(beacons.size()).isZero();
    assertCommonRunningRoots();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void deadRootsAreReplacedWithin20Seconds(int channelCount) {
    startCarriers(channelCount);
    for (TestMember laptop : carriers.subList(0, 2)) {
      laptop.isRunning = false;

      network.runFor(20_000);

      assertCommonRunningRoots();
      network.runFor(40_000);
    }
  }

  @Test
  void joinerSignsNoCandidacyAndGetsEachCertificateAtMostOncePerLink() {
    startCarriers(100);
    TestMember joiner = network.addMember(CONE, PHONE, channels);
    carriers.add(joiner);

    network.runFor(20_000);

    assertCommonRunningRoots();
    assertThat(beacons.stream().filter(beacon -> beacon.certificate() != null).count())
        .isBetween(100L, 100L * joiner.neighbors.size());
    assertThat(joiner.getCounter("root_changes")).isLessThan(110);
  }
}
