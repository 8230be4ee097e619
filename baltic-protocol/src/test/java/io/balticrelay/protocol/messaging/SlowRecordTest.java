package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An author whose syncs take seconds, and whose third acknowledgement is relayed. */
class SlowRecordTest {
  private static final int SYNC_MILLIS = 5_000;

  private FakeFleet fleet;
  private FakeDevice author;
  private FakeDevice thirdHolder;

  private long postMessage() {
    fleet = new FakeFleet(1);
    List<FakeDevice> laptops = fleet.addMesh(3);
    thirdHolder = laptops.get(2);
    author = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(author, laptops.subList(0, 2));
    fleet.advanceTime(2_000);
    author.store.syncMillis = SYNC_MILLIS;
    return author.postMessage();
  }

  @Test
  void holderThatLeavesDuringTheSyncDoesNotCount() {
    int unsavedCount = 0;
    for (int delayMillis = 0; delayMillis < 6 * SYNC_MILLIS; delayMillis += 1_000) {
      long postId = postMessage();
      fleet.advanceTime(delayMillis);
      thirdHolder.disconnect();
      fleet.advanceTime(2_000);
      if (author.getHolders(postId).isEmpty()) {
        unsavedCount++;
        fleet.advanceTime(6 * SYNC_MILLIS);

        assertThat(author.getHolders(postId)).as("left after %d ms", delayMillis).isEmpty();
      }
    }
    assertThat(unsavedCount).isGreaterThan(SYNC_MILLIS / 1_000);
  }

  @Test
  void holderThatStaysSavesThePost() {
    long postId = postMessage();

    fleet.advanceTime(6 * SYNC_MILLIS);

    assertThat(author.getHolders(postId)).contains(thirdHolder.id);
  }
}
