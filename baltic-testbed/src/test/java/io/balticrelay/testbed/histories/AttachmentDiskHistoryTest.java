package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.attachment.AttachmentReader;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random puts, gets and ranges beside small disks, read errors, refused writes, damage and kills.
 * Once the faults end, no reservation may remain, and within a day each pin must be intact. {@code
 * -Dbaltic.attachments.seeds=N} runs more seeds.
 */
class AttachmentDiskHistoryTest extends AttachmentHoldersFixture {
  private static final int STEP_COUNT = 120;
  private static final int CACHE_BYTES = 1_500_000;
  private static final int READER_MARGIN_BYTES = 8 << 20;

  private final Map<String, byte[]> contentsByReference = new LinkedHashMap<>();
  private final List<String> wrongReads = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("baltic.attachments.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversFromEachDiskFault(long seed) throws IOException {
    world.random.setSeed(seed);
    startDevices(6, builder -> builder.setAttachmentQuota(1 << 30, CACHE_BYTES));
    List<Device> members = listBystanders(List.of());
    members.forEach(device -> device.hasDiskFault = true);
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(world.drawElement(members, device -> true));
      world.runFor(world.drawLogUniform(2_000));
    }
    members.forEach(this::endFaults);
    contentsByReference.keySet().forEach(this::awaitHolders);
    world.runFor(120_000);

    members.forEach(this::checkFreeSpace);
    restartAfterHours(25, world.devices);
    checkCopies();
    assertThat(wrongReads).isEmpty();
  }

  private void runStep(Device device) throws IOException {
    int choice = world.random.nextInt(14);
    if (contentsByReference.isEmpty() || choice == 0) {
      byte[] content = createContent(1 + world.random.nextInt(700_000));
      contentsByReference.put(putContent(content), content);
    } else if (choice <= 5) {
      startRead(device, drawReference());
    } else if (choice == 6) {
      long totalBytes = world.directory.toFile().getTotalSpace();
      long marginBytes =
          world.drawChance(0.5) ? READER_MARGIN_BYTES : Math.min(1 << 30, totalBytes / 16);
      device.setAttachmentCapacity(marginBytes + world.random.nextInt(2_000_000));
    } else if (choice == 7) {
      device.isUnreadable = path -> path.toString().contains("attachments");
    } else if (choice == 8) {
      device.setWriteFault(world.drawChance(0.5) ? WriteFault.FULL : WriteFault.READ_ONLY);
    } else if (choice == 9) {
      damageFile(device);
    } else if (choice == 10) {
      endFaults(device);
      device.killProcess();
      device.bringOnline();
    } else {
      endFaults(device);
    }
  }

  private String drawReference() {
    return world.drawElement(List.copyOf(contentsByReference.keySet()), reference -> true);
  }

  private void endFaults(Device device) {
    device.setAttachmentCapacity(-1);
    device.setWriteFault(WriteFault.NONE);
    device.isUnreadable = path -> false;
  }

  private void startRead(Device device, String reference) {
    byte[] content = contentsByReference.get(reference);
    int offset = world.drawChance(0.5) ? 0 : world.random.nextInt(content.length);
    AttachmentReader reader =
        getAttachments(device)
            .openReader(reference, offset, content.length - offset, Duration.ofSeconds(5));
    world.addCallback(
        reader.readNext(),
        (bytes, failure) -> {
          if (failure == null
              && !Arrays.equals(bytes, 0, bytes.length, content, offset, offset + bytes.length)) {
            wrongReads.add(device + " has read wrong bytes at " + offset);
          }
          reader.close();
        });
    if (world.drawChance(0.5)) {
      CompletableFuture<Void> unused =
          getAttachments(device)
              .getStream(reference, new ByteArrayOutputStream(), TIMEOUT, ProgressListener.NONE);
    }
  }

  private void damageFile(Device device) throws IOException {
    Path path = world.drawElement(listFiles(device), file -> true);
    if (path != null) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        long position = (long) (world.random.nextDouble() * file.length());
        if (world.drawChance(0.3)) {
          file.setLength(position);
        } else {
          file.seek(position);
          file.write(new byte[(int) Math.min(4_096, file.length() - position)]);
        }
      }
    }
  }

  /** A leaked reservation would refuse a get that just fits beside the pins. */
  private void checkFreeSpace(Device device) {
    assertThat(world.awaitResult(getAttachments(device).getSummary()).cacheBytes())
        .isLessThanOrEqualTo(CACHE_BYTES);
    world.awaitResult(device.getNode().setMetered(true));
    byte[] content = createContent(PHOTO_BYTES);
    List<Device> others = listBystanders(List.of(device));
    setMetered(others, false);
    String reference = putContent(content);
    awaitHolders(reference);
    // A block with a damaged path takes space that no eviction counts on.
    contentsByReference.keySet().forEach(key -> deleteUnlessPinned(device, key));
    long pinnedBytes = world.awaitResult(getAttachments(device).getSummary()).pinnedBytes();
    device.setAttachmentCapacity(READER_MARGIN_BYTES + pinnedBytes + PHOTO_BYTES + 10_000);

    assertThat(getContent(device, reference)).isEqualTo(content);
    endFaults(device);
  }

  private void deleteUnlessPinned(Device device, String reference) {
    try {
      deleteCopy(device, reference);
    } catch (BalticException e) {
      assertThat(e.getReason()).isEqualTo(BalticException.Reason.PINNED);
    }
  }

  /** Each holder supplies its pins alone. */
  private void checkCopies() {
    Map<String, List<Device>> holdersByReference = new LinkedHashMap<>();
    contentsByReference.keySet().forEach(key -> holdersByReference.put(key, awaitHolders(key)));
    for (Device device : world.devices) {
      device.setDisconnected(true);
    }
    holdersByReference.forEach(
        (reference, holders) ->
            assertThat(holders)
                .allSatisfy(
                    holder ->
                        assertThat(getContent(holder, reference))
                            .isEqualTo(contentsByReference.get(reference))));
  }
}
