package io.balticrelay.store;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty store with small segments and memtables. */
abstract class SmallStoreFixture {
  @TempDir Path directory;
  TestStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new TestStore(directory.resolve("store"), TestStore.SMALL_LIMITS);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }
}
