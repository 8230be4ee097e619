package io.balticrelay.transport;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.protocol.port.MappingState;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.transport.packet.BindingPacket;
import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.EchoPacket;
import io.balticrelay.transport.packet.HandshakePacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PunchPacket;
import io.balticrelay.transport.packet.TunnelPacket;
import io.balticrelay.transport.packet.VersionPacket;
import io.balticrelay.transport.recovery.Downlink;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The transport as a deterministic state machine over a {@link Network}: connections, hole punching
 * and relaying. Subclasses attach it to real sockets and to the simulator.
 */
public abstract class PacedTransport implements Transport {
  private static final long SWEEP_INTERVAL_MICROS = 5_000_000;
  private static final long INBOUND_HANDSHAKE_TIMEOUT_MICROS = 10_000_000;
  private static final long IDLE_TIMEOUT_MICROS = 60_000_000;

  /**
   * A TCP queue can deliver a dead peer's packets for a minute, and each renews its lease. With a
   * heartbeat interval and a sweep, this still ends such a link within 30 s.
   */
  private static final long ACKNOWLEDGEMENT_TIMEOUT_MICROS = 22_000_000;

  /** For this long after a stall, gaps may be packets that a full socket buffer has dropped. */
  private static final long STALL_LOSS_MICROS = 2_000_000;

  private static final long COOKIE_PERIOD_MICROS = 30_000_000;

  /** Exceeds the longest backoff with which an earlier release dials a contact. */
  private static final long MISMATCH_MEMORY_MICROS = 600_000_000;

  final Network network;
  final Security security;
  final Function<ByteBuffer, Frame> frameDecoder;
  final ConnectionTable connections = new ConnectionTable();
  final StallMeter stalls;
  final Downlink downlink = new Downlink();
  final UplinkEstimator uplink;
  private final UplinkProbe uplinkProbe;
  final UplinkScheduler scheduler;
  final TcpPool tcpPool;
  final BirthdayPuncher puncher = new BirthdayPuncher(this);
  final MappingTester mappingTester = new MappingTester(this);
  final UdpMonitor udpMonitor = new UdpMonitor(this);
  private final RelayTable relays;

  /** Sources of link packets that arrived before their ticket, by the id of their receiver. */
  private final RecentMap<Route> earlySources = new RecentMap<>(512);

  private @Nullable Listener listener;
  private @Nullable InetSocketAddress incompatibleDialer;
  private long incompatibleDialMicros;
  private long bulkRoundTripMicros;
  private boolean isSweepScheduled;
  private boolean isStopped;

  protected PacedTransport(
      Network network, Security security, Function<ByteBuffer, Frame> frameDecoder) {
    this.network = network;
    this.security = security;
    this.frameDecoder = frameDecoder;
    stalls = new StallMeter(network);
    uplink = new UplinkEstimator(connections.getAll(), stalls);
    uplinkProbe = new UplinkProbe(connections.getAll(), stalls);
    scheduler = new UplinkScheduler(network, uplink);
    tcpPool = new TcpPool(this);
    relays = new RelayTable(network, scheduler);
  }

  /** Reports an invalid frame, or an exception of the listener, which has closed a connection. */
  protected abstract void reportException(PacedConnection connection, RuntimeException exception);

  /** Reports the end of any connection or attempt. */
  protected void onTerminated(PacedConnection connection, Object reason) {}

  /** Reports that {@code source} has dialed this device in another version of the transport. */
  protected void onVersionMismatch(InetSocketAddress source) {}

  /** Returns the frame to queue, which has the same encoding as {@code frame}. */
  protected Frame interceptFrame(PacedConnection connection, Frame frame, int frameBytes) {
    return frame;
  }

  protected void deliverFrame(PacedConnection connection, Frame frame) {
    getListener().onFrame(connection, frame);
  }

  protected void reportConnection(PacedConnection connection) {
    getListener().onConnected(connection);
  }

  /** Closes every connection at once, telling its peer. No event follows. */
  protected final void stopTransport() {
    isStopped = true;
    relays.closeRelays();
    mappingTester.abandonTests();
    connections.getAll().forEach(PacedConnection::close);
    scheduler.runTurn();
  }

  /** Returns the open connections and attempts that began at least {@code ageMicros} ago. */
  public final List<Connection> getConnections(long ageMicros) {
    List<Connection> result = new ArrayList<>();
    for (PacedConnection connection : connections.getAll()) {
      if (network.getTimeMicros() - connection.startMicros >= ageMicros) {
        result.add(connection);
      }
    }
    return result;
  }

  @Override
  public final void setListener(Listener listener) {
    this.listener = listener;
  }

  final Listener getListener() {
    return Objects.requireNonNull(listener, "setListener was not called");
  }

  @Override
  public final List<InetSocketAddress> getLocalAddresses() {
    return network.getLocalAddresses();
  }

  @Override
  public final boolean isOnLink(InetAddress address) {
    return network.isOnLink(address);
  }

  @Override
  public final boolean isDistant(InetAddress address) {
    return network.isDistant(address);
  }

  @Override
  public final boolean isUdpThrottled() {
    return udpMonitor.isThrottled();
  }

  @Override
  public final boolean hasTcpCapacity() {
    return tcpPool.hasCapacity();
  }

  @Override
  public final UplinkStatus getUplinkStatus() {
    uplink.updateEstimate(network.getTimeMicros(), scheduler);
    return uplinkProbe.addCapacity(uplink.getStatus(), network.getTimeMicros());
  }

  /** Returns the last measured or probed capacity of the uplink, or 0, and takes no new sample. */
  final long getUplinkCapacity() {
    long capacity = uplink.getStatus().capacityBytesPerSecond();
    return capacity > 0 ? capacity : uplinkProbe.getBytesPerSecond();
  }

  @Override
  public final long probeUplink() {
    return uplinkProbe.updateEstimate(uplink.getStatus(), network.getTimeMicros());
  }

  @Override
  public final int takeInboundLossPercent() {
    int lossPercent = InboundLoss.takePercent(connections.getAll());
    return hasJustStalled(network.getTimeMicros()) ? 0 : lossPercent;
  }

  final void recordBulkRoundTrip(long micros) {
    bulkRoundTripMicros = bulkRoundTripMicros == 0 ? micros : Math.min(bulkRoundTripMicros, micros);
  }

  /** Returns the shortest round trip to the sources of bulk data since the last call, or 0. */
  public final long takeBulkRoundTripMicros() {
    long micros = bulkRoundTripMicros;
    bulkRoundTripMicros = 0;
    return micros;
  }

  final boolean hasJustStalled(long nowMicros) {
    return stalls.hasLongStallSince(nowMicros - STALL_LOSS_MICROS);
  }

  @Override
  public Connection dialContact(List<Candidate> candidates) {
    return openConnection(createSignalingId(), network.getMainSocket(), candidates, null);
  }

  @Override
  public final Connection dialSilentContact(List<Candidate> candidates) {
    PacedConnection connection = (PacedConnection) dialContact(candidates);
    connection.paths.isPeerSilent = true;
    return connection;
  }

  @Override
  public final Connection dialFromFreshPort(InetSocketAddress address) {
    Network.Socket socket = network.openUdpSocket();
    PacedConnection connection =
        openConnection(
            createSignalingId(),
            socket == null ? network.getMainSocket() : socket,
            List.of(Candidate.createDirect(address)),
            null);
    if (socket == null) {
      connection.failConnection("no UDP socket can be opened");
    } else {
      connection.adoptSocket(socket);
    }
    return connection;
  }

  @Override
  public final void testMapping(
      InetSocketAddress server, int idleMillis, Consumer<MappingState> resultListener) {
    if (!isStopped) {
      mappingTester.startTest(server, 1000L * idleMillis, resultListener);
    }
  }

  final long createSignalingId() {
    return ConnectionIds.createSignalingId(security.generateRandomLong());
  }

  @Override
  public Connection openLink(Ticket ticket) {
    long dialerId = ConnectionIds.fromNonce(ticket.nonce());
    long localId = ticket.isDialer() ? dialerId : ConnectionIds.toPeerId(dialerId);
    PacedConnection connection =
        openConnection(localId, network.getMainSocket(), ticket.candidates(), ticket.peer());
    if (ticket.earlyHandshake() instanceof TicketFlight flight) {
      connection.adoptFlight(flight);
    }
    Route early = earlySources.remove(localId);
    if (early != null) {
      connection.paths.startProbing(
          connection.paths.findOrLearnPath(early.socket(), early.address()),
          network.getTimeMicros());
    }
    return connection;
  }

  @Override
  public final @Nullable EarlyHandshake startHandshake(long nonce, byte[] peerFlight) {
    return TicketFlight.startExchange(security, nonce, peerFlight, network.getTimeMicros());
  }

  private PacedConnection openConnection(
      long localId,
      Network.Socket socket,
      List<Candidate> candidates,
      @Nullable MemberId expectedPeer) {
    PacedConnection connection = new PacedConnection(this, localId, socket, expectedPeer);
    connection.addCandidates(candidates);
    if (isStopped) {
      connection.close();
    } else if (connections.admitRequested(localId)) {
      connections.add(connection);
      scheduleSweep();
    } else {
      connection.failConnection("the nonce is used, or the transport is full");
    }
    return connection;
  }

  @Override
  public boolean openRelay(long nonce) {
    long dialerId = ConnectionIds.fromNonce(nonce);
    return relays.openRelay(
        dialerId,
        earlySources.remove(ConnectionIds.toPeerId(dialerId)),
        earlySources.remove(dialerId));
  }

  @Override
  public final void closeRelays() {
    relays.closeRelays();
  }

  /** Handles a packet that {@code socket} has received from {@code source}. */
  public final void receivePacket(Packet packet, Network.Socket socket, InetSocketAddress source) {
    if (listener == null || isStopped) {
      return;
    }
    long nowMicros = network.getTimeMicros();
    udpMonitor.updateState(nowMicros);
    if (socket.isTcp()) {
      tcpPool.recordActivity(socket, true, nowMicros);
      scheduleSweep();
      if (packet instanceof EchoPacket echo) {
        udpMonitor.onEcho(echo, new Route(socket, source));
        return;
      }
    } else if (packet instanceof EchoPacket) {
      return;
    } else if (packet instanceof BindingPacket binding
        && !ConnectionIds.isLink(packet.receiverId())
        && (ConnectionIds.isAcceptor(packet.receiverId())
            || connections.getById(packet.receiverId()) == null)) {
      mappingTester.onPacket(binding, socket, source);
      return;
    }
    dispatchPacket(packet, socket, source);
  }

  private void dispatchPacket(Packet packet, Network.Socket socket, InetSocketAddress source) {
    PacedConnection connection = connections.getById(packet.receiverId());
    if (connection != null && !connection.admitsSource(socket, source)) {
      return;
    }
    if (connection != null && packet instanceof TunnelPacket outer) {
      long contentId = outer.content().receiverId();
      // Nobody can open a connection without a ticket through a tunnel.
      if (connection.isEstablished() && ConnectionIds.isLink(contentId)) {
        Tunnel tunnel = connection.getTunnel();
        if (connections.getById(contentId) != null || relays.isRelaying(contentId)) {
          tunnel.receivedMicros = network.getTimeMicros();
        }
        dispatchPacket(outer.content(), tunnel, tunnel.address);
      }
    } else if (connection != null) {
      if (!(packet instanceof HandshakePacket flight) || hasValidTag(flight)) {
        connection.receivePacket(packet, socket, source);
      }
    } else if (packet instanceof VersionPacket version) {
      if (!version.isRefusal()) {
        sendPacket(
            new VersionPacket(ConnectionIds.toPeerId(packet.receiverId()), true), socket, source);
        recordVersionMismatch(source);
      }
    } else if (!relays.forwardPacket(packet, new Route(socket, source))) {
      receiveUnknownPacket(packet, socket, source);
    }
  }

  /**
   * The REPLY shows this device's credential to whoever holds the key in the HELLO, so only a
   * member's HELLO may be answered. A replay draws a REPLY that its sender cannot decrypt.
   */
  private boolean hasValidTag(HandshakePacket packet) {
    return !packet.hasFlight()
        || packet.tag()
            == security.computeFlightTag(
                packet.receiverId(), packet.fragmentIndex(), packet.fragment());
  }

  private void recordVersionMismatch(InetSocketAddress source) {
    incompatibleDialer = source;
    incompatibleDialMicros = network.getTimeMicros();
    onVersionMismatch(source);
  }

  @Override
  public final @Nullable InetSocketAddress findIncompatibleDialer() {
    return network.getTimeMicros() - incompatibleDialMicros < MISMATCH_MEMORY_MICROS
        ? incompatibleDialer
        : null;
  }

  private void receiveUnknownPacket(
      Packet packet, Network.Socket socket, InetSocketAddress source) {
    long localId = packet.receiverId();
    ConnectionTable.Tombstone tombstone = connections.getTombstone(localId);
    HandshakePacket hello =
        packet instanceof HandshakePacket flight && flight.step() == HandshakePacket.Step.HELLO
            ? flight
            : null;
    if (tombstone != null) {
      Packet answer = tombstone.answerPacket(source);
      if (answer != null) {
        sendPacket(answer, socket, source);
      }
    } else if (ConnectionIds.isLink(localId)) {
      if (hello != null || packet instanceof PunchPacket) {
        earlySources.put(localId, new Route(socket, source));
      }
    } else if (hello != null && ConnectionIds.isAcceptor(localId)) {
      acceptSignaling(hello, socket, source);
    }
  }

  private void acceptSignaling(
      HandshakePacket hello, Network.Socket socket, InetSocketAddress source) {
    long localId = hello.receiverId();
    long nowMicros = network.getTimeMicros();
    if (!hasValidTag(hello)) {
      sendPacket(
          HandshakePacket.createEmpty(
              ConnectionIds.toPeerId(localId), HandshakePacket.Step.WRONG_DEPLOYMENT, 0),
          socket,
          source);
      return;
    }
    if (connections.requiresRetry() && !socket.isTcp()) {
      long cookie = security.computeCookie(source, nowMicros / COOKIE_PERIOD_MICROS);
      if (hello.token() != cookie) {
        sendPacket(
            HandshakePacket.createEmpty(
                ConnectionIds.toPeerId(localId), HandshakePacket.Step.RETRY, cookie),
            socket,
            source);
        return;
      }
    }
    if (connections.admitInbound(source.getAddress(), nowMicros)) {
      PacedConnection connection =
          new PacedConnection(this, localId, network.getMainSocket(), null);
      connections.add(connection);
      scheduleSweep();
      connection.receivePacket(hello, socket, source);
    }
  }

  /** Starts the idle timeout of a new TCP connection. */
  public final void onSocketActive(Network.Socket socket) {
    tcpPool.recordActivity(socket, false, network.getTimeMicros());
    scheduleSweep();
  }

  /** Handles the end of a TCP connection. {@code cause} is null unless its TLS handshake failed. */
  public final void onSocketClosed(Network.Socket socket, Connection.@Nullable Failure cause) {
    tcpPool.removeSocket(socket);
    connections.getAll().forEach(connection -> connection.onSocketClosed(socket, cause));
  }

  final void sendPacket(Packet packet, Network.Socket socket, InetSocketAddress recipient) {
    socket.sendPacket(packet, recipient);
    scheduler.requestFlush();
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !isStopped) {
      isSweepScheduled = true;
      network.scheduleTask(SWEEP_INTERVAL_MICROS, this::closeSilentConnections);
    }
  }

  private void closeSilentConnections() {
    isSweepScheduled = false;
    long nowMicros = network.getTimeMicros();
    udpMonitor.updateState(nowMicros);
    List<Path> tcpPaths = new ArrayList<>();
    for (PacedConnection connection : connections.getAll()) {
      connection.returnToSharedSocket(nowMicros);
      connection.paths.collectTcpPaths(tcpPaths);
      if (connection.isEstablished()
          ? nowMicros - connection.receivedMicros >= IDLE_TIMEOUT_MICROS
          : connection.isInboundSignaling()
              && nowMicros - connection.startMicros >= INBOUND_HANDSHAKE_TIMEOUT_MICROS) {
        connection.failConnection("the peer is silent");
      } else if (connection.sender.getUnacknowledgedSinceMicros()
          < Math.min(connection.receivedMicros, nowMicros - ACKNOWLEDGEMENT_TIMEOUT_MICROS)) {
        connection.failConnection("the peer's packets acknowledge nothing");
      }
    }
    tcpPool.closeSilentSockets(tcpPaths, IDLE_TIMEOUT_MICROS, nowMicros);
    if (!connections.getAll().isEmpty() || !tcpPool.isEmpty()) {
      scheduleSweep();
    }
  }
}
