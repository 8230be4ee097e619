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
 * Gives an answered ticket the paths that it races: its direct ones, a relay if the NAT types call
 * for one or the connection is overdue, and a birthday punch if no relay works.
 */
final class PathNegotiator {
  private static final int MAX_RELAY_COUNT = 4;

  private final LocalMember self;
  private final HandshakeTable handshakes;
  private final PathSelector paths;
  private final HolePuncher puncher;

  PathNegotiator(
      LocalMember self, HandshakeTable handshakes, PathSelector paths, HolePuncher puncher) {
    this.self = self;
    this.handshakes = handshakes;
    this.paths = paths;
    this.puncher = puncher;
  }

  /** Starts to race the direct paths and the relays of an answered ticket. */
  void openConnection(Handshake handshake) {
    List<Candidate> candidates =
        paths.getDirectCandidates(Objects.requireNonNull(handshake.remote));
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
    }
  }

  /** Returns whether the NAT types call for a relay, and the ticket has none. */
  boolean lacksRelay(Handshake handshake) {
    return handshake.relays.isEmpty()
        && handshake.peer != null
        && PathSelector.needsRelay(self.getDescriptor(), handshake.peer);
  }

  /** Returns whether a ticket that lacks a relay may connect without one. */
  boolean hasAlternative(Handshake handshake) {
    return paths.mayBypassNat(Objects.requireNonNull(handshake.remote))
        || puncher.canPunch(handshake);
  }

  /** Adds a relay unless the handshake ends within {@code delayMillis}; at once if it cannot. */
  void scheduleRelay(Handshake handshake, long delayMillis) {
    if (lacksRelay(handshake)) {
      offerRelay(handshake);
    } else {
      setRelayTimer(handshake, delayMillis);
    }
  }

  private void setRelayTimer(Handshake handshake, long delayMillis) {
    HandshakeTable.cancelTimer(handshake.relayTimer);
    handshake.relayTimer = self.getScheduler().schedule(delayMillis, () -> offerRelay(handshake));
  }

  /** Allocates a further relay for an answered ticket. The paths that it has keep racing. */
  private void offerRelay(Handshake handshake) {
    Session broker = Objects.requireNonNull(handshake.broker);
    long nonce = handshake.offer.nonce();
    Set<MemberId> excluded = new HashSet<>(handshake.relays.keySet());
    excluded.add(handshake.getPeerId());

    // A public member comes first, unless one has failed or the broker itself needs a fallback.
    boolean prefersFallback = broker.isRelayed() || !handshake.relays.isEmpty();
    Relay relay = prefersFallback ? allocateFallbackRelay(handshake, excluded) : null;
    relay = relay != null ? relay : allocateRelay(nonce, handshake.remote, excluded);
    boolean isRelayExpected = relay == null && paths.requestRelay();
    relay = relay != null ? relay : allocateFallbackRelay(handshake, excluded);
    if (relay != null) {
      self.incrementCounter(Counter.RELAY_FALLBACKS);
      addRelay(handshake, relay);
      broker.sendFrame(new RelayOffer(nonce, handshake.getPeerId(), relay));
      if (!isRelayExpected) {
        return;
      }
    }
    if (!isRelayExpected
        || self.getTimeMillis() - handshake.startMillis > handshakes.getExpectedMillis(broker)) {
      puncher.requestPunch(handshake);
    }
    if (!isRelayExpected && lacksRelay(handshake) && !hasAlternative(handshake)) {
      // The other end would keep its slot until the timeout.
      Refusal refusal = paths.createRelayRefusal(nonce, handshake.getPeerId());
      broker.sendFrame(refusal);
      handshakes.failHandshake(handshake, refusal);
    } else if (isRelayExpected || lacksRelay(handshake)) {
      setRelayTimer(handshake, HandshakeTable.RETRANSMISSION_MILLIS / (isRelayExpected ? 4 : 1));
    }
  }

  private @Nullable Relay allocateFallbackRelay(Handshake handshake, Set<MemberId> excluded) {
    return PathSelector.needsRelay(self.getDescriptor(), Objects.requireNonNull(handshake.peer))
        ? null
        : paths.allocateFallbackRelay(
            handshake.offer.nonce(),
            Objects.requireNonNull(handshake.broker),
            Objects.requireNonNull(handshake.remote),
            excluded);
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
