package io.balticrelay.store.file;

import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The file of a {@link WriteAheadLog}. Each <i>generation</i> overwrites it from its start, so that
 * a sync changes no metadata. Each batch starts a page, so that it rewrites no durable entry, and
 * each entry is a block with the generation's random id. The first two pages each start with a
 * block, so that no payload can imitate the id, and one damaged page does not hide it. One thread
 * uses it at a time.
 */
final class WalFile {
  static final int PAGE_BYTES = 4096;

  /** Fills the first page if the first batch does not fit there. It names no file. */
  private static final WalEntry PADDING = new WalEntry("padding", 0, Long.BYTES, new byte[0]);

  private final Disk disk;
  private final StoreLock lock;
  private final FileCache files;
  private final Path path;
  private long generation;
  private long position;

  /** The file system's identity of the file, once this object has created it. */
  private @Nullable Object fileKey;

  private boolean isCreated;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  private record Block(long generation, WalEntry entry) {}

  WalFile(Disk disk, StoreLock lock, FileCache files, Path path) {
    this.lock = lock;
    this.disk = disk;
    this.files = files;
    this.path = path;
  }

  /**
   * Returns the intact entries of the generation that the first intact page names, in their order.
   */
  List<WalEntry> readEntries() throws IOException {
    List<WalEntry> entries = new ArrayList<>();
    try (BlockScanner scanner = new BlockScanner(disk, path)) {
      boolean isGenerationKnown = false;
      for (long start = 0; start < scanner.getFileBytes(); ) {
        int blockBytes = scanner.readBlockBytes(start);
        Block block =
            scanner.readBlock(
                start,
                blockBytes,
                reader -> new Block(reader.readLong(), WalEntry.readFrom(reader)));
        if (block != null && (!isGenerationKnown || block.generation == generation)) {
          generation = block.generation;
          isGenerationKnown = true;
          entries.add(block.entry);
          start += blockBytes;
        } else if (!isGenerationKnown && start > 0) {
          break;
        } else {
          start = roundUpToPage(start + 1);
        }
      }
    }
    entries.removeIf(entry -> entry.bytes().length == 0);
    return entries;
  }

  long getGenerationBytes() {
    return position;
  }

  /** Makes the next batch invalidate all earlier ones. */
  void startGeneration() {
    position = 0;
  }

  /** Writes {@code entries} durably. After a failure, the file must be deleted. */
  void appendBatch(List<WalEntry> entries) throws IOException {
    if (position == 0) {
      generation = ThreadLocalRandom.current().nextLong();
    }
    ByteBuffer pages = encodePages(entries);
    boolean isNew = !isCreated;
    if (isNew) {
      lock.requireIntactStore();
      Files.createFile(path);
      fileKey = Disk.readFileKey(path);
      isCreated = true;
    }
    try (FileCache.OpenFile file = files.openForWriting(path)) {
      Disk.writeFully(file.channel, pages, position);
      file.channel.force(false);
    }
    if (!Objects.equals(fileKey, Disk.readFileKey(path))) {
      throw new IOException("another program has replaced " + path);
    }
    if (isNew) {
      disk.syncDirectory(Disk.getParent(path));
    }
    position += pages.limit();
  }

  /** Durably deletes the file. */
  void deleteFile() throws IOException {
    files.evictFiles(path);
    Files.deleteIfExists(path);
    disk.syncDirectory(Disk.getParent(path));
    isCreated = false;
    position = 0;
    buffer = ByteBuffer.allocate(0);
  }

  private ByteBuffer encodePages(List<WalEntry> entries) {
    int maxBytes = 0;
    for (WalEntry entry : entries) {
      maxBytes += Blocks.FRAME_BYTES + Long.BYTES + entry.getMaxEncodedBytes();
    }
    boolean isPadded = position == 0 && maxBytes > PAGE_BYTES;
    int capacity = (int) roundUpToPage(maxBytes) + (isPadded ? PAGE_BYTES : 0);
    if (buffer.capacity() < capacity) {
      buffer = ByteBuffer.allocate(capacity);
    }
    ((Buffer) buffer).clear();
    if (isPadded) {
      writePages(List.of(PADDING));
    }
    writePages(entries);
    ((Buffer) buffer).flip();
    return buffer;
  }

  private void writePages(List<WalEntry> entries) {
    for (WalEntry entry : entries) {
      Blocks.writeBlock(
          buffer,
          writer -> {
            writer.writeLong(generation);
            entry.writeTo(writer);
          });
    }
    int end = (int) roundUpToPage(buffer.position());
    Arrays.fill(buffer.array(), buffer.position(), end, (byte) 0);
    ((Buffer) buffer).position(end);
  }

  private static long roundUpToPage(long byteCount) {
    return (byteCount + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES;
  }
}
