package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Handshake;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Offerer;
import io.balticrelay.protocol.handshake.PendingHandshakes;
import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Opens links along routes. A ticket passes one broker only, so a distant member is reached by a
 * walk: a transit connection to each hop, brokered by the hop before it.
 */
final class Walker {
  private static final int MAX_ATTEMPT_COUNT = 48;
  private static final int CONGESTED_ATTEMPT_COUNT = 4;
  private static final int MAX_AVOIDED_COUNT = 1024;
  private static final int FAILURE_RETRY_MILLIS = 2000;
  private static final int MAX_RETRY_DOUBLING_COUNT = 5;
  private static final int BASE_STEP_MILLIS = 250;
  private static final int STEP_ROUND_TRIP_COUNT = 5;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final PendingHandshakes pending;
  private final Offerer offerer;
  private final Blocklist blocklist;
  private final Runnable failureListener;
  private final ExpiringSet<MemberId> avoidedMembers;

  /** They have refused an offer of low priority, and would accept one of high priority. */
  private final ExpiringSet<MemberId> fullMembers;

  private final Map<MemberId, Integer> failureCounts = new HashMap<>();
  private final Map<MemberId, Attempt> attempts = new LinkedHashMap<>();

  Walker(
      LocalMember self,
      SessionTable sessions,
      ActiveView activeView,
      PassiveView passiveView,
      PendingHandshakes pending,
      Offerer offerer,
      Blocklist blocklist,
      Runnable failureListener) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.pending = pending;
    this.offerer = offerer;
    this.blocklist = blocklist;
    this.failureListener = failureListener;
    this.avoidedMembers = new ExpiringSet<>(self.getPorts().scheduler(), MAX_AVOIDED_COUNT);
    this.fullMembers = new ExpiringSet<>(self.getPorts().scheduler(), MAX_AVOIDED_COUNT);
  }

  /** Returns whether {@code member} is neither linked, nor being linked, nor to be left alone. */
  boolean isEligible(MemberId member, Offer.Purpose purpose) {
    return !member.equals(self.getId())
        && !activeView.isLinked(member)
        && !avoidedMembers.contains(member)
        && !(purpose == Offer.Purpose.LOW_PRIORITY && fullMembers.contains(member))
        && !blocklist.isBlocked(member)
        && !isLinking(member);
  }

  /** Makes no offer to {@code member} for {@code durationMillis}. */
  void avoidMember(MemberId member, long durationMillis) {
    avoidedMembers.add(member, durationMillis);
  }

  void forgetFailures() {
    avoidedMembers.clear();
    fullMembers.clear();
    failureCounts.clear();
  }

  /**
   * Counts an attempt that got no reply or no connection, and returns the delay before the next.
   */
  private int recordFailure(MemberId member) {
    if (failureCounts.size() >= MAX_AVOIDED_COUNT) {
      failureCounts.clear();
    }
    int doublingCount =
        Math.min(MAX_RETRY_DOUBLING_COUNT, failureCounts.merge(member, 1, Integer::sum) - 1);
    return self.addJitter(FAILURE_RETRY_MILLIS << doublingCount);
  }

  /** Returns whether either end is setting up a link to {@code member}. */
  boolean isLinking(MemberId member) {
    return attempts.containsKey(member) || pending.isLinkPending(member);
  }

  private boolean isBusy(Offer.Purpose purpose) {
    boolean isOptional = sessions.isCongested() && purpose == Offer.Purpose.LOW_PRIORITY;
    return attempts.size() >= (isOptional ? CONGESTED_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT);
  }

  boolean hasAttempts() {
    return !attempts.isEmpty();
  }

  /**
   * Returns the targets of the attempts that are on schedule. An overdue attempt continues, but no
   * longer counts, so that another peer is tried without waiting for its timeout.
   */
  List<PeerDescriptor> getExpectedPeers() {
    List<PeerDescriptor> peers = new ArrayList<>();
    for (Attempt attempt : attempts.values()) {
      if (attempt.isOnSchedule()) {
        peers.add(attempt.route.member());
      }
    }
    return peers;
  }

  /** Starts to link to the member of {@code route}. Returns false if it is not eligible. */
  boolean startLink(Route route, Offer.Purpose purpose, ActiveLink.Origin origin) {
    if (isBusy(purpose) || !isEligible(route.member().id(), purpose)) {
      return false;
    }
    Attempt attempt = new Attempt(route, purpose, origin);
    attempts.put(route.member().id(), attempt);
    attempt.advance();
    return true;
  }

  private final class Attempt implements Handshake.Callback {
    private final Route route;
    private final Offer.Purpose purpose;
    private final ActiveLink.Origin origin;
    private long dueMillis;
    private int brokerIndex = -1;
    private @Nullable Session currentBroker;

    Attempt(Route route, Offer.Purpose purpose, ActiveLink.Origin origin) {
      this.route = route;
      this.purpose = purpose;
      this.origin = origin;
    }

    /** A stall can inflate a round trip, and so the due time, far beyond a dead broker's lease. */
    boolean isOnSchedule() {
      return dueMillis > self.getTimeMillis()
          && currentBroker != null
          && (sessions.isCongested() || sessions.isResponsive(currentBroker));
    }

    /** Sends the next offer, through the last broker of the route that is connected. */
    void advance() {
      List<MemberId> brokers = route.brokers();
      if (activeView.isLinked(getTarget()) || pending.isLinkPending(getTarget())) {
        attempts.remove(getTarget());
        return;
      }
      for (int index = brokers.size() - 1; index > brokerIndex; index--) {
        Session broker = sessions.findByPeer(brokers.get(index));
        if (broker != null) {
          brokerIndex = index;
          sendOffer(broker, index + 1 < brokers.size() ? brokers.get(index + 1) : null);
          return;
        }
      }
      Session broker = brokers.isEmpty() ? findBroker() : null;
      if (broker == null) {
        onFailed(null);
      } else {
        sendOffer(broker, null);
      }
    }

    /** Returns a third member that can broker the target, or else the target as a contact. */
    private @Nullable Session findBroker() {
      for (Session session : sessions.getAll()) {
        if (sessions.isResponsive(session)
            && !session.getPeer().equals(getTarget())
            && session.canBroker(getTarget())) {
          return session;
        }
      }
      Session direct = sessions.findAuxiliary(getTarget());
      return direct != null && direct.getRole() == Session.Role.SIGNALING ? direct : null;
    }

    private void sendOffer(Session broker, @Nullable MemberId nextHop) {
      currentBroker = broker;
      dueMillis =
          self.getTimeMillis()
              + BASE_STEP_MILLIS
              + (sessions.isCongested() ? SessionTable.LEASE_MILLIS : 0)
              + Math.max(
                  2 * pending.getUsualMillis(),
                  (long) STEP_ROUND_TRIP_COUNT * broker.getConnection().getRoundTripMillis());
      if (nextHop == null) {
        offerer.sendOffer(broker, getTarget(), route.member().isPublic(), purpose, this);
      } else {
        offerer.sendOffer(broker, nextHop, false, Offer.Purpose.TRANSIT, this);
      }
    }

    @Override
    public void onConnected(Session session) {
      if (session.getRole() == Session.Role.TRANSIT) {
        advance();
        return;
      }
      attempts.remove(getTarget());
      passiveView.removeRoute(getTarget());
      failureCounts.remove(getTarget());
      ActiveLink link = activeView.findLink(getTarget());
      if (link != null) {
        link.origin = origin;
      }
    }

    @Override
    public void onFailed(@Nullable Refusal refusal) {
      attempts.remove(getTarget());
      passiveView.removeRoute(getTarget());
      if (refusal == null) {
        avoidMember(getTarget(), recordFailure(getTarget()));
      } else {
        (refusal.reason() == Refusal.Reason.FULL ? fullMembers : avoidedMembers)
            .add(getTarget(), refusal.retryAfterMillis());
        for (PeerDescriptor alternative : refusal.alternatives()) {
          passiveView.addRoute(
              new Route(alternative, Route.extendPath(route.brokers(), getTarget())));
        }
      }
      failureListener.run();
    }

    private MemberId getTarget() {
      return route.member().id();
    }
  }
}
