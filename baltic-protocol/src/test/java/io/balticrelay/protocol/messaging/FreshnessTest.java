package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which fetched messages are pushed on, in the chain author, forwarder, relay, leaf. */
class FreshnessTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice forwarder = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice relay = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice leaf = fleet.addFollower(DeviceClass.PHONE);

  @BeforeEach
  void linkChain() {
    fleet.linkDevices(author, forwarder);
    fleet.linkDevices(forwarder, relay);
    fleet.linkDevices(relay, leaf);
    fleet.advanceTime(4_000);
  }

  private void postMessages(int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      author.postMessage();
    }
  }

  private static int countPushedMessages(FakeDevice sender, FakeDevice receiver) {
    return sender.findLink(receiver).getSentFrames(GossipFrame.class).stream()
        .mapToInt(GossipFrame::getPayloadCount)
        .sum();
  }

  @ParameterizedTest
  @CsvSource({"3,0", "500,0", "500,-400", "500,400"})
  void pushesARepairOfAnySizeUnderAnyWallClock(int messageCount, long clockOffsetDays) {
    author.wallClockOffsetMillis = clockOffsetDays * 86_400_000;
    fleet.advanceTime(4_000);
    author.findLink(forwarder).queuedLiveBytes = 100_000;

    postMessages(messageCount);
    fleet.advanceTime(4_000);

    assertThat(countPushedMessages(author, forwarder)).isZero();
    assertThat(countPushedMessages(forwarder, relay)).isEqualTo(messageCount);
    assertThat(leaf.getLog().getMessageCount()).isEqualTo(messageCount);
  }

  @Test
  void pushesNoBacklogOfANewLinkAtAnyHop() {
    author.disconnect();
    FakeFleet.storeRanges(List.of(author), fleet.createFeed(30, 100));
    FakeFleet.storeRanges(List.of(author), fleet.createFeed(3_000, 1_000));

    fleet.linkDevices(author, forwarder);
    fleet.advanceTime(10_000);

    assertThat(leaf.getLog().getMessageCount()).isEqualTo(3_030);
    assertThat(countPushedMessages(forwarder, relay)).isZero();
    assertThat(countPushedMessages(relay, leaf)).isZero();
  }

  @Test
  void liveMessageDoesNotMakeTheBacklogOfItsFeedFresh() {
    author.disconnect();
    FakeFleet.storeRanges(
        List.of(author), fleet.extendFeed(author.authenticator, null, 3_000, 1_000));
    fleet.linkDevices(author, forwarder);

    for (int index = 0; index < 30; index++) {
      fleet.advanceTime(200);
      postMessages(1);
    }
    fleet.advanceTime(5_000);

    assertThat(leaf.getLog().getMessageCount()).isEqualTo(3_030);
    assertThat(countPushedMessages(forwarder, relay)).isBetween(20, 30);
    assertThat(countPushedMessages(relay, leaf)).isBetween(20, 30);
  }

  @Test
  void onlyAnnouncesAMessageThatWasMissingForLong() {
    FakeLink link = author.findLink(forwarder);
    link.filter =
        frame -> frame instanceof GossipFrame || frame instanceof ResponseFrame ? null : frame;
    link.queuedLiveBytes = 100_000;
    postMessages(1);
    fleet.advanceTime(8_000);

    link.filter = frame -> frame;
    fleet.advanceTime(40_000);

    assertThat(leaf.getLog().getMessageCount()).isOne();
    assertThat(countPushedMessages(forwarder, relay)).isZero();
  }
}
