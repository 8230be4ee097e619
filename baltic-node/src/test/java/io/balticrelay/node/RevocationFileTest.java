package io.balticrelay.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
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
  void keepsTheIntactRecordsAroundADamagedAndAnIncompleteOne() throws IOException {
    Path file = Files.createDirectory(dataDirectory.resolve("identity")).resolve("revocations");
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
