package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An overloaded root is slow and loses searches, but is not a replay. */
class RootMonitorTest {
  @ParameterizedTest
  @CsvSource({"0, 100", "3000, 80", "10000, 50"})
  void keepsARootWhoseRepliesAreLateOrLost(int delayMillis, int lossPercent) {
    TestNetwork network = new TestNetwork(1);
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    List<TestMember> members = network.addMembers(300, CONE, LAPTOP);
    network.runFor(40_000);
    contact.isRunning = false;
    for (int index = 0; index < members.size(); index++) {
      members.get(index).membership.setCarriedChannels(List.of(ChannelId.fromName("c" + index)));
    }
    network.runFor(20_000);
    Set<MemberId> rejectingMembers = new HashSet<>();
    Set<Frame> delayedReplies = Collections.newSetFromMap(new IdentityHashMap<>());
    network.frameFilter =
        (sender, frame) -> {
          if (frame instanceof Heartbeat heartbeat
              && heartbeat.beacons().stream().anyMatch(Beacon::hasRejectedRoot)) {
            rejectingMembers.add(sender.id);
          }
          if (!(frame instanceof SearchReply reply)
              || delayedReplies.remove(reply)
              || !sender.membership.getRoot(reply.directory()).equals(sender.id)
              || reply.path().indexOf(sender.id) != reply.path().size() - 1) {
            return true;
          }
          if (network.random.nextInt(100) >= lossPercent) {
            delayedReplies.add(reply);
            TestMember receiver = network.findMember(reply.path().get(reply.path().size() - 2));
            network.schedule(delayMillis, () -> sender.transport.injectFrame(receiver, reply));
          }
          return false;
        };

    network.runFor(90_000);

    assertThat(rejectingMembers.size()).as("members that have rejected a root").isZero();
  }
}
