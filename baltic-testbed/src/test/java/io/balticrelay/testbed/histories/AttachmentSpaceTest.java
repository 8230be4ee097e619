package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.attachment.AttachmentReader;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments on a small disk, and under a small quota. */
class AttachmentSpaceTest extends AttachmentHoldersFixture {
  private static final int READER_MARGIN_BYTES = 8 << 20;
  private static final int VIDEO_BYTES = 2_000_000;

  private Device phone;

  /** The phone is metered, and so no holder. */
  private void startWithPhone(long cacheBytes) throws IOException {
    startDevices(5, builder -> builder.setAttachmentQuota(1 << 30, cacheBytes));
    phone = world.devices.get(4);
    setMetered(List.of(phone), true);
  }

  private String saveContent(int byteCount) {
    String reference = putContent(createContent(byteCount));
    awaitHolders(reference);
    return reference;
  }

  private String cachePhoto() {
    String reference = saveContent(PHOTO_BYTES);
    getContent(phone, reference);
    return reference;
  }

  private byte[] getRange(String reference, int offset, int length) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (AttachmentReader reader =
        getAttachments(phone).openReader(reference, offset, length, TIMEOUT)) {
      while (output.size() < length) {
        output.write(awaitLongCall(reader.readNext()));
      }
    }
    world.runFor(1_000);
    return output.toByteArray();
  }

  private long getHolderMarginBytes() {
    long totalBytes = world.directory.toFile().getTotalSpace();
    return Math.max(READER_MARGIN_BYTES, Math.min(1 << 30, totalBytes / 16));
  }

  private long getStoredBytes(String reference) {
    return getStatus(phone, reference).storedBytes();
  }

  private static void assertDiskFull(Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.isDiskFull()).isTrue());
  }

  private String putAtPhone(int byteCount) {
    world.awaitResult(phone.getNode().followChannel(CHANNEL));
    ByteArrayInputStream content = new ByteArrayInputStream(createContent(byteCount));
    return awaitLongCall(getAttachments(phone).putStream(CHANNEL, content, ProgressListener.NONE));
  }

  @Test
  void refusedPinEvictsNothing() throws IOException {
    startWithPhone(1 << 30);
    String photo = cachePhoto();
    phone.setAttachmentCapacity(getHolderMarginBytes());
    setMetered(List.of(phone), false);
    world.devices.get(3).killProcess();
    long refusalCount = getCounter(phone, "attachment_pins_refused");

    putContent(createContent(10_000));
    world.runFor(20_000);

    assertThat(getStoredBytes(photo)).isEqualTo(PHOTO_BYTES);
    assertThat(getCounter(phone, "attachment_pins_refused")).isGreaterThan(refusalCount);
    assertThat(listFiles(phone)).hasSize(1);
  }

  @Test
  void concurrentPinsLeaveTheMargin() throws IOException {
    startDevices(4);
    Device holder = world.devices.get(0);
    holder.setAttachmentCapacity(getHolderMarginBytes() + PHOTO_BYTES * 5 / 2);
    author.setDisconnected(true);
    for (int index = 0; index < 4; index++) {
      putContent(createContent(PHOTO_BYTES));
    }

    author.setDisconnected(false);
    world.runFor(60_000);

    assertThat(listFiles(holder)).hasSize(2).allMatch(file -> file.toString().endsWith(".pinned"));
  }

  @Test
  void pinThatJoinsAReadNeedsItsOwnMargin() throws IOException {
    startWithPhone(1 << 30);
    world.devices.get(3).killProcess();
    phone.setAttachmentCapacity(getHolderMarginBytes());
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);

    try (AttachmentReader reader =
        getAttachments(phone).openReader(reference, 0, PHOTO_BYTES, TIMEOUT)) {
      setMetered(List.of(phone), false);
      world.runFor(90_000);

      assertThat(listPinningDevices()).doesNotContain(phone);
      assertThat(content).startsWith(awaitLongCall(reader.readNext()));
    }
  }

  @Test
  void rangeNeedsSpaceOnlyForItsChunksAndARefusalKeepsTheOthers() throws IOException {
    startWithPhone(1 << 30);
    String photo = cachePhoto();
    String video = saveContent(VIDEO_BYTES);
    phone.setAttachmentCapacity(READER_MARGIN_BYTES + 2 * PHOTO_BYTES);

    assertThat(getRange(video, 0, 1_000))
        .isEqualTo(Arrays.copyOf(createContent(VIDEO_BYTES), 1_000));
    assertDiskFull(() -> getContent(phone, video));
    world.runFor(1_000);

    assertThat(getStoredBytes(video)).isEqualTo(AttachmentId.CHUNK_BYTES);
    assertThat(getStoredBytes(photo)).isEqualTo(PHOTO_BYTES);
  }

  @Test
  void rangeIsChargedForItsChunksAlsoAfterARestart() throws IOException {
    startWithPhone(VIDEO_BYTES);
    String photo = cachePhoto();
    String video = saveContent(VIDEO_BYTES);

    getRange(video, VIDEO_BYTES - 1_000, 1_000);
    phone.closeProcess();
    phone.bringOnline();
    world.runFor(1_000);

    assertThat(getStoredBytes(photo)).isEqualTo(PHOTO_BYTES);
    assertThat(world.awaitResult(getAttachments(phone).getSummary()).cacheBytes())
        .isBetween(PHOTO_BYTES + 30_000L, PHOTO_BYTES + 40_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readOrPutEvictsOnlyWhatItNeeds(boolean isPut) throws IOException {
    startWithPhone(1 << 30);
    List<String> photos = List.of(cachePhoto(), cachePhoto(), cachePhoto());
    String reference = saveContent(PHOTO_BYTES);
    phone.setAttachmentCapacity(READER_MARGIN_BYTES + PHOTO_BYTES * 7 / 2);

    if (isPut) {
      putAtPhone(PHOTO_BYTES);
    } else {
      getContent(phone, reference);
    }

    assertThat(photos).map(photo -> getStoredBytes(photo) > 0).containsExactly(false, true, true);
  }

  @Test
  void putThatCannotFitEvictsNothing() throws IOException {
    startWithPhone(1 << 30);
    String photo = cachePhoto();
    phone.setAttachmentCapacity(READER_MARGIN_BYTES + 2 * PHOTO_BYTES);

    assertDiskFull(() -> putAtPhone(VIDEO_BYTES));

    assertThat(getStoredBytes(photo)).isEqualTo(PHOTO_BYTES);
  }

  @Test
  void readEvictsAgainIfItsReservedSpaceIsTaken() throws IOException {
    startWithPhone(1 << 30);
    String photo = cachePhoto();
    String video = saveContent(VIDEO_BYTES);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CompletableFuture<Void> get =
        getAttachments(phone).getStream(video, output, TIMEOUT, ProgressListener.NONE);
    runUntil(() -> output.size() > 0);

    phone.setAttachmentCapacity(READER_MARGIN_BYTES + VIDEO_BYTES + 50_000);
    awaitLongCall(get);

    assertThat(output.toByteArray()).isEqualTo(createContent(VIDEO_BYTES));
    assertThat(getStoredBytes(photo)).isZero();
  }

  @Test
  void pinEvictsNothingFromAFullCache() throws IOException {
    startWithPhone(2 * PHOTO_BYTES);
    String photo = cachePhoto();
    setMetered(List.of(phone), false);
    world.devices.get(3).killProcess();

    saveContent(VIDEO_BYTES);

    assertThat(getStoredBytes(photo)).isEqualTo(PHOTO_BYTES);
  }

  @Test
  void failedWriteKeepsTheFetchedChunks() throws IOException {
    startWithPhone(1 << 30);
    String video = saveContent(VIDEO_BYTES);
    getRange(video, 0, 1_000);
    phone.hasDiskFault = true;
    phone.setWriteFault(WriteFault.READ_ONLY);

    assertThatThrownBy(() -> getContent(phone, video)).isInstanceOf(StoreException.class);
    world.runFor(1_000);

    assertThat(getStoredBytes(video)).isEqualTo(AttachmentId.CHUNK_BYTES);
  }
}
