package io.balticrelay.node.internal.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.node.internal.execution.StoreMonitor;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revocations after a failed sync, and on a full disk. */
final class RevocationDurabilityTest {
  private static final MemberId MEMBER = new MemberId(2);
  private static final List<Revocation> REVOCATIONS =
      List.of(new Revocation(MEMBER, new byte[Credential.SIGNATURE_BYTES]));

  private final DiskReads diskTasks = new DiskReads(Runnable::run, new StoreMonitor(null));

  @TempDir Path dataDirectory;
  private Path file;

  /** The length of the start of the file that only the page cache has, or -1 before the failure. */
  private long droppedBytes = -1;

  @BeforeEach
  void createDirectory() throws IOException {
    file = Files.createDirectory(dataDirectory.resolve("identity")).resolve("revocations-2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationThatIsConfirmedAfterAFailedSyncSurvivesAReboot(boolean isRestarted)
      throws IOException {
    RevocationFile store = openFile();
    store.appendRevocations(REVOCATIONS);
    if (isRestarted) {
      store = openFile();
    }

    assertThat(store.syncRevocation(MEMBER)).isCompleted();

    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, 0, (int) droppedBytes, (byte) 0);
    Files.write(file, bytes);
    assertThat(openFile().isRevoked(MEMBER)).isTrue();
  }

  @Test
  void restartKeepsARevocationThatTheFileHasRefused() throws IOException {
    droppedBytes = 0;
    RevocationFile store = openFile();
    Files.createDirectory(file);
    assertThatThrownBy(() -> store.appendRevocations(REVOCATIONS))
        .isInstanceOf(StoreException.class);
    Files.delete(file);

    assertThat(openFile().isRevoked(MEMBER)).isTrue();
    assertThat(file).isNotEmptyFile();
  }

  private RevocationFile openFile() {
    RevocationFile store = new RevocationFile(dataDirectory, diskTasks, this::failFirstSync);
    store.readRevocations();
    return store;
  }

  private void failFirstSync(Path path) {
    if (droppedBytes < 0) {
      droppedBytes = path.toFile().length();
      throw new StoreException("cannot sync " + path, false, null);
    }
  }
}
