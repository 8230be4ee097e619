package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An archive that stays linked to carriers after their first visit. */
class ArchiveRevisitTest extends RetentionFleet {
  private final FakeDevice holder = addLinkedPhone();

  private void unfollowChannel() {
    holder.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(holder.store.listOpenLogs()).isEmpty();
  }

  @Test
  void archiveGetsPolicyThatEndsRetention() {
    setRetention(1, 1);
    List<Long> postIds = postMessages(2);
    unfollowChannel();

    setRetention(2, 0);

    assertThat(RetentionPolicy.findPolicy(holder.service.getStatements(CHANNEL)))
        .isEqualTo(new RetentionPolicy(2, 0));
    skipDays(2);
    assertThat(holder.getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void lowerSinceFetchesFromArchiveBeforeItIsCurrent() {
    List<Long> postIds = postMessages(3);
    skipDays(1);
    unfollowChannel();
    holder.disconnect();
    List<FakeDevice> readers =
        List.of(fleet.addFollower(DeviceClass.PHONE), fleet.addFollower(DeviceClass.PHONE));
    FakeDevice reader = readers.get(0);
    readers.forEach(each -> each.service.setSince(CHANNEL, getWallTimeMillis() - 60_000));
    fleet.linkToAll(reader, readers);
    fleet.linkToAll(holder, readers);
    fleet.advanceTime(60_000);
    assertThat(reader.getLog().getPostIds()).isEmpty();

    reader.service.setSince(CHANNEL, 0);

    for (int step = 0; step < 300 && !reader.getStatus().isCaughtUp(); step++) {
      fleet.advanceTime(100);
    }
    assertThat(reader.getLog().getPostIds()).isEqualTo(postIds);
    assertThat(reader.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void followOfOpenArchiveIsCurrentOnlyWithMissedPosts() {
    setRetention(1, 7);
    postMessages(1);
    unfollowChannel();
    holder.disconnect();
    FakeDevice laterAuthor = laptops.get(1);
    long postId = laterAuthor.postMessage();
    fleet.advanceTime(2_000);
    laterAuthor.disconnect();
    fleet.linkDevices(holder, laterAuthor);
    fleet.advanceTime(35_000);

    holder.service.followChannel(CHANNEL);

    for (int step = 0; step < 300 && !holder.getStatus().isCaughtUp(); step++) {
      fleet.advanceTime(100);
    }
    assertThat(holder.getLog().getPostIds()).contains(postId);
  }
}
