package io.balticrelay.node.internal.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.privacy.RosterFiles.Contents;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RemovalReserveTest {
  private static final List<ChannelId> CHANNELS = List.of(new ChannelId(1), new ChannelId(2));
  private static final Credential SIGNER =
      Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).getCredential();

  @Test
  void restartKeepsTheRemovalsThatTheFilesHaveRefused(@TempDir Path directory) throws IOException {
    Statement addition = createChange(1, ChannelRoster.ADDITION);
    Statement removal = createChange(2, ByteString.EMPTY);
    Files.createDirectory(directory.resolve("identity"));
    try (RosterFiles files = new RosterFiles(directory)) {
      CHANNELS.forEach(id -> files.setContents(id, new Contents(List.of(addition), List.of())));
    }
    long identityBytes = countBytes(directory);
    RosterFiles files = new RosterFiles(directory);
    for (ChannelId id : CHANNELS) {
      // The first write of a process replaces the file through this path.
      Files.createDirectories(directory.resolve("identity/private-channels/" + id + ".tmp/child"));
      files.setContents(id, new Contents(List.of(removal), List.of()));
    }

    assertThatThrownBy(files::close).isInstanceOf(StoreException.class);

    for (ChannelId id : CHANNELS) {
      assertThat(new RosterFiles(directory).readContents(id).statements()).contains(removal);
    }
    assertThat(countBytes(directory)).as("no file has grown").isEqualTo(identityBytes);
  }

  private static long countBytes(Path directory) throws IOException {
    try (var paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static Statement createChange(long version, ByteString body) {
    ByteString signature = ByteString.copyFrom(new byte[Credential.SIGNATURE_BYTES]);
    return new Statement(ChannelRoster.MEMBER_KIND, 1, version, body, SIGNER, signature);
  }
}
