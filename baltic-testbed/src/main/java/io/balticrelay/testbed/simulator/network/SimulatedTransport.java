package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.transport.PacedConnection;
import io.balticrelay.transport.PacedTransport;
import io.balticrelay.transport.Security;
import java.util.Arrays;
import java.util.List;

/** The product's transport on a simulated host. Packets and frames travel as objects. */
public final class SimulatedTransport extends PacedTransport {
  final MemberId member;
  private final VirtualProcess process;
  private final TrafficTap tap;

  /** Binds the host's listening UDP and TCP ports. */
  public SimulatedTransport(Host host, VirtualProcess process, MemberId member, TrafficTap tap) {
    this(
        new HostNetwork(host, process, tap),
        new PlaintextSecurity(member, host.random),
        member,
        tap);
  }

  private SimulatedTransport(
      HostNetwork network, Security security, MemberId member, TrafficTap tap) {
    super(network, security, FrameCodec::decodeFrame);
    this.process = network.process;
    this.member = member;
    this.tap = tap;
    network.transport = this;
  }

  /**
   * Returns the number of open connections and attempts that began at least {@code ageMicros} ago.
   */
  public long countConnections(long ageMicros) {
    return getConnections(ageMicros).size();
  }

  /** Returns the bytes that wait in all connections' lanes. */
  public long getQueuedBytes() {
    return getConnections(0).stream()
        .flatMapToLong(
            connection -> Arrays.stream(Lane.values()).mapToLong(connection::getQueuedBytes))
        .sum();
  }

  @Override
  public Connection dialContact(List<Candidate> candidates) {
    tap.onConnectionEvent(null, () -> "dials contact " + candidates);
    return super.dialContact(candidates);
  }

  @Override
  public Connection openLink(Ticket ticket) {
    tap.onConnectionEvent(ticket.peer(), () -> "opens " + ticket);
    return super.openLink(ticket);
  }

  @Override
  public boolean openRelay(long nonce) {
    tap.onConnectionEvent(null, () -> "relays nonce " + nonce);
    return super.openRelay(nonce);
  }

  @Override
  protected Frame interceptFrame(PacedConnection connection, Frame frame, int frameBytes) {
    return tap.onSend(connection.findPeer(), frame, frameBytes);
  }

  @Override
  protected void deliverFrame(PacedConnection connection, Frame frame) {
    tap.onReceive(
        connection.getPeer(),
        frame,
        process,
        () -> {
          if (connection.isEstablished()) {
            super.deliverFrame(connection, frame);
          }
        });
  }

  @Override
  protected void reportConnection(PacedConnection connection) {
    tap.onConnectionEvent(connection.getPeer(), () -> "connected " + connection);
    tap.onHandshakeCompleted();
    super.reportConnection(connection);
  }

  @Override
  protected void onTerminated(PacedConnection connection, Object reason) {
    tap.onConnectionEvent(connection.findPeer(), () -> "ends " + connection + " (" + reason + ")");
  }

  /** An exception of the protocol fails the simulation. */
  @Override
  protected void reportException(PacedConnection connection, RuntimeException exception) {
    throw exception;
  }
}
