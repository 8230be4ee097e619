package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The membership's traffic follows what has changed, and what the receiver shares. */
class IdleCostTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP, "c0");
  private final List<TestMember> laptops = network.addMembers(5, CONE, LAPTOP, "c0");
  private final TestMember phone = network.addMember(CONE, PHONE, "c0");
  private long byteCount;

  @BeforeEach
  void linkMembers() {
    network.runFor(60_000);
  }

  private static List<ChannelId> listChannels(int channelCount) {
    return IntStream.range(0, channelCount)
        .mapToObj(index -> ChannelId.fromName("c" + index))
        .toList();
  }

  private void countBytesOtherThanHeartbeats() {
    network.frameFilter =
        (sender, frame) -> {
          byteCount += frame instanceof Heartbeat ? 0 : FrameCodec.getEncodedSize(frame);
          return true;
        };
  }

  private static PeerDescriptor findDescriptor(TestMember observer, TestMember member) {
    return observer.neighbors.stream()
        .map(neighbor -> neighbor.getDescriptor())
        .filter(descriptor -> descriptor.id().equals(member.id))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void phoneLearnsOfALaptopsChannelsOnlyWhatItSharesUnlessItHasArchives() {
    TestMember laptop =
        laptops.stream()
            .filter(each -> phone.getPeers().contains(each.id))
            .findFirst()
            .orElseThrow();
    laptop.membership.setCarriedChannels(listChannels(200));
    network.runFor(1_000);
    assertThat(findDescriptor(phone, laptop).channels()).isEqualTo(listChannels(1));

    phone.membership.setCarriedChannels(listChannels(3));
    network.runFor(1_000);
    assertThat(findDescriptor(phone, laptop).channels()).hasSameElementsAs(listChannels(3));

    phone.membership.setArchivedChannels(List.of(ChannelId.fromName("c100")));
    network.runFor(1_000);
    assertThat(findDescriptor(phone, laptop).channels()).hasSize(200);
  }

  @Test
  void furtherChannelCostsLessThanOneListOfChannels() {
    TestMember laptop = laptops.get(0);
    laptop.membership.setCarriedChannels(listChannels(500));
    network.runFor(60_000);
    network.frameFilter =
        (sender, frame) -> {
          boolean isCounted = frame instanceof Hello || frame instanceof ViewUpdate;
          byteCount += isCounted ? FrameCodec.getEncodedSize(frame) : 0;
          return true;
        };

    laptop.membership.setCarriedChannels(listChannels(501));
    network.runFor(5_000);

    assertThat(byteCount).isLessThan(500 * Long.BYTES);
    assertThat(findDescriptor(laptops.get(1), laptop).channels())
        .hasSameElementsAs(listChannels(501));
  }

  @Test
  void seriesOfRevocationsCrossesEachLinkAtMostOnceInEachDirection() {
    countBytesOtherThanHeartbeats();
    List<MemberId> revoked = new Random(3).longs(2_000).mapToObj(MemberId::new).toList();
    for (MemberId member : revoked) {
      contact.membership.applyRevocation(new Revocation(member, TestMember.AUTHORITY_SIGNATURE));
      network.runFor(10);
    }
    network.runFor(3_000);

    assertThat(network.members)
        .allMatch(member -> revoked.stream().allMatch(member.membership::isRevoked));
    int endCount = network.members.stream().mapToInt(member -> member.neighbors.size()).sum();
    assertThat(byteCount).isLessThan((long) endCount * revoked.size() * Revocation.ENCODED_BYTES);
  }

  @Test
  void laptopsAnswerARestingPhoneInItsOwnPhase() {
    network.runFor(240_000);
    TreeSet<Long> ownMillis = new TreeSet<>();
    List<Long> peerMillis = new ArrayList<>();
    network.frameFilter =
        (sender, frame) -> {
          if (sender.equals(phone)) {
            ownMillis.add(network.getTimeMillis());
          } else if (frame instanceof Heartbeat heartbeat
              && heartbeat.requestedIntervalMillis() > FailureDetector.MIN_INTERVAL_MILLIS) {
            peerMillis.add(network.getTimeMillis());
          }
          return true;
        };

    network.runFor(180_000);

    assertThat(ownMillis).as("90 at the shortest interval").hasSizeLessThan(45);
    assertThat(peerMillis)
        .isNotEmpty()
        .allMatch(millis -> !ownMillis.subSet(millis - 100, millis + 1).isEmpty());
  }
}
