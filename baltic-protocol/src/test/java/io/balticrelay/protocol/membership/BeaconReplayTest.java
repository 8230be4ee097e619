package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A faulty member records the beacons of both directories, and drops all searches. Their roots
 * stop, and the other members restart.
 */
class BeaconReplayTest {
  private static final int CREW_COUNT = 20;

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP);
  private final List<TestMember> members = network.addMembers(200, CONE, LAPTOP);
  private final TestMember recorder = members.remove(0);
  private final List<Heartbeat> recording = new ArrayList<>();

  @BeforeEach
  void recordBeaconsAndStopTheirRoots() {
    Map<Long, RootCertificate> certificatesByAnchor = new HashMap<>();
    Map<ChannelId, Beacon> latestBeacons = new HashMap<>();
    network.frameFilter =
        (sender, frame) -> {
          if (sender.equals(recorder) && frame instanceof Heartbeat heartbeat) {
            for (Beacon beacon : heartbeat.beacons()) {
              RootCertificate certificate =
                  certificatesByAnchor.computeIfAbsent(
                      beacon.anchor(), anchor -> beacon.certificate());
              latestBeacons.put(
                  beacon.scope(),
                  new Beacon(
                      beacon.scope(),
                      beacon.anchor(),
                      beacon.counter(),
                      beacon.token(),
                      1,
                      true,
                      certificate));
            }
          }
          return true;
        };
    network.runFor(30_000);
    while (recording.size() < 40) {
      network.runFor(1000);
      recording.add(
          new Heartbeat(
              Heartbeat.Kind.UNSOLICITED,
              0,
              false,
              Scopes.DIRECTORIES.stream().map(latestBeacons::get).toList(),
              0));
    }
    network.frameFilter =
        (sender, frame) ->
            !sender.equals(recorder) || !(frame instanceof Search || frame instanceof SearchReply);
    for (ChannelId scope : Scopes.DIRECTORIES) {
      TestMember root = network.findMember(recorder.membership.getRoot(scope));
      root.isRunning = false;
      members.remove(root);
    }
    network.runFor(20_000);
    contact.start();
    members.forEach(TestMember::start);
    network.runFor(40_000);
    contact.isRunning = false;
    network.runFor(20_000);
  }

  @Test
  void crewsMeetWithin30SecondsWithoutAReplay() {
    assertThat(countSplitCrews(false)).isZero();
  }

  @Test
  void crewsMeetWithin30SecondsWhileAMemberReplaysTheBeacons() {
    assertThat(countSplitCrews(true)).as("crews whose two followers have no link").isZero();
  }

  @Test
  void crewsMeetWithin30SecondsAlthoughNoMemberKnewTheReplayedRoots() {
    contact.start();
    members.forEach(TestMember::start);
    recorder.start();
    network.runFor(40_000);
    contact.isRunning = false;
    network.runFor(20_000);

    assertThat(countSplitCrews(true)).as("crews whose two followers have no link").isZero();
  }

  /** Forms crews of two, and returns how many have no link 30 s later. */
  private long countSplitCrews(boolean isReplayed) {
    List<List<TestMember>> crews = new ArrayList<>();
    for (int index = 0; isReplayed && index < recording.size(); index++) {
      Heartbeat heartbeat = recording.get(index);
      network.schedule(
          1000L * index,
          () -> recorder.neighbors.forEach(neighbor -> neighbor.sendFrame(heartbeat)));
    }
    network.runFor(10_000);
    for (int index = 0; index < CREW_COUNT; index++) {
      List<ChannelId> channels = List.of(ChannelId.fromName("crew" + index));
      crews.add(List.of(members.get(index), members.get(100 + index)));
      crews.get(index).forEach(member -> member.membership.setCarriedChannels(channels));
    }
    network.runFor(30_000);
    return crews.stream().filter(crew -> TestNetwork.countComponents(crew) > 1).count();
  }
}
