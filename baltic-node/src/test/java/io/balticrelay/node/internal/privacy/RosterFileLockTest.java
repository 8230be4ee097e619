package io.balticrelay.node.internal.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RosterFileLockTest {
  private static final ChannelId HUNG_CHANNEL = ChannelId.fromName("hung");
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("other");
  private static final ByteString SEALED_KEY =
      ByteString.copyFrom(new byte[ChannelCrypto.SEALED_KEY_BYTES]);

  @Test
  void blockedWriteStopsNoOtherFile(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> writeStart = new CompletableFuture<>();
    CompletableFuture<Void> writeEnd = new CompletableFuture<>();
    List<ByteString> blockingKeys =
        new AbstractList<>() {
          @Override
          public ByteString get(int index) {
            writeStart.complete(null);
            writeEnd.join();
            return SEALED_KEY;
          }

          @Override
          public int size() {
            return 1;
          }
        };
    try (RosterFiles files = new RosterFiles(directory)) {
      try {
        startWrite(files, HUNG_CHANNEL, blockingKeys);
        writeStart.get(30, TimeUnit.SECONDS);

        startWrite(files, OTHER_CHANNEL, List.of(SEALED_KEY)).join(30_000);

        assertThat(readKeys(directory, OTHER_CHANNEL)).containsExactly(SEALED_KEY);
      } finally {
        writeEnd.complete(null);
      }
    }
    assertThat(readKeys(directory, HUNG_CHANNEL)).containsExactly(SEALED_KEY);
  }

  private static Thread startWrite(RosterFiles files, ChannelId id, List<ByteString> sealedKeys) {
    files.setContents(id, new RosterFiles.Contents(List.of(), sealedKeys));
    Thread thread = new Thread(() -> files.writeFile(id));
    thread.start();
    return thread;
  }

  private static List<ByteString> readKeys(Path directory, ChannelId id) throws IOException {
    try (RosterFiles files = new RosterFiles(directory)) {
      return files.readContents(id).sealedKeys();
    }
  }
}
