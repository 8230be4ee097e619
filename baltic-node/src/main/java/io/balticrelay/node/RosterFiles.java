package io.balticrelay.node;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The directory {@code identity/private-channels}: the name, the roster, the members' public keys
 * and the epochs of each private channel that the device has followed. It holds no secret key.
 * Thread-safe; only the constructor, {@link #writeFile} and {@link #close} block.
 */
final class RosterFiles implements AutoCloseable {
  private final Path directory;
  private final Map<String, List<Statement>> latestStatements = new ConcurrentHashMap<>();
  private final Map<String, List<Statement>> durableStatements = new ConcurrentHashMap<>();

  /** Guarded by this. */
  private boolean isClosed;

  RosterFiles(Path dataDirectory) throws IOException {
    directory = DeviceIdentity.getDirectory(dataDirectory).resolve("private-channels");
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "????????????????")) {
        for (Path file : files) {
          Contents contents = readFile(file);
          if (contents != null) {
            durableStatements.put(contents.name(), contents.statements());
          }
        }
      }
    }
    latestStatements.putAll(durableStatements);
  }

  Set<String> getNames() {
    return latestStatements.keySet();
  }

  /** Returns the latest statements, whose signatures the caller checks. */
  List<Statement> getStatements(String name) {
    return latestStatements.getOrDefault(name, List.of());
  }

  /** Sets what {@link #writeFile} writes. Returns whether that differs from the file. */
  boolean setStatements(String name, List<Statement> statements) {
    latestStatements.put(name, statements);
    return !statements.equals(durableStatements.get(name));
  }

  boolean isDurable(String name, Statement statement) {
    return durableStatements.getOrDefault(name, List.of()).contains(statement);
  }

  /** Makes the name and the latest statements durable, unless they are. */
  synchronized void writeFile(String name) {
    List<Statement> statements = getStatements(name);
    if (isClosed) {
      throw ProtocolCalls.createClosedException();
    } else if (statements.equals(durableStatements.get(name))) {
      return;
    }
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new StoreException("cannot create " + directory + ": " + e, false, e);
    }
    DurableFiles.replaceFile(
        directory.resolve(ChannelId.fromName(name).toString()),
        WireWriter.encodeValue(
            writer -> {
              writer.writeBuffer(StandardCharsets.UTF_8.encode(name));
              writer.writeList(statements, Statement::writeTo);
            }));
    durableStatements.put(name, statements);
  }

  /** Writes what is outstanding, so that no write follows the release of the data directory. */
  @Override
  public synchronized void close() {
    try {
      getNames().forEach(this::writeFile);
    } finally {
      isClosed = true;
    }
  }

  private static @Nullable Contents readFile(Path file) {
    try {
      return WireReader.decodeValue(
          ByteBuffer.wrap(Files.readAllBytes(file)),
          reader ->
              new Contents(
                  StandardCharsets.UTF_8
                      .decode(reader.readBuffer(ChannelNames.MAX_BYTES))
                      .toString(),
                  reader.readList(Integer.MAX_VALUE, Statement::readFrom)));
    } catch (NoSuchFileException e) {
      return null;
    } catch (MalformedDataException e) {
      LoggerFactory.getLogger(BalticNode.class).warn("{} is damaged, and is ignored", file);
      return null;
    } catch (IOException e) {
      throw new StoreException("cannot read " + file + ": " + e, false, e);
    }
  }

  private record Contents(String name, List<Statement> statements) {}
}
