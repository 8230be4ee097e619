package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a public member does for others: it admits joins and proposes members that it can broker.
 */
final class ContactService {
  private static final int JOINS_PER_SECOND = 100;
  private static final int MAX_SIGNALING_COUNT = 512;

  /** Connections above {@link #MAX_SIGNALING_COUNT} stay just long enough to be refused. */
  private static final int MAX_CONNECTION_COUNT = 1024;

  private static final int MAX_STANDBY_COUNT = 96;
  private static final int MAX_STANDBY_MILLIS = 240_000;
  private static final int MIN_JOIN_RETRY_MILLIS = 1000;
  private static final int MAX_JOIN_RETRY_MILLIS = 10_000;
  private static final int STANDBY_RETRY_MILLIS = 120_000;
  private static final int CANDIDATES_PER_SCOPE = 6;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private final RateLimiter budget = new RateLimiter(JOINS_PER_SECOND, 2 * JOINS_PER_SECOND);
  private final Set<Session> admitted = new HashSet<>();
  private final Set<Session> standbys = new HashSet<>();
  private long lastRetryMillis;

  ContactService(LocalMember self, SessionTable sessions, ContactDirectory directory) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
  }

  boolean hasRoomForConnection() {
    return sessions.getAuxiliaries().size() < MAX_CONNECTION_COUNT;
  }

  void onSessionClosed(Session session) {
    standbys.remove(session);
    admitted.remove(session);
  }

  void onJoin(Session session, PeerDescriptor joiner, Join join) {
    standbys.removeIf(standby -> standby.getRole() != Session.Role.SIGNALING);
    admitted.removeIf(other -> other.getRole() != Session.Role.SIGNALING);
    if (join.purpose() == Join.Purpose.STANDBY && standbys.size() >= MAX_STANDBY_COUNT) {
      refuseJoin(session, joiner, join, self.addJitter(STANDBY_RETRY_MILLIS));
      return;
    }
    if (admitted.size() >= MAX_SIGNALING_COUNT
        || !budget.tryAcquire(
            self.getTimeMillis(), join.purpose() == Join.Purpose.ENTER && join.seniority() > 0)) {
      refuseJoin(session, joiner, join, reserveRetryMillis());
      return;
    }
    self.incrementCounter(MembershipCounter.JOINS_ACCEPTED);
    admitted.add(session);
    if (join.purpose() == Join.Purpose.STANDBY) {
      standbys.add(session);
      session.keepOpenUntil(self.getTimeMillis() + MAX_STANDBY_MILLIS);
    }
    session.sendFrame(
        join.purpose() == Join.Purpose.LINK
            ? new JoinReply(0, List.of(), List.of())
            : new JoinReply(
                0, selectCandidates(joiner), directory.selectFor(joiner, join.purpose())));
  }

  /**
   * Returns a delay that spreads the refused joiners out at the rate at which they are admitted.
   */
  private int reserveRetryMillis() {
    long nowMillis = self.getTimeMillis();
    lastRetryMillis =
        Math.min(
            nowMillis + MAX_JOIN_RETRY_MILLIS,
            Math.max(nowMillis, lastRetryMillis) + 1000 / JOINS_PER_SECOND);
    return self.addJitter(Math.max(MIN_JOIN_RETRY_MILLIS, (int) (lastRetryMillis - nowMillis)));
  }

  private void refuseJoin(Session session, PeerDescriptor joiner, Join join, int retryAfterMillis) {
    self.incrementCounter(MembershipCounter.JOINS_REFUSED);
    session.sendFrame(
        new JoinReply(retryAfterMillis, List.of(), directory.selectFor(joiner, join.purpose())));
    if (session.getRole() == Session.Role.SIGNALING) {
      sessions.closeSession(session);
    }
  }

  /** Returns a few connected members for each of the joiner's scopes, the most suitable first. */
  private List<PeerDescriptor> selectCandidates(PeerDescriptor joiner) {
    List<PeerDescriptor> members = new ArrayList<>();
    for (Session session : sessions.getAll()) {
      PeerDescriptor member = session.getDescriptor();
      if (member != null
          && session.getRole() != Session.Role.TRANSIT
          && sessions.isResponsive(session)
          && !member.id().equals(joiner.id())) {
        members.add(member);
      }
    }
    Collections.shuffle(members, self.getRandom());
    members.sort(
        Comparator.comparingInt(
            member -> (member.isSymmetric() ? 2 : 0) + (member.isLaptop() ? 0 : 1)));
    Map<MemberId, PeerDescriptor> selected = new LinkedHashMap<>();
    for (ChannelId scope : Scopes.listScopes(joiner)) {
      int selectedCount = 0;
      for (PeerDescriptor member : members) {
        if (Scopes.includesPeer(member, scope)
            && selectedCount++ < JoinReply.getShare(CANDIDATES_PER_SCOPE, joiner)) {
          selected.put(member.id(), member);
        }
      }
    }
    return JoinReply.truncateList(selected.values(), PeerDescriptor::writeTo);
  }
}
