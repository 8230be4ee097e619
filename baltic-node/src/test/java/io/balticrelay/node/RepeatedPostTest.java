package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.posting.PostRequest;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats of a post: their order in the device stream, and retries with an idempotency key. */
class RepeatedPostTest {
  private final DeviceIdentity author = Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE);
  private TestDeployment deployment;
  private Path dataDirectory;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    dataDirectory = deployment.getDataDirectory("device");
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void successorOfARepeatWaitsForTheDependenciesOfTheRepeat() throws Exception {
    Post chat = createPost(2, 2);
    storeBranch(author, "jobs", createPost(1, 1));
    storeBranch(
        author, "jobs", createPost(1, 3, createDependency("chat", 1, chat)), createPost(4, 4));
    readDeviceStream(1);

    storeBranch(author, "chat", chat);

    assertThat(readDeviceStream(3)).containsExactly("1", "2", "4");
  }

  @Test
  void dependencyOnARepeatWaitsForTheOriginalOnAnotherBranch() throws Exception {
    Post plan = createPost(1, 1);
    Post repeat = createPost(2, 4);
    storeBranch(author, "jobs", createPost(2, 2, createDependency("plans", 1, plan)));
    storeBranch(author, "jobs", createPost(3, 3), repeat);
    storeBranch(author, "chat", createPost(5, 5, createDependency("jobs", 2, repeat)));
    readDeviceStream(1);

    storeBranch(author, "plans", plan);

    assertThat(readDeviceStream(4)).containsExactly("3", "1", "2", "5");
  }

  @Test
  void successorOfARepeatWaitsForItsPostOnAnotherBranch() throws Exception {
    Post chat = createPost(1, 1);
    storeBranch(
        author, "jobs", createPost(2, 2), createPost(3, 5, createDependency("chat", 1, chat)));
    storeBranch(author, "jobs", createPost(3, 3), createPost(4, 4));
    storeBranch(author, "plans", createPost(5, 6));
    assertThat(readDeviceStream(2)).containsExactlyInAnyOrder("2", "5");

    storeBranch(author, "chat", chat);

    assertThat(readDeviceStream(5)).endsWith("1", "3", "4");
  }

  @Test
  void deliversRetryThatFollowsItsOwnSuccessorsAtThePositionOfItsOriginal() throws Exception {
    Post original = createPost(2, 2);
    Post firstChat = createPost(3, 3, createDependency("jobs", 2, original));
    Post successor = createPost(4, 4, createDependency("chat", 1, firstChat));
    Post lastChat = createPost(5, 5, createDependency("jobs", 3, successor));
    storeBranch(author, "jobs", createPost(2, 6, createDependency("chat", 2, lastChat)));
    storeBranch(author, "jobs", createPost(1, 1), original, successor);
    storeBranch(author, "chat", firstChat, lastChat);

    assertThat(readDeviceStream(5)).containsExactly("1", "2", "3", "4", "5");
  }

  /**
   * Post 5 precedes the retry and follows chat post 4, which therefore overtakes the lost branch.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 20})
  void keepsEachBranchInOrderWhenANewPostPrecedesSuchARetry(long timestampMillis) throws Exception {
    Post successor = createPost(3, 13);
    Post chat = createPost(4, 14, createDependency("jobs", 3, successor));
    storeBranch(
        author,
        "jobs",
        createPost(5, timestampMillis, createDependency("chat", 1, chat)),
        createPost(2, timestampMillis + 1));
    storeBranch(author, "jobs", createPost(1, 11), createPost(2, 12), successor);
    storeBranch(author, "chat", chat);

    assertThat(readDeviceStream(5)).containsExactly("1", "4", "5", "2", "3");
  }

  @Test
  void refusesKeyWhoseEarlierPostIsUnreadable() throws Exception {
    long postId = PostRequest.fromKey(encodeText("earlier payload"), "key").post().id();
    storeBranch(
        DeviceIdentity.loadIdentity(dataDirectory),
        "jobs",
        new Post(postId, ByteBuffer.wrap(encodeText("earlier payload"))));
    BalticNode node = startNode();
    try (Stream<Path> paths = Files.walk(dataDirectory.resolve("store"))) {
      for (Path path : paths.filter(path -> path.toString().endsWith(".segment")).toList()) {
        int index = Files.readString(path, StandardCharsets.ISO_8859_1).indexOf("earlier payload");
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          file.write(ByteBuffer.wrap(encodeText("damaged")), index);
        }
      }
    }

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(
              catchThrowable(
                  () -> awaitResult(node.postMessage("jobs", encodeText("other"), "key").stored())))
          .isNotNull();
    }
  }

  @Test
  void retryOfAPrunedPostOfTheFirstReleaseKeepsItsId() throws Exception {
    long legacyId = PostRequest.fromKey(encodeText("inspection"), "key").keyHash();
    storeBranch(
        DeviceIdentity.loadIdentity(dataDirectory),
        "jobs",
        new Post(legacyId, ByteBuffer.wrap(encodeText("inspection"))));
    new LogFixture(dataDirectory).pruneMessages("jobs");

    PostReceipt receipt = startNode().postMessage("jobs", encodeText("inspection"), "key");

    assertThat(receipt.id().postId()).isEqualTo(legacyId);
  }

  @Test
  void refusesKeyOfAPrunedPostOfTheFirstReleaseWithAnotherPayload() throws Exception {
    long legacyId = PostRequest.fromKey(encodeText("passed"), "key").keyHash();
    storeBranch(
        DeviceIdentity.loadIdentity(dataDirectory),
        "jobs",
        new Post(legacyId, ByteBuffer.wrap(encodeText("passed"))));
    new LogFixture(dataDirectory).pruneMessages("jobs");

    assertKeyConflict(startNode().postMessage("jobs", encodeText("failed"), "key"));
  }

  @Test
  void acceptsKeyOfAPrunedPostWithoutKeyHashWithAnotherPayload() throws Exception {
    Post post = PostRequest.fromKey(encodeText("passed"), "key").post();
    storeBranch(
        DeviceIdentity.loadIdentity(dataDirectory),
        "jobs",
        new Post(post.id(), new MessageHeader(1, 1, List.of()), post.payload()));
    new LogFixture(dataDirectory).pruneMessages("jobs");

    BalticNode node = startNode();
    // The tombstone has only 24 bits of the key's hash, which another key may share.
    PostReceipt reuse = node.postMessage("jobs", encodeText("failed"), "key");
    awaitResult(reuse.stored());

    assertThat(reuse.id().postId()).isNotEqualTo(post.id());
    assertThat(awaitResult(node.getStoredPosts()))
        .extracting(StoredPost::id)
        .containsExactly(reuse.id());
  }

  @Test
  void refusesKeyOfAPrunedPostOnlyWithAnotherPayload() throws Exception {
    // The ids of these keys have the same high bits, so those cannot decide.
    List<String> keys = findCollidingKeys();
    MessageId firstId;
    try (BalticNode node = startNode()) {
      PostReceipt receipt = node.postMessage("jobs", encodeText("passed"), keys.get(0));
      awaitResult(receipt.stored());
      firstId = receipt.id();
    }
    LogFixture fixture = new LogFixture(dataDirectory);
    storeBranch(DeviceIdentity.loadIdentity(dataDirectory), "jobs", fixture.markDraftSaved("jobs"));
    fixture.pruneMessages("jobs");
    BalticNode node = startNode();

    assertKeyConflict(node.postMessage("jobs", encodeText("failed"), keys.get(0)));
    awaitResult(node.postMessage("jobs", encodeText("failed"), keys.get(1)).stored());
    PostReceipt retry = node.postMessage("jobs", encodeText("passed"), keys.get(0));
    awaitResult(retry.stored());
    assertThat(retry.id()).isEqualTo(firstId);
  }

  private static void assertKeyConflict(PostReceipt receipt) {
    assertThat(catchThrowable(() -> awaitResult(receipt.stored())))
        .hasMessageContaining("pruned or evicted message had the same idempotency key");
  }

  private static List<String> findCollidingKeys() {
    Map<Long, String> keysByHighBits = new HashMap<>();
    for (int index = 0; ; index++) {
      String key = "key-" + index;
      long highBits = PostRequest.fromKey(new byte[0], key).keyHash() & ~PostRequest.PAYLOAD_MASK;
      String earlier = keysByHighBits.put(highBits, key);
      if (earlier != null) {
        return List.of(earlier, key);
      }
    }
  }

  private static Post createPost(long id, long timestampMillis, Dependency... dependencies) {
    return new Post(
        id,
        new MessageHeader(timestampMillis, timestampMillis, List.of(dependencies)),
        ByteBuffer.wrap(encodeText(String.valueOf(id))));
  }

  private static Dependency createDependency(String channel, long sequence, Post post) {
    return new Dependency(ChannelId.fromName(channel), sequence, post.getTag());
  }

  /** Stores {@code posts} as a branch that starts at sequence number 1. */
  private void storeBranch(DeviceIdentity signer, String channel, Post... posts) throws Exception {
    LogFixture fixture = new LogFixture(dataDirectory, signer);
    fixture.signMessages(channel, 1);
    fixture
        .getRanges(channel)
        .set(0, signer.signRange(ChannelId.fromName(channel), 1, Hash.ZERO, List.of(posts)));
    fixture.storeMessages(channel);
  }

  private List<String> readDeviceStream(int messageCount) throws IOException {
    try (BalticNode node = startNode()) {
      return decodePayloads(readMessages(node.subscribeAll(Cursor.START), messageCount));
    }
  }

  private BalticNode startNode() throws IOException {
    return deployment.startNode(
        deployment
            .createBuilder("device")
            .addChannel("jobs")
            .addChannel("chat")
            .addChannel("plans")
            .setOffline(true));
  }
}
