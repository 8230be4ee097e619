package io.balticrelay.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import org.junit.jupiter.api.Test;

/** Leases and leader timeouts, with ticks that the test runs itself. */
class FailureDetectionTest {
  private static final Beacon LEADER = new Beacon(Scopes.MEMBERSHIP, new MemberId(1), 1, 10);
  private static final Beacon SUCCESSOR = new Beacon(Scopes.MEMBERSHIP, new MemberId(2), 2, 10);

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember member = network.addMember(NatType.CONE, DeviceClass.PHONE);
  private final LocalMember self = new LocalMember(member.ports, DeviceClass.PHONE);
  private final SessionTable sessions = new SessionTable(self, session -> {});

  @Test
  void leaderThatAdvancesIsKeptWhenANeighborNamesAWorseOne() {
    LeaderElection election = new LeaderElection(self, sessions, scope -> {});
    election.onBeacon(LEADER);
    network.runFor(SessionTable.HEARTBEAT_MILLIS);

    election.onBeacon(SUCCESSOR);

    assertThat(election.getLeader(Scopes.MEMBERSHIP)).isEqualTo(LEADER.leader());
  }

  @Test
  void silentLeaderIsReplacedAsSoonAsANeighborHasReplacedIt() {
    LeaderElection election = new LeaderElection(self, sessions, scope -> {});
    election.onBeacon(LEADER);
    network.runFor(3000);

    election.onBeacon(SUCCESSOR);
    election.onBeacon(LEADER);

    assertThat(election.getLeader(Scopes.MEMBERSHIP)).isEqualTo(SUCCESSOR.leader());
  }

  @Test
  void peersThatResumeTogetherIndicateCongestion() {
    assertThat(resumeAfterSilence(12, /* tickDueMillis= */ 4500).isCongested()).isTrue();
  }

  @Test
  void fewerThanTwelvePeersThatResumeIndicateNoCongestion() {
    assertThat(resumeAfterSilence(11, /* tickDueMillis= */ 4500).isCongested()).isFalse();
  }

  @Test
  void framesThatWaitedForAStalledProcessIndicateNoCongestion() {
    assertThat(resumeAfterSilence(20, /* tickDueMillis= */ 500).isCongested()).isFalse();
  }

  /** Opens sessions at time 0, and receives a frame on each at 4,000 ms. */
  private SessionTable resumeAfterSilence(int sessionCount, long tickDueMillis) {
    for (int index = 0; index < sessionCount; index++) {
      sessions.openSession(
          new SilentConnection(new MemberId(index)), Session.Role.LINK, true, true);
    }
    sessions.setTickDueMillis(tickDueMillis);
    network.runFor(4000);
    sessions.getAll().forEach(sessions::renewLease);
    return sessions;
  }
}
