package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.SessionTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * HyParView's passive view, beyond the neighbors' neighbors that each session knows. An entry holds
 * a route and never a ticket. It dies with its first broker, with its first failure, or of age.
 */
final class PassiveView {
  private static final int CAPACITY = 30;
  private static final int MAX_AGE_MILLIS = 120_000;
  private static final int MAX_BROKER_COUNT = 6;

  private record Entry(Route route, long addMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final Map<MemberId, Entry> entries = new LinkedHashMap<>();

  PassiveView(LocalMember self, SessionTable sessions) {
    this.self = self;
    this.sessions = sessions;
  }

  /** Adds {@code route}, and evicts the oldest entry if the view is full. */
  void addRoute(Route received) {
    Route route = received.removeHolder(self.getId());
    List<MemberId> brokers = route.brokers();
    MemberId member = route.member().id();
    if (member.equals(self.getId()) || brokers.isEmpty() || brokers.size() > MAX_BROKER_COUNT) {
      return;
    }
    entries.remove(member);
    if (entries.size() == CAPACITY) {
      entries.remove(entries.keySet().iterator().next());
    }
    entries.put(member, new Entry(route, self.getTimeMillis()));
  }

  void removeRoute(MemberId member) {
    entries.remove(member);
  }

  /** Returns the entries that are still usable, and drops the others. */
  List<Route> getRoutes() {
    long nowMillis = self.getTimeMillis();
    entries
        .values()
        .removeIf(
            entry ->
                nowMillis - entry.addMillis() > MAX_AGE_MILLIS
                    || sessions.findByPeer(entry.route().brokers().get(0)) == null);
    List<Route> routes = new ArrayList<>();
    for (Entry entry : entries.values()) {
      routes.add(entry.route());
    }
    return routes;
  }
}
