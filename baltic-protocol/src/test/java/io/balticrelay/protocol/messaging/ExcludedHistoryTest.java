package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that fetches history below its floor of {@code since}, for peers or for itself. */
class ExcludedHistoryTest extends RetentionFleet {
  private static final int OLD_MESSAGE_COUNT = 300;

  @Test
  void staysCurrentDuringFetchOfHiddenHistory() {
    FakeDevice phone = startHiddenFetch();

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
    assertThat(phone.getStatus().missingCount()).isZero();
  }

  @Test
  void takesNoPreviewOfHiddenHistoryAsEvidence() {
    FakeDevice phone = startHiddenFetch();
    VerifiedRange excluded = author.getLog().getRanges().get(OLD_MESSAGE_COUNT - 2);
    author
        .findLink(phone)
        .sendFrame(
            new ResponseFrame(
                CHANNEL,
                0,
                false,
                List.of(excluded.range()),
                null,
                true,
                List.of(),
                0,
                0,
                List.of()));
    fleet.advanceTime(12_000);

    phone.disconnect();
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.PHONE));
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().getFloors(author.id)).isNotEmpty();
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
    assertThat(phone.service.getPreview(CHANNEL)).isEmpty();
  }

  @Test
  void isBehindOnceLoweredSinceIncludesHistoryThatIsBeingFetchedAsHidden() {
    FakeDevice phone = startHiddenFetch();

    phone.service.setSince(CHANNEL, 0);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);
    assertThat(phone.getStatus().missingCount()).isPositive();
    fleet.advanceTime(600_000);
    assertThat(phone.getLog().getPostIds())
        .containsExactlyInAnyOrderElementsOf(author.getLog().getPostIds());
  }

  @Test
  void previewsNoMessageOlderThanSince() {
    postMessages(3);
    skipDays(2);
    List<Long> recentIds = postMessages(2);
    FakeDevice phone = addSinceFollower();
    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);

    fleet.linkDevices(phone, author);

    for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis += 10) {
      fleet.advanceTime(10);
      assertThat(listPreviewedIds(phone)).isSubsetOf(recentIds);
    }
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesHistoryInPausedChannelAsThirdHolder(boolean isSinceLowered) {
    postMessages(3);
    skipDays(2);
    FakeDevice phone = addSinceFollower();
    fleet.linkToAll(phone, laptops);
    postMessages(1);
    phone.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    if (isSinceLowered) {
      phone.service.setSince(CHANNEL, 0);
    }
    fleet.advanceTime(60_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(1);
    laptops.remove(3).disconnect();

    long postId = author.postMessage();
    fleet.advanceTime(30_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(phone.getLog().getPostIds()).hasSize(isSinceLowered ? 5 : 2);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "1, 3, 2", "1, 2, 2", "0, 2, 3", "20, 30, 50", "20, 50, 1"})
  void fetchesBothBranchesAfterLoweredSince(int baseCount, int firstCount, int secondCount) {
    FakeDevice phone = excludeFork(baseCount, firstCount, secondCount);

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds())
        .containsExactlyInAnyOrderElementsOf(author.getLog().getPostIds())
        .endsWith(author.getLog().getPostIds().get(baseCount + firstCount + secondCount));
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "1, 3, 2", "1, 2, 2", "0, 2, 3", "20, 30, 50", "20, 50, 1"})
  void holdsBothBranchesAsThirdHolder(int baseCount, int firstCount, int secondCount) {
    FakeDevice phone = excludeFork(baseCount, firstCount, secondCount);
    laptops.remove(3).disconnect();

    long postId = author.postMessage();
    fleet.advanceTime(40_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(phone.getLog().getPostIds()).hasSize(2);
  }

  @Test
  void rejectsNoPeerThatServesHistoryAndNewPostsOfOneAuthor() {
    postMessages(3);
    skipDays(2);
    FakeDevice phone = addSinceFollower();
    fleet.linkDevices(phone, author);
    postMessages(1);
    phone.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    phone.disconnect();
    postMessages(3);
    phone.service.setSince(CHANNEL, 0);
    fleet.linkDevices(phone, author);
    fleet.advanceTime(10_000);

    phone.service.setPriority(CHANNEL, FetchPriority.NORMAL);
    fleet.advanceTime(10_000);

    assertThat(phone.rejections).isEmpty();
    assertThat(phone.getLog().getMessageCount()).isEqualTo(7);
  }

  /** Returns a linked follower that has only the post after the one that merges both branches. */
  private FakeDevice excludeFork(int baseCount, int firstCount, int secondCount) {
    postMessages(baseCount);
    List<VerifiedRange> baseRanges = author.getLog().getRanges();
    postMessages(firstCount);
    author.restartWithEmptyDisk();
    FakeFleet.storeRanges(List.of(author), baseRanges);
    author.service.followChannel(CHANNEL);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    postMessages(secondCount);
    author.disconnect();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);
    postMessages(1);
    skipDays(2);
    List<Long> recentIds = postMessages(1);
    FakeDevice phone = addSinceFollower();
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(10_000);
    fleet.linkDevices(phone, author);
    fleet.advanceTime(10_000);
    assertThat(author.getLog().getHeads(author.id)).hasSize(2);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    return phone;
  }

  /** Returns a follower that has fetched less than half of the author's hidden history. */
  private FakeDevice startHiddenFetch() {
    for (int index = 0; index < OLD_MESSAGE_COUNT; index++) {
      author.service.postMessage(CHANNEL, fleet.createPost(10_000), failure -> {});
      fleet.advanceTime(100);
    }
    skipDays(1);
    skipDays(2);
    FakeDevice phone = addSinceFollower();
    laptops.remove(3).disconnect();
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 10);
    fleet.advanceTime(10_000);
    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    author.postMessage();
    fleet.advanceTime(40_000);
    assertThat(phone.getLog().getMessageCount()).isBetween(2L, OLD_MESSAGE_COUNT / 2L);
    return phone;
  }

  private FakeDevice addSinceFollower() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis() - DAY_MILLIS);
    return phone;
  }

  private static List<Long> listPreviewedIds(FakeDevice device) {
    return device.service.getPreview(CHANNEL).stream()
        .flatMap(verified -> verified.range().posts().stream())
        .map(Post::id)
        .toList();
  }
}
