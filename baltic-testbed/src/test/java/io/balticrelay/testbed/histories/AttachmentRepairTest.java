package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import io.balticrelay.testbed.workload.AccessLink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a device finds damaged attachments, and recovers from read errors. */
class AttachmentRepairTest extends AttachmentHoldersFixture {
  private final byte[] content = createContent(PHOTO_BYTES);

  private void failOneGet(Device device, String reference) {
    device.hasDiskFault = true;
    device.isUnreadable = path -> path.toString().contains("attachments");
    CompletableFuture<Void> get = startGet(device, reference, Duration.ofSeconds(1));
    runUntil(get::isDone);
    assertThat(get).isCompletedExceptionally();
    world.runFor(1_000);
    device.isUnreadable = path -> false;
  }

  private CompletableFuture<Void> startGet(Device device, String reference, Duration timeout) {
    return getAttachments(device)
        .getStream(reference, new ByteArrayOutputStream(), timeout, ProgressListener.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyIsReadableAfterAReadError(boolean isCached) throws IOException {
    startDevices(5);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    Device device = (isCached ? listBystanders(holders) : holders).get(0);
    getContent(device, reference);
    device.setDisconnected(true);

    failOneGet(device, reference);

    assertThat(getContent(device, reference)).isEqualTo(content);
    assertThat(getStatus(device, reference).storedBytes()).isEqualTo(PHOTO_BYTES);
  }

  @Test
  void waitingReaderContinuesAfterAReadErrorOnAFullDisk() throws IOException {
    startDevices(4);
    String reference = putContent(content);
    Device holder = awaitHolders(reference).get(0);
    holder.setDisconnected(true);
    holder.hasDiskFault = true;
    holder.setWriteFault(WriteFault.FULL);
    holder.isUnreadable = path -> path.toString().contains("attachments");
    CompletableFuture<Void> get = startGet(holder, reference, TIMEOUT);
    world.runFor(3_000);

    holder.isUnreadable = path -> false;
    world.runFor(10_000);

    assertThat(get).isCompleted();
  }

  /** More files are damaged than are repaired at a time. */
  @Test
  void holderThatRunsTenMinutesAnHourRepairsEachUnreadAttachmentWithinADay() throws IOException {
    startDevices(4);
    Device holder = world.devices.get(3);
    for (int index = 0; index < 20; index++) {
      awaitHolders(putContent(createContent(1_000)));
    }
    restartAfterHours(0, world.devices);
    holder.closeProcess();
    List<byte[]> intactFiles = new ArrayList<>();
    for (Path file : listFiles(holder)) {
      intactFiles.add(Files.readAllBytes(file));
      Files.write(file, createContent(1_016));
    }

    for (int hourCount = 0; hourCount < 24; hourCount++) {
      restartAfterHours(1, List.of(world.devices.get(0), holder));
    }

    for (int index = 0; index < intactFiles.size(); index++) {
      assertThat(listFiles(holder).get(index)).hasBinaryContent(intactFiles.get(index));
    }
  }

  @Test
  void repairResumesAfterARestartAndBeforeTheNextPass() throws IOException {
    startDevices(4);
    String reference = putContent(content);
    Device holder = awaitHolders(reference).get(0);
    byte[] intactFile = Files.readAllBytes(listFiles(holder).get(0));
    damageChunk(holder, 4);
    holder.setDisconnected(true);
    CompletableFuture<Void> get = startGet(holder, reference, Duration.ofSeconds(1));
    runUntil(get::isDone);
    holder.closeProcess();

    holder.startProcess(true);
    assertThat(getStatus(holder, reference).storedBytes())
        .isEqualTo(PHOTO_BYTES - AttachmentId.CHUNK_BYTES);
    holder.bringOnline();
    world.runFor(30_000);

    assertThat(listFiles(holder).get(0)).hasBinaryContent(intactFile);
  }

  @Test
  void restartRepeatsNoPass() throws IOException {
    startDevices(4);
    Device holder = awaitHolders(putContent(content)).get(0);
    restartAfterHours(0, world.devices);
    List<Path> readFiles = new ArrayList<>();
    holder.isUnreadable = path -> path.toString().endsWith(".pinned") && !readFiles.add(path);
    restartAfterHours(1, world.devices);
    assertThat(readFiles).isNotEmpty();
    readFiles.clear();

    restartAfterHours(1, world.devices);

    assertThat(readFiles).isEmpty();
  }

  @Test
  void passWaitsForTheCatchUp() throws IOException {
    startDevices(4);
    Device holder = world.devices.get(3);
    world.awaitResult(holder.getNode().followChannel(CHANNEL));
    awaitHolders(putContent(content));
    holder.closeProcess();
    for (int index = 0; index < 100; index++) {
      author.getNode().postMessage(CHANNEL, createContent(20_000 + index));
    }
    world.runFor(10_000);
    holder.host.setLink(new AccessLink(0.4, 0.4, 10, 0));
    List<Path> readFiles = new ArrayList<>();
    holder.isUnreadable = path -> path.toString().endsWith(".pinned") && !readFiles.add(path);

    holder.bringOnline();
    world.runFor(35_000);
    assertThat(readFiles).isEmpty();

    runUntil(() -> !readFiles.isEmpty());
  }
}
