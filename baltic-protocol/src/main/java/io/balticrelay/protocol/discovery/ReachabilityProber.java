package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.signaling.NatDiscovery;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which addresses this member is public. Unless the operator has declared it, an address
 * is public only while a peer has lately reached it from a fresh port, for which no NAT or firewall
 * has state. Every inbound TCP connection is such a proof, but names no address for a record. Also
 * makes such dials for peers.
 */
final class ReachabilityProber {
  private static final int PROOF_LIFETIME_MILLIS = 180_000;
  private static final Backoff BACKOFF =
      new Backoff(2 * ContactClient.DIAL_TIMEOUT_MILLIS, 600_000);
  private static final int MAX_PROBE_COUNT = 8;

  /** The state of one address at which peers see this member. */
  private static final class Proof {
    long expiryMillis;
    long nextRequestMillis;
    int requestCount;
  }

  private record Request(Session prober, Proof proof, long deadlineMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final NatDiscovery nat;
  private final Connectivity.Reachability reachability;
  private final Map<InetSocketAddress, Proof> proofs = new LinkedHashMap<>();
  private final Map<MemberId, Request> requestsByProber = new HashMap<>();
  private final Map<Connection, Long> probeDeadlines = new LinkedHashMap<>();
  private final ExpiringSet<MemberId> recentRequesters;

  /** Where two peers have last agreed that they see a declared contact, if a NAT translates it. */
  private @Nullable InetSocketAddress translatedAddress;

  /** Whether a member beyond the LAN has connected unsolicited on the present network. */
  private boolean hasBeenDialed;

  private long tcpProofExpiryMillis;

  ReachabilityProber(
      LocalMember self,
      SessionTable sessions,
      FrameDispatcher dispatcher,
      NatDiscovery nat,
      Connectivity.Reachability reachability) {
    this.self = self;
    this.sessions = sessions;
    this.nat = nat;
    this.reachability = reachability;
    recentRequesters = new ExpiringSet<>(self.getScheduler(), MAX_PROBE_COUNT);
    dispatcher.registerHandler(
        ReachabilityRequest.class, (session, request) -> startProbe(session));
  }

  boolean isPublic() {
    return reachability == Connectivity.Reachability.PUBLIC
        || tcpProofExpiryMillis > self.getTimeMillis()
        || !getProvenAddresses().isEmpty();
  }

  /** Returns the addresses for this member's contact record. */
  List<InetSocketAddress> getPublicAddresses() {
    if (reachability != Connectivity.Reachability.PUBLIC) {
      return getProvenAddresses();
    }
    List<InetSocketAddress> addresses = new ArrayList<>(self.getTransport().getLocalAddresses());
    Set<InetSocketAddress> observed = new HashSet<>();
    for (InetSocketAddress address : nat.getObservations().values()) {
      if (!observed.add(address) && !addresses.contains(address)) {
        translatedAddress = address;
      }
    }
    if (translatedAddress != null && !addresses.contains(translatedAddress)) {
      addresses.add(0, translatedAddress);
    }
    return addresses.subList(0, Math.min(addresses.size(), ContactRecord.MAX_ADDRESS_COUNT));
  }

  private List<InetSocketAddress> getProvenAddresses() {
    List<InetSocketAddress> addresses = new ArrayList<>(0);
    for (Map.Entry<InetSocketAddress, Proof> entry : proofs.entrySet()) {
      if (entry.getValue().expiryMillis > self.getTimeMillis()) {
        addresses.add(entry.getKey());
      }
    }
    return addresses;
  }

  /** Lets each proof expire unless it is renewed at once. */
  void onNetworkChanged() {
    hasBeenDialed &= isPublic();
    tcpProofExpiryMillis =
        Math.min(tcpProofExpiryMillis, self.getTimeMillis() + ContactClient.DIAL_TIMEOUT_MILLIS);
    for (Proof proof : proofs.values()) {
      proof.expiryMillis =
          Math.min(proof.expiryMillis, self.getTimeMillis() + ContactClient.DIAL_TIMEOUT_MILLIS);
      proof.nextRequestMillis = 0;
      proof.requestCount = 0;
    }
  }

  void abandonProbes() {
    probeDeadlines.keySet().forEach(Connection::close);
    probeDeadlines.clear();
  }

  boolean hasPendingProbes() {
    return !probeDeadlines.isEmpty() || !requestsByProber.isEmpty();
  }

  void onTick() {
    long nowMillis = self.getTimeMillis();
    for (Connection connection : new ArrayList<>(probeDeadlines.keySet())) {
      if (Objects.requireNonNull(probeDeadlines.get(connection)) < nowMillis) {
        connection.close();
        probeDeadlines.remove(connection);
      }
    }
    if (reachability != Connectivity.Reachability.UNKNOWN) {
      return;
    }
    if (tcpProofExpiryMillis > nowMillis
        && sessions.getAll().stream().anyMatch(ReachabilityProber::isInboundTcp)) {
      tcpProofExpiryMillis = nowMillis + PROOF_LIFETIME_MILLIS;
    }
    requestsByProber.values().removeIf(request -> request.deadlineMillis() < nowMillis);
    Collection<InetSocketAddress> observed = nat.getObservations().values();
    if (!observed.isEmpty()) {
      // No peer of its address family sees this member there any longer.
      proofs
          .keySet()
          .removeIf(address -> !observed.contains(address) && isFamilyObserved(address, observed));
    }
    List<InetSocketAddress> local = self.getTransport().getLocalAddresses();
    // A peer in the same public prefix may be behind the same firewall, so it is the last resort.
    boolean hasDistantPeer = !sessions.getAll().stream().allMatch(Session::isOnLan);
    List<Session> probers = new ArrayList<>();
    for (Session session : sessions.getAll()) {
      InetSocketAddress address = nat.getObservedAddress(session);
      if (address != null
          && session.isAlive()
          && isDue(address)
          && !(hasDistantPeer && session.isOnLan())) {
        // A NAT that filters by IP address alone passes the fresh port of a known peer, and one
        // peer
        // may report a false address. So a translated address needs more evidence.
        if (local.contains(address)
            ? self.getDescriptor().isLaptop() || hasBeenDialed
            : hasBeenDialed && Collections.frequency(observed, address) > 1) {
          probers.add(session);
        }
      }
    }
    self.pickSample(probers, 1).forEach(this::requestProof);
  }

  /** TCP is dialed only towards public members. */
  private static boolean isInboundTcp(Session session) {
    PeerDescriptor peer = session.getDescriptor();
    return session.getConnection().getPath().kind() == Candidate.Kind.TCP
        && session.isAlive()
        && !session.isOnLan()
        && peer != null
        && !peer.isPublic();
  }

  private static boolean isFamilyObserved(
      InetSocketAddress address, Collection<InetSocketAddress> observed) {
    return observed.stream()
        .anyMatch(other -> other.getAddress().getClass().equals(address.getAddress().getClass()));
  }

  private boolean isDue(InetSocketAddress address) {
    Proof proof = proofs.get(address);
    return proof == null
        ? proofs.size() < ContactRecord.MAX_ADDRESS_COUNT
        : proof.nextRequestMillis <= self.getTimeMillis();
  }

  private void requestProof(Session prober) {
    long nowMillis = self.getTimeMillis();
    Proof proof =
        proofs.computeIfAbsent(
            Objects.requireNonNull(nat.getObservedAddress(prober)), unused -> new Proof());
    // A renewal is retried without backoff until the proof expires.
    proof.requestCount = proof.expiryMillis > nowMillis ? 0 : proof.requestCount + 1;
    proof.nextRequestMillis =
        nowMillis + BACKOFF.getDelayMillis(proof.requestCount, self.getRandom());
    requestsByProber.put(
        prober.getPeer(), new Request(prober, proof, nowMillis + BACKOFF.initialMillis()));
    prober.sendFrame(new ReachabilityRequest());
  }

  /** Dials the source address of {@code session}, which the transport has authenticated. */
  private void startProbe(Session session) {
    InetSocketAddress address = NatDiscovery.getUdpAddress(session);
    if (address != null
        && probeDeadlines.size() < MAX_PROBE_COUNT
        && !recentRequesters.contains(session.getPeer())) {
      recentRequesters.add(session.getPeer(), ContactClient.DIAL_TIMEOUT_MILLIS);
      self.incrementCounter(Counter.REACHABILITY_PROBES);
      probeDeadlines.put(
          self.getTransport().dialFromFreshPort(address),
          self.getTimeMillis() + ContactClient.DIAL_TIMEOUT_MILLIS / 2);
    }
  }

  /**
   * Returns whether {@code connection} is a probe that this member has dialed. Its peer closes it.
   */
  boolean isOwnProbe(Connection connection) {
    return probeDeadlines.containsKey(connection);
  }

  /** Takes an inbound connection as a proof, and closes it, if it is the requested probe. */
  boolean acceptProbe(Connection connection) {
    Request request = requestsByProber.get(connection.getPeer());
    Candidate path = connection.getPath();
    if (request == null
        || path.kind() != Candidate.Kind.DIRECT
        || path.address().equals(request.prober().getConnection().getPath().address())) {
      if (!self.getTransport().isOnLink(path.address().getAddress())) {
        onUnsolicitedConnection(path);
      }
      return false;
    }
    requestsByProber.remove(connection.getPeer());
    request.proof().expiryMillis = self.getTimeMillis() + PROOF_LIFETIME_MILLIS;
    request.proof().nextRequestMillis = self.getTimeMillis() + PROOF_LIFETIME_MILLIS / 2;
    connection.close();
    return true;
  }

  /** Ends the backoffs: the earlier requests may have been lost in a partition. */
  private void onUnsolicitedConnection(Candidate path) {
    hasBeenDialed = true;
    if (path.isTcp()) {
      tcpProofExpiryMillis = self.getTimeMillis() + PROOF_LIFETIME_MILLIS;
    }
    for (Proof proof : proofs.values()) {
      if (proof.expiryMillis <= self.getTimeMillis()) {
        proof.nextRequestMillis = 0;
        proof.requestCount = 0;
      }
    }
  }

  void onClosed(Connection connection) {
    probeDeadlines.remove(connection);
  }
}
