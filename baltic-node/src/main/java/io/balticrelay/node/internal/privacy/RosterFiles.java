package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The directory {@code identity/private-channels}: a file for each private channel that the device
 * has followed, or acknowledged a post in. It has the name, which is empty unless the device has
 * followed the channel, and the {@link Contents}, followed by their changes. Thread-safe.
 */
final class RosterFiles implements AutoCloseable {
  private final Path directory;
  private final RemovalReserve reserve;
  private final Map<ChannelId, String> names = new ConcurrentHashMap<>();

  /** The name in each file, by the file's name. It is empty if it could not be read. */
  private final Map<String, String> storedNames = new ConcurrentHashMap<>();

  private final Map<ChannelId, Contents> unwrittenContents = new ConcurrentHashMap<>();

  /** What this process has last written to each file. Guarded by {@link #getLock}. */
  private final Map<ChannelId, WrittenFile> writtenFiles = new ConcurrentHashMap<>();

  /** One for each file, so that a hung sync stops no other channel. */
  private final Map<ChannelId, Object> locks = new ConcurrentHashMap<>();

  private record WrittenFile(Contents contents, long byteCount, int removedCount) {}

  private volatile boolean isClosed;

  /** Whether this process has synced the directory's own entry. */
  private volatile boolean isDirectoryDurable;

  /**
   * What must survive the loss of the store.
   *
   * @param statements the private statements, whose signatures the reader checks
   * @param sealedKeys the result of {@link KeyVault#getSealedKeys}
   */
  record Contents(List<Statement> statements, List<ByteString> sealedKeys) {
    static final Contents EMPTY = new Contents(List.of(), List.of());
  }

  RosterFiles(Path dataDirectory) throws IOException {
    directory = DeviceIdentity.getDirectory(dataDirectory).resolve("private-channels");
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "????????????????")) {
      for (Path file : files) {
        storedNames.put(file.getFileName().toString(), "");
        loadName(file);
      }
    } catch (NoSuchFileException e) {
      LoggerFactory.getLogger(BalticNode.class).debug("{} does not exist yet", directory);
    }
    reserve = new RemovalReserve(directory.resolveSibling("removal-reserve"));
    if (!storedNames.isEmpty()) {
      reserve.allocateFile();
    }
  }

  /** Reads only the start of {@code file}, so that damage after the name does not lose it. */
  private void loadName(Path file) {
    try (SeekableByteChannel input = Files.newByteChannel(file)) {
      ByteBuffer start = ByteBuffer.allocate(Long.BYTES + ChannelNames.MAX_BYTES);
      input.read(start);
      readName(file, new WireReader(ByteBuffer.wrap(start.array(), 0, start.position())));
    } catch (IOException | MalformedDataException e) {
      LoggerFactory.getLogger(BalticNode.class)
          .warn("cannot read {}; follow the channel to publish its posts: {}", file, e.toString());
    }
  }

  private void readName(Path file, WireReader reader) {
    String name =
        StandardCharsets.UTF_8.decode(reader.readBuffer(ChannelNames.MAX_BYTES)).toString();
    ChannelId id = ChannelId.fromName(name);
    if (getFile(id).equals(file)) {
      names.put(id, name);
      storedNames.put(id.toString(), name);
    }
  }

  Collection<String> getNames() {
    return names.values();
  }

  /** Makes the next {@link #writeFile} of that channel store {@code name}. */
  void addName(String name) {
    names.put(ChannelId.fromName(name), name);
  }

  boolean hasContents(ChannelId id) {
    return unwrittenContents.containsKey(id) || storedNames.containsKey(id.toString());
  }

  /**
   * Returns the latest contents, and blocks if they are only in the file.
   *
   * @throws StoreException if the file cannot be read
   */
  Contents readContents(ChannelId id) {
    Contents unwritten = unwrittenContents.get(id);
    if (unwritten != null) {
      return unwritten;
    }
    Contents stored = readFile(id);
    List<Statement> statements = new ArrayList<>(stored.statements);
    statements.addAll(subtractItems(reserve.getStatements(id), statements));
    return new Contents(statements, stored.sealedKeys);
  }

  private Contents readFile(ChannelId id) {
    Path file = getFile(id);
    try {
      WireReader reader = new WireReader(Files.readAllBytes(file));
      readName(file, reader);
      Set<Statement> statements =
          new LinkedHashSet<>(reader.readList(Integer.MAX_VALUE, Statement::readFrom));
      List<ByteString> sealedKeys = new ArrayList<>();
      // The files that belong to store format 3 end here.
      if (reader.hasRemaining()) {
        sealedKeys.addAll(reader.readList(Integer.MAX_VALUE, RosterFiles::readSealedKey));
      }
      ByteBuffer bytes = reader.readRemaining();
      for (WireReader change = readChange(bytes); change != null; change = readChange(bytes)) {
        change.readList(Integer.MAX_VALUE, Statement::readFrom).forEach(statements::remove);
        statements.addAll(change.readList(Integer.MAX_VALUE, Statement::readFrom));
        sealedKeys.addAll(change.readList(Integer.MAX_VALUE, RosterFiles::readSealedKey));
      }
      return new Contents(new ArrayList<>(statements), sealedKeys);
    } catch (NoSuchFileException e) {
      return Contents.EMPTY;
    } catch (MalformedDataException e) {
      LoggerFactory.getLogger(BalticNode.class).warn("{} is damaged, and is replaced", file);
      return Contents.EMPTY;
    } catch (IOException e) {
      throw new StoreException("cannot read " + file + ": " + e, false, e);
    }
  }

  /** Returns null at the end of {@code bytes}, or at a change that a crash has left incomplete. */
  private static @Nullable WireReader readChange(ByteBuffer bytes) {
    int length = bytes.remaining() < 2 * Integer.BYTES ? 0 : bytes.getInt();
    if (length <= 0 || length > bytes.remaining() - Integer.BYTES) {
      return null;
    }
    byte[] change = new byte[length];
    bytes.get(change);
    return bytes.getInt() == computeChecksum(change)
        ? new WireReader(ByteBuffer.wrap(change))
        : null;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }

  /** Renames an unreadable file, so that a new one can be written without destroying it. */
  void renameUnreadableFile(ChannelId id, long wallTimeMillis) {
    Path target = directory.resolve(id + ".unreadable-" + wallTimeMillis);
    synchronized (getLock(id)) {
      try {
        DurableFiles.renameFile(getFile(id), target);
      } catch (IOException e) {
        throw new StoreException("cannot rename " + getFile(id) + ": " + e, false, e);
      }
      storedNames.remove(id.toString());
      writtenFiles.remove(id);
    }
    LoggerFactory.getLogger(BalticNode.class)
        .warn("{} stays unreadable, and is replaced from the store; see {}", getFile(id), target);
  }

  private static ByteString readSealedKey(WireReader reader) {
    return ByteString.copyFrom(reader.readBytes(ChannelCrypto.SEALED_KEY_BYTES));
  }

  /** Sets what {@link #writeFile} writes. */
  void setContents(ChannelId id, Contents contents) {
    unwrittenContents.put(id, contents);
  }

  /** Blocks until the name and the latest contents are durable. */
  void writeFile(ChannelId id) {
    synchronized (getLock(id)) {
      if (isClosed) {
        throw ProtocolCalls.createClosedException();
      }
      writeLockedFile(id);
    }
  }

  private Object getLock(ChannelId id) {
    return locks.computeIfAbsent(id, unused -> new Object());
  }

  private void writeLockedFile(ChannelId id) {
    if (!unwrittenContents.containsKey(id)
        && names.getOrDefault(id, "").equals(storedNames.get(id.toString()))) {
      return;
    }
    Contents contents = readContents(id);
    String name = names.getOrDefault(id, "");
    // After a failed write, the next one replaces the file.
    WrittenFile previous = writtenFiles.remove(id);
    try {
      if (previous == null
          || !name.equals(storedNames.get(id.toString()))
          || !appendChange(id, previous, contents)) {
        replaceFile(id, name, contents);
      }
    } catch (StoreException e) {
      reserve.storeStatements(id, subtractItems(contents.statements, readFile(id).statements));
      throw e;
    }
    reserve.releaseStatements(id);
    reserve.allocateFile();
    storedNames.put(id.toString(), name);
    unwrittenContents.remove(id, contents);
  }

  /**
   * Returns false if the file has to be replaced: to erase a key, to compact it, or to repair it.
   */
  private boolean appendChange(ChannelId id, WrittenFile previous, Contents contents) {
    List<Statement> removed = subtractItems(previous.contents.statements, contents.statements);
    int removedCount = previous.removedCount + removed.size();
    if (!subtractItems(previous.contents.sealedKeys, contents.sealedKeys).isEmpty()
        || removedCount > contents.statements.size()
        || getFile(id).toFile().length() != previous.byteCount) {
      return false;
    }
    Contents added =
        new Contents(
            subtractItems(contents.statements, previous.contents.statements),
            subtractItems(contents.sealedKeys, previous.contents.sealedKeys));
    byte[] change =
        WireWriter.encodeValue(
            writer -> {
              writer.writeList(removed, Statement::writeTo);
              writeContents(added, writer);
            });
    ByteBuffer record = ByteBuffer.allocate(change.length + 2 * Integer.BYTES);
    record.putInt(change.length).put(change).putInt(computeChecksum(change));
    DurableFiles.appendRecords(getFile(id), 1, record.array());
    DurableFiles.syncFile(getFile(id));
    writtenFiles.put(
        id, new WrittenFile(contents, previous.byteCount + record.limit(), removedCount));
    return true;
  }

  private static <T> List<T> subtractItems(List<T> items, List<T> excluded) {
    List<T> difference = new ArrayList<>(items);
    difference.removeAll(new HashSet<>(excluded));
    return difference;
  }

  private void replaceFile(ChannelId id, String name, Contents contents) {
    if (!isDirectoryDurable) {
      DurableFiles.createDirectory(directory);
      isDirectoryDurable = true;
    }
    byte[] bytes =
        WireWriter.encodeValue(
            writer -> {
              writer.writeBuffer(StandardCharsets.UTF_8.encode(name));
              writeContents(contents, writer);
            });
    DurableFiles.replaceFile(getFile(id), bytes);
    writtenFiles.put(id, new WrittenFile(contents, bytes.length, 0));
  }

  private static void writeContents(Contents contents, WireWriter writer) {
    writer.writeList(contents.statements, Statement::writeTo);
    writer.writeList(contents.sealedKeys, (key, output) -> output.writeBytes(key.toByteArray()));
  }

  /** Writes what is outstanding, so that no write follows the release of the data directory. */
  @Override
  public synchronized void close() {
    Set<ChannelId> ids = new HashSet<>(isClosed ? Set.of() : unwrittenContents.keySet());
    isClosed = true;
    ids.addAll(locks.keySet());
    StoreException failure = null;
    for (ChannelId id : ids) {
      synchronized (getLock(id)) {
        try {
          if (unwrittenContents.containsKey(id)) {
            writeLockedFile(id);
          }
        } catch (StoreException e) {
          failure = e; // The other channels' removals must still reach the reserve.
        }
      }
    }
    locks.clear();
    if (failure != null) {
      throw failure;
    }
  }

  Path getFile(ChannelId id) {
    return directory.resolve(id.toString());
  }
}
