package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Discovery through the directories, among 200 laptops. */
class PartitionRepairTest {
  private static final ChannelId RARE = ChannelId.fromName("rare");

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP);
  private final List<TestMember> members = network.addMembers(200, CONE, LAPTOP);

  @BeforeEach
  void stopContact() {
    network.runFor(40_000);
    contact.isRunning = false;
    network.runFor(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void crewsMeetAlthoughOneDirectoryDropsEverySearch(int directoryIndex) {
    TestMember faulty =
        network.findMember(
            members.get(0).membership.getRoot(Scopes.DIRECTORIES.get(directoryIndex)));
    network.frameFilter =
        (sender, frame) ->
            !sender.equals(faulty) || !(frame instanceof Search || frame instanceof SearchReply);
    members.remove(faulty);
    List<List<TestMember>> crews = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      List<ChannelId> channels = List.of(ChannelId.fromName("crew" + index));
      crews.add(List.of(members.get(index), members.get(100 + index)));
      crews.get(index).forEach(member -> member.membership.setCarriedChannels(channels));
    }
    members.get(50).membership.setCarriedChannels(List.of(RARE));

    network.runFor(25_000);

    assertThat(crews).allMatch(crew -> TestNetwork.countComponents(crew) == 1);
    assertThat(members.get(50).membership.isSettled(RARE)).isTrue();
  }

  @Test
  void twoNewFollowersThatMeetAreNotSettledBeforeTheyReachTheOthers() {
    TestMember first = members.get(0);
    TestMember second = network.findMember(first.neighbors.get(0).getDescriptor().id());
    TestMember holder =
        members.stream()
            .filter(
                member ->
                    Collections.disjoint(member.getPeers(), first.getPeers())
                        && Collections.disjoint(member.getPeers(), second.getPeers()))
            .findFirst()
            .orElseThrow();
    holder.membership.setCarriedChannels(List.of(RARE));
    network.runFor(2000);
    assertThat(holder.membership.isSettled(RARE)).isTrue();

    first.membership.setCarriedChannels(List.of(RARE));
    second.membership.setCarriedChannels(List.of(RARE));
    network.runUntil(
        () -> first.membership.isSettled(RARE) || second.membership.isSettled(RARE), 5000);

    assertThat(TestNetwork.countComponents(List.of(first, second, holder))).isOne();
  }

  @Test
  void followerVisitsAnArchiveBeforeItIsSettledAndAgainOnlyAfterARestart() {
    List<ChannelId> channels =
        IntStream.range(0, 2000).mapToObj(index -> ChannelId.fromName("c" + index)).toList();
    List<ChannelId> followed = channels.subList(0, 100);
    TestMember follower = members.get(0);
    TestMember archiver =
        members.stream()
            .skip(1)
            .filter(member -> !follower.getPeers().contains(member.id))
            .findFirst()
            .orElseThrow();
    archiver.membership.setArchivedChannels(channels);
    network.runFor(40_000);
    follower.events.clear();

    follower.membership.setCarriedChannels(followed);
    network.runUntil(() -> followed.stream().anyMatch(follower.membership::isSettled), 5000);
    assertThat(follower.events).contains("frame " + archiver.id);
    network.runFor(90_000);
    assertThat(followed).allMatch(follower.membership::isSettled);
    assertThat(follower.events).containsOnlyOnce("up " + archiver.id);

    contact.start();
    archiver.start();
    archiver.membership.setArchivedChannels(channels);
    network.runUntil(() -> archiver.getPeers().contains(follower.id), 25_000);
  }

  @Test
  void searchGetsAroundANeighborThatAttractsAndDropsIt() {
    TestMember follower = members.get(0);
    TestMember holder = members.get(100);
    TestMember faulty = network.findMember(follower.neighbors.get(0).getDescriptor().id());
    // The faulty neighbor claims the shortest route to both directories.
    network.frameFilter =
        (sender, frame) -> {
          if (sender.equals(faulty)
              && frame instanceof Heartbeat heartbeat
              && heartbeat.beacons().stream().anyMatch(beacon -> beacon.distance() > 0)) {
            List<Beacon> beacons =
                heartbeat.beacons().stream()
                    .map(
                        beacon ->
                            new Beacon(
                                beacon.scope(),
                                beacon.anchor(),
                                beacon.counter(),
                                beacon.token(),
                                0,
                                true,
                                beacon.certificate()))
                    .toList();
            network.schedule(
                0,
                () ->
                    faulty.transport.injectFrame(
                        follower, new Heartbeat(Heartbeat.Kind.UNSOLICITED, 0, false, beacons, 0)));
          }
          return !sender.equals(faulty)
              || !(frame instanceof Search || frame instanceof SearchReply);
        };
    holder.membership.setArchivedChannels(List.of(RARE));
    network.runFor(3000);
    assertThat(follower.getPeers()).doesNotContain(holder.id);

    follower.membership.setCarriedChannels(List.of(RARE));

    network.runUntil(() -> follower.getPeers().contains(holder.id), 20_000);
  }
}
