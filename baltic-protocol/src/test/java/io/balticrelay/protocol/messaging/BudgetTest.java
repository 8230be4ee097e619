package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.budget.PageQuery;
import io.balticrelay.protocol.budget.PeerPage;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.replication.ReplicateRequest;
import io.balticrelay.protocol.retention.FloorResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers with {@code max_bytes}, and on-demand ones. Each post has 100 bytes. */
class BudgetTest extends RetentionFleet {
  private static final long MAX_BYTES = 1_000;

  private FakeDevice addCache() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setMaxBytes(CHANNEL, MAX_BYTES);
    return phone;
  }

  private FakeDevice addOnDemandPhone() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setPriority(CHANNEL, FetchPriority.ON_DEMAND);
    return phone;
  }

  private void linkPhone(FakeDevice phone, List<FakeDevice> peers) {
    fleet.linkToAll(phone, peers);
    fleet.advanceTime(20_000);
  }

  @Test
  void cacheKeepsNewestMessagesAndIsCurrent() {
    FakeDevice phone = addCache();
    linkPhone(phone, laptops);

    List<Long> postIds = postMessages(30);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds.subList(20, 30));
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(author.getLog().getPostIds()).isEqualTo(postIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitedDeviceIsNoHolder(boolean isOnDemand) {
    laptops.get(3).disconnect();
    FakeDevice phone = isOnDemand ? addOnDemandPhone() : addCache();
    linkPhone(phone, laptops.subList(0, 3));

    long postId = author.postMessage();
    fleet.advanceTime(60_000);

    assertThat(author.getHolders(postId)).isEmpty();
  }

  @Test
  void cacheIsNoHolderAfterRestartWithoutLimitOrAsReplica() {
    FakeDevice phone = addCache();
    linkPhone(phone, laptops);
    postMessages(30);
    laptops.get(3).disconnect();
    phone.restartProcess();
    linkPhone(phone, laptops.subList(0, 3));

    long postId = author.postMessage();
    fleet.advanceTime(60_000);
    phone.service.followChannel(CHANNEL);
    fleet.advanceTime(60_000);

    assertThat(phone.getLog().getPostIds()).contains(postId);
    assertThat(author.getHolders(postId)).isEmpty();
  }

  @Test
  void formerHolderEvictsOnlyAfterThreeOthersHaveAcknowledged() {
    List<Long> postIds = postMessages(30);
    FakeDevice holder = laptops.get(3);
    laptops.get(2).disconnect();

    holder.service.setMaxBytes(CHANNEL, MAX_BYTES);
    fleet.advanceTime(60_000);
    assertThat(holder.getLog().getPostIds()).isEqualTo(postIds);
    FakeDevice replica = fleet.addDevice(DeviceClass.LAPTOP);
    linkPhone(replica, List.of(holder));

    assertThat(replica.getLog().getPostIds()).isEqualTo(postIds);
    assertThat(holder.getLog().getPostIds()).isEqualTo(postIds.subList(20, 30));
  }

  @Test
  void holdersThatAreLimitedTogetherEvictNothing() {
    List<Long> postIds = postMessages(30);

    laptops.subList(2, 4).forEach(laptop -> laptop.service.setMaxBytes(CHANNEL, MAX_BYTES));
    fleet.advanceTime(60_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(postIds));
  }

  @Test
  void pollThatEndsAfterTheEvictionOfItsMessageAddsNoGap() {
    FakeDevice phone = addCacheThatReceivesOnlyPolls();
    FakeDevice poster = laptops.get(1);
    List<FeedPosition> positions = postBacklog(poster);
    FakeLink link = poster.findLink(phone);
    link.filter = frame -> frame;
    author.findLink(phone).filter = frame -> null;

    requestAcknowledgement(link, positions.get(9));
    fleet.advanceTime(100);
    // The poll waits for one peer, while the pushes arrive late.
    poster.links.stream()
        .flatMap(each -> each.sentFrames.stream())
        .filter(
            frame ->
                frame instanceof GossipFrame gossip && gossip.range().author().equals(poster.id))
        .toList()
        .forEach(link::sendFrame);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().gapCount).isZero();
    assertThat(phone.getLog().getLastOffset()).isEqualTo(1 + positions.size());
  }

  @Test
  void gapCoversNoSkipOfALaterPoll() {
    FakeDevice phone = addCacheThatReceivesOnlyPolls();

    for (FakeDevice poster : laptops.subList(1, 3)) {
      requestAcknowledgement(poster.findLink(phone), postBacklog(poster).get(9));
      fleet.advanceTime(3_000);
      assertThat(phone.getLog().getFloors(poster.id)).hasSize(1);
    }

    assertThat(phone.getCounter("stored_messages")).isEqualTo(1);
    assertThat(phone.getLog().gapCount).isEqualTo(2);
  }

  /**
   * Returns a cache that has had one message. It gets no offer but in a request for
   * acknowledgements.
   */
  private FakeDevice addCacheThatReceivesOnlyPolls() {
    FakeDevice phone = addCache();
    // The positions of a fake log count ranges, so the peers offer the last ten.
    phone.service.setMaxBytes(CHANNEL, 20);
    linkPhone(phone, laptops);
    postMessages(1);
    for (FakeDevice laptop : laptops) {
      laptop.findLink(phone).filter =
          frame ->
              frame instanceof FloorResponse || frame instanceof ReplicateRequest ? frame : null;
    }
    return phone;
  }

  /** Returns the positions of three times as many posts as a cache keeps. */
  private List<FeedPosition> postBacklog(FakeDevice poster) {
    List<FeedPosition> positions = new ArrayList<>();
    while (positions.size() < 30) {
      long postId = poster.postMessage();
      fleet.advanceTime(200);
      positions.add(poster.getLog().findOwnPost(postId));
    }
    return positions;
  }

  private static void requestAcknowledgement(FakeLink link, FeedPosition position) {
    link.sendFrame(new ReplicateRequest(CHANNEL, List.of(position), true, false, List.of()));
  }

  @Test
  void cacheKeepsUnsavedOwnPosts() {
    FakeDevice phone = addCache();
    phone.getLog().isUnsaved = postId -> phone.store.isPending(CHANNEL, postId);
    linkPhone(phone, laptops.subList(0, 2));
    laptops.subList(2, 4).forEach(FakeDevice::disconnect);

    List<Long> postIds = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      postIds.add(phone.postMessage());
      fleet.advanceTime(500);
    }
    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
    linkPhone(phone, laptops);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds.subList(20, 30));
    assertThat(phone.getUnsavedPosts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cacheRaisesNoFloorOfAnotherDevice(boolean hasPolicy) {
    if (hasPolicy) {
      setRetention(1, 30);
    }
    List<FakeDevice> caches = List.of(addCache(), addCache(), addCache());
    caches.forEach(cache -> linkPhone(cache, laptops));
    List<Long> postIds = postMessages(30);
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);

    linkPhone(follower, caches);
    fleet.advanceTime(60_000);
    assertThat(follower.getLog().getFloors(author.id)).isEmpty();
    assertThat(follower.getStatus().isCaughtUp()).isFalse();
    linkPhone(follower, List.of(author));

    assertThat(follower.getLog().getPostIds()).isEqualTo(postIds);
    assertThat(follower.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void archivedCacheMatchesNoCompleteArchive() {
    setRetention(1, 30);
    FakeDevice phone = addCache();
    linkPhone(phone, laptops);
    postMessages(30);

    phone.service.unfollowChannel(CHANNEL);
    laptops.forEach(laptop -> laptop.service.unfollowChannel(CHANNEL));
    fleet.advanceTime(5_000);

    assertThat(phone.archiveVersions.get(0).hash())
        .isNotEqualTo(author.archiveVersions.get(0).hash());
    assertThat(phone.archiveVersions.get(0).messageCount()).isZero();
  }

  @Test
  void deletesUnfollowedChannelAfterHandover() {
    postMessages(3);
    FakeDevice holder = laptops.get(3);
    holder.service.unfollowChannel(CHANNEL);
    laptops.get(2).disconnect();
    fleet.advanceTime(5_000);

    assertThat(holder.service.deleteMessages(CHANNEL)).isFalse();
    fleet.advanceTime(60_000);
    assertThat(holder.getLog().getMessageCount()).isEqualTo(3);
    linkPhone(holder, laptops);

    assertThat(holder.getLog().getMessageCount()).isZero();
    assertThat(holder.service.deleteMessages(CHANNEL)).isTrue();
  }

  @Test
  void onDemandPhonePostsAndFetchesNothingUntilItsPriorityChanges() {
    List<Long> postIds = postMessages(3);
    FakeDevice phone = addOnDemandPhone();
    linkPhone(phone, laptops);
    postIds.addAll(postMessages(3));

    long ownId = phone.postMessage();
    fleet.advanceTime(2_000);
    assertThat(phone.getHolders(ownId)).hasSize(3);
    assertThat(phone.getLog().getPostIds()).containsExactly(ownId);
    assertThat(phone.getCounter("gossip_received")).isZero();
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    phone.service.setPriority(CHANNEL, FetchPriority.NORMAL);
    fleet.advanceTime(5_000);
    postIds.addAll(postMessages(1));

    assertThat(phone.getLog().getPostIds()).containsAll(postIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void onDemandPhoneRecoversItsOwnFeed() {
    FakeDevice phone = addOnDemandPhone();
    linkPhone(phone, laptops);
    long firstId = phone.postMessage();
    postMessages(1);
    phone.restartWithEmptyDisk();
    phone.service.followChannel(CHANNEL);
    phone.service.setPriority(CHANNEL, FetchPriority.ON_DEMAND);

    long secondId = phone.postMessage();
    linkPhone(phone, laptops);

    assertThat(phone.getLog().getPostIds()).containsExactly(firstId, secondId);
    assertThat(author.getLog().getHeads(phone.id)).hasSize(1);
  }

  @Test
  void clockOfReloadedDraftFollowsItsEvictedPredecessor() {
    FakeDevice phone = addCache();
    linkPhone(phone, laptops);
    long firstId = phone.postMessage();
    fleet.advanceTime(1_000);
    MessageHeader first = readHeader(phone, firstId);
    postMessages(30);
    assertThat(phone.getLog().getHeads(phone.id)).isEmpty();
    // Drafts of one millisecond have the same clock until they are signed.
    phone.store.getOutbox().addPost(CHANNEL, new Post(-1, first, ByteBuffer.allocate(1)));

    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    linkPhone(phone, laptops);

    assertThat(readHeader(phone, -1).clock()).isGreaterThan(first.clock());
  }

  private static MessageHeader readHeader(FakeDevice device, long postId) {
    return device.getLog().readPost(device.getLog().findOwnPost(postId)).header();
  }

  @Test
  void pagesCoverTheHistoryOnce() {
    List<Long> postIds = postMessages(7);
    FakeDevice phone = addOnDemandPhone();
    linkPhone(phone, laptops);

    List<Long> pagedIds = new ArrayList<>();
    ConversationPosition before = null;
    do {
      PeerPage page = fetchPage(phone, before, 100);
      assertThat(page.isComplete()).isTrue();
      page.ranges()
          .forEach(range -> range.range().posts().forEach(post -> pagedIds.add(post.id())));
      before = page.oldest();
    } while (before != null);

    assertThat(pagedIds).containsExactlyInAnyOrderElementsOf(postIds);
    assertThat(phone.getLog().getMessageCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageKeepsConsecutiveSequenceNumbersOnTheirOwnBranches(boolean extendsSibling) {
    List<VerifiedRange> first = fleet.extendFeed(author.authenticator, null, 1, 10);
    fleet.advanceTime(1_000);
    List<VerifiedRange> sibling = fleet.extendFeed(author.authenticator, null, 1, 10);
    fleet.advanceTime(1_000);
    VerifiedRange parent = (extendsSibling ? sibling : first).get(0);
    List<VerifiedRange> second = fleet.extendFeed(author.authenticator, parent, 1, 10);
    List.of(first, sibling, second).forEach(ranges -> FakeFleet.storeRanges(laptops, ranges));
    FakeDevice phone = addOnDemandPhone();
    linkPhone(phone, laptops);

    List<Long> pagedIds = new ArrayList<>();
    fetchPage(phone, null, 100)
        .ranges()
        .forEach(range -> range.range().posts().forEach(post -> pagedIds.add(post.id())));

    assertThat(pagedIds).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void pageComesFromNextHolderAfterFailedRead() {
    postMessages(3);
    FakeDevice phone = addOnDemandPhone();
    linkPhone(phone, laptops);
    laptops.subList(0, 3).forEach(laptop -> laptop.getLog().isReadFailing = true);

    assertThat(fetchPage(phone, null, 500).ranges().get(0).hashes()).hasSize(3);
  }

  @Test
  void pageOfCacheIsIncompleteAndOfflineFetchFails() {
    FakeDevice cache = addCache();
    linkPhone(cache, laptops);
    postMessages(30);
    FakeDevice phone = addOnDemandPhone();
    phone.isOffline = true;
    assertThat(fetchPage(phone, null, 0)).isNull();
    phone.isOffline = false;
    linkPhone(phone, List.of(cache));

    PeerPage page = fetchPage(phone, null, 2_000);

    assertThat(page.ranges().get(0).hashes()).hasSize(3);
    assertThat(page.isComplete()).isFalse();
  }

  private PeerPage fetchPage(FakeDevice phone, ConversationPosition before, int timeoutMillis) {
    List<PeerPage> pages = new ArrayList<>();
    phone.service.fetchPage(CHANNEL, new PageQuery(before, 3, Integer.MAX_VALUE), pages::add);
    fleet.advanceTime(timeoutMillis);
    assertThat(pages).hasSize(1);
    return pages.get(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recruitsMeteredLaptopOnlyWithoutAnUnmeteredMember(boolean hasUnmeteredPhone) {
    laptops.get(3).disconnect();
    FakeDevice metered = fleet.addDevice(DeviceClass.LAPTOP);
    metered.service.setMetered(true);
    fleet.linkDevices(metered, author);
    if (hasUnmeteredPhone) {
      fleet.linkDevices(fleet.addDevice(DeviceClass.PHONE), author);
    }

    long postId = author.postMessage();
    fleet.advanceTime(5_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(metered.getLog().getMessageCount()).isEqualTo(hasUnmeteredPhone ? 0 : 1);
  }

  @Test
  void cacheSkipsBacklogThatItCannotKeep() {
    FakeDevice phone = addCache();
    phone.service.setMaxBytes(CHANNEL, 20);
    List<Long> postIds = postMessages(30);

    linkPhone(phone, laptops);

    // The positions of a fake log count ranges, so the peers offer the last ten.
    assertThat(phone.getCounter("stored_messages")).isEqualTo(10);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(author.getLog().getPostIds()).isEqualTo(postIds);
  }
}
