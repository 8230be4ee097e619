package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pending handshakes. Each ends exactly once, by its connection, a refusal or its timeout, and
 * is forgotten then; so a reused, expired or pre-restart ticket matches nothing here. No frame
 * extends a timeout.
 */
final class HandshakeTable {
  /** Allows for one lost punch. */
  static final int RETRANSMISSION_MILLIS = 250;

  /** How long an answered nonce and a handshake's duration are remembered. */
  static final int MEMORY_MILLIS = 40_000;

  /** An offer and its answer take about two round trips, and the connection up to three. */
  private static final int HANDSHAKE_ROUND_TRIP_COUNT = 5;

  /** Bounds how long a dead broker or target can delay the next attempt. */
  private static final int MAX_SMOOTHED_MILLIS = 2000;

  /**
   * Handshakes that overlap for this long without any link share a cause, such as a partition or a
   * slow broker, which further ones only load. None then starts until all have ended.
   */
  private static final int MAX_ROUND_MILLIS = 35_000;

  /** The time without a handshake that ends a round. */
  private static final int ROUND_GAP_MILLIS = 2000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final PathSelector paths;
  private final Map<Long, Handshake> handshakesByNonce = new LinkedHashMap<>();
  private int refusalCount;
  private long smoothedMillis;
  private long sampleMillis;
  private long roundStartMillis;
  private long roundEndMillis;

  HandshakeTable(LocalMember self, SessionTable sessions, PathSelector paths) {
    this.self = self;
    this.sessions = sessions;
    this.paths = paths;
  }

  int getSize() {
    return handshakesByNonce.size();
  }

  /** Returns how many refusals this member's offers have had since the last answer. */
  int getRefusalCount() {
    return refusalCount;
  }

  void resetRefusalCount() {
    refusalCount = 0;
  }

  /** Returns false while the handshakes of an unsuccessful round are ending. */
  boolean canStartHandshake() {
    long nowMillis = self.getTimeMillis();
    // An invite may wait for minutes.
    if (nowMillis >= roundEndMillis
        && selectHandshakes(handshake -> handshake.broker != null).isEmpty()) {
      roundStartMillis = nowMillis;
    }
    return nowMillis - roundStartMillis <= MAX_ROUND_MILLIS;
  }

  /** Adds {@code handshake}, or restarts its timeout. */
  void addHandshake(Handshake handshake, long timeoutMillis) {
    cancelTimer(handshake.timeout);
    handshake.startMillis = self.getTimeMillis();
    handshake.startRunningMillis = self.getRunningMillis();
    handshakesByNonce.put(handshake.offer.nonce(), handshake);
    handshake.timeout =
        self.getScheduler().schedule(timeoutMillis, () -> expireHandshake(handshake));
  }

  @Nullable Handshake findHandshake(long nonce) {
    return handshakesByNonce.get(nonce);
  }

  /** Returns a snapshot of the handshakes that match {@code filter}, the oldest first. */
  List<Handshake> selectHandshakes(Predicate<Handshake> filter) {
    List<Handshake> selected = new ArrayList<>(0);
    for (Handshake handshake : handshakesByNonce.values()) {
      if (filter.test(handshake)) {
        selected.add(handshake);
      }
    }
    return selected;
  }

  /** Returns whether a link to {@code peer} is being set up, by either end. */
  boolean isLinkPending(MemberId peer) {
    for (Handshake handshake : handshakesByNonce.values()) {
      // An invite must not keep a broker from linking the two.
      if (handshake.broker != null
          && !handshake.isTransit()
          && handshake.getPeerId().equals(peer)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the smoothed duration of the handshakes that have succeeded, or 0 if none is recent.
   * Unlike a round-trip time, it includes the time for which starved processes did not run.
   */
  long getSmoothedMillis() {
    return self.getTimeMillis() - sampleMillis < MEMORY_MILLIS
        ? Math.min(MAX_SMOOTHED_MILLIS, smoothedMillis)
        : 0;
  }

  /** Returns the duration after which a handshake through {@code brokerSession} is overdue. */
  long getExpectedMillis(Session brokerSession) {
    long roundTripMillis = brokerSession.getConnection().getRoundTripMillis();
    return RETRANSMISSION_MILLIS
        + Math.max(2 * getSmoothedMillis(), HANDSHAKE_ROUND_TRIP_COUNT * roundTripMillis);
  }

  /** Records that {@code handshake}, which has been removed, has opened {@code session}. */
  void recordSuccess(Handshake handshake, Session session) {
    // The duration of a fallback to a relay includes a delay that is derived from this estimate.
    boolean isFallback =
        session.isRelayed()
            && !PathSelector.needsRelay(
                self.getDescriptor(), Objects.requireNonNull(handshake.peer));
    if (handshake.broker != null && !isFallback) {
      long previousMillis = getSmoothedMillis();
      sampleMillis = self.getTimeMillis();
      long durationMillis = sampleMillis - handshake.startMillis;
      smoothedMillis =
          previousMillis == 0 ? durationMillis : (3 * previousMillis + durationMillis) / 4;
    }
    if (!handshake.isTransit()) {
      roundStartMillis = self.getTimeMillis();
    }
    if (handshake.isOfferer) {
      self.incrementCounter(Counter.HANDSHAKES_COMPLETED);
    }
  }

  private void expireHandshake(Handshake handshake) {
    long remainingMillis =
        handshake.startMillis + handshake.offer.timeoutMillis() - self.getTimeMillis();
    if (remainingMillis > 0 && self.getClock().isCpuLimited()) {
      // The offerer has asked for a longer ticket than a timely process waits for.
      handshake.timeout =
          self.getScheduler().schedule(remainingMillis, () -> expireHandshake(handshake));
      return;
    }
    handshake.hasExpiredInStall =
        2 * (self.getRunningMillis() - handshake.startRunningMillis)
            < self.getTimeMillis() - handshake.startMillis;
    if (handshake.isOfferer) {
      self.incrementCounter(Counter.HANDSHAKES_TIMED_OUT);
      if (handshake.connection != null && !handshake.hasExpiredInStall) {
        self.incrementCounter(Counter.PUNCH_FAILURES);
        paths.onPathsTimedOut(handshake.relays.keySet());
      }
    }
    failHandshake(handshake, null);
  }

  void failHandshakes(Predicate<Handshake> filter) {
    for (Handshake handshake : selectHandshakes(filter)) {
      failHandshake(handshake, null);
    }
  }

  void failHandshake(Handshake handshake, @Nullable Refusal refusal) {
    if (!removeHandshake(handshake)) {
      return;
    }
    if (refusal != null && handshake.isOfferer) {
      self.incrementCounter(Counter.HANDSHAKES_REFUSED);
      refusalCount = Math.min(Offer.MAX_REFUSAL_COUNT, refusalCount + 1);
    }
    if (handshake.session != null) {
      sessions.closeSession(handshake.session);
    } else if (handshake.connection != null) {
      handshake.connection.close();
    } else if (handshake.early != null) {
      handshake.early.close();
    }
    if (handshake.callback != null) {
      handshake.callback.onFailed(refusal);
    }
  }

  boolean removeHandshake(Handshake handshake) {
    cancelTimer(handshake.timeout);
    cancelTimer(handshake.relayTimer);
    roundEndMillis = self.getTimeMillis() + ROUND_GAP_MILLIS;
    return handshakesByNonce.remove(handshake.offer.nonce(), handshake);
  }

  static void cancelTimer(Scheduler.@Nullable Cancellable timer) {
    if (timer != null) {
      timer.cancel();
    }
  }
}
