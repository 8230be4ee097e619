package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One phone's sync state under random events, beside holders, an empty and a faulty peer. */
class SyncStateInvariantTest {
  private static final int STEP_MILLIS = 20;

  private FakeFleet fleet;
  private Random random;
  private List<FakeDevice> holders;
  private FakeDevice phone;
  private FakeDevice emptyPeer;
  private FakeDevice faultyPeer;

  /** The heads that the holders had when the phone last linked to one after losing all peers. */
  private List<FeedPosition> requiredHeads = List.of();

  private SyncState publishedState;

  static LongStream createSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void isCurrentOnlyWithItsBarrierAndSoonAfterIt(long seed) {
    fleet = new FakeFleet(seed);
    random = new Random(seed * 7919);
    holders = fleet.addMesh(4);
    phone = fleet.addFollower(DeviceClass.PHONE);
    emptyPeer = addPausedFollower();
    faultyPeer = addPausedFollower();
    fleet.linkDevices(emptyPeer, faultyPeer);

    for (int eventIndex = 0; eventIndex < 25; eventIndex++) {
      applyRandomEvent();
      runUnderLoad(random.nextInt(3_000));
    }
    phone.service.setPriority(CHANNEL, FetchPriority.NORMAL);
    phone.disconnect();
    linkToHolder(2_500);

    for (int millis = 0; !phone.getStatus().isCaughtUp(); millis += STEP_MILLIS) {
      assertThat(millis).as("time until current, under load").isLessThan(10_000);
      runUnderLoad(STEP_MILLIS);
    }
  }

  private FakeDevice addPausedFollower() {
    FakeDevice device = fleet.addFollower(DeviceClass.LAPTOP);
    device.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    return device;
  }

  private void applyRandomEvent() {
    switch (random.nextInt(7)) {
      case 0 -> {
        phone.disconnect();
        FakeFleet.storeRanges(holders, fleet.createFeed(1 + random.nextInt(300), 1_000));
        linkToHolder(20 + random.nextInt(500));
      }
      case 1 -> {
        phone.restartProcess();
        phone.service.followChannel(CHANNEL);
        assertThat(phone.getStatus().isCaughtUp()).isFalse();
        linkToHolder(20 + random.nextInt(500));
      }
      case 2 -> {
        phone.resumeCount++;
        assertThat(phone.getStatus().isCaughtUp()).isFalse();
        phone.service.onResumed();
      }
      case 3 -> fleet.linkDevices(phone, emptyPeer);
      case 4 -> announceFalseHead();
      case 5 -> fleet.linkDevices(phone, holders.get(random.nextInt(holders.size())));
      default ->
          phone.service.setPriority(
              CHANNEL, List.of(FetchPriority.values()).get(random.nextInt(3)));
    }
  }

  private void linkToHolder(int bulkBytesPerMilli) {
    FakeDevice holder = holders.get(random.nextInt(holders.size()));
    requiredHeads = holder.getLog().getHeads();
    fleet.linkDevices(phone, holder);
    holder.findLink(phone).bulkBytesPerMilli = bulkBytesPerMilli;
    publishedState = SyncState.UNKNOWN;
  }

  private void announceFalseHead() {
    fleet.linkDevices(phone, faultyPeer);
    FakeLink link = faultyPeer.findLink(phone);
    link.filter = frame -> frame instanceof ResponseFrame ? null : frame;
    FeedPosition head = new FeedPosition(new MemberId(random.nextLong()), 1_000, 1, 1);
    link.sendFrame(new IHaveFrame(CHANNEL, List.of(head), 0));
  }

  private void runUnderLoad(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
      if (random.nextInt(4) == 0) {
        holders.get(random.nextInt(holders.size())).postMessage();
      }
      fleet.advanceTime(STEP_MILLIS);
      checkInvariants();
    }
  }

  private void checkInvariants() {
    SyncState state = phone.getStatus().syncState();
    boolean hasRequiredHeads = requiredHeads.stream().allMatch(phone.getLog()::contains);
    if (state == SyncState.CURRENT && !requiredHeads.isEmpty()) {
      assertThat(hasRequiredHeads).as("current without the heads of its first holder").isTrue();
    }
    if (state == SyncState.CURRENT) {
      assertThat(phone.getStatus().missingCount()).isLessThanOrEqualTo(128);
    }
    if (state == SyncState.BEHIND) {
      assertThat(holders)
          .as("behind without a real message to fetch")
          .anyMatch(holder -> holder.getLog().getMessageCount() > phone.getLog().getMessageCount());
    }
    if (!phone.links.isEmpty()) {
      List<?> frames = phone.links.get(0).sentFrames;
      for (Object frame : frames) {
        publishedState = frame instanceof StatusFrame status ? status.state() : publishedState;
      }
      frames.clear();
      assertThat(publishedState).as("the state that peers see").isEqualTo(state);
    }
  }
}
