package io.balticrelay.store;

import io.balticrelay.store.file.Disk;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The part of a store that is only in the operating system's cache, which outlives processes. A
 * power loss keeps any subset of the unsynced sectors and new directory entries. Deletions count as
 * durable.
 */
public final class UnsyncedWrites {
  private static final int SECTOR_BYTES = 512;

  /** Its files bypass the store's {@code Disk}, and each is synced in the task that writes it. */
  private static final String UNOBSERVED_DIRECTORY = "device-stream";

  private final Path storeDirectory;

  /** The durable content of each file that has been written since its last sync. */
  private final Map<Path, byte[]> syncedContents = new TreeMap<>();

  private final Set<Path> syncedEntries = new HashSet<>();

  private long syncCount;
  private long attachmentCapacityBytes = -1;
  private WriteFault writeFault = WriteFault.NONE;

  /** Why the file system refuses the store's writes. */
  public enum WriteFault {
    NONE,
    FULL,
    READ_ONLY
  }

  public UnsyncedWrites(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
  }

  public WriteFault getWriteFault() {
    return writeFault;
  }

  public void setWriteFault(WriteFault writeFault) {
    this.writeFault = writeFault;
  }

  /** Makes the free space {@code byteCount}, less what the attachments take. */
  public void setAttachmentCapacity(long byteCount) {
    attachmentCapacityBytes = byteCount;
  }

  /** Returns -1 without a {@link #setAttachmentCapacity}. Sectors of zeros count as holes. */
  public long measureUsableBytes() {
    if (attachmentCapacityBytes < 0) {
      return -1;
    }
    long usableBytes = attachmentCapacityBytes;
    byte[] hole = new byte[SECTOR_BYTES];
    try {
      Path directory = storeDirectory.resolve("attachments");
      for (String name : Disk.listFileNames(directory)) {
        byte[] bytes = Files.readAllBytes(directory.resolve(name));
        for (int start = 0; start < bytes.length; start += SECTOR_BYTES) {
          int length = Math.min(SECTOR_BYTES, bytes.length - start);
          usableBytes -= Arrays.equals(bytes, start, start + length, hole, 0, length) ? 0 : length;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Math.max(0, usableBytes);
  }

  public UnsyncedWrites copyWrites() {
    UnsyncedWrites copy = new UnsyncedWrites(storeDirectory);
    copy.writeFault = writeFault;
    copy.attachmentCapacityBytes = attachmentCapacityBytes;
    copy.syncedContents.putAll(syncedContents);
    copy.syncedEntries.addAll(syncedEntries);
    return copy;
  }

  /** Counts all files as durable. A test calls this after it has changed them itself. */
  public void syncAllFiles() throws IOException {
    syncedContents.clear();
    syncedEntries.clear();
    syncedEntries.addAll(listEntries());
  }

  /** Drops a random part of the unsynced writes from the files of a stopped store. */
  public void losePower(Random random) throws IOException {
    double lossProbability = random.nextBoolean() ? 1 : 0.3;
    for (Path path : listEntries()) {
      byte[] synced = syncedContents.get(path);
      if (!syncedEntries.contains(path) && random.nextDouble() < lossProbability) {
        FileTrees.deleteTree(path);
      } else if (synced != null && Files.exists(path)) {
        byte[] bytes = Files.readAllBytes(path);
        if (random.nextDouble() < lossProbability) {
          int addedBytes = random.nextBoolean() ? 0 : Math.max(0, bytes.length - synced.length);
          bytes = Arrays.copyOf(bytes, synced.length + random.nextInt(addedBytes + 1));
        }
        byte[] previous = Arrays.copyOf(synced, bytes.length);
        for (int start = 0; start < bytes.length; start += SECTOR_BYTES) {
          if (random.nextDouble() < lossProbability) {
            System.arraycopy(
                previous, start, bytes, start, Math.min(SECTOR_BYTES, bytes.length - start));
          }
        }
        Files.write(path, bytes);
      }
    }
    syncAllFiles();
  }

  /** Must precede each write and truncation of a file that has {@code fileBytes}. */
  void recordWrite(Path file, long fileBytes) throws IOException {
    // An empty file may have replaced a deleted one of the same name.
    if (Files.exists(file) && (fileBytes == 0 || !syncedContents.containsKey(file))) {
      syncedContents.put(file, Files.readAllBytes(file));
    }
  }

  void recordSync(Path path) throws IOException {
    syncCount++;
    syncedContents.remove(path);
    if (Files.isDirectory(path)) {
      syncedEntries.removeIf(entry -> entry.getParent().equals(path));
      try (Stream<Path> entries = Files.list(path)) {
        entries.forEach(syncedEntries::add);
      }
    }
  }

  void recordMove(Path source, Path target) {
    byte[] synced = syncedContents.remove(source);
    syncedContents.compute(target, (path, replaced) -> synced);
  }

  private List<Path> listEntries() throws IOException {
    if (!Files.exists(storeDirectory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(storeDirectory)) {
      return paths
          .filter(path -> !path.startsWith(storeDirectory.resolve(UNOBSERVED_DIRECTORY)))
          .sorted()
          .toList();
    }
  }

  public long getSyncCount() {
    return syncCount;
  }
}
