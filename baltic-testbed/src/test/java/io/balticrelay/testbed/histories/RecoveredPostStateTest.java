package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A post that an author has recovered and saved again stays saved. Runs in virtual time. */
class RecoveredPostStateTest {
  private static final int DEVICE_COUNT = 5;
  private static final int SETTLE_MILLIS = 60_000;
  private static final String CHANNEL = "jobs";

  private World world;
  private Device author;
  private MessageId id;

  @BeforeEach
  void replaceAuthorsStore(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    for (Device device : world.devices) {
      device.bringOnline();
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    world.runFor(SETTLE_MILLIS);
    author = world.devices.get(2);
    PostReceipt receipt = postWithKey();
    world.awaitResult(receipt.saved());
    id = receipt.id();
    author.closeProcess();
    author.replaceStore(false);
    author.bringOnline();
    while (world.awaitResult(author.getNode().getStatus()).channels().get(CHANNEL).messageCount()
        == 0) {
      world.runFor(1);
    }
    for (int waitMillis = 0; waitMillis < SETTLE_MILLIS && !getStatus().isSaved(); waitMillis++) {
      world.runFor(1);
    }
    assertThat(getStatus().isSaved()).isTrue();
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void repeatLeavesThePostSaved() {
    author.setDisconnected(true);

    PostReceipt repeat = postWithKey();
    world.awaitResult(repeat.stored());

    assertThat(getStatus().isSaved()).isTrue();
    assertThat(world.awaitResult(author.getNode().getStoredPosts())).isEmpty();
    assertThat(world.awaitResult(repeat.saved())).hasSize(3);
  }

  @Test
  void batchContinuesAfterARepeat() {
    PostReceipt batch =
        author
            .getNode()
            .postAll(CHANNEL, List.of(new byte[] {1}, new byte[] {2}), List.of("job-1", "job-2"))
            .last();
    world.runFor(SETTLE_MILLIS);

    assertThat(batch.saved()).isCompleted();
    assertThat(
            world.awaitResult(author.getNode().getStatus()).channels().get(CHANNEL).messageCount())
        .isEqualTo(2);
  }

  @Test
  void killLeavesThePostSaved() throws IOException {
    world.runFor(50);
    author.killProcess();
    author.startProcess(true);

    assertThat(getStatus().isSaved()).isTrue();
  }

  @Test
  void statusWaitsForTheRebuildOfAnIndexThatItFindsDamaged() throws IOException {
    // So many that a start reads only a part of the index.
    for (int count = 0; count < 10; count++) {
      List<byte[]> payloads = Collections.nCopies(500, new byte[100]);
      world.awaitResult(author.getNode().postAll(CHANNEL, payloads).last().saved());
    }
    world.runFor(SETTLE_MILLIS);
    author.closeProcess();
    author.startProcess(true);
    world.runFor(SETTLE_MILLIS);
    Path logDirectory = author.directory.resolve("store/channel-" + ChannelId.fromName(CHANNEL));
    try (Stream<Path> files = Files.list(logDirectory)) {
      for (Path run : files.filter(file -> file.toString().endsWith(".run")).toList()) {
        Files.write(run, new byte[(int) Files.size(run)]);
      }
    }

    MessageId unknownId = new MessageId(author.id, id.postId() + 1);
    AttachmentFixture.assertRefused(
        () -> world.awaitResult(author.getNode().getPostStatus(CHANNEL, unknownId)),
        BalticException.Reason.UNKNOWN_MESSAGE);
    assertThat(world.awaitResult(author.getNode().getStatus()).storage().failureCount())
        .isPositive();
  }

  private PostReceipt postWithKey() {
    return author.getNode().postMessage(CHANNEL, new byte[] {1}, "job-1");
  }

  private PostStatus getStatus() {
    return world.awaitResult(author.getNode().getPostStatus(CHANNEL, id));
  }
}
