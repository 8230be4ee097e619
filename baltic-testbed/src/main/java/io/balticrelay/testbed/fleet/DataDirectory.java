package io.balticrelay.testbed.fleet;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.testbed.history.HistoryCache;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The identities, stores and snapshots of one shard's devices. Locked while it is open. */
final class DataDirectory implements Closeable {
  private static final String LOCK_FILE = "fleet.lock";

  private final Path root;
  private final FileChannel lockChannel;

  /** Opens {@code root}, which must be missing, empty or the data directory of a shard. */
  DataDirectory(Path root) throws IOException {
    this.root = root.toAbsolutePath();
    Files.createDirectories(root);
    try (Stream<Path> entries = Files.list(root)) {
      if (!Files.exists(root.resolve(LOCK_FILE)) && entries.findAny().isPresent()) {
        throw new IllegalArgumentException("data directory " + root + " is not empty");
      }
    }
    lockChannel =
        FileChannel.open(
            root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("data directory " + root + " is in use by another shard");
    }
    // Its times are of the monotonic clock, which a reboot resets.
    FileTrees.deleteTree(getSiteDirectory());
    Files.createDirectory(getSiteDirectory());
  }

  /**
   * Creates the devices' identities and initial stores, unless an earlier call has.
   *
   * @param shardKey identifies the workload and the shard
   */
  void prepareDevices(Workload workload, List<Integer> devices, String shardKey)
      throws IOException {
    if (checkMarker("prepared", shardKey)) {
      return;
    }
    Path historyDirectory = root.resolve("history");
    FileTrees.deleteTree(historyDirectory);
    FileTrees.deleteTree(root.resolve("devices"));
    Authority authority = Authority.fromSeed(workload.getSeed());
    HistoryCache history =
        HistoryCache.buildHistory(workload, authority, historyDirectory, devices);
    devices.parallelStream()
        .forEach(device -> prepareDevice(workload.getDevices().get(device), authority, history));
    // Also keeps the write-back of the history out of the first posts' sync times.
    FileTrees.syncTree(root);
    writeMarker("prepared", shardKey);
  }

  private void prepareDevice(Device device, Authority authority, HistoryCache history) {
    try {
      authority
          .deriveDevice(device.index(), device.deviceClass())
          .saveIdentity(getDeviceDirectory(device.index()));
      history.populateStore(getStoreDirectory(device.index()), device.index());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Binds the directory to the run with this start time, and creates its record the first time. */
  void bindToRun(long startEpochMicros, Path recordFile) throws IOException {
    String content = "start time " + startEpochMicros + " us";
    if (!checkMarker("started", content)) {
      if (Files.exists(recordFile) && Files.size(recordFile) > 0) {
        throw new IllegalArgumentException("record " + recordFile + " belongs to another run");
      }
      FileTrees.syncPath(Files.write(recordFile, new byte[0]));
      writeMarker("started", content);
    }
  }

  /** Returns whether the marker exists. A power loss may have left it empty. */
  private boolean checkMarker(String name, String expected) throws IOException {
    Path file = root.resolve(name);
    String content = Files.exists(file) ? Files.readString(file) : "";
    if (!content.isEmpty() && !content.equals(expected)) {
      throw new IllegalArgumentException(
          "data directory "
              + root
              + " belongs to another run ("
              + content
              + ", expected "
              + expected
              + "); delete it or choose another");
    }
    return !content.isEmpty();
  }

  private void writeMarker(String name, String content) throws IOException {
    FileTrees.syncPath(Files.writeString(root.resolve(name), content));
    FileTrees.syncPath(root);
  }

  Path getSiteDirectory() {
    return root.resolve("sites");
  }

  Path getDeviceDirectory(int device) {
    return root.resolve("devices").resolve(Integer.toString(device));
  }

  void takeSnapshot(int device) throws IOException {
    FileTrees.copyStore(getStoreDirectory(device), getSnapshotDirectory(device));
  }

  void restoreSnapshot(int device) throws IOException {
    FileTrees.copyStore(getSnapshotDirectory(device), getStoreDirectory(device));
  }

  void eraseStore(int device) throws IOException {
    FileTrees.deleteTree(getStoreDirectory(device));
  }

  private Path getStoreDirectory(int device) {
    return getDeviceDirectory(device).resolve("store");
  }

  private Path getSnapshotDirectory(int device) {
    return getDeviceDirectory(device).resolve("snapshot");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
