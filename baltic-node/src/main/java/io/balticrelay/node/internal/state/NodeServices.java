package io.balticrelay.node.internal.state;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.node.internal.execution.PendingWrites;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.execution.StoreMonitor;
import io.balticrelay.protocol.ProtocolNode;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.store.DiskStore;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The collaborators that posting, privacy and streams share. None of them depends on those three.
 *
 * @param protocolSupplier has a result only after the node's construction
 */
public record NodeServices(
    DeviceIdentity identity,
    Authenticator authenticator,
    Random random,
    EventLoopScheduler scheduler,
    ProtocolCalls calls,
    ApplicationFutures futures,
    PendingWrites pendingWrites,
    DiskStore store,
    StoreMonitor storeMonitor,
    DiskReads diskReads,
    Executor diskExecutor,
    FollowedChannels followedChannels,
    AuthorNames authorNames,
    RevocationFile revocations,
    Supplier<ProtocolNode> protocolSupplier) {
  public ProtocolNode getProtocol() {
    return protocolSupplier.get();
  }

  /** Returns the gate of a call that waits for the log of {@code name}, if that is followed. */
  public Executor createLogGate(String name) {
    return task -> {
      ChannelId channel = followedChannels.findId(name);
      if (channel == null) {
        task.run();
      } else {
        store.prepareLog(channel, task);
      }
    };
  }
}
