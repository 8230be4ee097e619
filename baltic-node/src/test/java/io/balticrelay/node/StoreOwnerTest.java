package io.balticrelay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.internal.execution.NodeEnvironment;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's store belongs to one member, and to one user. */
class StoreOwnerTest {
  @TempDir Path directory;

  @Test
  void refusesStoreOfAnotherMember() throws IOException {
    openStore(1).close();

    assertThatThrownBy(() -> openStore(2))
        .hasMessageContaining("belongs to member " + new MemberId(1));

    openStore(1).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"own-feed-", "watermark-"})
  void refusesEarlierStoreWhoseWatermarkNamesAnotherMember(String keyPrefix) throws IOException {
    try (DiskStore store = DiskStore.open(directory, new MemberId(1), task -> {}, task -> {})) {
      store.writeState(
          keyPrefix + new ChannelId(7),
          WireWriter.encodeValue(
              writer -> {
                writer.writeVarint(5);
                writer.writeOptional(
                    new FeedPosition(new MemberId(1), 5, Hash.ZERO), FeedPosition::writeTo);
              }));
    }

    assertThatThrownBy(() -> openStore(2))
        .hasMessageContaining("belongs to member " + new MemberId(1));

    openStore(1).close();
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void restrictsExistingDirectoryToItsOwner() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

    openStore(1).close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo("rwx------");
  }

  private DiskStore openStore(long memberId) throws IOException {
    return new NodeEnvironment()
        .openStore(
            directory,
            new MemberId(memberId),
            task -> {},
            task -> {},
            (doneBytes, totalBytes) -> {});
  }
}
