package io.balticrelay.node;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The directory {@code identity/private-channels}: the name and the roster statements of each
 * private channel that the device has followed. It holds no key.
 */
final class RosterFiles {
  private final Path directory;

  RosterFiles(Path dataDirectory) {
    directory = DeviceIdentity.getDirectory(dataDirectory).resolve("private-channels");
  }

  List<String> readNames() throws IOException {
    List<String> names = new ArrayList<>();
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "????????????????")) {
        for (Path file : files) {
          Contents contents = readFile(file);
          if (contents != null) {
            names.add(contents.name());
          }
        }
      }
    }
    return names;
  }

  /** Returns the stored statements, whose signatures the caller checks. */
  List<Statement> readOrCreateFile(String name) {
    Contents contents = readFile(getFile(name));
    if (contents == null) {
      writeFile(name, List.of());
    }
    return contents == null ? List.of() : contents.statements();
  }

  void writeFile(String name, List<Statement> statements) {
    byte[] bytes =
        WireWriter.encodeValue(
            writer -> {
              writer.writeBuffer(StandardCharsets.UTF_8.encode(name));
              writer.writeList(statements, Statement::writeTo);
            });
    Path file = getFile(name);
    try {
      if (Files.notExists(file) || !Arrays.equals(Files.readAllBytes(file), bytes)) {
        Files.createDirectories(directory);
        DurableFiles.replaceFile(file, bytes);
      }
    } catch (IOException e) {
      throw new StoreException("cannot write " + file + ": " + e, false, e);
    }
  }

  private Path getFile(String name) {
    return directory.resolve(ChannelId.fromName(name).toString());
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
                  reader.readList(StatementSet.MAX_BYTES_PER_SIGNER, Statement::readFrom)));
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
