package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A copy of a running store, in either direction, does not endanger what it confirms. */
class StoreExclusionTest extends SmallStoreFixture {
  /** Opens the store in the directory of the only argument, as a second process. */
  public static void main(String[] arguments) throws IOException {
    DiskStore.open(Path.of(arguments[0]), ALICE, task -> {}, task -> {}).close();
  }

  @Test
  void refusesSecondProcessAfterOwnerHasCopiedTheStore() throws Exception {
    TestStore.copyTree(store.directory, directory.resolve("backup"));

    assertSecondProcessRefused();
    assertThat(store.syncStore()).isNull();
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void refusesSecondProcessAfterStoreIsReplaced() throws Exception {
    Files.move(store.directory, directory.resolve("former"));

    assertSecondProcessRefused();
  }

  private void assertSecondProcessRefused() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StoreExclusionTest.class.getName(),
                store.directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("is in use by another process");
    assertThat(process.waitFor()).isNotZero();
  }

  @Test
  void failsSyncsAfterBackupIsCopiedOverTheStoreInPlace() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 2);
    store.appendSingly(feed.subList(0, 1));
    store.advanceTime(1);
    assertThat(store.syncStore()).isNull();

    // As cp -a does, which keeps the file's identity.
    Files.setLastModifiedTime(store.directory.resolve("lock"), FileTime.fromMillis(1_000_000));
    store.advanceTime(1);
    store.appendChain(feed.subList(1, 2));

    assertThat(store.syncStore()).hasMessageContaining("replaced while in use");
    assertThat(store.store.getReader(CHANNEL).getMessageCount()).isEqualTo(1);
  }
}
