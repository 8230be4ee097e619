package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fetching after the log has changed without an append. */
class LogRepairTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(5);
  private final FakeDevice author = laptops.get(0);
  private final FakeDevice follower = laptops.get(4);

  @Test
  void repairsPausedChannelAndFetchesNothingElse() {
    postMessages(author, 3);
    follower.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    follower.disconnect();
    postMessages(laptops.get(1), 3);
    fleet.linkToAll(follower, laptops);
    fleet.advanceTime(10_000);

    follower.getLog().truncateRanges(1);
    follower.getLog().damagedFeedLengths.put(author.id, 3L);
    follower.store.damageListener.accept(CHANNEL);
    fleet.advanceTime(10_000);

    assertThat(follower.getLog().getHeads()).isEqualTo(author.getLog().getHeads(author.id));
  }

  @Test
  void appendsPostThatWasBufferedWhileItsPredecessorsCountedAsLost() {
    follower.disconnect();
    fleet.linkDevices(follower, author);
    fleet.advanceTime(10_000);
    postMessages(author, 3);
    List<VerifiedRange> ranges = List.copyOf(follower.getLog().ranges);
    follower.getLog().truncateRanges(1);
    author.postMessage();
    for (int millis = 0; millis < 100 && follower.getStatus().missingCount() == 0; millis++) {
      fleet.advanceTime(1);
    }
    assertThat(follower.getStatus().missingCount()).isPositive();
    assertThat(follower.getLog().getMessageCount()).isEqualTo(1);

    ranges.forEach(follower.getLog()::appendRange);
    follower.store.damageListener.accept(CHANNEL);
    fleet.advanceTime(2_000);

    assertThat(follower.getLog().getMessageCount()).isEqualTo(4);
  }

  private void postMessages(FakeDevice device, int count) {
    for (int index = 0; index < count; index++) {
      device.postMessage();
      fleet.advanceTime(5_000);
    }
  }
}
