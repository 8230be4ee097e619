package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.attachment.AttachmentStatus;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.store.file.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Connected devices in virtual time, of which the author follows the channel. */
abstract class AttachmentFixture {
  static final String CHANNEL = "crew";
  static final int MAX_DEVICE_COUNT = 40;
  static final int PHOTO_BYTES = 300_000;
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  World world;
  Device author;

  @BeforeEach
  void createWorld(@TempDir Path directory) {
    world = new World(new Random(1), MAX_DEVICE_COUNT, directory, null);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
    assertThat(world.violations).doesNotContainKey("exception");
  }

  void startDevices(int deviceCount) throws IOException {
    startDevices(deviceCount, builder -> {});
  }

  void startDevices(int deviceCount, Consumer<NodeBuilder> settings) throws IOException {
    for (int index = 0; index < deviceCount; index++) {
      Device device = new Device(world, index);
      device.settings = settings;
      world.devices.add(device);
    }
    world.devices.forEach(Device::bringOnline);
    author = world.devices.get(2);
    world.awaitResult(author.getNode().followChannel(CHANNEL));
    world.runFor(20_000);
  }

  static byte[] createContent(int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(byteCount).nextBytes(content);
    return content;
  }

  static Attachments getAttachments(Device device) {
    return device.getNode().getAttachments();
  }

  String putContent(byte[] content) {
    return world.awaitResult(
        getAttachments(author)
            .putStream(CHANNEL, new ByteArrayInputStream(content), ProgressListener.NONE));
  }

  List<Device> awaitHolders(String reference) {
    return awaitLongCall(getAttachments(author).awaitSaved(reference)).stream()
        .map(world::getDevice)
        .toList();
  }

  byte[] getContent(Device reader, String reference) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    awaitLongCall(
        getAttachments(reader).getStream(reference, output, TIMEOUT, ProgressListener.NONE));
    return output.toByteArray();
  }

  AttachmentStatus getStatus(Device device, String reference) {
    return world.awaitResult(getAttachments(device).getStatus(reference));
  }

  long getCounter(Device device, String name) {
    return world.awaitResult(device.getNode().getStatus()).counters().get(name);
  }

  <T> T awaitLongCall(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return world.awaitResult(future);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineMillis = world.getTimeMillis() + 120_000;
    while (!condition.getAsBoolean()) {
      assertThat(world.getTimeMillis()).as("the time").isLessThan(deadlineMillis);
      world.runFor(10);
    }
  }

  /** Returns the devices other than the author and {@code holders}. */
  List<Device> listBystanders(List<Device> holders) {
    return world.devices.stream()
        .filter(device -> device != author && !holders.contains(device))
        .toList();
  }

  static List<Path> listFiles(Device device) throws IOException {
    Path directory = device.directory.resolve("store/attachments");
    return Disk.listFileNames(directory).stream().sorted().map(directory::resolve).toList();
  }

  /** Inverts a byte in a chunk of the only attachment of {@code device}. */
  static void damageChunk(Device device, int chunkIndex) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(listFiles(device).get(0).toFile(), "rw")) {
      long position = (long) chunkIndex * (AttachmentId.CHUNK_BYTES + AttachmentId.TAG_BYTES);
      file.seek(position);
      int value = file.read();
      file.seek(position);
      file.write(~value);
    }
  }

  static void assertRefused(Runnable call, BalticException.Reason reason) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            BalticException.class, e -> assertThat(e.getReason()).isEqualTo(reason));
  }
}
