package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which links need a relay, and allocates one at a connected public member. */
public final class RelaySelector {
  private static final int FAILURE_MEMORY_MILLIS = 60_000;
  private static final int MAX_FAILURE_COUNT = 64;

  /** After this many failures in a row, this member's own NAT is the likely cause. */
  private static final int SUSPICIOUS_FAILURE_COUNT = 2;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ExpiringSet<MemberId> unreachablePeers;
  private final ExpiringSet<MemberId> fullRelays;
  private int consecutiveFailureCount;
  private long lastFailureMillis;

  public RelaySelector(LocalMember self, SessionTable sessions) {
    this.self = self;
    this.sessions = sessions;
    this.unreachablePeers = new ExpiringSet<>(self.getPorts().scheduler(), MAX_FAILURE_COUNT);
    this.fullRelays = new ExpiringSet<>(self.getPorts().scheduler(), MAX_FAILURE_COUNT);
  }

  /** Returns whether the NAT types of two members rule out a direct link. */
  public static boolean needsRelay(PeerDescriptor first, PeerDescriptor second) {
    return !first.isPublic() && !second.isPublic() && (first.isSymmetric() || second.isSymmetric());
  }

  void recordPunch(PeerDescriptor peer, boolean isSuccess) {
    if (peer.isPublic()) {
      return;
    }
    consecutiveFailureCount = isSuccess ? 0 : consecutiveFailureCount + 1;
    if (!isSuccess) {
      lastFailureMillis = self.getTimeMillis();
      unreachablePeers.add(peer.id(), FAILURE_MEMORY_MILLIS);
    }
  }

  /**
   * Returns whether an offer to {@code target} should name a relay, which the target may ignore.
   * One failed punch is no reason for a link of low priority: the target may only have been slow.
   */
  boolean shouldOfferRelay(MemberId target, Offer.Purpose purpose) {
    return self.getDescriptor().isSymmetric()
        || (purpose != Offer.Purpose.LOW_PRIORITY && unreachablePeers.contains(target))
        || isPunchingFailing();
  }

  /**
   * Returns whether the latest punches towards other firewalled members have all failed, and no
   * punched connection is working.
   */
  public boolean isPunchingFailing() {
    return consecutiveFailureCount >= SUSPICIOUS_FAILURE_COUNT
        && self.getTimeMillis() - lastFailureMillis < FAILURE_MEMORY_MILLIS
        && sessions.getAll().stream().noneMatch(this::isPunched);
  }

  private boolean isPunched(Session session) {
    PeerDescriptor peer = session.getDescriptor();
    return peer != null
        && !peer.isPublic()
        && !session.isRelayed()
        && sessions.isResponsive(session);
  }

  /** Asks {@code relay}, which has refused a request, for no other for {@code durationMillis}. */
  void avoidRelay(MemberId relay, int durationMillis) {
    fullRelays.add(relay, durationMillis);
  }

  /**
   * Asks a public member to relay {@code nonce}, if possible one whose uplink does not already
   * serve this member. Returns its address, or null.
   */
  @Nullable InetSocketAddress allocateRelay(long nonce) {
    List<Session> candidates = sessions.getPublicSessions();
    candidates.removeIf(session -> fullRelays.contains(session.getPeer()));
    List<Session> idle = new ArrayList<>(candidates);
    idle.removeIf(session -> session.getRole() == Session.Role.LINK);
    Session relay = self.pickRandom(idle.isEmpty() ? candidates : idle);
    if (relay == null) {
      return null;
    }
    relay.sendFrame(new RelayRequest(nonce));
    return relay.getPeerAddress();
  }
}
