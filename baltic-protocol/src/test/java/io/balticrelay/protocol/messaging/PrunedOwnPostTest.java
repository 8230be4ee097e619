package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an author must still know of its posts after it has pruned them. */
class PrunedOwnPostTest extends RetentionFleet {
  @Test
  void nextPostNamesABranchThatWasPrunedBeforeItsMerge() {
    setRetention(1, 1);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 4, 10));
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 3, 10));
    skipMillis(3_600_000);
    skipDays(2);
    assertThat(author.getLog().getMessageCount()).isZero();
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);

    long postId = author.postMessage();
    fleet.advanceTime(20_000);

    FakeLog log = author.getLog();
    assertThat(log.readPost(log.findOwnPost(postId)).header().dependencies())
        .extracting(Dependency::sequence)
        .containsExactly(3L);
    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void waitForNewHoldersEndsAfterTheRecordOfThePostIsPruned() {
    setRetention(1, 1);
    long postId = postMessages(1).get(0);
    skipDays(2);
    laptops.get(3).disconnect();
    author.revokedMembers.add(laptops.get(3).id);
    assertThat(author.service.getHolders(CHANNEL, postId)).isEmpty();

    // A real store drops the holders of a pruned post when it next writes their table.
    author.store.markSaved(CHANNEL, postId, List.of());
    fleet.linkToAll(fleet.addFollower(DeviceClass.LAPTOP), laptops.subList(0, 3));
    fleet.advanceTime(30_000);

    assertThat(author.service.getHolders(CHANNEL, postId)).hasSize(3);
  }
}
