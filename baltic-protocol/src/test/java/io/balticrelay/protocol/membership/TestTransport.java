package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.MappingState;
import io.balticrelay.protocol.port.PathStatistics;
import io.balticrelay.protocol.port.StubConnection;
import io.balticrelay.protocol.port.StubTransport;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.signaling.PunchFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** One process's transport on a {@link TestNetwork}, with the reachability rules of NATs. */
final class TestTransport implements StubTransport {
  final List<Ticket> openedTickets = new ArrayList<>();
  final List<InetAddress> probedHosts = new ArrayList<>();
  boolean isRelayFull;
  boolean isCarryingTunnels;

  /** Whether every relayed path counts as a tunnel. */
  boolean reportsTunnels;

  int silentDialCount;
  int socketPunchCount;
  boolean isNatFull;

  /** How long the NAT keeps an idle mapping. At 0, a test of a mapping never ends. */
  int mappingLifetimeMillis;

  /** A test of a mapping that ends before this time has no result. */
  long mappingTestOutageEndMillis;

  UplinkStatus uplinkStatus = UplinkStatus.IDLE;

  /** The birthday punches that this process has started, and that the test is to run. */
  final List<StartedPunch> startedPunches = new ArrayList<>();

  /** The links on which this process has said that it holds a lease. */
  final Set<Long> leasedNonces = new HashSet<>();

  /** {@code completion} gives both ends of the link a direct path. */
  record StartedPunch(long nonce, MappingLease lease, Runnable completion) {}

  private final Map<Long, TestConnection> awaitedConnections = new HashMap<>();
  private final Set<Long> relayedNonces = new HashSet<>();
  private final TestMember owner;
  private final TestNetwork network;
  private Listener listener;

  TestTransport(TestNetwork network, TestMember owner) {
    this.network = network;
    this.owner = owner;
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    return owner.lanAddresses.isEmpty() ? List.of(owner.address) : List.copyOf(owner.lanAddresses);
  }

  @Override
  public boolean isOnLink(InetAddress address) {
    return owner.lanAddresses.stream()
        .anyMatch(
            own -> Arrays.equals(own.getAddress().getAddress(), 0, 3, address.getAddress(), 0, 3));
  }

  /** Returns the address of {@code peer} on a common LAN, or null. */
  InetSocketAddress findLanAddress(TestMember peer) {
    for (InetSocketAddress address : peer.lanAddresses) {
      if (isOnLink(address.getAddress())) {
        return address;
      }
    }
    return null;
  }

  private InetSocketAddress getDialAddress(TestMember peer) {
    return Objects.requireNonNullElse(findLanAddress(peer), peer.address);
  }

  @Override
  public Connection dialContact(List<Candidate> candidates) {
    TestConnection dialer = new TestConnection();
    candidates.forEach(candidate -> network.dialedAddresses.add(candidate.address()));
    TestMember contact =
        network.members.stream()
            .filter(member -> candidates.contains(Candidate.createDirect(getDialAddress(member))))
            .findAny()
            .orElse(null);
    network.schedule(
        2 * TestNetwork.DELAY_MILLIS,
        () -> {
          if (contact != null
              && (contact.natType == NatType.PUBLIC || findLanAddress(contact) != null)) {
            dialer.establish(contact.transport.new TestConnection());
          }
        });
    return dialer;
  }

  @Override
  public Connection dialSilentContact(List<Candidate> candidates) {
    silentDialCount++;
    return dialContact(candidates);
  }

  @Override
  public Connection dialFromFreshPort(InetSocketAddress address) {
    TestConnection dialer = (TestConnection) dialContact(List.of(Candidate.createDirect(address)));
    dialer.hasFreshPort = true;
    return dialer;
  }

  @Override
  public Connection openLink(Ticket ticket) {
    openedTickets.add(ticket);
    TestConnection connection = new TestConnection();
    connection.nonce = ticket.nonce();
    if (!ticket.isDialer()) {
      awaitedConnections.put(ticket.nonce(), connection);
      return connection;
    }
    TestMember peer =
        network.members.stream()
            .filter(member -> member.id.equals(ticket.peer()))
            .max(
                Comparator.comparing(
                    member -> member.transport.awaitedConnections.containsKey(ticket.nonce())))
            .orElseThrow();
    connection.pathRacer =
        candidates ->
            network.schedule(
                2 * TestNetwork.DELAY_MILLIS,
                () -> {
                  Candidate path =
                      candidates.stream()
                          .filter(candidate -> isWorking(candidate, peer, ticket.nonce()))
                          .min(Comparator.comparing(Candidate::kind))
                          .orElse(null);
                  TestConnection acceptor =
                      path == null
                          ? null
                          : peer.transport.awaitedConnections.remove(ticket.nonce());
                  if (acceptor != null) {
                    connection.relay = path.isRelayed() ? path : null;
                    acceptor.relay = connection.relay;
                    connection.establish(acceptor);
                  }
                });
    connection.addCandidates(ticket.candidates());
    return connection;
  }

  @Override
  public boolean openRelay(long nonce) {
    if (!isRelayFull) {
      relayedNonces.add(nonce);
    }
    return !isRelayFull;
  }

  @Override
  public void testMapping(
      InetSocketAddress server, int idleMillis, Consumer<MappingState> resultListener) {
    network.schedule(
        idleMillis,
        () -> {
          if (network.getTimeMillis() < mappingTestOutageEndMillis
              || network.members.stream()
                  .anyMatch(member -> member.address.equals(server) && !member.isRunning)) {
            resultListener.accept(MappingState.UNKNOWN);
          } else if (mappingLifetimeMillis > 0) {
            resultListener.accept(
                idleMillis < mappingLifetimeMillis ? MappingState.PRESENT : MappingState.ABSENT);
          }
        });
  }

  @Override
  public UplinkStatus getUplinkStatus() {
    return uplinkStatus;
  }

  @Override
  public int takeInboundLossPercent() {
    return owner.inboundLossPercent;
  }

  @Override
  public void closeRelays() {
    relayedNonces.clear();
  }

  private boolean isWorking(Candidate candidate, TestMember peer, long nonce) {
    if (candidate.isRelayed()) {
      return findMember(candidate.address()).transport.relayedNonces.contains(nonce);
    }
    return owner.natType == NatType.PUBLIC
        || peer.natType == NatType.PUBLIC
        || (!network.hasClientIsolation
            && owner.natType == NatType.CONE
            && peer.natType == NatType.CONE);
  }

  private TestMember findMember(InetSocketAddress address) {
    return network.members.stream()
        .filter(member -> member.address.equals(address))
        .findAny()
        .orElseThrow();
  }

  private boolean isRunning() {
    return owner.isRunning && owner.transport.equals(this);
  }

  private final class TestConnection implements StubConnection {
    private TestConnection remote;
    private boolean isClosed;
    private long lastArrivalMillis;
    private int measuredQueueMillis;
    private boolean hasFreshPort;
    private long nonce;
    private Candidate relay;
    private Consumer<List<Candidate>> pathRacer = candidates -> {};

    @Override
    public void addCandidates(List<Candidate> candidates) {
      pathRacer.accept(candidates);
    }

    @Override
    public void addTunnel(Connection carrier) {
      InetSocketAddress address = network.findMember(carrier.getPeer()).address;
      addCandidates(List.of(new Candidate(Candidate.Kind.TUNNEL, address)));
    }

    @Override
    public boolean isCarryingTunnel() {
      return isCarryingTunnels;
    }

    @Override
    public Candidate getPath() {
      if (relay != null && reportsTunnels) {
        return new Candidate(Candidate.Kind.TUNNEL, relay.address());
      }
      return relay == null ? StubConnection.super.getPath() : relay;
    }

    @Override
    public void probePorts(InetAddress symmetricPeer, MappingLease lease) {
      startedPunches.add(new StartedPunch(nonce, lease, this::completePunch));
      probedHosts.add(symmetricPeer);
    }

    @Override
    public void openPunchSockets(InetSocketAddress conePeer, MappingLease lease) {
      startedPunches.add(new StartedPunch(nonce, lease, this::completePunch));
      socketPunchCount++;
      network.schedule(0, () -> lease.onSocketsTested(!isNatFull));
    }

    private void completePunch() {
      for (TestConnection end : List.of(this, remote)) {
        end.relay = null;
        end.getTransport().listener.onPathChanged(end);
      }
    }

    TestTransport getTransport() {
      return TestTransport.this;
    }

    void establish(TestConnection acceptor) {
      remote = acceptor;
      acceptor.remote = this;
      if (!isClosed
          && !acceptor.isClosed
          && canReachRemote()
          && !matchesEnds(network.dropsHandshakes)) {
        if (network.delaysAcceptors) {
          acceptor.deliver(
              dialerListener -> {
                deliver(acceptorListener -> acceptorListener.onConnected(acceptor));
                dialerListener.onConnected(this);
              });
        } else {
          listener.onConnected(this);
          acceptor.getTransport().listener.onConnected(acceptor);
        }
      } else {
        remote = null;
        acceptor.remote = null;
      }
    }

    private boolean canReachRemote() {
      return isRunning()
          && remote.getTransport().isRunning()
          && (owner.partition == remote.getTransport().owner.partition
              || matchesEnds(network.hasExtraRoute));
    }

    private boolean matchesEnds(BiPredicate<TestMember, TestMember> filter) {
      TestMember peer = remote.getTransport().owner;
      return filter.test(owner, peer) || filter.test(peer, owner);
    }

    private void deliver(Consumer<Listener> event) {
      if (!isClosed && remote != null && canReachRemote()) {
        lastArrivalMillis =
            Math.max(
                lastArrivalMillis,
                network.getTimeMillis() + TestNetwork.DELAY_MILLIS + owner.queueMillis);
        network.schedule(
            lastArrivalMillis - network.getTimeMillis(),
            () -> {
              if (!remote.isClosed && remote.getTransport().isRunning()) {
                remote
                    .getTransport()
                    .owner
                    .runUnlessPaused(() -> event.accept(remote.getTransport().listener));
              }
            });
      }
    }

    @Override
    public MemberId getPeer() {
      return remote.getTransport().owner.id;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      TestMember peer = remote.getTransport().owner;
      if (findLanAddress(peer) != null) {
        return findLanAddress(peer);
      }
      return peer.natType == NatType.SYMMETRIC || remote.hasFreshPort
          ? new InetSocketAddress(peer.address.getAddress(), 30_000 + owner.address.getPort())
          : new InetSocketAddress(
              peer.address.getAddress(), peer.address.getPort() + peer.portOffset);
    }

    @Override
    public void sendFrame(Frame frame) {
      int queueMillis = owner.queueMillis + remote.getTransport().owner.queueMillis;
      if (queueMillis != measuredQueueMillis) {
        network.schedule(
            2 * TestNetwork.DELAY_MILLIS + queueMillis, () -> measuredQueueMillis = queueMillis);
      }
      if (frame instanceof PunchFrame punch && punch.hasLease()) {
        leasedNonces.add(nonce);
      }
      if (frame instanceof DataFrame) {
        deliver(receiver -> receiver.onFrame(remote, frame));
      } else if (network.frameFilter.test(owner, frame)) {
        ByteBuffer bytes = ByteBuffer.allocate(FrameCodec.getEncodedSize(frame));
        FrameCodec.encodeFrame(frame, bytes);
        deliver(receiver -> receiver.onFrame(remote, FrameCodec.decodeFrame(bytes.flip())));
      }
    }

    @Override
    public void sendPing() {
      owner.pingCount++;
    }

    @Override
    public long getQueuedBytes(Lane lane) {
      return 0;
    }

    @Override
    public int getRoundTripMillis() {
      return 2 * TestNetwork.DELAY_MILLIS + measuredQueueMillis;
    }

    @Override
    public PathStatistics getPathStatistics() {
      return new PathStatistics(getRoundTripMillis(), 2 * TestNetwork.DELAY_MILLIS, 0, 0, 0, 0);
    }

    @Override
    public void close() {
      deliver(receiver -> receiver.onClosed(remote));
      isClosed = true;
    }
  }

  /** Sends {@code frame} on each connection that {@code peer} has from this transport's owner. */
  void injectFrame(TestMember peer, Frame frame) {
    owner.neighbors.stream()
        .filter(neighbor -> neighbor.getDescriptor().id().equals(peer.id))
        .forEach(neighbor -> neighbor.sendFrame(frame));
  }
}
