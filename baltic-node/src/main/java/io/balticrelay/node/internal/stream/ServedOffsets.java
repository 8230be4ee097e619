package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Supplies the prefix hash that a reader lacks if it resumes with an offset and a message id.
 *
 * <p>The directory {@code identity/served-offsets} outlasts the store. For each offset that a
 * stream or page has served, a file there has a hash of the message id and the prefix hash. No
 * entry is overwritten: a log with other entries uses the channel's next file. The files are not
 * synced, and a failure only weakens the check. A cache has a file for each chunk of offsets, and
 * deletes those below its floor. Thread-safe; the methods block on the disk.
 */
public final class ServedOffsets {
  /** Further channels open their file for each write. */
  private static final int MAX_OPEN_FILE_COUNT = 16;

  private static final int CHUNK_OFFSET_COUNT = 16_384;

  /** Entries within this distance share one write. */
  private static final int MAX_OFFSET_DISTANCE = 256;

  private final Path directory;
  private final DiskStore store;

  private final Map<String, ChannelEntries> channels = new ConcurrentHashMap<>();
  private final Semaphore descriptorPermits = new Semaphore(MAX_OPEN_FILE_COUNT);
  private volatile boolean isClosed;

  public ServedOffsets(Path dataDirectory, DiskStore store) {
    this.store = store;
    directory = DeviceIdentity.getDirectory(dataDirectory).resolve("served-offsets");
  }

  /** Waits for the running writes, and prevents those of reads that outlast the node. */
  void close() {
    isClosed = true;
    channels.values().forEach(ChannelEntries::closeFile);
  }

  /** Records, in memory, that an application gets {@code offset}. */
  void recordOffset(String channelName, long offset) {
    AtomicLong highestOffset = getEntries(channelName).highestOffset;
    if (offset > highestOffset.get()) {
      highestOffset.accumulateAndGet(offset, Math::max);
    }
  }

  private ChannelEntries getEntries(String channelName) {
    ChannelEntries entries = channels.get(channelName);
    return entries != null ? entries : channels.computeIfAbsent(channelName, ChannelEntries::new);
  }

  /** Stores the entries of {@code messages}, whose offsets ascend, before they are served. */
  void recordMessages(String channelName, List<StoredMessage> messages) {
    for (int start = 0, end = 0; start < messages.size(); start = end) {
      end++;
      while (end < messages.size()
          && messages.get(end).offset() - messages.get(end - 1).offset() <= MAX_OFFSET_DISTANCE) {
        end++;
      }
      long firstOffset = messages.get(start).offset();
      int entryCount = (int) (messages.get(end - 1).offset() - firstOffset + 1);
      ByteBuffer entries = ByteBuffer.allocate(entryCount * Long.BYTES);
      for (StoredMessage message : messages.subList(start, end)) {
        int position = (int) (message.offset() - firstOffset) * Long.BYTES;
        entries.putInt(position, hashId(message.author(), message.postId()));
        entries.putInt(position + Integer.BYTES, message.prefixHash());
      }
      getEntries(channelName).writeEntries(firstOffset, entries);
    }
  }

  /**
   * Returns whether a reader that was served the message {@code id} at {@code offset} has had the
   * messages of the present log up to there. That is false if the device has served the pair after
   * other messages, and if the log has gained {@code offset} since it was opened and never served
   * it.
   */
  boolean isPrefixUnchanged(String channelName, ChannelReader reader, long offset, MessageId id) {
    List<Integer> prefixHashes = findPrefixHashes(channelName, offset, id);
    if (prefixHashes.isEmpty()) {
      if (offset
          > Math.max(
              reader.getInitialMessageCount(), getEntries(channelName).highestOffset.get())) {
        return false;
      } else if (offset > reader.getFloorOffset()) {
        ByteBuffer entry = ByteBuffer.allocate(Long.BYTES);
        entry.putInt(hashId(id.author(), id.postId())).putInt(reader.getPrefixHash(offset));
        getEntries(channelName).writeEntries(offset, entry);
      }
      return true;
    }
    return prefixHashes.stream().allMatch(prefixHash -> reader.hasPrefix(offset, prefixHash));
  }

  /** Deletes the files of a cache that have no entry above its floor. */
  public void deleteEvictedFiles(ChannelId channel) {
    channels.values().stream()
        .filter(entries -> entries.channel.equals(channel))
        .forEach(ChannelEntries::closeFile);
    deleteFilesBelowFloor(channel);
  }

  private void deleteFilesBelowFloor(ChannelId channel) {
    try {
      long floorOffset = store.getReader(channel).getFloorOffset();
      for (EntryFile file : listFiles(channel)) {
        if (file.firstOffset() + Files.size(file.path()) / Long.BYTES - 1 <= floorOffset) {
          Files.delete(file.path());
        }
      }
    } catch (IOException | StoreException e) {
      logFailure(e);
    }
  }

  private List<EntryFile> listFiles(ChannelId channel) throws IOException {
    Pattern pattern = Pattern.compile(channel + "(?:-(\\d{1,18}))?\\.\\d+");
    List<EntryFile> files = new ArrayList<>();
    for (String name : Disk.listFileNames(directory)) {
      Matcher matcher = pattern.matcher(name);
      if (matcher.matches()) {
        long firstOffset = matcher.group(1) == null ? 0 : Long.parseLong(matcher.group(1));
        files.add(new EntryFile(directory.resolve(name), firstOffset));
      }
    }
    return files;
  }

  /** Returns whether any log of {@code channel} has served a message, or true after an error. */
  public boolean hasEntries(ChannelId channel) {
    try {
      return !listFiles(channel).isEmpty();
    } catch (IOException e) {
      logFailure(e);
      return true;
    }
  }

  private List<Integer> findPrefixHashes(String channelName, long offset, MessageId id) {
    List<Integer> prefixHashes = new ArrayList<>();
    ChannelId channel = ChannelId.fromName(channelName);
    addPrefixHashes(channel.toString(), offset, id, prefixHashes);
    addPrefixHashes(getChunkStem(channel, offset), offset % CHUNK_OFFSET_COUNT, id, prefixHashes);
    return prefixHashes;
  }

  private void addPrefixHashes(String stem, long index, MessageId id, List<Integer> prefixHashes) {
    for (int fileIndex = 0; Files.exists(getFile(stem, fileIndex)); fileIndex++) {
      try (RandomAccessFile file = new RandomAccessFile(getFile(stem, fileIndex).toFile(), "r")) {
        long entry = readEntries(file, file.length(), index, Long.BYTES).getLong();
        if (entry != 0 && (int) (entry >>> Integer.SIZE) == hashId(id.author(), id.postId())) {
          prefixHashes.add((int) entry);
        }
      } catch (IOException e) {
        logFailure(e);
      }
    }
  }

  /** Returns zeros for the offsets without a complete entry. */
  private static ByteBuffer readEntries(
      RandomAccessFile file, long fileBytes, long firstOffset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    long availableBytes = (fileBytes / Long.BYTES - firstOffset) * Long.BYTES;
    if (availableBytes > 0) {
      file.seek(firstOffset * Long.BYTES);
      file.readFully(bytes, 0, (int) Math.min(byteCount, availableBytes));
    }
    return ByteBuffer.wrap(bytes);
  }

  private static int hashId(MemberId author, long postId) {
    return Long.hashCode(author.value() + postId);
  }

  private static String getChunkStem(ChannelId channel, long offset) {
    return channel + "-" + (offset - offset % CHUNK_OFFSET_COUNT);
  }

  private Path getFile(String stem, int fileIndex) {
    return directory.resolve(stem + "." + fileIndex);
  }

  private void logFailure(Exception failure) {
    LoggerFactory.getLogger(BalticNode.class).debug("cannot use {}", directory, failure);
  }

  private record EntryFile(Path path, long firstOffset) {}

  /** One channel's entries. The file that took the last ones stays open. */
  private final class ChannelEntries {
    /** The highest offset that this process has served in any stream or page. */
    final AtomicLong highestOffset = new AtomicLong();

    private final ChannelId channel;
    private final String channelStem;

    // Guarded by this.
    private @Nullable RandomAccessFile file;
    private String openStem = "";
    private int openFileIndex;
    private long fileBytes;
    private boolean hasPermit;

    ChannelEntries(String channelName) {
      channel = ChannelId.fromName(channelName);
      channelStem = channel.toString();
    }

    synchronized void writeEntries(long firstOffset, ByteBuffer entries) {
      if (isClosed) {
        return;
      }
      try {
        if (store.isCache(channel)) {
          writeChunks(firstOffset, entries);
        } else {
          writeFirstMatchingFile(channelStem, firstOffset, entries);
        }
        hasPermit = hasPermit || descriptorPermits.tryAcquire();
        if (!hasPermit) {
          closeFile();
        }
      } catch (IOException e) {
        logFailure(e);
        closeFile();
      }
    }

    private void writeChunks(long firstOffset, ByteBuffer entries) throws IOException {
      for (int start = 0, length; start < entries.capacity(); start += length) {
        long offset = firstOffset + start / Long.BYTES;
        int chunkIndex = (int) (offset % CHUNK_OFFSET_COUNT);
        length =
            Math.min(entries.capacity() - start, (CHUNK_OFFSET_COUNT - chunkIndex) * Long.BYTES);
        int from = entries.arrayOffset() + start;
        byte[] chunk = Arrays.copyOfRange(entries.array(), from, from + length);
        String stem = getChunkStem(channel, offset);
        if (!stem.equals(openStem)) {
          closeFile();
          deleteFilesBelowFloor(channel);
        }
        writeFirstMatchingFile(stem, chunkIndex, ByteBuffer.wrap(chunk));
      }
    }

    private void writeFirstMatchingFile(String stem, long firstIndex, ByteBuffer entries)
        throws IOException {
      int fileIndex = 0;
      while (!tryWriteEntries(openFile(stem, fileIndex), firstIndex, entries)) {
        fileIndex++;
      }
    }

    /**
     * Returns false if {@code target} has another entry for one of the offsets from {@code
     * firstOffset}. An entry of 0 leaves its offset unchanged.
     */
    private boolean tryWriteEntries(RandomAccessFile target, long firstOffset, ByteBuffer entries)
        throws IOException {
      ByteBuffer stored = readEntries(target, fileBytes, firstOffset, entries.capacity());
      boolean isChanged = false;
      for (int index = 0; index < entries.capacity(); index += Long.BYTES) {
        long entry = entries.getLong(index);
        if (entry != 0 && stored.getLong(index) != entry) {
          if (stored.getLong(index) != 0) {
            return false;
          }
          stored.putLong(index, entry);
          isChanged = true;
        }
      }
      if (isChanged) {
        target.seek(firstOffset * Long.BYTES);
        target.write(stored.array(), stored.arrayOffset(), stored.capacity());
        fileBytes = Math.max(fileBytes, firstOffset * Long.BYTES + entries.capacity());
      }
      return true;
    }

    private RandomAccessFile openFile(String stem, int fileIndex) throws IOException {
      if (file == null || !stem.equals(openStem) || fileIndex != openFileIndex) {
        closeFile();
        if (!Files.isDirectory(directory)) {
          Files.createDirectory(directory);
        }
        file = new RandomAccessFile(getFile(stem, fileIndex).toFile(), "rw");
        openStem = stem;
        openFileIndex = fileIndex;
        fileBytes = file.length();
      }
      return file;
    }

    synchronized void closeFile() {
      try {
        if (file != null) {
          file.close();
        }
      } catch (IOException e) {
        logFailure(e);
      }
      file = null;
    }
  }
}
