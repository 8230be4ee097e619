package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.testing.ChannelLogContract;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

class DiskLogContractTest extends ChannelLogContract {
  private TestStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Override
  protected ChannelLog getLog() {
    return store.getLog();
  }

  @Override
  protected void finishPendingWork() {
    assertThat(store.syncStore()).isNull();
  }
}
