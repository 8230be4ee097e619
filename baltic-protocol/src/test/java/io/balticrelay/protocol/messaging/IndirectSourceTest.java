package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.reconciliation.SetStep;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AntiEntropySchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers reach the only holder through a neighbor, whose link to it is slow. */
class IndirectSourceTest {
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("other");
  private static final int MESSAGE_COUNT = 6;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice neighbor = fleet.addFollower(DeviceClass.PHONE);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void followersWaitWhileTheHoldersComparisonProgresses(int followerCount) {
    linkToHolder();
    sendStepsAndAdvanceTime(1);
    List<FakeDevice> followers = addChain(followerCount);

    for (int second = 1; second <= 90; second++) {
      sendStepsAndAdvanceTime(1);
      assertThat(followers).as("after %d s", second).noneMatch(this::isCaughtUp);
    }

    holder.findLink(neighbor).filter = frame -> frame;
    fleet.advanceTime(120_000);
    assertThat(followers)
        .allMatch(this::isCaughtUp)
        .allMatch(follower -> follower.getLog().getMessageCount() == MESSAGE_COUNT);
  }

  @Test
  void earlierClaimsEndBeforeTheHolderHasBeenInReachFor30Seconds() {
    FakeDevice follower = addChain(1).get(0);
    fleet.advanceTime(20_000);
    assertThat(List.of(neighbor, follower)).allMatch(this::isCaughtUp);

    linkToHolder();
    sendStepsAndAdvanceTime(29);

    for (int second = 30; second <= 90; second++) {
      assertThat(List.of(neighbor, follower)).as("after %d s", second).noneMatch(this::isCaughtUp);
      sendStepsAndAdvanceTime(1);
    }
  }

  @Test
  void followersWaitWhileAnotherChannelsBacklogDelaysTheComparison() {
    holder.service.followChannel(OTHER_CHANNEL);
    neighbor.service.followChannel(OTHER_CHANNEL);
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(MESSAGE_COUNT, 100));
    fleet.createFeed(200, 20_000).forEach(holder.store.openLog(OTHER_CHANNEL)::appendRange);
    fleet.linkDevices(neighbor, holder);
    holder.findLink(neighbor).bulkBytesPerMilli = 30;
    holder.findLink(neighbor).filter =
        frame ->
            frame instanceof ChannelFrame other
                    && other.channel().equals(CHANNEL)
                    && !(frame instanceof StatusFrame)
                ? null
                : frame;
    fleet.advanceTime(1_000);
    FakeDevice follower = addChain(1).get(0);
    fleet.advanceTime(28_000);

    for (int second = 30; second <= 90; second++) {
      fleet.advanceTime(1_000);
      assertThat(List.of(neighbor, follower)).as("after %d s", second).noneMatch(this::isCaughtUp);
    }
  }

  @Test
  void followerWaitsWhileACurrentHoldersBacklogArrivesSlowly() {
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(400, 20_000));
    fleet.linkDevices(holder, fleet.addDevice(DeviceClass.PHONE));
    fleet.advanceTime(20_000);
    assertThat(isCaughtUp(holder)).isTrue();
    fleet.linkDevices(neighbor, holder);
    holder.findLink(neighbor).bulkBytesPerMilli = 3;
    FakeDevice follower = addChain(1).get(0);
    fleet.advanceTime(29_000);

    for (int second = 30; second <= 120; second++) {
      fleet.advanceTime(1_000);
      assertThat(List.of(neighbor, follower)).as("after %d s", second).noneMatch(this::isCaughtUp);
    }
  }

  @Test
  void followerWaitsWhenTheOffersOfABusyHolderExpireSoonAfterAnotherFetch() {
    assertFollowerWaitsAfterEarlyExpiry(200);
  }

  @Test
  void followerWaitsWhenTheOffersOfAFewMessagesExpireSoonAfterAnotherFetch() {
    assertFollowerWaitsAfterEarlyExpiry(MESSAGE_COUNT);
  }

  private void assertFollowerWaitsAfterEarlyExpiry(int messageCount) {
    holder.service.followChannel(OTHER_CHANNEL);
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(messageCount, 100));
    fleet.createFeed(1, 100).forEach(holder.store.openLog(OTHER_CHANNEL)::appendRange);
    fleet.linkDevices(holder, fleet.addDevice(DeviceClass.PHONE));
    fleet.advanceTime(20_000);
    neighbor.service.followChannel(OTHER_CHANNEL);
    fleet.linkDevices(neighbor, holder);
    holder.findLink(neighbor).filter =
        frame ->
            frame instanceof ResponseFrame
                    || (frame instanceof SetStepFrame.Heads heads
                        && heads.channel().equals(OTHER_CHANNEL)
                        && heads.step().endsTurn())
                ? null
                : frame;
    FakeDevice follower = addChain(1).get(0);
    sendStepsAndAdvanceTime(8);
    FakeDevice partialHolder = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(partialHolder), fleet.createFeed(1, 100));
    fleet.linkDevices(neighbor, partialHolder);

    for (int second = 9; second <= 60; second++) {
      sendStepsAndAdvanceTime(1);
      assertThat(isCaughtUp(follower)).as("after %d s", second).isFalse();
    }
  }

  @Test
  void holderDoesNotWaitForItself() {
    linkToHolder();

    sendStepsAndAdvanceTime(20);

    for (int second = 21; second <= 60; second++) {
      assertThat(isCaughtUp(holder)).as("after %d s", second).isTrue();
      sendStepsAndAdvanceTime(1);
    }
  }

  @Test
  void followersDoNotWaitForEachOtherOnceTheHolderHasLeft() {
    linkToHolder();
    List<FakeDevice> followers = addChain(3);
    fleet.linkDevices(neighbor, followers.get(2));
    sendStepsAndAdvanceTime(30);

    holder.disconnect();
    fleet.advanceTime(25_000);

    assertThat(followers).allMatch(this::isCaughtUp);
  }

  @Test
  void reportsWithoutABacklogExpire() {
    FakeDevice follower = addChain(1).get(0);
    neighbor.findLink(follower).filter =
        frame -> frame instanceof StatusFrame ? createFalseReport() : frame;
    neighbor.findLink(follower).sendFrame(createFalseReport());

    fleet.advanceTime(170_000);
    assertThat(isCaughtUp(follower)).isFalse();
    fleet.advanceTime(30_000);
    assertThat(isCaughtUp(follower)).isTrue();
  }

  static StatusFrame createFalseReport() {
    AntiEntropySchema.Status fields =
        AntiEntropySchema.Status.newBuilder()
            .setSourceDistance(1)
            .setSourceMessageCount(MESSAGE_COUNT)
            .build();
    return WireReader.decodeValue(
        ByteBuffer.wrap(WireWriter.encodeValue(writer -> writer.writeProto(fields))),
        reader -> StatusFrame.readFrom(CHANNEL, reader));
  }

  private boolean isCaughtUp(FakeDevice device) {
    return device.getStatus().isCaughtUp();
  }

  private List<FakeDevice> addChain(int followerCount) {
    List<FakeDevice> followers = new ArrayList<>();
    for (FakeDevice last = neighbor; followers.size() < followerCount; ) {
      FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
      fleet.linkDevices(follower, last);
      followers.add(follower);
      last = follower;
    }
    return followers;
  }

  private void linkToHolder() {
    holder.service.followChannel(OTHER_CHANNEL);
    neighbor.service.followChannel(OTHER_CHANNEL);
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(MESSAGE_COUNT, 100));
    fleet.createFeed(1, 100).forEach(holder.store.openLog(OTHER_CHANNEL)::appendRange);
    fleet.linkDevices(neighbor, holder);
    holder.findLink(neighbor).filter =
        frame ->
            frame instanceof ResponseFrame
                    || (frame instanceof SetStepFrame.Heads heads && heads.step().endsTurn())
                ? null
                : frame;
  }

  private void sendStepsAndAdvanceTime(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      FeedPosition head = new FeedPosition(new MemberId(fleet.random.nextLong()), 1, 1, 1);
      SetStep<FeedPosition> step = new SetStep<>(0, false, null, false, List.of(), List.of(head));
      holder.findLink(neighbor).sendFrame(new SetStepFrame.Heads(OTHER_CHANNEL, step));
      fleet.advanceTime(1_000);
    }
  }
}
