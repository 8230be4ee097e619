package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.protocol.port.Ticket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives an answered ticket the paths that it races: its direct ones, and a relay if the NAT types
 * call for one or the connection is overdue. The relay of last resort is the ticket's broker, which
 * both ends reach in any case, so whatever can be brokered can be linked.
 */
final class PathNegotiator {
  private static final int MAX_RELAY_COUNT = 4;

  private final LocalMember self;
  private final HandshakeTable handshakes;
  private final PathSelector paths;

  PathNegotiator(LocalMember self, HandshakeTable handshakes, PathSelector paths) {
    this.self = self;
    this.handshakes = handshakes;
    this.paths = paths;
  }

  /** Starts to race the direct paths and the relays of an answered ticket. */
  void openConnection(Handshake handshake) {
    Endpoint remote = Objects.requireNonNull(handshake.remote);
    List<Candidate> candidates =
        handshake.broker == null
            ? paths.getInviteCandidates(remote)
            : paths.getDirectCandidates(remote);
    if (Objects.requireNonNull(handshake.peer).isPublic()) {
      candidates = paths.addContactPaths(handshake.getPeerId(), candidates);
    }
    for (Relay relay : handshake.relays.values()) {
      candidates.addAll(paths.getRelayCandidates(relay));
    }
    if (handshake.isOfferer && handshake.early != null) {
      assumePath(handshake, handshake.early, candidates);
    }
    Ticket ticket =
        new Ticket(
            handshake.offer.nonce(),
            handshake.getPeerId(),
            paths.orderCandidates(candidates),
            handshake.isOfferer,
            handshake.early);
    handshake.connection = self.getTransport().openLink(ticket);
    handshake.relays.values().forEach(relay -> addTunnelIfNeeded(handshake, relay));
  }

  /**
   * Saves the round trip that would find a path, if the NAT types predict one: the answerer has
   * already punched it.
   */
  private void assumePath(Handshake handshake, EarlyHandshake early, List<Candidate> candidates) {
    Endpoint remote = Objects.requireNonNull(handshake.remote);
    if (remote.flight().isEmpty() || !paths.isOtherSite(remote) || paths.isUdpBlocked()) {
      return;
    }
    // A ticket has a relay this early only if a symmetric NAT is known or possible.
    boolean needsRelay = !handshake.relays.isEmpty() || lacksRelay(handshake);
    for (Candidate candidate : candidates) {
      if ((needsRelay && !Objects.requireNonNull(handshake.peer).isPublic())
          ? candidate.kind() == Candidate.Kind.RELAY
          : candidate.equals(Candidate.createDirect(remote.mappedAddresses().get(0)))) {
        early.acceptReply(remote.flight().toByteArray(), candidate);
        handshake.isPathAssumed = true;
        return;
      }
    }
  }

  @Nullable Relay allocateRelay(long nonce, @Nullable Endpoint remote, Set<MemberId> excluded) {
    List<MemberId> pendingRelays = new ArrayList<>();
    handshakes
        .selectHandshakes(handshake -> true)
        .forEach(handshake -> pendingRelays.addAll(handshake.relays.keySet()));
    return paths.allocateRelay(nonce, remote, excluded, pendingRelays);
  }

  void addRelay(Handshake handshake, @Nullable Relay relay) {
    if (relay != null
        && handshake.relays.size() < MAX_RELAY_COUNT
        && handshake.relays.putIfAbsent(relay.member(), relay) == null
        && handshake.connection != null) {
      handshake.connection.addCandidates(paths.getRelayCandidates(relay));
      addTunnelIfNeeded(handshake, relay);
    }
  }

  private static void addTunnelIfNeeded(Handshake handshake, Relay relay) {
    Session broker = handshake.broker;
    if (broker != null
        && broker.getPeer().equals(relay.member())
        && !PathSelector.isPublicSession(broker)) {
      Objects.requireNonNull(handshake.connection).addTunnel(broker.getConnection());
    }
  }

  /** Returns whether the NAT types call for a relay, and the ticket has none. */
  boolean lacksRelay(Handshake handshake) {
    return handshake.relays.isEmpty()
        && handshake.peer != null
        && PathSelector.needsRelay(self.getDescriptor(), handshake.peer);
  }

  /** Adds a relay unless the handshake ends within {@code delayMillis}; at once if it cannot. */
  void scheduleRelay(Handshake handshake, long delayMillis) {
    if (lacksRelay(handshake) || isBrokerTunneled(handshake)) {
      offerRelay(handshake);
    } else {
      setRelayTimer(handshake, delayMillis);
    }
  }

  /**
   * Whatever has blocked all other paths to one hop of a walk probably blocks those to the next.
   */
  private static boolean isBrokerTunneled(Handshake handshake) {
    return Objects.requireNonNull(handshake.broker).getConnection().getPath().kind()
        == Candidate.Kind.TUNNEL;
  }

  private void setRelayTimer(Handshake handshake, long delayMillis) {
    HandshakeTable.cancelTimer(handshake.relayTimer);
    handshake.relayTimer = self.getScheduler().schedule(delayMillis, () -> offerRelay(handshake));
  }

  /** Allocates a further relay for an answered ticket. The paths that it has keep racing. */
  void offerRelay(Handshake handshake) {
    Session broker = Objects.requireNonNull(handshake.broker);
    long nonce = handshake.offer.nonce();
    Set<MemberId> excluded = new HashSet<>(handshake.relays.keySet());
    excluded.add(handshake.getPeerId());
    long expectedMillis = handshakes.getExpectedMillis(broker);
    boolean prefersPublic = handshake.relays.isEmpty() && !isBrokerTunneled(handshake);
    Relay relay = prefersPublic ? allocateRelay(nonce, handshake.remote, excluded) : null;
    if (prefersPublic
        && relay == null
        && lacksRelay(handshake)
        && paths.requestRelay()
        && self.getTimeMillis() - handshake.startMillis < expectedMillis) {
      setRelayTimer(handshake, HandshakeTable.RETRANSMISSION_MILLIS / 4);
      return;
    }
    if (relay == null && !excluded.contains(broker.getPeer())) {
      relay = paths.allocateRelay(nonce, broker);
    }
    relay = relay != null ? relay : allocateRelay(nonce, handshake.remote, excluded);
    if (relay != null) {
      self.incrementCounter(Counter.RELAY_FALLBACKS);
      addRelay(handshake, relay);
      broker.sendFrame(new RelayOffer(nonce, handshake.getPeerId(), relay));
      if (handshake.relays.size() == 1 && !relay.member().equals(broker.getPeer())) {
        setRelayTimer(handshake, expectedMillis);
      }
    } else if (lacksRelay(handshake)
        && !paths.mayBypassNat(Objects.requireNonNull(handshake.remote))) {
      // The other end would keep its slot until the timeout.
      Refusal refusal = paths.createRelayRefusal(nonce, handshake.getPeerId());
      broker.sendFrame(refusal);
      handshakes.failHandshake(handshake, refusal);
    }
  }

  void onRelayRefused(Handshake handshake, MemberId relay, int retryAfterMillis) {
    if (handshake.relays.remove(relay) != null) {
      paths.onRelayRefused(relay, Math.max(Refusal.MIN_RETRY_MILLIS, retryAfterMillis));
      if (handshake.connection != null) {
        offerRelay(handshake);
      }
    }
  }
}
