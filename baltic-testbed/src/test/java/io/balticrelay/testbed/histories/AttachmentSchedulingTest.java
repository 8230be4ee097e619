package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.testbed.workload.AccessLink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How downloads of attachments share a reader's downlink, with each other and with messages. */
class AttachmentSchedulingTest extends AttachmentFixture {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MESSAGE_BYTES = 1_000;

  private Device reader;

  private void startReader(int deviceCount) throws IOException {
    startDevices(deviceCount);
    reader = world.devices.get(deviceCount - 1);
    reader.closeProcess();
  }

  private String saveContent(int byteCount) {
    String reference = putContent(createContent(byteCount));
    awaitHolders(reference);
    return reference;
  }

  private void connectReader(double mbitPerSecond) {
    reader.bringOnline();
    reader.application.deviceReader.stopReading();
    world.runFor(15_000);
    reader.host.setLink(new AccessLink(mbitPerSecond, 10, 20, 0, mbitPerSecond < 0.1 ? 1000 : 200));
    world.runFor(3_000);
  }

  private CompletableFuture<byte[]> startGet(String reference) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    return getAttachments(reader)
        .getStream(reference, output, SHORT_TIMEOUT, ProgressListener.NONE)
        .thenApply(unused -> output.toByteArray());
  }

  @Test
  void photoPassesALargeDownload() throws IOException {
    startReader(5);
    String video = saveContent(20_000_000);
    String photo = saveContent(PHOTO_BYTES);
    connectReader(8);
    CompletableFuture<byte[]> videoGet = startGet(video);
    world.runFor(2_000);
    long startMillis = world.getTimeMillis();

    assertThat(awaitLongCall(startGet(photo))).isEqualTo(createContent(PHOTO_BYTES));

    assertThat(world.getTimeMillis() - startMillis).isLessThan(3_000);
    assertThat(awaitLongCall(videoGet)).isEqualTo(createContent(20_000_000));
  }

  @ParameterizedTest
  @CsvSource({"0.064, 1, 200000", "0.064, 4, 70000", "1, 40, 150000"})
  void getsOutlastTheirTimeoutWhileTheDownlinkIsBusy(
      double mbitPerSecond, int getCount, int byteCount) throws IOException {
    startReader(5);
    List<String> references = new ArrayList<>();
    while (references.size() < getCount) {
      references.add(saveContent(byteCount + references.size()));
    }
    connectReader(mbitPerSecond);

    List<CompletableFuture<byte[]>> gets = references.stream().map(this::startGet).toList();

    for (int index = 0; index < getCount; index++) {
      assertThat(awaitLongCall(gets.get(index))).isEqualTo(createContent(byteCount + index));
    }
  }

  @Test
  void getTimesOutOnceItsSourcesAreSilent() throws IOException {
    startReader(5);
    String reference = saveContent(2_000_000);
    connectReader(1);
    CompletableFuture<byte[]> get = startGet(reference);
    world.runFor(3_000);

    world.devices.forEach(device -> device.host.setReachable(device == reader));
    world.runFor(SHORT_TIMEOUT.toMillis() + 3_000);

    assertThat(get).isDone();
    assertRefused(() -> world.awaitResult(get), BalticException.Reason.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.128, 0.256, 1})
  void catchUpGetsTheDownlinkAndTheGetSurvives(double mbitPerSecond) throws IOException {
    startReader(5);
    long bytesPerSecond = (long) (mbitPerSecond * 125_000);
    int attachmentBytes = (int) (50 * bytesPerSecond);
    String reference = saveContent(attachmentBytes);
    int messageCount = (int) (25 * bytesPerSecond / MESSAGE_BYTES) / 20 * 20;
    postMessages(messageCount);
    connectReader(mbitPerSecond);
    CompletableFuture<byte[]> get = startGet(reference);
    world.runFor(20_000);
    long initialBytes = getStatus(reader, reference).storedBytes();

    world.awaitResult(reader.getNode().followChannel(CHANNEL));
    runUntil(() -> countMessages() == messageCount);

    long fetchedBytes = getStatus(reader, reference).storedBytes() - initialBytes;
    // The requests that were open at the follow still arrive.
    assertThat(fetchedBytes).isLessThan(messageCount * MESSAGE_BYTES / 10 + 150_000);
    assertThat(awaitLongCall(get)).isEqualTo(createContent(attachmentBytes));
  }

  @Test
  void hungReadOfAHolderFailsTheGetAndLetsItsMessagesPass() throws IOException {
    startReader(5);
    String reference = saveContent(PHOTO_BYTES);
    postMessages(2_000);
    delayReadsOfTheOnlyHolder(3_600_000);
    connectReader(8);

    CompletableFuture<byte[]> get = startGet(reference);
    world.runFor(500);
    world.awaitResult(reader.getNode().followChannel(CHANNEL));
    world.runFor(10_000);

    assertThat(countMessages()).isEqualTo(2_000);
    assertThat(get).isDone();
    assertRefused(() -> world.awaitResult(get), BalticException.Reason.UNAVAILABLE);
  }

  @Test
  void holderWhoseReadsAreAlwaysSlowStillServes() throws IOException {
    startReader(5);
    String reference = saveContent(100_000);
    delayReadsOfTheOnlyHolder(3_000);
    connectReader(8);

    assertThat(getContent(reader, reference)).isEqualTo(createContent(100_000));
  }

  private void delayReadsOfTheOnlyHolder(long delayMillis) {
    world.devices.subList(1, world.devices.size() - 1).forEach(Device::closeProcess);
    world.devices.get(0).getVirtualNode().delayAttachmentReads(delayMillis);
  }

  private void postMessages(int messageCount) {
    for (Device device : world.devices.subList(0, world.devices.size() - 1)) {
      device.application.deviceReader.stopReading();
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    for (int count = 0; count < messageCount; count += 20) {
      List<byte[]> payloads = new ArrayList<>();
      while (payloads.size() < 20) {
        payloads.add(new byte[MESSAGE_BYTES]);
        world.random.nextBytes(payloads.get(payloads.size() - 1));
      }
      world.awaitResult(author.getNode().postAll(CHANNEL, payloads).last().saved());
    }
  }

  private long countMessages() {
    return world.awaitResult(reader.getNode().getStatus()).channels().get(CHANNEL).messageCount();
  }
}
