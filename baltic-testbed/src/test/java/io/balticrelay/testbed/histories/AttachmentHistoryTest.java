package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.testbed.workload.Event;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random puts, gets, cancellations, kills, power losses, partitions, freezes and damage. No get may
 * return a wrong byte. Once the faults end, each attachment must be saved, and one of the holders
 * that were first reported must supply it alone. {@code -Dbaltic.attachments.seeds=N} runs more
 * seeds.
 */
class AttachmentHistoryTest extends AttachmentFixture {
  private static final int STEP_COUNT = 80;

  private final List<ModelAttachment> attachments = new ArrayList<>();
  private final List<CompletableFuture<Void>> gets = new ArrayList<>();

  private static final class ModelAttachment {
    Device author;
    String reference;
    byte[] content;
    List<MemberId> holders;

    /** At most one copy is damaged, and never the only one. */
    Device damagedDevice;
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("baltic.attachments.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesNoSavedAttachmentAndReturnsNoWrongByte(long seed) throws IOException {
    world.random.setSeed(seed);
    startDevices(
        7 + world.random.nextInt(8), builder -> builder.setAttachmentQuota(1 << 30, 2_000_000));
    List<Device> followers =
        world.devices.stream().filter(device -> device == author || world.drawChance(0.6)).toList();
    followers.forEach(device -> world.awaitResult(device.getNode().followChannel(CHANNEL)));
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(world.drawElement(world.devices, device -> true), followers);
      world.runFor(world.drawLogUniform(3_000));
    }
    world.network.setPartition(null);
    world.devices.forEach(Device::bringOnline);
    gets.forEach(get -> get.cancel(false));

    for (ModelAttachment attachment : attachments) {
      awaitSaved(attachment);
      runUntil(() -> attachment.holders != null);
    }
    for (Device device : world.devices) {
      device.losePower();
    }
    checkSurvivor(world.drawElement(world.devices, device -> !device.isContact()));
  }

  private void runStep(Device device, List<Device> followers) throws IOException {
    int choice = world.random.nextInt(12);
    if (!device.isRunning() || choice == 0) {
      device.bringOnline();
      attachments.stream()
          .filter(attachment -> attachment.author == device)
          .forEach(this::awaitSaved);
    } else if (choice <= 3 && followers.contains(device)) {
      putAttachment(device);
    } else if (choice <= 6 && !attachments.isEmpty()) {
      startGet(device, world.drawElement(attachments, attachment -> true));
    } else if (choice == 7) {
      device.killProcess();
    } else if (choice == 8) {
      device.losePower();
      damageCopy(device);
    } else if (choice == 9) {
      List<Integer> group =
          world.devices.stream()
              .filter(other -> world.drawChance(0.4))
              .map(other -> other.index)
              .toList();
      world.network.setPartition(
          world.drawChance(0.5) ? null : new Event.Partition(0, List.of(group)));
    } else if (choice == 10) {
      device.freezeProcess(world.drawChance(0.5));
    } else if (!gets.isEmpty()) {
      world.drawElement(gets, get -> true).cancel(false);
    }
  }

  private void putAttachment(Device device) {
    ModelAttachment attachment = new ModelAttachment();
    // The size identifies the attachment's file.
    attachment.content =
        createContent(STEP_COUNT * (int) world.drawLogUniform(20_000) + attachments.size());
    attachment.author = device;
    author = device;
    attachment.reference = putContent(attachment.content);
    attachments.add(attachment);
    awaitSaved(attachment);
  }

  private void awaitSaved(ModelAttachment attachment) {
    world.addCallback(
        getAttachments(attachment.author).awaitSaved(attachment.reference),
        (holders, failure) -> {
          if (failure == null && attachment.holders == null) {
            attachment.holders = holders;
          }
        });
  }

  private void startGet(Device reader, ModelAttachment attachment) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CompletableFuture<Void> get =
        getAttachments(reader)
            .getStream(attachment.reference, output, TIMEOUT, ProgressListener.NONE);
    gets.add(get);
    world.addCallback(
        get,
        (unused, failure) -> {
          byte[] expected =
              failure == null
                  ? attachment.content
                  : Arrays.copyOf(attachment.content, output.size());
          if (!Arrays.equals(output.toByteArray(), expected)) {
            throw new IllegalStateException(
                reader + " has read wrong bytes of " + attachment.reference);
          }
          if (failure != null
              && !(failure instanceof BalticException
                  || failure instanceof CancellationException)) {
            throw new IllegalStateException(failure);
          }
        });
  }

  private void damageCopy(Device device) throws IOException {
    for (ModelAttachment attachment : attachments) {
      for (Path file : listFiles(device)) {
        if (attachment.holders != null
            && attachment.damagedDevice == null
            && file.getFileName().toString().contains("-" + attachment.content.length + "-")
            && world.drawChance(0.3)) {
          attachment.damagedDevice = device;
          Files.write(
              file,
              Arrays.copyOf(
                  Files.readAllBytes(file), world.random.nextInt(attachment.content.length)));
        }
      }
    }
    device.syncStoreFiles();
  }

  private void checkSurvivor(Device survivor) throws IOException {
    Device reader = world.devices.get(0);
    reader.replaceStore(false);
    reader.bringOnline();
    survivor.bringOnline();
    for (ModelAttachment attachment : attachments) {
      assertThat(attachment.holders)
          .hasSize(3)
          .doesNotHaveDuplicates()
          .doesNotContain(attachment.author.id);
      if (attachment.holders.contains(survivor.id) && attachment.damagedDevice != survivor) {
        assertThat(getContent(reader, attachment.reference)).isEqualTo(attachment.content);
      }
    }
  }
}
