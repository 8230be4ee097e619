package io.balticrelay.node.internal.execution;

import io.balticrelay.node.NodeRuntime;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.MigrationListener;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Random;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The clocks, randomness, disk and network of a node. The random histories of docs/testing.md
 * override these methods to run whole nodes in virtual time, so the node must have no other source
 * of them, and no thread beside those of its {@link NodeRuntime}.
 */
public class NodeEnvironment {
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  public BootTime readBootTime() {
    return BootClock.readBootTime();
  }

  public Random createRandom() {
    return new SecureRandom();
  }

  public DiskStore openStore(
      Path directory,
      MemberId self,
      Executor protocolExecutor,
      Executor diskExecutor,
      MigrationListener listener)
      throws IOException {
    DiskStore store = DiskStore.open(directory, self, protocolExecutor, diskExecutor, listener);
    store.requireOwnStore();
    return store;
  }

  /** Returns a transport to use in place of the machine's sockets, or null. */
  public @Nullable Transport createSubstituteTransport() {
    return null;
  }
}
