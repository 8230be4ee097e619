package io.balticrelay.protocol.port;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A direct connection that is always writable and never punches. */
public interface StubConnection extends Connection {
  @Override
  default PathStatistics getPathStatistics() {
    return new PathStatistics(getRoundTripMillis(), getRoundTripMillis(), 0, 0, 0, 0);
  }

  @Override
  default boolean isWritable() {
    return true;
  }

  @Override
  default void setBulkWeight(double weight) {}

  @Override
  default Candidate getPath() {
    return Candidate.createDirect(getRemoteAddress());
  }

  @Override
  default void addCandidates(List<Candidate> candidates) {}

  @Override
  default void addTunnel(Connection carrier) {}

  @Override
  default boolean isCarryingTunnel() {
    return false;
  }

  @Override
  default void openPunchSockets(InetSocketAddress conePeer, MappingLease lease) {}

  @Override
  default void probePorts(InetAddress symmetricPeer, MappingLease lease) {}

  @Override
  default @Nullable Failure getFailure() {
    return null;
  }
}
