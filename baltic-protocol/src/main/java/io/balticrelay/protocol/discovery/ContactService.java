package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.PeerRanking;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.signaling.TicketExchange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

/** What a contact does for others: it admits joins and proposes members that it can broker. */
final class ContactService implements SessionTable.Listener {
  static final int MAX_REPLY_BYTES = 32 * 1024;
  private static final int JOINS_PER_SECOND = 100;

  /** As many connections again may stay just long enough to be refused. */
  private static final int MAX_ADMITTED_COUNT = 512;

  private static final int MAX_STANDBY_COUNT = 96;
  private static final int MIN_RETRY_MILLIS = 1000;
  private static final int MAX_RETRY_MILLIS = 10_000;
  private static final int CANDIDATES_PER_CHANNEL = 6;

  /**
   * A joiner with many channels gets fewer candidates for each, so that it gets about this many.
   */
  private static final int TARGET_CANDIDATE_COUNT = 30;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactExchange exchange;
  private final TicketExchange tickets;
  private final Connectivity.Listener listener;
  private final RateLimiter joinLimiter = new RateLimiter(JOINS_PER_SECOND, 2 * JOINS_PER_SECOND);
  private final Set<Session> admittedSessions = new HashSet<>();
  private final Set<Session> standbySessions = new HashSet<>();
  private long lastRetryMillis;

  ContactService(
      LocalMember self,
      SessionTable sessions,
      FrameDispatcher dispatcher,
      ContactExchange exchange,
      TicketExchange tickets,
      Connectivity.Listener listener) {
    this.self = self;
    this.sessions = sessions;
    this.exchange = exchange;
    this.tickets = tickets;
    this.listener = listener;
    sessions.addListener(this);
    dispatcher.registerHandler(Join.class, this::onJoin);
  }

  boolean hasCapacity() {
    return sessions.getAuxiliaries().size() < 2 * MAX_ADMITTED_COUNT;
  }

  @Override
  public void onSessionClosed(Session session) {
    standbySessions.remove(session);
    admittedSessions.remove(session);
  }

  private void onJoin(Session session, Join join) {
    if (session.isInitiator()
        || session.getRole() != Session.Role.SIGNALING
        || admittedSessions.contains(session)) {
      return;
    }
    standbySessions.removeIf(other -> other.getRole() != Session.Role.SIGNALING);
    admittedSessions.removeIf(other -> other.getRole() != Session.Role.SIGNALING);
    boolean isPrivileged = join.purpose() == Join.Purpose.ENTER && join.refusalCount() > 0;
    boolean isCongested = self.getCongestion().isUplinkCongested();
    if (join.purpose() == Join.Purpose.STANDBY
        && (standbySessions.size() >= MAX_STANDBY_COUNT || isCongested)) {
      refuseJoin(session, self.addFullJitter(ContactClient.STANDBY_MILLIS));
    } else if (session.getConnection().getPath().isTcp() && !self.getTransport().hasTcpCapacity()) {
      refuseJoin(session, self.addFullJitter(MAX_RETRY_MILLIS));
    } else if (admittedSessions.size() >= MAX_ADMITTED_COUNT
        || (isCongested && join.purpose() == Join.Purpose.ENTER && !isPrivileged)
        || !joinLimiter.tryAcquire(self.getTimeMillis(), isPrivileged)) {
      refuseJoin(session, reserveRetryMillis());
    } else {
      self.incrementCounter(Counter.JOINS_ACCEPTED);
      admittedSessions.add(session);
      if (join.purpose() == Join.Purpose.STANDBY) {
        standbySessions.add(session);
        session.keepOpenUntil(self.getTimeMillis() + 3L * ContactClient.STANDBY_MILLIS);
      }
      List<PeerDescriptor> candidates = selectCandidates(session.requireDescriptor());
      List<PeerDescriptor> targets = selectTargets(session.requireDescriptor(), join, candidates);
      session.sendFrame(new JoinReply(0, candidates, targets));
      for (int index = 0; index < targets.size(); index++) {
        tickets.forwardOffer(session, join.offers().get(index).withTarget(targets.get(index).id()));
      }
      listener.onJoinAccepted(session);
    }
  }

  /**
   * Returns a delay that spreads the refused joiners out at the rate at which they are admitted.
   */
  private int reserveRetryMillis() {
    long nowMillis = self.getTimeMillis();
    lastRetryMillis =
        Math.min(
            nowMillis + MAX_RETRY_MILLIS,
            Math.max(nowMillis, lastRetryMillis) + 1000 / JOINS_PER_SECOND);
    return self.addFullJitter(Math.max(MIN_RETRY_MILLIS, (int) (lastRetryMillis - nowMillis)));
  }

  /** Refuses a join, and names a few other contacts. */
  private void refuseJoin(Session session, int retryAfterMillis) {
    self.incrementCounter(Counter.JOINS_REFUSED);
    exchange.onContactQuery(session, new ContactQuery(List.of(), ContactExchange.BATCH_SIZE));
    session.sendFrame(new JoinReply(retryAfterMillis, List.of(), List.of()));
    sessions.closeSession(session);
  }

  /** Returns a few connected members overall and for each channel, the most suitable first. */
  private List<PeerDescriptor> selectCandidates(PeerDescriptor joiner) {
    List<Session> peers = new ArrayList<>(sessions.getAll());
    peers.removeIf(
        session ->
            session.getDescriptor() == null
                || session.getRole() == Session.Role.TRANSIT
                || !session.isAlive()
                || session.getPeer().equals(joiner.id()));
    Collections.shuffle(peers, self.getRandom());
    peers.sort(
        Comparator.comparingInt(ContactService::getCandidateCost)
            .thenComparingInt(session -> -session.requireDescriptor().estimateUplinkClass() / 3));
    int limit =
        Math.max(
            1,
            Math.min(
                CANDIDATES_PER_CHANNEL,
                TARGET_CANDIDATE_COUNT / Math.max(1, joiner.channels().size())));
    Map<MemberId, PeerDescriptor> selected = new LinkedHashMap<>();
    Map<ChannelId, Integer> countsByChannel = new HashMap<>();
    int byteCount = 0;
    for (Session session : peers) {
      PeerDescriptor member = session.requireDescriptor();
      if (selected.containsKey(member.id())) {
        continue;
      }
      boolean isNeeded = selected.size() < limit;
      for (ChannelId channel : member.channels()) {
        isNeeded |=
            joiner.carriesChannel(channel)
                && countsByChannel.merge(channel, 1, Integer::sum) <= limit;
      }
      if (isNeeded
          && byteCount < MAX_REPLY_BYTES
          && selected.size() < JoinReply.MAX_CANDIDATE_COUNT) {
        PeerDescriptor candidate = member.projectOnto(joiner);
        selected.put(member.id(), candidate);
        byteCount += Long.BYTES * (1 + candidate.channels().size());
      }
    }
    return new ArrayList<>(selected.values());
  }

  /** Covers the joiner's channels greedily, with the candidates that it would itself prefer. */
  private List<PeerDescriptor> selectTargets(
      PeerDescriptor joiner, Join join, List<PeerDescriptor> candidates) {
    List<PeerDescriptor> eligible = new ArrayList<>(candidates);
    eligible.removeIf(
        member ->
            PeerRanking.rankPeer(joiner, member) != PeerRanking.LAPTOP
                || Objects.requireNonNull(sessions.findByPeer(member.id())).isPeerCongested());
    List<ChannelId> uncovered = new ArrayList<>();
    Collections.nCopies(join.linksPerChannel(), joiner.channels()).forEach(uncovered::addAll);
    ToLongFunction<PeerDescriptor> countCovered =
        member -> uncovered.stream().filter(member::carriesChannel).count();
    List<PeerDescriptor> targets = new ArrayList<>();
    while (targets.size() < join.offers().size()) {
      eligible.removeIf(member -> countCovered.applyAsLong(member) == 0);
      if (eligible.isEmpty()) {
        break;
      }
      PeerDescriptor best = Collections.max(eligible, Comparator.comparingLong(countCovered));
      eligible.remove(best);
      best.channels().forEach(uncovered::remove);
      targets.add(best);
    }
    return targets;
  }

  private static int getCandidateCost(Session session) {
    PeerDescriptor member = session.requireDescriptor();
    return (member.isSymmetric() ? 2 : 0) + (member.isLaptop() ? 0 : 1);
  }
}
