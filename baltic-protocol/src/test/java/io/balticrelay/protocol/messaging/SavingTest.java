package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.replication.Acknowledgement;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavingTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);

  private static List<MemberId> getIds(List<FakeDevice> devices) {
    return devices.stream().map(device -> device.id).toList();
  }

  @Test
  void savesOnlyWhenThreeOthersHaveSynced() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    laptops.get(2).store.isSyncFailing = true;

    long postId = author.postMessage();
    fleet.advanceTime(5_000);
    assertThat(author.getHolders(postId)).isEmpty();
    laptops.get(2).store.isSyncFailing = false;
    fleet.advanceTime(2_000);

    assertThat(author.getHolders(postId)).containsExactlyInAnyOrderElementsOf(getIds(laptops));
    assertThat(author.getHolders(postId + 1)).isNull();
  }

  @Test
  void savesOnlyWhenTheAuthorHasSyncedItsLog() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);

    // The outbox's sync succeeds. Every sync from the append to the log onward fails.
    long postId = author.postMessage();
    fleet.advanceTime(1);
    author.store.isSyncFailing = true;
    fleet.advanceTime(5_000);
    assertThat(laptops).allMatch(laptop -> laptop.store.openLog(CHANNEL).getMessageCount() == 1);
    assertThat(author.getHolders(postId)).isEmpty();
    author.store.isSyncFailing = false;
    fleet.advanceTime(5_000);

    assertThat(author.getHolders(postId)).containsExactlyInAnyOrderElementsOf(getIds(laptops));
  }

  @Test
  void asksOtherPeersWhenHoldersAreSilentOrFull() {
    List<FakeDevice> laptops = fleet.addMesh(5);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);
    laptops.get(0).findLink(author).filter = frame -> null;
    laptops.get(1).store.isDiskFull = true;

    long postId = author.postMessage();
    fleet.advanceTime(300);

    assertThat(author.getHolders(postId))
        .containsExactlyInAnyOrderElementsOf(getIds(laptops.subList(2, 5)));
  }

  @Test
  void forgetsAcknowledgementOfHolderThatLeft() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops.subList(0, 2));
    long postId = author.postMessage();
    fleet.advanceTime(1_000);

    laptops.get(0).restartWithEmptyDisk();
    fleet.linkDevices(author, laptops.get(2));
    fleet.advanceTime(3_000);

    assertThat(author.getHolders(postId)).isEmpty();
  }

  @Test
  void savesOfflinePostsAfterRestartWithoutFollowing() {
    List<Long> postIds = new ArrayList<>();
    while (postIds.size() < 1_500) {
      postIds.add(author.postMessage());
    }
    fleet.advanceTime(20_000);
    assertThat(author.getLog().getMessageCount()).isZero();

    author.restartProcess();
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    assertThat(postIds).allMatch(postId -> author.getHolders(postId).size() == 3);
    assertThat(laptops.get(0).getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void reportsFullDiskAndUnfollowedChannelToPoster() {
    List<StoreException> results = new ArrayList<>();
    author.store.isDiskFull = true;
    author.service.postMessage(CHANNEL, fleet.createPost(10), results::add);
    fleet.advanceTime(100);
    assertThat(results).singleElement().matches(StoreException::isDiskFull);

    author.service.unfollowChannel(CHANNEL);
    assertThatThrownBy(author::postMessage).hasMessageContaining("not followed");
  }

  @Test
  void listsUnsavedPostsWithHolderCounts() {
    fleet.linkToAll(author, fleet.addMesh(2));
    long postId = author.postMessage();
    assertThat(author.getUnsavedPosts()).singleElement().matches(post -> post.holderCount() == 0);

    fleet.advanceTime(3_000);

    assertThat(author.getUnsavedPosts())
        .singleElement()
        .matches(unsaved -> unsaved.holderCount() == 2 && unsaved.post().id() == postId);
  }

  @Test
  void savesOverOneLinkWithRelayedAcknowledgements() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkDevices(author, laptops.get(0));
    long postId = author.postMessage();

    fleet.advanceTime(3_000);

    assertThat(author.getHolders(postId)).containsExactlyInAnyOrderElementsOf(getIds(laptops));
  }

  @Test
  void rejectsPeerThatRelaysForgedAcknowledgement() {
    fleet.linkToAll(author, fleet.addMesh(2));
    long postId = author.postMessage();
    fleet.advanceTime(500);
    FakeLink link = author.links.get(0).reverse;
    Acknowledgement genuine = link.getSentFrames(Acknowledgement.class).get(0);
    Credential other = fleet.addDevice(DeviceClass.LAPTOP).authenticator.getCredential();

    link.sendFrame(new Acknowledgement(CHANNEL, genuine.positions(), other, genuine.signature()));
    fleet.advanceTime(100);

    assertThat(author.getHolders(postId)).isEmpty();
    assertThat(author.rejections).singleElement().asString().contains("forged acknowledgement");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesRevokedHolderOfSavedPostsAfterRestart(boolean isWatermarkLost) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    long firstId = author.postMessage();
    fleet.advanceTime(1_000);
    author.postMessage();
    fleet.advanceTime(2_000);
    author.store.states.keySet().removeIf(key -> isWatermarkLost && key.startsWith("watermark-"));
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    FakeDevice revoked = laptops.set(0, fleet.addDevice(DeviceClass.LAPTOP));
    author.revokedMembers.add(revoked.id);
    assertThat(author.getHolders(firstId)).as("not saved with two holders").isEmpty();

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(5_000);

    assertThat(author.getHolders(firstId)).containsExactlyInAnyOrderElementsOf(getIds(laptops));
    assertThat(laptops.get(0).getLog().getMessageCount()).isEqualTo(2);
  }

  @Test
  void ignoresRelayedAcknowledgementOfRevokedMember() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    author.revokedMembers.add(laptops.get(2).id);
    fleet.linkToAll(author, laptops.subList(0, 2));
    long postId = author.postMessage();

    fleet.advanceTime(10_000);

    assertThat(author.getHolders(postId)).isEmpty();
  }

  @Test
  void sendsEachPostOfBurstAboutOnce() {
    List<FakeDevice> chain = new ArrayList<>(List.of(fleet.addFollower(DeviceClass.LAPTOP)));
    for (int index = 1; index < 9; index++) {
      chain.add(fleet.addFollower(DeviceClass.LAPTOP));
      fleet.linkDevices(chain.get(index - 1), chain.get(index));
    }
    for (int index = 0; index < chain.size(); index += 4) {
      fleet.linkDevices(author, chain.get(index), 400);
    }
    fleet.advanceTime(20_000);

    for (int index = 0; index < 1_000; index++) {
      author.postMessage();
      fleet.advanceTime(4);
    }
    fleet.advanceTime(500);

    assertThat(author.getUnsavedPosts()).isEmpty();
    assertThat(
            author.links.stream()
                .flatMap(link -> link.sentFrames.stream())
                .mapToInt(Frame::getPayloadCount)
                .sum())
        .isLessThan(1_100);
  }
}
