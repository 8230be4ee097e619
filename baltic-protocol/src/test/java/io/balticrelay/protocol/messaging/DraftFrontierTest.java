package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.SharedStatementFrame;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.replication.SavedLengths;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A draft names the last post of every other channel, or is refused. */
class DraftFrontierTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> holders = fleet.addMesh(3);
  private final List<StoreException> failures = new ArrayList<>();

  @BeforeEach
  void followChat() {
    author.service.followChannel(CHAT);
  }

  @Test
  void noStateValueGrowsWithPairsOfChannels() {
    List<ChannelId> rooms = followRooms(100);
    rooms.forEach(this::postMessage);
    rooms.forEach(this::postMessage);

    assertThat(author.store.states.values().stream().map(value -> value.length))
        .allMatch(byteCount -> byteCount < 50 * rooms.size());
  }

  @Test
  void alternatingDraftsShareTheirFrontier() {
    List<ChannelId> rooms = followRooms(100);
    rooms.forEach(this::postMessage);
    for (int count = 0; count < 500; count++) {
      postMessage(rooms.get(0));
      postMessage(CHAT);
    }

    assertThat(author.store.getPendingPosts(CHAT).stream().mapToInt(Post::getHeaderBytes).sum())
        .isLessThan(500 * 120);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void draftSurvivesLossOfItsPredecessorsAndOfOneFrontierCopy(boolean isStateLost) {
    List<ChannelId> rooms = followRooms(10);
    rooms.forEach(this::postMessage);
    List<Long> ids = IntStream.range(0, 10).mapToObj(index -> postMessage(CHAT)).toList();
    ids.subList(0, 9).forEach(id -> author.store.markSaved(CHAT, id, List.of()));
    (isStateLost ? author.store.states : author.store.stateCopies).clear();
    restartAuthor();
    connectAuthor();

    assertThat(readHeader(ids.get(9)).dependencies())
        .extracting(Dependency::channel)
        .containsExactlyInAnyOrderElementsOf(rooms);
    assertThat(HeaderExtension.isFrontierComplete(readHeader(ids.get(9)))).isTrue();
    assertThat(author.store.states.keySet()).noneMatch(key -> key.startsWith("frontier-"));
    assertThat(author.store.stateCopies).containsOnlyKeys("post-order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesPostWhileOnlyAnUnreadableLogHasItsPredecessor(boolean isStateLost) {
    ChannelId room = followRooms(1).get(0);
    postMessage(room);
    connectAuthor();
    author.store.stateCopies.clear();
    author.store.states.keySet().removeIf(key -> isStateLost || key.equals("post-order"));
    for (int count = 0; count < 2; count++) {
      author.store.isOpeningFailing = true;
      author.restartProcess();
      author.store.isOpeningFailing = false;
      author.service.followChannel(CHAT);
      author.store.isOpeningFailing = true;
      postMessage(CHAT);
      fleet.advanceTime(20_000);
    }
    assertThat(failures).hasSize(2);
    assertThat(author.store.getPendingPosts(CHAT)).isEmpty();

    author.store.isOpeningFailing = false;
    long postId = postMessage(CHAT);
    connectAuthor();

    assertThat(readHeader(postId).dependencies()).extracting(Dependency::channel).contains(room);
  }

  @Test
  void namesAsManyChannelsAsAHeaderHoldsAndRefusesAFurtherOne() {
    List<Dependency> heads = new ArrayList<>();
    for (int index = 0; index < 1_792; index++) {
      heads.add(new Dependency(ChannelId.fromName("left" + index), 1L << 50, index));
    }
    heads.forEach(
        head -> author.store.openLog(head.channel()).damagedFeedLengths.put(author.id, 1L));
    author.store.states.put(
        "post-order",
        WireWriter.encodeValue(
            writer -> {
              for (Dependency head : heads) {
                writer.writeList(List.of(head), Dependency::writeTo);
                writer.writeVarint(head.tag() + 1L);
                writer.writeVarint(0);
              }
            }));
    restartAuthor();
    postMessage(CHAT);
    long postId = postMessage(CHAT);
    postMessage(followRooms(1).get(0));
    connectAuthor();

    assertThat(readHeader(postId).dependencies()).hasSameSizeAs(heads);
    assertThat(HeaderExtension.isFrontierComplete(readHeader(postId))).isTrue();
    assertThat(failures).hasSize(1);
  }

  @Test
  void draftOfFormat4KeepsTheDependencyOfADroppedRetry() {
    Post original = fleet.createPost(10);
    author.service.postMessage(CHAT, original, failure -> {});
    connectAuthor();
    author.restartWithEmptyDisk();
    Dependency job = new Dependency(ChannelId.fromName("jobs"), 1, 7);
    Post successor = fleet.createPost(10).withHeader(new MessageHeader(2, 0, List.of()));
    author.store.addPost(CHAT, original.withHeader(new MessageHeader(1, 0, List.of(job))));
    author.store.addPost(CHAT, successor);
    restartAuthor();
    connectAuthor();

    assertThat(readHeader(successor.id()).dependencies()).containsExactly(job);
  }

  @Test
  void namingChannelOfFormat4PublishesItsLength() {
    ChannelId room = followRooms(1).get(0);
    postMessage(room);
    author.store.states.put(
        "naming-channels",
        WireWriter.encodeValue(
            writer -> {
              room.writeTo(writer);
              writer.writeList(List.of(CHAT), ChannelId::writeTo);
            }));
    restartAuthor();
    connectAuthor();

    assertThat(SavedLengths.decodeStatement(getLengthStatement(CHAT), PrivacyPolicy.NONE))
        .isEqualTo(Map.of(room, 1L));
    assertThat(author.store.states).doesNotContainKey("naming-channels");
  }

  @ParameterizedTest
  @CsvSource({"5, false", "10, false", "10, true"})
  void neverReleasesSavedPostThatAnOlderNamingChannelRecovers(int roomCount, boolean isRestarted) {
    List<ChannelId> rooms = followRooms(roomCount);
    ChannelId named = rooms.get(0);
    ChannelId naming = rooms.get(roomCount - 2);
    FakeDevice distantCarrier = fleet.addDevice(DeviceClass.PHONE);
    distantCarrier.service.followChannel(naming);
    fleet.linkDevices(distantCarrier, holders.get(0));
    connectAuthor();
    List<ChannelId> unacknowledged = new ArrayList<>(rooms);
    unacknowledged.remove(naming);
    dropFramesToAuthor(unacknowledged);
    long savedId = postMessage(named);
    rooms.subList(1, roomCount).forEach(this::postMessage);
    fleet.advanceTime(100);
    unacknowledged.remove(named);
    while (author.service.getHolders(named, savedId).isEmpty()) {
      fleet.advanceTime(10);
    }
    FakeLog log = author.store.openLog(named);
    Dependency saved = new Dependency(named, 1, log.readPost(log.findOwnPost(savedId)).getTag());
    fleet.advanceTime(1_100);

    holders.forEach(FakeDevice::disconnect);
    if (isRestarted) {
      distantCarrier.store.dropUnsyncedStates();
      distantCarrier.restartProcess();
      distantCarrier.service.followChannel(naming);
    }
    author.restartWithEmptyDisk();
    author.service.followChannel(naming);
    author.service.followChannel(named);
    distantCarrier.service.followChannel(named);
    fleet.linkDevices(author, distantCarrier);
    fleet.advanceTime(200_000);

    assertThat(author.store.openLog(naming).getMessageCount()).isEqualTo(1);
    assertThat(author.service.findRelease(author.id, saved)).isEqualTo(-1);
  }

  @Test
  void saveCostsNoStatementInEveryNamingChannel() {
    List<ChannelId> rooms = followRooms(30);
    connectAuthor();
    List<ChannelId> unacknowledged = new ArrayList<>(rooms);
    dropFramesToAuthor(unacknowledged);
    rooms.forEach(this::postMessage);
    while (!unacknowledged.isEmpty()) {
      unacknowledged.remove(0);
      fleet.advanceTime(2_000);
    }
    fleet.advanceTime(30_000);

    long statementCount = 0;
    for (int index = 1; index < rooms.size(); index++) {
      Statement statement = getLengthStatement(rooms.get(index));
      assertThat(SavedLengths.decodeStatement(statement, PrivacyPolicy.NONE).keySet())
          .containsAll(rooms.subList(0, index));
      statementCount = Math.max(statementCount, statement.version());
    }
    assertThat(statementCount).isLessThan(rooms.size());
    assertThat(
            author.findLink(holders.get(0)).sentFrames.stream()
                .mapToInt(this::countStatements)
                .sum())
        .isLessThan(4 * rooms.size());
  }

  private int countStatements(Frame frame) {
    if (frame instanceof SetStepFrame.Statements statements) {
      return statements.step().items().size();
    }
    return frame instanceof SharedStatementFrame ? 1 : 0;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesSharedStatementBackToItsChannels(boolean isRestarted) {
    List<ChannelId> rooms = followRooms(10);
    rooms.forEach(this::postMessage);
    connectAuthor();
    FakeDevice holder = holders.get(0);
    holder.disconnect();
    if (isRestarted) {
      holder.restartProcess();
    }
    fleet.advanceTime(60_000);
    assertThat(holder.store.states.keySet()).noneMatch(key -> key.startsWith("shared-"));
    holder.store.states.clear();
    holder.restartProcess();

    for (ChannelId room : rooms.subList(1, rooms.size())) {
      assertThat(holder.service.getStatements(room).getItems(0, -1))
          .containsExactly(getLengthStatement(room));
    }
  }

  @Test
  void sharedStatementIsAuthenticOnlyInItsChannelsAndWithItsSignature() {
    Statement statement =
        Statement.signShared(
            author.authenticator, List.of(CHAT), "shared x", 0, 1, ByteString.EMPTY);
    assertThat(statement.isAuthentic(CHAT, author.authenticator)).isTrue();
    assertThat(statement.isAuthentic(ChannelId.fromName("room"), author.authenticator)).isFalse();

    connectAuthor();
    Statement forged =
        new Statement(
            "shared x", 0, 2, statement.body(), statement.signer(), statement.signature());
    author.findLink(holders.get(0)).sendFrame(new SharedStatementFrame(forged));
    fleet.advanceTime(100);
    assertThat(holders.get(0).rejections).containsExactly("forged statement");
  }

  private void dropFramesToAuthor(List<ChannelId> channels) {
    for (FakeDevice holder : holders) {
      holder.findLink(author).filter =
          frame ->
              frame instanceof ChannelFrame named && channels.contains(named.channel())
                  ? null
                  : frame;
    }
  }

  private Statement getLengthStatement(ChannelId channel) {
    return author
        .service
        .getStatements(channel)
        .getStatements("shared saved lengths 1")
        .iterator()
        .next();
  }

  private List<ChannelId> followRooms(int roomCount) {
    List<ChannelId> rooms =
        IntStream.range(0, roomCount)
            .mapToObj(index -> ChannelId.fromName("room" + index))
            .toList();
    rooms.forEach(author.service::followChannel);
    holders.forEach(holder -> rooms.forEach(holder.service::followChannel));
    return rooms;
  }

  private void restartAuthor() {
    author.restartProcess();
    author.service.followChannel(CHAT);
  }

  private void connectAuthor() {
    fleet.linkToAll(author, holders);
    fleet.advanceTime(30_000);
  }

  private long postMessage(ChannelId channel) {
    Post post = fleet.createPost(10);
    author.service.postMessage(
        channel,
        post,
        failure -> {
          if (failure != null) {
            failures.add(failure);
          }
        });
    return post.id();
  }

  private MessageHeader readHeader(long postId) {
    return author.getLog().readPost(author.getLog().findOwnPost(postId)).header();
  }
}
