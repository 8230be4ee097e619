package io.balticrelay.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.TestMessage;
import io.balticrelay.store.TestStore;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskOutboxTest {
  private static final ChannelId CHANNEL = TestStore.CHANNEL;
  private static final int PAGE_BYTES = 4096;
  private static final List<MemberId> HOLDERS =
      List.of(new MemberId(4), new MemberId(5), new MemberId(6));

  private TestStore store;
  private Path file;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory);
    file = store.directory.resolve(DiskOutbox.FILE_NAME);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void keepsPendingPostsAndHoldersThroughCompaction() throws IOException {
    getOutbox().addPost(CHANNEL, createPost(-1, 10));
    for (int id = 0; id < 100; id++) {
      getOutbox().addPost(CHANNEL, createPost(id, Post.MAX_PAYLOAD_BYTES));
      getOutbox().markSaved(CHANNEL, id, HOLDERS);
      store.syncStore();
    }
    getOutbox().addPost(CHANNEL, createPost(-2, 0));
    store.restartStore();

    assertThat(Files.size(file)).isLessThan(CompactingLog.MIN_OBSOLETE_BYTES + 200_000);
    assertThat(getOutbox().getPendingChannels()).containsExactly(CHANNEL);
    assertThat(getOutbox().getPendingPosts(CHANNEL))
        .containsExactly(createPost(-1, 10), createPost(-2, 0));
    for (int id = 0; id < 100; id++) {
      assertThat(getOutbox().isPending(CHANNEL, id)).isFalse();
      assertThat(getOutbox().getHolders(CHANNEL, id)).isEqualTo(HOLDERS);
    }
  }

  @Test
  void keepsWholePostsAfterCrashAtEveryByte() throws IOException {
    List<Post> posts = addPosts();
    byte[] bytes = Files.readAllBytes(file);
    for (int size = 0; size <= bytes.length; size++) {
      store.close();
      Files.write(file, Arrays.copyOf(bytes, size));
      store.openStore();
      List<Post> expected = new ArrayList<>(posts.subList(0, size * posts.size() / bytes.length));
      expected.add(createPost(9, 0));
      getOutbox().addPost(CHANNEL, createPost(9, 0));
      store.restartStore();
      assertThat(getOutbox().getPendingPosts(CHANNEL)).isEqualTo(expected);
    }
  }

  @Test
  void keepsStateCopiesThroughRestartAndRewrite() throws IOException {
    getOutbox().getStateCopies().writeValue("kept", new byte[] {1});
    getOutbox().getStateCopies().writeValue("removed", new byte[] {2});
    getOutbox().getStateCopies().removeValue("removed");
    store.restartStore();
    ((DiskOutbox) getOutbox()).compactFile();
    store.restartStore();

    assertThat(getOutbox().getStateCopies().listKeys("")).containsExactly("kept");
    assertThat(getOutbox().getStateCopies().readValue("kept")).containsExactly(1);
  }

  @Test
  void losesOnlyDamagedPost() throws IOException {
    List<Post> posts = addPosts();
    int size = (int) Files.size(file);
    store.syncStore();
    long sizeWithMarker = Files.size(file);
    for (int position = 0; position < sizeWithMarker; position++) {
      TestStore.flipByte(file, position);
      store.restartStore();
      List<Post> expected = new ArrayList<>(posts);
      if (position < size) {
        expected.remove(position * posts.size() / size);
      }
      assertThat(getOutbox().getPendingPosts(CHANNEL)).isEqualTo(expected);
      TestStore.flipByte(file, position);
    }
  }

  @Test
  void losesOnlyDamagedPostOfRewrittenFile() throws IOException {
    List<Post> posts = addPosts();
    store.disk.isSyncFailing = true;
    store.syncStore();
    store.disk.isSyncFailing = false;
    assertThat(store.syncStore()).isNull();
    int idBlockBytes = Blocks.decodeBlockBytes(ByteBuffer.wrap(Files.readAllBytes(file)).getInt());
    TestStore.flipByte(file, idBlockBytes + Blocks.FRAME_BYTES);
    store.restartStore();
    assertThat(getOutbox().getPendingPosts(CHANNEL)).isEqualTo(posts.subList(1, posts.size()));
  }

  @Test
  void cutsUnsyncedPostsBehindLostPageSoThatRetryKeepsTheirOrder() throws IOException {
    List<Post> posts = new ArrayList<>(addPosts());
    store.syncStore();
    int syncedCount = posts.size();
    for (int id = 4; id < 14; id++) {
      posts.add(createPost(id, 2_000));
      getOutbox().addPost(CHANNEL, posts.get(posts.size() - 1));
    }
    store.close();
    byte[] bytes = Files.readAllBytes(file);
    int syncedSize = Math.toIntExact(store.disk.syncedSizes.get(file));
    for (int pageStart = 0; pageStart + PAGE_BYTES < bytes.length; pageStart += PAGE_BYTES) {
      byte[] tornBytes = bytes.clone();
      Arrays.fill(tornBytes, Math.max(pageStart, syncedSize), pageStart + PAGE_BYTES, (byte) 0);
      Files.write(file, tornBytes);
      store.openStore();
      List<Post> keptPosts = getOutbox().getPendingPosts(CHANNEL);
      assertThat(keptPosts)
          .hasSizeGreaterThanOrEqualTo(syncedCount)
          .isEqualTo(posts.subList(0, keptPosts.size()));
      posts
          .subList(keptPosts.size(), posts.size())
          .forEach(post -> getOutbox().addPost(CHANNEL, post));
      store.restartStore();
      assertThat(getOutbox().getPendingPosts(CHANNEL)).isEqualTo(posts);
      store.close();
    }
  }

  @Test
  void acceptsPostsWhenSpaceReturns() throws IOException {
    store.disk.freeBytes = 50;
    assertThatThrownBy(() -> getOutbox().addPost(CHANNEL, createPost(1, 100)))
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.isDiskFull()).isTrue());
    assertThat(getOutbox().isPending(CHANNEL, 1)).isFalse();
    store.disk.freeBytes = Long.MAX_VALUE;
    getOutbox().addPost(CHANNEL, createPost(2, 0));
    store.restartStore();
    assertThat(getOutbox().getPendingPosts(CHANNEL)).containsExactly(createPost(2, 0));
  }

  @Test
  void rewritesFileAfterFailedSync() throws IOException {
    List<Post> posts = addPosts();
    store.disk.isSyncFailing = true;
    assertThat(store.syncStore()).hasMessageContaining("Input/output error");
    assertThat(store.syncStore()).isNotNull();
    // The operating system may have dropped the pages whose write failed.
    Files.write(file, new byte[0]);
    store.disk.isSyncFailing = false;
    assertThat(store.syncStore()).isNull();
    store.restartStore();
    assertThat(getOutbox().getPendingPosts(CHANNEL)).isEqualTo(posts);
  }

  @Test
  void syncsPostsThatWereUnsyncedAtCrash() throws IOException {
    addPosts();
    store.restartStore();
    long size = Files.size(file);
    store.syncStore();
    assertThat(store.disk.syncedSizes).containsEntry(file, size);
  }

  @Test
  void refusesPostsBeyondPendingLimit() {
    ByteBuffer payload = ByteBuffer.allocate(Post.MAX_PAYLOAD_BYTES);
    for (int id = 0; id < 511; id++) {
      getOutbox().addPost(CHANNEL, new Post(id, payload));
    }
    Post last = new Post(511, payload);
    assertThatThrownBy(() -> getOutbox().addPost(CHANNEL, last))
        .hasMessageContaining("outbox is full");
    getOutbox().markSaved(CHANNEL, 0, HOLDERS);
    getOutbox().addPost(CHANNEL, last);
    assertThat(getOutbox().isPending(CHANNEL, 511)).isTrue();
  }

  @Test
  void keepsLastValueOfEachStateKey() throws IOException {
    store.store.writeState("replicas", new byte[] {1});
    for (int size = 100_000; size <= 100_050; size++) {
      store.store.writeState("contacts", new byte[size]);
      store.syncStore();
    }
    store.restartStore();
    assertThat(store.store.readState("replicas")).containsExactly(1);
    assertThat(store.store.readState("contacts")).hasSize(100_050);
    assertThat(store.store.readState("other")).isNull();
    assertThat(Files.size(store.directory.resolve(StateMap.FILE_NAME))).isLessThan(2_500_000);
  }

  @Test
  void keepsHeaderOfPendingPost() throws IOException {
    Post post =
        createPost(1, 5)
            .withHeader(new MessageHeader(5, 6, List.of(new Dependency(new ChannelId(9), 3, 4))));
    getOutbox().addPost(CHANNEL, post);
    store.restartStore();
    assertThat(getOutbox().getPendingPosts(CHANNEL)).containsExactly(post);
  }

  @Test
  void readsOlderHoldersFromDiskOnDemand() throws IOException {
    saveManyPosts(0, 3000);
    getOutbox().markSaved(CHANNEL, 5, HOLDERS.subList(1, 3));
    saveManyPosts(3000, 3200);
    store.disk.readBytes = 0;
    store.restartStore();
    assertThat(store.disk.readBytes).isLessThan(20_000);
    for (int id = 0; id < 3200; id++) {
      assertThat(getOutbox().getHolders(CHANNEL, id))
          .isEqualTo(id == 5 ? HOLDERS.subList(1, 3) : HOLDERS);
    }
    assertThat(getOutbox().getHolders(CHANNEL, 3200)).isEmpty();
  }

  @Test
  void losesOnlyDamagedPageOfHolders() throws IOException {
    saveManyPosts(0, 1000);
    TestStore.flipByte(TestStore.listFiles(store.directory, ".*run").get(0), 20);
    saveManyPosts(1000, 3000);
    assertThat(IntStream.range(0, 3000).filter(id -> getOutbox().getHolders(CHANNEL, id).isEmpty()))
        .hasSizeBetween(1, 100);
    assertThat(Files.size(file)).isLessThan(20_000);
  }

  @Test
  void listsAndRemovesStateKeys() throws IOException {
    for (String key : List.of("revoked-2", "revoked-1", "revoked-3", "role")) {
      store.store.writeState(key, new byte[0]);
    }
    store.store.getState().removeValue("revoked-3");
    store.restartStore();
    assertThat(store.store.getState().listKeys("revoked-"))
        .containsExactly("revoked-1", "revoked-2");
  }

  @Test
  void keepsChannelStateAfterDamageAtEveryByte() throws IOException {
    store.store.getChannelState(CHANNEL).writeValue("role", new byte[] {1});
    store.store.getChannelState(CHANNEL).writeValue("role", new byte[] {2});
    store.syncStore();
    Path stateFile = store.getLogDirectory().resolve(StateMap.FILE_NAME);
    for (int position = 0; position < Files.size(stateFile); position++) {
      TestStore.flipByte(stateFile, position);
      store.restartStore();
      assertThat(store.store.listLogs()).containsExactly(CHANNEL);
      assertThat(store.store.getChannelState(CHANNEL).readValue("role")).containsExactly(2);
      TestStore.flipByte(stateFile, position);
    }
  }

  /** Reopens the store with a limit of 100 holder lists in memory. */
  private void saveManyPosts(int firstId, int endId) throws IOException {
    store.close();
    store = new TestStore(store.directory, new StoreLimits(2000, 60_000));
    for (int id = firstId; id < endId; id++) {
      getOutbox().addPost(CHANNEL, createPost(id, 0));
      getOutbox().markSaved(CHANNEL, id, HOLDERS);
      store.runTasks();
    }
  }

  private Outbox getOutbox() {
    return store.store.getOutbox();
  }

  private List<Post> addPosts() {
    List<Post> posts = List.of(createPost(1, 20), createPost(2, 20), createPost(3, 20));
    posts.forEach(post -> getOutbox().addPost(CHANNEL, post));
    return posts;
  }

  private static Post createPost(long id, int payloadBytes) {
    return TestMessage.create(TestMessage.ALICE, null, id, payloadBytes).post();
  }
}
