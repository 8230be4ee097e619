package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/**
 * Supplies the prefix hash that a reader lacks if it resumes with an offset and a message id.
 *
 * <p>The directory {@code identity/served-offsets} outlasts the store. For each offset that a
 * stream or page has served, a file there has a hash of the message id and the prefix hash. No
 * entry is overwritten: a log with other entries uses the channel's next file. The files are not
 * synced, and a failure only weakens the check. Thread-safe; the methods block on the disk.
 */
public final class ServedOffsets {
  private final Path directory;

  /** The highest offset that this process has served in any stream or page, by channel name. */
  private final Map<String, Long> highestOffsets = new ConcurrentHashMap<>();

  private final Map<String, Object> fileLocks = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  public ServedOffsets(Path dataDirectory) {
    directory = DeviceIdentity.getDirectory(dataDirectory).resolve("served-offsets");
  }

  /** Waits for the running writes, and prevents those of reads that outlast the node. */
  void close() {
    isClosed = true;
    fileLocks.forEach(
        (channelName, lock) -> {
          synchronized (lock) {
            fileLocks.remove(channelName);
          }
        });
  }

  /** Records, in memory, that an application gets {@code offset}. */
  void recordOffset(String channelName, long offset) {
    highestOffsets.merge(channelName, offset, Math::max);
  }

  /** Stores the entries of consecutive {@code messages}, before they are served. */
  void recordMessages(String channelName, List<StoredMessage> messages) {
    if (messages.isEmpty()) {
      return;
    }
    ByteBuffer entries = ByteBuffer.allocate(messages.size() * Long.BYTES);
    for (StoredMessage message : messages) {
      entries.putInt(hashId(message.author(), message.postId())).putInt(message.prefixHash());
    }
    writeEntries(channelName, messages.get(0).offset(), entries);
  }

  private void writeEntries(String channelName, long firstOffset, ByteBuffer entries) {
    synchronized (fileLocks.computeIfAbsent(channelName, unused -> new Object())) {
      if (isClosed) {
        return;
      }
      try {
        if (!Files.isDirectory(directory)) {
          Files.createDirectory(directory);
        }
        int fileIndex = 0;
        while (!tryWriteEntries(getFile(channelName, fileIndex), firstOffset, entries)) {
          fileIndex++;
        }
      } catch (IOException e) {
        logFailure(e);
      }
    }
  }

  /**
   * Returns false if {@code path} has another entry for one of the offsets from {@code
   * firstOffset}.
   */
  private static boolean tryWriteEntries(Path path, long firstOffset, ByteBuffer entries)
      throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      ByteBuffer stored = readEntries(file, firstOffset, entries.capacity());
      boolean isChanged = false;
      for (int index = 0; index < entries.capacity(); index += Long.BYTES) {
        if (stored.getLong(index) != entries.getLong(index)) {
          if (stored.getLong(index) != 0) {
            return false;
          }
          isChanged = true;
        }
      }
      if (isChanged) {
        file.seek(firstOffset * Long.BYTES);
        file.write(entries.array(), entries.arrayOffset(), entries.capacity());
      }
      return true;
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
              reader.getInitialMessageCount(), highestOffsets.getOrDefault(channelName, 0L))) {
        return false;
      } else if (offset > reader.getFloorOffset()) {
        ByteBuffer entry = ByteBuffer.allocate(Long.BYTES);
        entry.putInt(hashId(id.author(), id.postId())).putInt(reader.getPrefixHash(offset));
        writeEntries(channelName, offset, entry);
      }
      return true;
    }
    return prefixHashes.stream().allMatch(prefixHash -> reader.hasPrefix(offset, prefixHash));
  }

  private List<Integer> findPrefixHashes(String channelName, long offset, MessageId id) {
    List<Integer> prefixHashes = new ArrayList<>();
    for (int fileIndex = 0; Files.exists(getFile(channelName, fileIndex)); fileIndex++) {
      try (RandomAccessFile file =
          new RandomAccessFile(getFile(channelName, fileIndex).toFile(), "r")) {
        long entry = readEntries(file, offset, Long.BYTES).getLong();
        if (entry != 0 && (int) (entry >>> Integer.SIZE) == hashId(id.author(), id.postId())) {
          prefixHashes.add((int) entry);
        }
      } catch (IOException e) {
        logFailure(e);
      }
    }
    return prefixHashes;
  }

  /** Returns zeros for the offsets without a complete entry. */
  private static ByteBuffer readEntries(RandomAccessFile file, long firstOffset, int byteCount)
      throws IOException {
    byte[] bytes = new byte[byteCount];
    long availableBytes = (file.length() / Long.BYTES - firstOffset) * Long.BYTES;
    if (availableBytes > 0) {
      file.seek(firstOffset * Long.BYTES);
      file.readFully(bytes, 0, (int) Math.min(byteCount, availableBytes));
    }
    return ByteBuffer.wrap(bytes);
  }

  private static int hashId(MemberId author, long postId) {
    return Long.hashCode(author.value() + postId);
  }

  private Path getFile(String channelName, int fileIndex) {
    return directory.resolve(ChannelId.fromName(channelName) + "." + fileIndex);
  }

  private void logFailure(IOException failure) {
    LoggerFactory.getLogger(BalticNode.class).debug("cannot use {}", directory, failure);
  }
}
