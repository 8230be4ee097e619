package io.balticrelay.node.internal.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterFilesTest {
  private static final ChannelId CHANNEL = ChannelId.fromName("room");

  @TempDir Path directory;
  private RosterFiles files;
  private Path file;

  @BeforeEach
  void openFiles() throws IOException {
    files = new RosterFiles(directory);
    file = directory.resolve("identity/private-channels/" + CHANNEL);
  }

  private static List<Statement> createStatements(int firstKey, int endKey) {
    ByteString signature = ByteString.copyFrom(new byte[Credential.SIGNATURE_BYTES]);
    return IntStream.range(firstKey, endKey)
        .mapToObj(key -> new Statement("private x", key, 0, ByteString.EMPTY, null, signature))
        .toList();
  }

  private byte[] writeStatements(int firstKey, int endKey) throws IOException {
    files.setContents(
        CHANNEL, new RosterFiles.Contents(createStatements(firstKey, endKey), List.of()));
    files.writeFile(CHANNEL);
    return Files.readAllBytes(file);
  }

  private List<Statement> readStatements() throws IOException {
    return new RosterFiles(directory).readContents(CHANNEL).statements();
  }

  @Test
  void eachChangeAppendsTheSameNumberOfBytes() throws IOException {
    byte[] previous = writeStatements(0, 128);
    for (int count = 1; count <= 20; count++) {
      byte[] next = writeStatements(count, 128 + 2 * count);

      assertThat(Arrays.equals(previous, Arrays.copyOf(next, previous.length))).isTrue();
      assertThat(next.length - previous.length).isLessThan(300);
      previous = next;
    }
    assertThat(readStatements()).isEqualTo(createStatements(20, 168));
  }

  @Test
  void ignoresATruncatedOrDamagedChangeAndRepairsTheFile() throws IOException {
    int baseLength = writeStatements(0, 2).length;
    byte[] bytes = writeStatements(0, 3);
    for (int index = baseLength; index < bytes.length; index++) {
      byte[] damaged = bytes.clone();
      damaged[index] ^= (byte) 0x81;
      for (byte[] content : List.of(damaged, Arrays.copyOf(bytes, index))) {
        Files.write(file, content);
        assertThat(readStatements()).isEqualTo(createStatements(0, 2));
      }
    }

    writeStatements(0, 4);

    assertThat(readStatements()).isEqualTo(createStatements(0, 4));
  }
}
