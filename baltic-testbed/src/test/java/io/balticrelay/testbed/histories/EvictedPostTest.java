package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state and the retry of an own post that its author has evicted. Runs in virtual time. */
class EvictedPostTest {
  private static final int DEVICE_COUNT = 6;
  private static final int SETTLE_MILLIS = 60_000;
  private static final byte[] PAYLOAD = {1};

  private String channel = "jobs";
  private World world;
  private Device author;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    author = world.devices.get(DEVICE_COUNT - 1);
    followChannel();
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredPostStaysSaved(boolean hasKey) throws IOException {
    MessageId id =
        savePost(hasKey ? postWithKey() : author.getNode().postMessage(channel, PAYLOAD));
    recoverAndEvictChannel();
    author.closeProcess();
    author.startProcess(true);

    assertThat(getStatus(id).isSaved()).isTrue();
    AttachmentFixture.assertRefused(
        () -> getStatus(new MessageId(author.id, id.postId() + 1)),
        BalticException.Reason.UNKNOWN_MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRetryIsSavedAndPostsNothing(boolean isPrivate) throws IOException {
    if (isPrivate) {
      channel = world.awaitResult(author.getNode().createPrivateChannel("hr"));
      followChannel();
    }
    savePost(postWithKey());
    recoverAndEvictChannel();
    author.setDisconnected(true);
    world.awaitResult(author.getNode().followChannel(channel));

    PostReceipt retry = postWithKey();
    world.runFor(1_000);

    assertThat(world.awaitResult(author.getNode().getStoredPosts())).isEmpty();
    assertThat(retry.saved()).isCompleted();
  }

  @Test
  void revokedHolderIsReplaced() {
    MessageId id = savePost(postWithKey());
    evictChannel();
    MemberId revoked = revokeHolder(id);

    PostStatus status = getStatus(id);
    world.runFor(SETTLE_MILLIS);

    assertThat(status.isSaved()).isFalse();
    assertThat(getStatus(id).holders()).hasSize(3).doesNotContain(revoked);
  }

  @Test
  void batchContinuesAfterARetryThatLacksAHolder() throws IOException {
    MessageId id = savePost(postWithKey());
    recoverAndEvictChannel();
    revokeHolder(id);
    author.setDisconnected(true);
    world.awaitResult(author.getNode().followChannel(channel));

    PostReceipt batch =
        author
            .getNode()
            .postAll(channel, List.of(PAYLOAD, new byte[] {2}), List.of("job-1", "job-2"))
            .last();
    world.awaitResult(batch.stored());

    assertThat(world.awaitResult(author.getNode().getStoredPosts())).hasSize(1);
    author.setDisconnected(false);
    assertThat(world.awaitResult(batch.saved())).hasSize(3);
  }

  private MemberId revokeHolder(MessageId id) {
    Device holder =
        getStatus(id).holders().stream()
            .map(world::getDevice)
            .filter(device -> !device.isContact())
            .findFirst()
            .orElseThrow();
    holder.closeProcess();
    world.awaitResult(author.getNode().applyRevocation(world.authority.revokeDevice(holder.id)));
    world.runFor(SETTLE_MILLIS);
    return holder.id;
  }

  private void followChannel() {
    world.devices.forEach(device -> world.awaitResult(device.getNode().followChannel(channel)));
    world.runFor(SETTLE_MILLIS);
  }

  private void recoverAndEvictChannel() throws IOException {
    author.closeProcess();
    author.replaceStore(false);
    author.bringOnline();
    world.awaitResult(author.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
    evictChannel();
  }

  private void evictChannel() {
    assertThat(world.awaitResult(author.getNode().evictChannel(channel, Duration.ofMinutes(1))))
        .isTrue();
    world.runFor(SETTLE_MILLIS);
  }

  private MessageId savePost(PostReceipt receipt) {
    world.awaitResult(receipt.saved());
    return receipt.id();
  }

  private PostReceipt postWithKey() {
    return author.getNode().postMessage(channel, PAYLOAD, "job-1");
  }

  private PostStatus getStatus(MessageId id) {
    return world.awaitResult(author.getNode().getPostStatus(channel, id));
  }
}
