package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node on a read-only file system serves its device stream. Runs in virtual time. */
class ReadOnlyDiskTest {
  private static final int DEVICE_COUNT = 4;
  private static final int MESSAGE_COUNT = 3;
  private static final String CHANNEL = "jobs";

  private World world;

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
    world.runFor(20_000);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deviceStreamContinuesItsOrderWithoutAWrite(int readCount) throws IOException {
    Device device = world.devices.get(2);
    device.application.deviceReader.stopReading();
    Cursor cursor = Cursor.START;
    for (int index = 1; index <= MESSAGE_COUNT; index++) {
      world.awaitResult(device.getNode().postMessage(CHANNEL, new byte[] {1}).saved());
      if (index == readCount) {
        cursor = readMessages(device, cursor).get(0).cursor();
      }
    }
    device.losePower();
    device.setWriteFault(WriteFault.READ_ONLY);
    Map<Path, ByteBuffer> expectedFiles = readFiles(device);

    device.startProcess(true);

    assertThat(readMessages(device, cursor)).hasSize(MESSAGE_COUNT - readCount);
    assertThat(readMessages(device, Cursor.START)).hasSize(MESSAGE_COUNT);
    device.closeProcess();
    assertThat(readFiles(device)).isEqualTo(expectedFiles);
  }

  private List<Message> readMessages(Device device, Cursor cursor) {
    try (Subscription subscription = device.getNode().subscribeAll(cursor)) {
      return world.awaitResult(subscription.readAvailable(cursor));
    }
  }

  private static Map<Path, ByteBuffer> readFiles(Device device) throws IOException {
    Map<Path, ByteBuffer> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(device.directory.resolve("store"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contents.put(path, ByteBuffer.wrap(Files.readAllBytes(path)));
      }
    }
    return contents;
  }
}
