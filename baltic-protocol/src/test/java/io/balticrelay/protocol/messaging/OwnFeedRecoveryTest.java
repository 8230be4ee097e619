package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.FrameTypes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An author that has lost its disk or part of its log. */
class OwnFeedRecoveryTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);

  @Test
  void fetchesOwnFeedBeforePostingFromEmptyDisk() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 100, 100));

    long postId = author.postMessage();
    fleet.advanceTime(1_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(laptops.get(0).getLog().getHeads())
        .singleElement()
        .matches(head -> head.sequence() == 101);
  }

  @Test
  void fetchesDamagedOwnMessagesFromRetiredHolder() {
    FakeDevice holder = fleet.addFollower(DeviceClass.PHONE);
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    fleet.linkToAll(holder, laptops);
    fleet.linkDevices(author, holder);
    author.postMessage();
    fleet.advanceTime(2_000);
    holder.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(holder.getDescriptor().channels()).isEmpty();

    laptops.forEach(FakeDevice::disconnect);
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);
    fleet.advanceTime(30_000);

    assertThat(author.getLog().getMessageCount()).isOne();
  }

  @Test
  void publishesRepeatedPostIdOnce() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    Post post = fleet.createPost(10);
    List<StoreException> results = new ArrayList<>();
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      author.restartWithEmptyDisk();
      author.service.followChannel(CHANNEL);
      fleet.linkToAll(author, laptops);
      author.service.postMessage(CHANNEL, post, results::add);
      author.service.postMessage(CHANNEL, post, results::add);
      fleet.advanceTime(1_000);
      author.service.postMessage(CHANNEL, post, results::add);
      fleet.advanceTime(1_000);
      assertThat(author.getHolders(post.id())).hasSize(3);
    }

    assertThat(results).hasSize(6).containsOnlyNulls();
    assertThat(laptops.get(0).getLog().getPostIds()).containsExactly(post.id());
  }

  @Test
  void publishesOtherPayloadWhoseIdIsReusedAfterLossOfDisk() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    for (int payloadBytes = 1; payloadBytes <= 2; payloadBytes++) {
      author.restartWithEmptyDisk();
      author.service.followChannel(CHANNEL);
      author.service.postMessage(
          CHANNEL, new Post(7, ByteBuffer.allocate(payloadBytes)), failure -> {});
      fleet.linkToAll(author, laptops);
      fleet.advanceTime(1_000);
    }

    assertThat(author.getHolders(7)).hasSize(3);
    assertThat(laptops.get(0).getLog().getPayloadBytes()).isEqualTo(1 + 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsPostsUntilOwnMessagesThatDamageHasTakenAreBack(boolean isRestartedWithPost) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    author.postMessage();
    fleet.advanceTime(1_000);
    author.disconnect();
    if (isRestartedWithPost) {
      author.postMessage();
      fleet.advanceTime(100);
      author.restartProcess();
      author.service.followChannel(CHANNEL);
    }
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);

    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    long postId = author.postMessage();
    fleet.advanceTime(60_000);
    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(author.getStatus().isCaughtUp()).isFalse();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);

    assertThat(author.getStatus().isCaughtUp()).isTrue();
    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(author.getLog().getHeads())
        .singleElement()
        .matches(head -> head.sequence() == (isRestartedWithPost ? 3 : 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForDamagedOwnMessagesAcrossRestartAndWithoutTimeout(boolean isDiskFullAtFirst) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    long firstPostId = author.postMessage();
    fleet.advanceTime(1_000);
    author.disconnect();
    author.store.isDiskFull = isDiskFullAtFirst;
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);
    author.store.isDiskFull = false;
    fleet.advanceTime(2_000);

    author.restartProcess();
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    long secondPostId = author.postMessage();
    fleet.advanceTime(600_000);
    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(author.getCounter("own_feed_losses")).isEqualTo(1);
    assertThat(author.getCounter("own_feed_losses_ended")).isZero();

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);
    assertThat(author.getCounter("own_feed_losses_ended")).isEqualTo(1);
    assertThat(author.getHolders(secondPostId)).hasSize(3);
    assertThat(author.getLog().getPostIds()).containsExactly(firstPostId, secondPostId);
  }

  @Test
  void noticesOwnMessagesThatWereLostWhileItWasStopped() {
    fleet.linkToAll(author, fleet.addMesh(3));
    author.postMessage();
    fleet.advanceTime(3_000);
    author.disconnect();
    author.getLog().truncateRanges(0);
    author.restartProcess();

    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    author.postMessage();
    fleet.advanceTime(60_000);

    assertThat(author.getLog().getMessageCount()).isZero();
  }

  @Test
  void remembersOwnMessagesThatItHadNoTimeToFetch() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 14, 100));
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(25);
    author.disconnect();

    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    author.postMessage();
    fleet.advanceTime(30_000);

    assertThat(author.getLog().getMessageCount()).isZero();
  }

  @Test
  void keepsPostsInOrderOnItsOwnBranchAfterFork() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 14, 100));
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    author.postMessage();
    fleet.advanceTime(3_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    for (int index = 0; index < 2; index++) {
      author.postMessage();
      fleet.advanceTime(1_000);
    }

    assertThat(laptops.get(0).getLog().getHeads())
        .extracting(FeedPosition::sequence)
        .containsExactly(14L, 3L);

    author.disconnect();
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);
    FakeFleet.storeRanges(List.of(author), laptops.get(0).getLog().getRanges().subList(0, 2));
    author.postMessage();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    assertThat(laptops.get(0).getLog().getHeads())
        .as("after damage, and a refetch that began with the other branch")
        .extracting(FeedPosition::sequence)
        .containsExactly(14L, 4L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesAlthoughPeerKeepsAnnouncingOwnMessagesThatDoNotExist(boolean isPeerLeaving) {
    List<FakeDevice> laptops = fleet.addMesh(4);
    FakeDevice faulty = fleet.addFollower(DeviceClass.LAPTOP);
    fleet.linkToAll(author, laptops);
    long postId = 0;
    for (int second = 0; second < 50; second++) {
      fleet.linkDevices(author, faulty);
      FakeLink link = faulty.findLink(author);
      link.reverse.filter = frame -> frame.getType() == FrameTypes.REQUEST ? null : frame;
      link.sendFrame(
          new IHaveFrame(CHANNEL, List.of(new FeedPosition(author.id, 1_000 + second, 1, 1)), 0));
      fleet.advanceTime(100);
      postId = author.postMessage();
      fleet.advanceTime(900);
      if (isPeerLeaving) {
        faulty.disconnect();
      }
    }

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(author.getLog().getHeads()).singleElement().matches(head -> head.sequence() == 50);
  }
}
