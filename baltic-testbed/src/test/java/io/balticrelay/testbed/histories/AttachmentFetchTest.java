package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.attachment.AttachmentReader;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.BlockResponse;
import io.balticrelay.protocol.identity.DeviceClass;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How readers find and verify attachments. */
class AttachmentFetchTest extends AttachmentFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 32_768, 32_769, 5 * 32_768})
  void returnsContentOfEachShape(int byteCount) throws IOException {
    startDevices(5);
    byte[] content = createContent(byteCount);
    String reference = putContent(content);
    Device reader = listBystanders(awaitHolders(reference)).get(0);

    assertThat(getContent(reader, reference)).isEqualTo(content);
    assertThat(getContent(author, reference)).isEqualTo(content);
  }

  @Test
  void findsOneReturningHolderThatHasLostItsOtherFiles() throws IOException {
    startDevices(MAX_DEVICE_COUNT);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    author.killProcess();
    for (Device holder : holders) {
      holder.killProcess();
    }
    Device holder = holders.get(2);
    Files.delete(holder.directory.resolve("store/state"));
    holder.startProcess(false);
    world.runFor(20_000);

    Device reader = findDistantDevice(holders);

    assertThat(getContent(reader, reference)).isEqualTo(content);
  }

  @Test
  void restingPhoneRegistersRarelyAndStaysReachable() throws IOException {
    startDevices(12);
    author = world.drawElement(world.devices, device -> device.deviceClass == DeviceClass.PHONE);
    world.awaitResult(author.getNode().followChannel(CHANNEL));
    world.runFor(120_000);
    long idleBytes = measureSentBytes(author);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    world.runFor(120_000);

    assertThat((double) measureSentBytes(author)).isLessThan(1.1 * idleBytes);

    for (Device holder : holders) {
      Files.delete(listFiles(holder).get(0));
    }
    for (Device reader : listBystanders(holders)) {
      assertThat(getContent(reader, reference)).isEqualTo(content);
      world.awaitResult(getAttachments(reader).deleteAttachment(reference));
      world.runFor(20_000);
    }
  }

  private long measureSentBytes(Device device) {
    long initialBytes = device.host.getSentBytes();
    world.runFor(600_000);
    return device.host.getSentBytes() - initialBytes;
  }

  @Test
  void fetchesThroughTheChannelsLaptopsWithoutANewLink() throws IOException {
    startDevices(MAX_DEVICE_COUNT);
    for (Device device : world.devices) {
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    world.runFor(30_000);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    Device reader = findDistantDevice(holders);
    long searchCount = getCounter(reader, "searches_sent");
    long startMillis = world.getTimeMillis();

    assertThat(getContent(reader, reference)).isEqualTo(content);

    assertThat(world.getTimeMillis() - startMillis).isLessThan(1_500);
    assertThat(getCounter(reader, "searches_sent")).isEqualTo(searchCount);
    assertThat(listBystanders(holders))
        .anyMatch(
            device ->
                device != reader && getStatus(device, reference).storedBytes() == PHOTO_BYTES);
  }

  /** Returns a device that has no link to the author or to one of {@code holders}. */
  private Device findDistantDevice(List<Device> holders) {
    List<Device> bystanders = listBystanders(holders);
    return bystanders.stream()
        .filter(
            device ->
                world.awaitResult(device.getNode().getStatus()).links().stream()
                    .allMatch(link -> bystanders.contains(world.getDevice(link.peer()))))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void combinesHoldersWithDifferentDamageAndRepairsThem() throws IOException {
    startDevices(6);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    byte[] intactFile = Files.readAllBytes(listFiles(author).get(0));
    author.killProcess();
    for (int chunkIndex = 0; chunkIndex < 9; chunkIndex++) {
      damageChunk(holders.get(chunkIndex % 3), chunkIndex);
      damageChunk(holders.get((chunkIndex + 1) % 3), chunkIndex);
    }

    assertThat(getContent(listBystanders(holders).get(0), reference)).isEqualTo(content);

    world.runFor(30_000);
    // The last choice among the sources may be asked only for the chunks that the others lack.
    List<Device> unawareHolders =
        holders.stream().filter(holder -> getCounter(holder, "attachments_damaged") == 0).toList();
    assertThat(unawareHolders).hasSizeLessThan(2);
    for (Device holder : holders) {
      if (unawareHolders.contains(holder)) {
        // The pass after its start finds the damage.
        holder.closeProcess();
        holder.bringOnline();
        world.runFor(30_000);
      }
      assertThat(listFiles(holder).get(0)).hasBinaryContent(intactFile);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"forged", "empty", "refused", "silent"})
  void faultySourcesCostOnlyTime(String fault) throws IOException {
    startDevices(5);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    author.killProcess();
    for (Device holder : holders.subList(0, 2)) {
      world.frameRewriters.put(
          holder,
          frame ->
              frame instanceof BlockResponse response ? alterResponse(response, fault) : frame);
    }

    assertThat(getContent(listBystanders(holders).get(0), reference)).isEqualTo(content);
  }

  private static BlockResponse alterResponse(BlockResponse response, String fault) {
    List<ByteBuffer> zeroBlocks =
        response.blocks().stream().map(block -> ByteBuffer.allocate(block.remaining())).toList();
    return new BlockResponse(
        response.id(),
        fault.equals("silent") ? 0 : response.requestId(),
        response.firstIndex(),
        fault.equals("forged") ? zeroBlocks : List.of(),
        response.isLast(),
        fault.equals("refused") ? 1 : 0);
  }

  @Test
  void fetchesADamagedOrDeletedCachedCopyAgain() throws IOException {
    startDevices(5);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    Device reader = listBystanders(awaitHolders(reference)).get(0);
    getContent(reader, reference);

    damageChunk(reader, 3);
    assertThat(getContent(reader, reference)).isEqualTo(content);
    world.runFor(1_000);
    Files.delete(listFiles(reader).get(0));
    assertThat(getContent(reader, reference)).isEqualTo(content);
  }

  @Test
  void usesSeveralSourcesAndResumesAfterAKill() throws IOException {
    startDevices(5);
    byte[] content = createContent(8_000_000);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    Device reader = listBystanders(holders).get(0);
    long authorBytes = getCounter(author, "attachment_served_bytes");
    long lastHolderBytes =
        holders.stream()
            .mapToLong(holder -> getCounter(holder, "attachment_served_bytes"))
            .min()
            .orElseThrow();
    AttachmentReader unused =
        getAttachments(reader).openReader(reference, 0, content.length, TIMEOUT);
    runUntil(() -> getStatus(reader, reference).storedBytes() > content.length / 2);

    reader.killProcess();
    reader.startProcess(false);

    assertThat(getStatus(reader, reference).storedBytes())
        .isBetween(content.length / 2L, content.length - 1L);
    world.runFor(10_000);
    assertThat(getContent(reader, reference)).isEqualTo(content);
    assertThat(getCounter(reader, "attachment_fetched_bytes")).isLessThan(content.length * 6L / 10);
    assertThat(holders)
        .allMatch(holder -> getCounter(holder, "attachment_served_bytes") > lastHolderBytes);
    assertThat(getCounter(author, "attachment_served_bytes")).isEqualTo(authorBytes);
  }

  @Test
  void fetchesOnlyTheChunksOfARange() throws IOException {
    startDevices(5);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    Device reader = listBystanders(awaitHolders(reference)).get(0);

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (AttachmentReader range =
        getAttachments(reader).openReader(reference, 65_000, 1_000, TIMEOUT)) {
      byte[] bytes;
      do {
        bytes = world.awaitResult(range.readNext());
        output.write(bytes);
      } while (bytes.length > 0);
    }

    assertThat(output.toByteArray()).isEqualTo(Arrays.copyOfRange(content, 65_000, 66_000));
    assertThat(getStatus(reader, reference).storedBytes()).isEqualTo(2 * AttachmentId.CHUNK_BYTES);
  }

  @Test
  void evictsTheLeastRecentlyUsedAcrossARestart() throws IOException {
    startDevices(5, builder -> builder.setAttachmentQuota(1 << 30, PHOTO_BYTES * 5 / 2));
    Device reader = world.devices.get(4);
    world.awaitResult(reader.getNode().setMetered(true));
    List<String> references = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      references.add(putContent(createContent(PHOTO_BYTES)));
      awaitHolders(references.get(index));
    }
    List.of(0, 1, 0).forEach(index -> getContent(reader, references.get(index)));
    world.runFor(1_000);
    reader.killProcess();
    reader.startProcess(false);

    getContent(reader, references.get(2));

    assertThat(references)
        .map(reference -> getStatus(reader, reference).storedBytes() > 0)
        .containsExactly(true, false, true);
    assertThat(listFiles(world.devices.get(3))).hasSize(3);
  }

  @Test
  void failsAndLeavesNothingWithoutAHolder() throws IOException {
    startDevices(5);
    author.setDisconnected(true);
    String reference = putContent(createContent(PHOTO_BYTES));
    Device reader = world.devices.get(3);
    Path target = Files.createDirectory(world.directory.resolve("target"));

    assertRefused(
        () ->
            awaitLongCall(
                getAttachments(reader)
                    .getFile(reference, target.resolve("photo"), TIMEOUT, ProgressListener.NONE)),
        Reason.UNAVAILABLE);

    world.runFor(1_000);
    assertThat(listFiles(reader)).isEmpty();
    assertThat(target).isEmptyDirectory();
  }

  @Test
  void readerThatWaitsGetsContentOfAnAuthorWithoutHolders() throws IOException {
    startDevices(5, builder -> builder.setAttachmentQuota(0, 1 << 30));
    author.setDisconnected(true);
    byte[] content = createContent(PHOTO_BYTES);
    Path source = Files.write(world.directory.resolve("source"), content);
    String reference =
        world.awaitResult(getAttachments(author).putFile(CHANNEL, source, ProgressListener.NONE));
    Path target = world.directory.resolve("target");
    List<Long> progress = new ArrayList<>();
    CompletableFuture<Void> result =
        getAttachments(world.devices.get(3))
            .getFile(
                reference, target, TIMEOUT, (doneBytes, totalBytes) -> progress.add(doneBytes));
    world.runFor(10_000);

    author.setDisconnected(false);
    awaitLongCall(result);

    assertThat(target).hasBinaryContent(content);
    assertThat(progress).isSorted().endsWith((long) PHOTO_BYTES);
  }

  @Test
  void refusesAReferenceWithAnotherKey() throws IOException {
    startDevices(3);
    String reference = putContent(createContent(100));
    int index = reference.length() - 5;
    String altered =
        reference.substring(0, index)
            + (reference.charAt(index) == 'A' ? 'B' : 'A')
            + reference.substring(index + 1);

    assertThatThrownBy(() -> getContent(author, altered))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("key");
  }
}
