package io.balticrelay.store.file;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The entries of a {@link WriteAheadLog} that their own files may lack after a power loss or a
 * failed sync. A replay writes the bytes that a file already has or has had, so it is idempotent
 * and may overlap appends. It never creates a file. Thread-safe.
 */
final class WalReplay {
  private final Disk disk;
  private final StoreLock lock;
  private final FileCache files;

  /** Guarded by this. */
  private final Map<String, List<WalEntry>> entriesByName = new TreeMap<>();

  /** By name and file id, the end of all entries that the log's file may have. Guarded by this. */
  private final Map<String, Map<Long, Long>> endPositions = new HashMap<>();

  /**
   * Whether the entries are of an earlier process, since which a backup may have replaced files.
   */
  private volatile boolean isInherited;

  WalReplay(Disk disk, StoreLock lock, FileCache files) {
    this.disk = disk;
    this.lock = lock;
    this.files = files;
  }

  void addInheritedEntries(List<WalEntry> entries) {
    isInherited = true;
    addEntries(entries);
  }

  synchronized void addEntries(List<WalEntry> entries) {
    for (WalEntry entry : entries) {
      entriesByName.computeIfAbsent(entry.name(), unused -> new ArrayList<>()).add(entry);
      endPositions
          .computeIfAbsent(entry.name(), unused -> new HashMap<>())
          .merge(entry.fileId(), entry.getEndPosition(), Math::max);
    }
  }

  /**
   * Returns the ids of the files called {@code name} that have had an entry beyond {@code size}.
   */
  synchronized Set<Long> findLongerFiles(String name, long size) {
    Map<Long, Long> ends = new HashMap<>(endPositions.getOrDefault(name, Map.of()));
    ends.values().removeIf(end -> end <= size);
    return ends.keySet();
  }

  /** Reports that the log's file is durably deleted. */
  synchronized void clearEndPositions() {
    endPositions.clear();
    isInherited = false;
  }

  synchronized int getFileCount() {
    return entriesByName.size();
  }

  synchronized List<String> listFiles(Predicate<String> isSelected) {
    List<String> names = new ArrayList<>(entriesByName.keySet());
    names.removeIf(isSelected.negate());
    return names;
  }

  synchronized void removeFile(String name) {
    entriesByName.remove(name);
    files.removeOverlay(lock.getDirectory().resolve(name));
  }

  private synchronized List<WalEntry> listEntries(String name) {
    return new ArrayList<>(entriesByName.getOrDefault(name, List.of()));
  }

  /**
   * Writes the entries of one file again, since a failed sync may have dropped their pages.
   *
   * @param isSyncRequired whether the bytes must be durable afterwards, and not only readable
   */
  void replayFile(String name, boolean isSyncRequired) throws IOException {
    lock.requireIntactStore();
    Path path = lock.getDirectory().resolve(name);
    // A descriptor of its own gets each sync error, even one that another has already reported.
    try (FileChannel file =
        disk.openFile(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long fileId = WalEntry.readFileId(path, file);
      List<WalEntry> entries = listEntries(name);
      if (entries.removeIf(entry -> entry.fileId() != fileId) && isSyncRequired) {
        // A power loss could otherwise undo the replacement, and return a file without these
        // entries.
        disk.syncDirectory(Disk.getParent(path));
      }
      for (WalEntry run : selectRuns(path, file, entries)) {
        // A file that ends earlier is an older copy, which the entry does not continue.
        if (run.position() <= file.size() && (isSyncRequired || !hasBytes(path, file, run))) {
          Disk.writeFully(file, ByteBuffer.wrap(run.bytes()), run.position());
        }
      }
      if (isSyncRequired) {
        file.force(false);
      }
    } catch (NoSuchFileException expected) {
      // The file has been pruned, renamed or deleted.
    }
    files.removeOverlay(path);
  }

  /** Makes reads of one file return what {@link #replayFile} would write, and writes nothing. */
  void overlayFile(String name) throws IOException {
    Path path = lock.getDirectory().resolve(name);
    try (FileChannel file = disk.openFile(path, StandardOpenOption.READ)) {
      long fileId = WalEntry.readFileId(path, file);
      List<WalEntry> entries = listEntries(name);
      entries.removeIf(entry -> entry.fileId() != fileId);
      List<WalEntry> runs = new ArrayList<>();
      long size = file.size();
      for (WalEntry run : selectRuns(path, file, entries)) {
        if (run.position() <= size) {
          runs.add(run);
          size = Math.max(size, run.getEndPosition());
        }
      }
      synchronized (this) {
        // A concurrent flush may have written the file.
        if (entriesByName.containsKey(name)) {
          files.putOverlay(path, new WalOverlay(fileId, runs));
        }
      }
    } catch (NoSuchFileException expected) {
      // The file has been pruned, renamed or deleted.
    }
  }

  /** Merges {@code entries}, or returns none if the file continues their prefix in another way. */
  private List<WalEntry> selectRuns(Path path, FileChannel file, List<WalEntry> entries)
      throws IOException {
    List<WalEntry> runs = mergeAdjacentEntries(entries);
    for (WalEntry run : isInherited ? runs : List.<WalEntry>of()) {
      if (run.conflictsWith(path, file)) {
        return List.of();
      }
    }
    return runs;
  }

  private static boolean hasBytes(Path path, FileChannel file, WalEntry entry) throws IOException {
    ByteBuffer stored = ByteBuffer.allocate(entry.bytes().length);
    Disk.readFully(path, file, stored, entry.position());
    return stored.equals(ByteBuffer.wrap(entry.bytes()));
  }

  private static List<WalEntry> mergeAdjacentEntries(List<WalEntry> entries) {
    List<WalEntry> runs = new ArrayList<>();
    for (int index = 0; index < entries.size(); ) {
      WalEntry first = entries.get(index);
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      while (index < entries.size()
          && entries.get(index).position() == first.position() + bytes.size()) {
        byte[] next = entries.get(index++).bytes();
        bytes.write(next, 0, next.length);
      }
      runs.add(new WalEntry(first.name(), first.fileId(), first.position(), bytes.toByteArray()));
    }
    return runs;
  }
}
