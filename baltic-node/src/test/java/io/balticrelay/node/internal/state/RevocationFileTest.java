package io.balticrelay.node.internal.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.TestDeployment;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.node.internal.execution.StoreMonitor;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationFileTest {
  @TempDir Path dataDirectory;
  private final List<Runnable> diskTasks = new ArrayList<>();
  private final DiskReads diskReads = new DiskReads(diskTasks::add, new StoreMonitor(null));

  private static List<Revocation> createRevocations(long... ids) {
    return Arrays.stream(ids)
        .mapToObj(id -> new Revocation(new MemberId(id), new byte[Credential.SIGNATURE_BYTES]))
        .toList();
  }

  @Test
  void nodeConfirmsARevocationOnlyOnceItIsWritten() throws IOException {
    try (TestDeployment deployment = new TestDeployment(dataDirectory)) {
      BalticNode node = deployment.startNode(deployment.createBuilder("laptop").setOffline(true));
      Authority authority = Authority.fromSeed(1);
      Revocation revocation = authority.revokeDevice(new MemberId(2));
      Path file = deployment.getDataDirectory("laptop").resolve("identity/revocations-2");
      // This device refuses each write with ENOSPC, and accepts an open.
      Path fullDevice = Path.of("/dev/full");
      assumeTrue(Files.isWritable(fullDevice));
      Files.createSymbolicLink(file, fullDevice);

      assertThatThrownBy(() -> TestDeployment.awaitResult(node.applyRevocation(revocation)))
          .cause()
          .isInstanceOfSatisfying(
              StoreException.class, failure -> assertThat(failure.isDiskFull()).isTrue());
      Files.delete(file);
      TestDeployment.awaitResult(node.applyRevocation(revocation));

      assertThat(
              new RevocationFile(deployment.getDataDirectory("laptop"), diskReads)
                  .readRevocations())
          .extracting(Revocation::member)
          .containsExactly(revocation.member());
    }
  }

  @Test
  void syncFailsWhileARevocationIsNotWritten() throws IOException {
    Path file = Files.createDirectories(dataDirectory.resolve("identity/revocations-2"));
    RevocationFile store =
        new RevocationFile(dataDirectory, new DiskReads(Runnable::run, new StoreMonitor(null)));
    assertThatThrownBy(() -> store.appendRevocations(createRevocations(1)))
        .isInstanceOf(StoreException.class);
    Files.delete(file);
    Files.createFile(file);

    assertThat(store.syncFile()).isCompletedExceptionally();
    store.appendRevocations(createRevocations(1));
    assertThat(store.syncFile()).isCompleted();
  }

  @Test
  void keepsTheIntactRecordsAroundADamagedAndAnIncompleteOne() throws IOException {
    Path file = Files.createDirectory(dataDirectory.resolve("identity")).resolve("revocations-2");
    RevocationFile store = new RevocationFile(dataDirectory, diskReads);
    assertThat(store.readRevocations()).isEmpty();
    store.appendRevocations(createRevocations(1, 2));
    store.appendRevocations(createRevocations(3, 4));
    assertThat(diskTasks).hasSize(2);
    byte[] bytes = Files.readAllBytes(file);
    bytes[3] ^= 1;
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 10));

    store.appendRevocations(createRevocations(5));

    assertThat(new RevocationFile(dataDirectory, diskReads).readRevocations())
        .extracting(revocation -> revocation.member().value())
        .containsExactly(2L, 3L, 5L);
  }
}
