package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Elects one leader in each component of each scope, from the beacons that heartbeats carry. A
 * leader has no authority: it only speaks for its component, so that splits are noticed.
 */
final class LeaderElection {
  /** A leader whose counter has not advanced for this long is dead, or in another component. */
  private static final int TIMEOUT_MILLIS = 6000;

  /**
   * The timeout once a neighbor has given the leader up. Counters reach members at different times,
   * and each member that expired the leader alone would take itself for an island.
   */
  private static final int CONFIRMED_TIMEOUT_MILLIS = SessionTable.HEARTBEAT_MILLIS + 500;

  /** A congested hub receives counters late, and would start a merge in each of its channels. */
  private static final int CONGESTED_TIMEOUT_MILLIS = 15_000;

  private static final int MAX_EXPIRED_COUNT = 8;
  private static final int RANK_CLASS_SHIFT = 28;

  private static final class State {
    Beacon own;
    Beacon current;
    long advanceMillis;
    long changeMillis;

    /** The last beacons of expired leaders. Only a higher counter revives one. */
    final ArrayDeque<Beacon> expired = new ArrayDeque<>(1);

    State(Beacon own, long nowMillis) {
      this.own = own;
      this.current = own;
      this.changeMillis = nowMillis;
    }

    boolean isLeader() {
      return current.leader().equals(own.leader());
    }
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final Consumer<ChannelId> changeListener;
  private final Map<ChannelId, State> states = new LinkedHashMap<>();

  LeaderElection(LocalMember self, SessionTable sessions, Consumer<ChannelId> changeListener) {
    this.sessions = sessions;
    this.self = self;
    this.changeListener = changeListener;
    onDescriptorChanged();
  }

  /** Adds and removes scopes, and draws a new rank where this member's suitability has changed. */
  void onDescriptorChanged() {
    PeerDescriptor own = self.getDescriptor();
    int rankClass = (own.isLaptop() ? 0 : 2) + (own.isSymmetric() ? 1 : 0);
    states.keySet().removeIf(scope -> !Scopes.includesPeer(own, scope));
    for (ChannelId scope : Scopes.listScopes(own)) {
      State state = states.get(scope);
      if (state != null && state.own.rank() >>> RANK_CLASS_SHIFT == rankClass) {
        continue;
      }
      Beacon beacon =
          new Beacon(
              scope,
              own.id(),
              rankClass << RANK_CLASS_SHIFT | self.getRandom().nextInt(1 << RANK_CLASS_SHIFT),
              0);
      if (state == null) {
        states.put(scope, new State(beacon, self.getTimeMillis()));
      } else {
        state.own = beacon;
        state.current = state.isLeader() ? beacon : state.current;
      }
    }
  }

  /** Advances this member's counters, and replaces the leaders that have fallen silent. */
  void onTick(long stallMillis) {
    int timeoutMillis = sessions.isCongestedHub() ? CONGESTED_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
    long nowMillis = self.getTimeMillis();
    for (State state : new ArrayList<>(states.values())) {
      Beacon own = state.own;
      state.own = new Beacon(own.scope(), own.leader(), own.rank(), own.counter() + 1);
      state.advanceMillis += stallMillis < TIMEOUT_MILLIS ? stallMillis : 0;
      if (state.isLeader()) {
        state.current = state.own;
      } else if (nowMillis - state.advanceMillis > timeoutMillis) {
        expireLeader(state);
      }
    }
  }

  private void expireLeader(State state) {
    if (state.expired.size() == MAX_EXPIRED_COUNT) {
      state.expired.removeFirst();
    }
    state.expired.add(state.current);
    setLeader(state, state.own);
  }

  void onBeacon(Beacon beacon) {
    State state = states.get(beacon.scope());
    if (state == null || beacon.leader().equals(self.getId())) {
      return;
    }
    if (!state.isLeader()
        && !sessions.isCongestedHub()
        && beacon.comparePrecedence(state.current) > 0
        && self.getTimeMillis() - state.advanceMillis > CONFIRMED_TIMEOUT_MILLIS) {
      expireLeader(state);
    }
    int precedence = beacon.comparePrecedence(state.current);
    if (precedence == 0 && beacon.counter() > state.current.counter()) {
      state.current = beacon;
      state.advanceMillis = self.getTimeMillis();
    } else if (precedence < 0 && !isExpired(state, beacon)) {
      setLeader(state, beacon);
    }
  }

  private static boolean isExpired(State state, Beacon beacon) {
    for (Beacon last : state.expired) {
      if (last.comparePrecedence(beacon) == 0 && beacon.counter() <= last.counter()) {
        return true;
      }
    }
    return false;
  }

  private void setLeader(State state, Beacon beacon) {
    state.current = beacon;
    state.advanceMillis = self.getTimeMillis();
    state.changeMillis = self.getTimeMillis();
    changeListener.accept(beacon.scope());
  }

  /** Returns the current leader's beacon for each scope that {@code peer} shares. */
  List<Beacon> getBeacons(PeerDescriptor peer) {
    List<Beacon> beacons = new ArrayList<>(3);
    for (State state : states.values()) {
      if (Scopes.includesPeer(peer, state.current.scope())) {
        beacons.add(state.current);
      }
    }
    return beacons;
  }

  /** Returns the beacon of the leader of {@code scope} if it has led for {@code minMillis}. */
  @Nullable Beacon getStableBeacon(ChannelId scope, long minMillis) {
    State state = states.get(scope);
    return state != null && self.getTimeMillis() - state.changeMillis >= minMillis
        ? state.current
        : null;
  }

  /** Returns the channels that this member has led for {@code minMillis}. */
  List<ChannelId> getLedChannels(long minMillis) {
    List<ChannelId> scopes = new ArrayList<>(self.getDescriptor().channels());
    scopes.removeIf(scope -> !isLeader(scope) || getStableBeacon(scope, minMillis) == null);
    return scopes;
  }

  MemberId getLeader(ChannelId scope) {
    return Objects.requireNonNull(states.get(scope)).current.leader();
  }

  boolean isLeader(ChannelId scope) {
    return getLeader(scope).equals(self.getId());
  }
}
