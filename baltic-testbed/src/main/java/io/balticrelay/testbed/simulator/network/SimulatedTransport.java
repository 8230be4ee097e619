package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One process's socket and its connections. */
public final class SimulatedTransport implements Transport {
  final Host host;
  final VirtualProcess process;
  final MemberId member;
  final TrafficTap tap;
  private final Map<Long, SimulatedConnection> connections = new HashMap<>();
  private final List<SimulatedConnection> connectionsToFlush = new ArrayList<>();
  private final RelayTable relayTable;
  private final UplinkEstimator uplink = new UplinkEstimator();
  private long deliveredBytes;
  private @Nullable Listener listener;

  public SimulatedTransport(Host host, VirtualProcess process, MemberId member, TrafficTap tap) {
    this.host = host;
    this.process = process;
    this.member = member;
    this.tap = tap;
    this.relayTable = new RelayTable(host);
  }

  /**
   * Returns the number of open connections and attempts that began at least {@code ageMicros} ago.
   */
  public long countConnections(long ageMicros) {
    long limitMicros = process.getVirtualTimeMicros() - ageMicros;
    return connections.values().stream()
        .filter(connection -> connection.startMicros <= limitMicros)
        .count();
  }

  /** Returns the bytes that wait in all connections' lanes. */
  public long getQueuedBytes() {
    return connections.values().stream()
        .flatMapToLong(
            connection -> Arrays.stream(Lane.values()).mapToLong(connection::getQueuedBytes))
        .sum();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    return List.of(host.getLocalAddress());
  }

  @Override
  public Connection dialContact(List<Candidate> candidates) {
    tap.onConnectionEvent(null, () -> "dials contact " + candidates);
    NetworkPath path = new NetworkPath(host, getUdpAddresses(candidates), true, false);
    return addConnection(new SimulatedConnection(this, host.random.nextLong(), true, null, path));
  }

  @Override
  public Connection openLink(Ticket ticket) {
    tap.onConnectionEvent(ticket.peer(), () -> "opens " + ticket);
    InetSocketAddress relay =
        ticket.candidates().stream()
            .filter(Candidate::isRelayed)
            .map(Candidate::address)
            .findFirst()
            .orElse(null);
    List<InetSocketAddress> addresses =
        relay == null ? getUdpAddresses(ticket.candidates()) : List.of(relay);
    NetworkPath path = new NetworkPath(host, addresses, ticket.isDialer(), relay != null);
    SimulatedConnection connection =
        new SimulatedConnection(this, ticket.nonce(), ticket.isDialer(), ticket.peer(), path);
    connection.isRelayed = relay != null;
    return addConnection(connection);
  }

  @Override
  public boolean openRelay(long nonce) {
    tap.onConnectionEvent(null, () -> "relays nonce " + nonce);
    return relayTable.openRelay(nonce);
  }

  private static List<InetSocketAddress> getUdpAddresses(List<Candidate> candidates) {
    return candidates.stream()
        .filter(candidate -> !candidate.isTcp())
        .map(Candidate::address)
        .collect(Collectors.toList());
  }

  @Override
  public UplinkStatus getUplinkStatus() {
    int queueMillis = Integer.MAX_VALUE;
    long urgentBytes = Long.MAX_VALUE;
    for (var connection : connections.values()) {
      deliveredBytes += connection.takeDeliveredBytes();
      if (connection.getRoundTripMillis() > 0) {
        queueMillis = Math.min(queueMillis, connection.getPathStatistics().outboundQueueMillis());
        urgentBytes =
            Math.min(
                urgentBytes,
                connection.getQueuedBytes(Lane.CONTROL) + connection.getQueuedBytes(Lane.LIVE));
      }
    }
    return queueMillis == Integer.MAX_VALUE
        ? UplinkStatus.IDLE
        : uplink.updateStatus(
            process.getVirtualTimeMicros() / 1000, deliveredBytes, queueMillis, urgentBytes);
  }

  @Override
  public void closeRelays() {
    relayTable.closeAll();
  }

  void receivePacket(Packet packet) {
    if (packet.isForRelay) {
      relayTable.forwardPacket(packet);
    } else {
      packet.deliverPacket(this);
    }
  }

  void onHandshakePacket(HandshakePacket packet) {
    SimulatedConnection connection = connections.get(packet.connectionId);
    boolean isSignaling = packet.sender.expectedPeer == null;
    if (connection == null
        && isSignaling
        && packet.type == HandshakePacket.Type.INITIAL
        && host.isPublic()) {
      NetworkPath path = new NetworkPath(host, List.of(), false, false);
      connection =
          addConnection(new SimulatedConnection(this, packet.connectionId, false, null, path));
    }
    if (connection != null && connection.isDialer != packet.sender.isDialer) {
      connection.onHandshakePacket(packet);
    }
  }

  void requestFlush(SimulatedConnection connection) {
    if (connectionsToFlush.isEmpty()) {
      process.schedule(0, this::flushConnections);
    }
    connectionsToFlush.add(connection);
  }

  void onEstablished(SimulatedConnection connection) {
    tap.onConnectionEvent(connection.getPeer(), () -> "connected " + describeEndpoint(connection));
    getListener().onConnected(connection);
  }

  void deliverFrame(SimulatedConnection connection, Frame frame) {
    tap.onReceive(
        connection.getPeer(),
        frame,
        process,
        () -> {
          if (connection.isEstablished()) {
            getListener().onFrame(connection, frame);
          }
        });
  }

  /** Reports the end of {@code connection}, unless the protocol closes it before the report. */
  void onTerminated(SimulatedConnection connection, BooleanSupplier isReported) {
    connections.remove(connection.id, connection);
    boolean isClosedLocally = !isReported.getAsBoolean();
    tap.onConnectionEvent(
        connection.findPeer(),
        () -> (isClosedLocally ? "closes " : "lost ") + describeEndpoint(connection));
    process.schedule(
        0,
        () -> {
          if (isReported.getAsBoolean()) {
            getListener().onClosed(connection);
          }
        });
  }

  private static String describeEndpoint(SimulatedConnection connection) {
    return (connection.expectedPeer == null ? "signaling " : "link ") + connection.id;
  }

  private SimulatedConnection addConnection(SimulatedConnection connection) {
    if (connections.putIfAbsent(connection.id, connection) != null) {
      throw new IllegalArgumentException("nonce " + connection.id + " is already in use");
    }
    connection.startHandshake();
    return connection;
  }

  private void flushConnections() {
    connectionsToFlush.forEach(SimulatedConnection::flushLanes);
    connectionsToFlush.clear();
  }

  Listener getListener() {
    return Objects.requireNonNull(listener, "setListener was not called");
  }
}
