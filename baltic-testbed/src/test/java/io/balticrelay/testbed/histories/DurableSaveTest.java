package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an author has reported as saved stays saved. Runs in virtual time. */
class DurableSaveTest {
  private static final int DEVICE_COUNT = 4;
  private static final int ROUND_COUNT = 6;
  private static final int SETTLE_MILLIS = 20_000;
  private static final String CHANNEL = "jobs";

  private World world;
  private Device author;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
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
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"receipt", "status", "count", "list"})
  void powerLossAfterAnyReportLeavesThePostSaved(String report) throws IOException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      world.awaitResult(postMessage().saved());
      PostReceipt receipt = postMessage();
      world.awaitResult(receipt.stored());
      waitUntil(
          () ->
              switch (report) {
                case "receipt" -> receipt.saved().isDone();
                case "status" -> isSaved(receipt.id());
                case "count" -> getUnsavedCount() == 0;
                default -> world.awaitResult(author.getNode().getStoredPosts()).isEmpty();
              });

      author.losePower();
      author.startProcess(true);

      assertThat(isSaved(receipt.id())).isTrue();
      assertThat(getUnsavedCount()).isZero();
      author.bringOnline();
      world.runFor(SETTLE_MILLIS);
    }
  }

  @Test
  void powerLossAfterARecoveredPostIsSavedAgainLeavesItSaved() throws IOException {
    PostReceipt receipt = postMessage();
    world.awaitResult(receipt.saved());
    for (int round = 0; round < ROUND_COUNT; round++) {
      author.closeProcess();
      author.replaceStore(false);
      author.bringOnline();
      waitUntil(() -> getUnsavedCount() > 0);
      waitUntil(() -> getUnsavedCount() == 0);

      author.losePower();
      author.startProcess(true);

      assertThat(isSaved(receipt.id())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedRecordCountsOnlyHoldersThatStayedLinked(boolean isHolderErased) throws IOException {
    Device holder = world.devices.get(0);
    PostReceipt receipt = postMessage();
    waitUntil(() -> getMessageCount(holder) > 0);
    author.setWriteFault(WriteFault.FULL);
    world.runFor(5_000);
    assertThat(receipt.saved()).isNotDone();
    if (isHolderErased) {
      holder.closeProcess();
      holder.replaceStore(false);
      world.runFor(SETTLE_MILLIS);
    }

    author.setWriteFault(WriteFault.NONE);
    world.runFor(2_000);

    assertThat(receipt.saved().isDone()).isEqualTo(!isHolderErased);
    holder.bringOnline();
    world.runFor(SETTLE_MILLIS);
    assertThat(receipt.saved()).isCompleted();
  }

  @Test
  void savedLengthSurvivesAPowerLossAfterADisconnect() throws IOException {
    world.awaitResult(postMessage().saved());
    author.setDisconnected(true);
    world.runFor(SETTLE_MILLIS);

    author.losePower();

    assertThat(
            Files.readString(author.directory.resolve("store/state"), StandardCharsets.ISO_8859_1))
        .contains("watermark-" + ChannelId.fromName(CHANNEL));
  }

  @Test
  void damageToALaterMessageListsNoSavedPostAsStored() throws IOException {
    for (int index = 0; index < 3; index++) {
      world.awaitResult(postMessage().saved());
    }
    world.runFor(SETTLE_MILLIS);
    author.closeProcess();
    Path segment =
        author.directory.resolve(
            "store/channel-" + ChannelId.fromName(CHANNEL) + "/0000000000000000.segment");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);
    author.hasDiskFault = true;

    author.startProcess(true);
    world.runFor(SETTLE_MILLIS);

    assertThat(world.awaitResult(author.getNode().getStatus()).storage().failureCount())
        .isPositive();
    assertThat(world.awaitResult(author.getNode().getStoredPosts())).isEmpty();
    assertThat(getUnsavedCount()).isZero();
  }

  private PostReceipt postMessage() {
    return author.getNode().postMessage(CHANNEL, new byte[] {1});
  }

  private boolean isSaved(MessageId id) {
    return world.awaitResult(author.getNode().getPostStatus(CHANNEL, id)).isSaved();
  }

  private long getUnsavedCount() {
    return world.awaitResult(author.getNode().getStatus()).channels().get(CHANNEL).unsavedCount();
  }

  private long getMessageCount(Device device) {
    return world.awaitResult(device.getNode().getStatus()).channels().get(CHANNEL).messageCount();
  }

  private void waitUntil(BooleanSupplier condition) {
    for (int waitMillis = 0; !condition.getAsBoolean(); waitMillis++) {
      assertThat(waitMillis).isLessThan(SETTLE_MILLIS);
      world.runFor(1);
    }
  }
}
