package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the candidate paths of a ticket, and allocates its relays. */
public final class PathSelector {
  static final int RELAY_RETRY_MILLIS = 2000;
  private static final int MAX_AVOIDED_COUNT = 64;

  /** The class of uplinks below 2 Mbit/s. */
  private static final int MAX_WEAK_CLASS = 1;

  /** A weak relay ranks like one that carries this many more links. */
  private static final int WEAK_RELAY_COST = 8;

  /** The public members that this one knows. */
  public interface Contacts {
    /** Returns the paths to the contact {@code member}, which may be none. */
    List<Candidate> getCandidates(MemberId member);

    /** Connects to a public member that is not connected. Returns false if none is expected. */
    boolean requestRelay();
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final NatDiscovery nat;
  private final Contacts contacts;

  /** They have refused a request, and get no other until their retry delay ends. */
  private final ExpiringSet<MemberId> fullRelays;

  /** A handshake through them has timed out, so they are the last choice. */
  private final ExpiringSet<MemberId> suspectedRelays;

  public PathSelector(
      LocalMember self, SessionTable sessions, NatDiscovery nat, Contacts contacts) {
    this.self = self;
    this.sessions = sessions;
    this.nat = nat;
    this.contacts = contacts;
    fullRelays = new ExpiringSet<>(self.getScheduler(), MAX_AVOIDED_COUNT);
    suspectedRelays = new ExpiringSet<>(self.getScheduler(), MAX_AVOIDED_COUNT);
  }

  /** Returns whether {@code session} is a live connection to a public member, without a relay. */
  public static boolean isPublicSession(Session session) {
    PeerDescriptor peer = session.getDescriptor();
    return peer != null
        && peer.isPublic()
        && session.isAlive()
        && !session.getConnection().getPath().isRelayed();
  }

  /** Returns whether the uplink of the public member {@code relay} is too slow for a catch-up. */
  public static boolean isWeakRelay(Session relay) {
    return relay.requireDescriptor().estimateUplinkClass() <= MAX_WEAK_CLASS;
  }

  /**
   * Returns whether {@code address} can be a member's: unicast, not link-local, and with a port.
   */
  public static boolean isUnicast(InetSocketAddress address) {
    InetAddress host = address.getAddress();
    return address.getPort() != 0
        && !host.isAnyLocalAddress()
        && !host.isMulticastAddress()
        && !host.isLinkLocalAddress();
  }

  static boolean isIpv4(InetSocketAddress address) {
    return address.getAddress() instanceof Inet4Address;
  }

  /** Returns whether the NAT types of two members rule out an ordinary punch. */
  static boolean needsRelay(PeerDescriptor first, PeerDescriptor second) {
    return !first.isPublic() && !second.isPublic() && (first.isSymmetric() || second.isSymmetric());
  }

  Refusal createRelayRefusal(long nonce, MemberId target) {
    return new Refusal(
        nonce, target, Refusal.Reason.NO_RELAY, self.addFullJitter(RELAY_RETRY_MILLIS), List.of());
  }

  Endpoint createEndpoint(@Nullable Relay relay, boolean reusesConnection) {
    return new Endpoint(
        nat.getMappedAddresses(), truncateAddresses(getLocalAddresses()), relay, reusesConnection);
  }

  /**
   * Returns the direct paths to {@code remote}. They leave out what cannot be the peer's address
   * from here: loopback unless this member uses it too, and the private addresses of another site.
   */
  List<Candidate> getDirectCandidates(Endpoint remote) {
    return getDirectCandidates(remote, isOtherSite(remote));
  }

  /** Includes all private addresses: without a peer, the mapped ones may be a former network's. */
  List<Candidate> getInviteCandidates(Endpoint remote) {
    return getDirectCandidates(remote, false);
  }

  private List<Candidate> getDirectCandidates(Endpoint remote, boolean isOtherSite) {
    Set<InetSocketAddress> addresses = new LinkedHashSet<>(remote.mappedAddresses());
    for (InetSocketAddress address : remote.localAddresses()) {
      if (!isOtherSite || !address.getAddress().isSiteLocalAddress() || isOnLink(address)) {
        addresses.add(address);
      }
    }
    List<Candidate> candidates = new ArrayList<>();
    for (InetSocketAddress address : addresses) {
      if (isDialable(address)) {
        candidates.add(isOnLink(address) ? 0 : candidates.size(), Candidate.createDirect(address));
      }
    }
    return candidates;
  }

  /** Returns whether a path that crosses no NAT may lead to {@code remote}: a LAN, or IPv6. */
  boolean mayBypassNat(Endpoint remote) {
    if (remote.localAddresses().stream().anyMatch(this::isOnLink) && !isOtherSite(remote)) {
      return true;
    }
    return hasRoutableIpv6(remote.localAddresses()) && hasRoutableIpv6(getLocalAddresses());
  }

  private static boolean hasRoutableIpv6(List<InetSocketAddress> addresses) {
    return addresses.stream()
        .anyMatch(address -> !isIpv4(address) && !address.getAddress().isLinkLocalAddress());
  }

  /** Returns this end's paths through {@code relay}: the one in use, or else all that are known. */
  List<Candidate> getRelayCandidates(Relay relay) {
    Session session = sessions.findByPeer(relay.member());
    List<Candidate> paths = new ArrayList<>();
    if (session != null && isPublicSession(session)) {
      paths.add(session.getConnection().getPath());
    } else {
      for (InetSocketAddress address : relay.addresses()) {
        if (isDialable(address)) {
          paths.add(Candidate.createDirect(address));
        }
      }
      paths = addContactPaths(relay.member(), paths);
    }
    List<Candidate> candidates = new ArrayList<>();
    for (Candidate path : paths) {
      candidates.add(
          new Candidate(
              path.isTcp() ? Candidate.Kind.RELAY_TCP : Candidate.Kind.RELAY, path.address()));
    }
    return orderCandidates(candidates);
  }

  /** Returns the {@code direct} paths to a public member, their TCP forms, and its known paths. */
  List<Candidate> addContactPaths(MemberId member, List<Candidate> direct) {
    Set<Candidate> paths = new LinkedHashSet<>();
    for (Candidate path : direct) {
      paths.add(path);
      paths.add(new Candidate(Candidate.Kind.TCP, path.address()));
    }
    paths.addAll(contacts.getCandidates(member));
    return new ArrayList<>(paths);
  }

  /** Returns {@code candidates} with TCP first, which starts it at once, only if UDP is blocked. */
  public List<Candidate> orderCandidates(List<Candidate> candidates) {
    List<Candidate> ordered = new ArrayList<>(candidates.size());
    int preferredCount = 0;
    for (Candidate candidate : candidates) {
      ordered.add(
          candidate.isTcp() == nat.isUdpBlocked() ? preferredCount++ : ordered.size(), candidate);
    }
    return ordered;
  }

  /**
   * Asks the best connected public member outside {@code excluded} to relay {@code nonce}.
   *
   * @param remote the other end of the ticket, if it is known
   * @param pendingRelays the relays of the pending handshakes, once for each
   * @return null if there is none
   */
  @Nullable Relay allocateRelay(
      long nonce,
      @Nullable Endpoint remote,
      Set<MemberId> excluded,
      Collection<MemberId> pendingRelays) {
    List<Session> best = new ArrayList<>();
    int minCost = Integer.MAX_VALUE;
    for (Session session : sessions.getAll()) {
      if (isPublicSession(session)
          && !session.isPeerCongested()
          && !excluded.contains(session.getPeer())
          && !fullRelays.contains(session.getPeer())) {
        int cost =
            getRelayCost(session, remote) + Collections.frequency(pendingRelays, session.getPeer());
        if (cost < minCost) {
          minCost = cost;
          best.clear();
        }
        if (cost == minCost) {
          best.add(session);
        }
      }
    }
    Session relay = self.pickRandom(best);
    return relay == null ? null : sendRelayRequest(relay, new RelayRequest(nonce, true));
  }

  /** Asks the peer of {@code relay} to relay {@code nonce}. Returns null if it has just refused. */
  @Nullable Relay allocateRelay(long nonce, Session relay) {
    return fullRelays.contains(relay.getPeer())
        ? null
        : sendRelayRequest(relay, new RelayRequest(nonce));
  }

  private Relay sendRelayRequest(Session relay, RelayRequest request) {
    // One relayed link is seldom the last.
    relay.keepOpenUntil(self.getTimeMillis() + Offer.getMaxTimeoutMillis(relay));
    relay.sendFrame(request);
    return new Relay(
        relay.getPeer(), isPublicSession(relay) ? getRelayAddresses(relay) : List.of());
  }

  /**
   * Returns the external IPv4 address of {@code remote}, the broker's observation if it has one.
   */
  @Nullable InetSocketAddress findNatAddress(Endpoint remote) {
    for (InetSocketAddress address : remote.mappedAddresses()) {
      // Loopback has no NAT, and its random ports belong to other processes.
      if (isIpv4(address) && !address.getAddress().isLoopbackAddress() && isDialable(address)) {
        return address;
      }
    }
    return null;
  }

  List<InetAddress> getMappedHosts() {
    List<InetAddress> hosts = new ArrayList<>();
    nat.getMappedAddresses().forEach(address -> hosts.add(address.getAddress()));
    return hosts;
  }

  boolean isConeConfirmed() {
    return nat.isConfirmed() && !self.getDescriptor().isSymmetric();
  }

  boolean isUdpBlocked() {
    return nat.isUdpBlocked();
  }

  /** Connects to a further public member. Returns false if none is expected. */
  boolean requestRelay() {
    return contacts.requestRelay();
  }

  void onRelayRefused(MemberId relay, int retryAfterMillis) {
    fullRelays.add(relay, retryAfterMillis);
  }

  /** Records that neither the punch nor any of {@code relays} has given a connection in time. */
  void onPathsTimedOut(Set<MemberId> relays) {
    nat.onPunchTimedOut();
    relays.forEach(relay -> suspectedRelays.add(relay, Offer.MAX_TIMEOUT_MILLIS));
  }

  /**
   * Ranks a relay. One without an address family of the other end is the last choice. Otherwise
   * each link that its uplink already carries for this member counts against it, and so does being
   * slow.
   */
  private int getRelayCost(Session relay, @Nullable Endpoint remote) {
    boolean sharesFamily = remote == null;
    if (remote != null) {
      for (InetSocketAddress address : getRelayAddresses(relay)) {
        for (InetSocketAddress mapped : remote.mappedAddresses()) {
          sharesFamily |= isIpv4(address) == isIpv4(mapped);
        }
      }
    }
    int linkCount = 0;
    for (Session session : sessions.getAll()) {
      boolean sharesUplink =
          session
              .getConnection()
              .getPath()
              .address()
              .equals(relay.getConnection().getPath().address());
      linkCount += sharesUplink && session.getRole() == Session.Role.LINK ? 1 : 0;
    }
    return (sharesFamily ? 0 : Short.MAX_VALUE)
        + (suspectedRelays.contains(relay.getPeer()) ? 2 : 0)
        + (isWeakRelay(relay) ? WEAK_RELAY_COST : 0)
        + linkCount;
  }

  private List<InetSocketAddress> getRelayAddresses(Session relay) {
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    addresses.add(relay.getConnection().getPath().address());
    contacts.getCandidates(relay.getPeer()).forEach(path -> addresses.add(path.address()));
    return truncateAddresses(new ArrayList<>(addresses));
  }

  /** Returns whether both ends know their mapped addresses, and have no IP address in common. */
  boolean isOtherSite(Endpoint remote) {
    List<InetSocketAddress> own = nat.getMappedAddresses();
    for (InetSocketAddress address : remote.mappedAddresses()) {
      for (InetSocketAddress ownAddress : own) {
        if (address.getAddress().equals(ownAddress.getAddress())) {
          return false;
        }
      }
    }
    return !own.isEmpty() && !remote.mappedAddresses().isEmpty();
  }

  private boolean isDialable(InetSocketAddress address) {
    List<InetSocketAddress> own = new ArrayList<>(getLocalAddresses());
    boolean isLinkLocalPeer =
        address.getPort() != 0 && address.getAddress().isLinkLocalAddress() && isOnLink(address);
    if (!(isUnicast(address) || isLinkLocalPeer) || own.contains(address)) {
      return false;
    }
    own.addAll(nat.getMappedAddresses());
    own.removeIf(ownAddress -> !ownAddress.getAddress().isLoopbackAddress());
    return !address.getAddress().isLoopbackAddress() || !own.isEmpty();
  }

  private boolean isOnLink(InetSocketAddress address) {
    return self.getTransport().isOnLink(address.getAddress());
  }

  private List<InetSocketAddress> getLocalAddresses() {
    return self.getTransport().getLocalAddresses();
  }

  private static List<InetSocketAddress> truncateAddresses(List<InetSocketAddress> addresses) {
    return addresses.subList(0, Math.min(addresses.size(), Endpoint.MAX_ADDRESS_COUNT));
  }
}
