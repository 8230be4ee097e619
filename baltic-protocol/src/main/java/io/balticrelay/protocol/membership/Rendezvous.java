package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes searches towards the membership's leader and, at the leader, keeps the route to each
 * component of each channel. A search costs one frame for each hop, however many members there are.
 */
final class Rendezvous {
  /** Outlasts one refresh interval of {@link ChannelSearch} and its first retries. */
  private static final int ENTRY_LIFETIME_MILLIS = 22_000;

  /** By then, the components have registered with a new leader. */
  private static final int CONCLUSIVE_MILLIS = 3500;

  private static final int MAX_ENTRIES_PER_CHANNEL = 8;
  private static final int MAX_CHANNEL_COUNT = 65_536;
  private static final int MAX_REPLY_ENTRY_COUNT = 3;
  private static final int MAX_PATH_LENGTH = Route.MAX_LENGTH / 2;

  /** Below the rate of control frames that a neighbor accepts. Origins repeat what is dropped. */
  private static final int FORWARDS_PER_SECOND = 300;

  private record Entry(Route route, long expiryMillis) {}

  private final LocalMember self;
  private final ActiveView activeView;
  private final LeaderElection election;
  private final RateLimiter forwardBudget =
      new RateLimiter(FORWARDS_PER_SECOND, 5 * FORWARDS_PER_SECOND);

  /** In the order of their last update. */
  private final Map<ChannelId, List<Entry>> entriesByChannel = new LinkedHashMap<>();

  Rendezvous(LocalMember self, ActiveView activeView, LeaderElection election) {
    this.self = self;
    this.activeView = activeView;
    this.election = election;
  }

  /** Returns the reply to {@code search}, or null if it is forwarded or needs none. */
  @Nullable PathReply handleSearch(Search search) {
    List<MemberId> path = Route.extendPath(search.path(), self.getId());
    List<Route> routes =
        search.purpose() == Search.Purpose.ENTER && !search.path().isEmpty()
            ? findNearbyCarriers(search)
            : List.of();
    if (!routes.isEmpty()) {
      return new PathReply(PathReply.Request.SEARCH, search.channel(), false, path, routes);
    }
    if (election.isLeader(Scopes.MEMBERSHIP)) {
      routes = registerMember(search);
      boolean isConclusive = election.getStableBeacon(Scopes.MEMBERSHIP, CONCLUSIVE_MILLIS) != null;
      return search.purpose() == Search.Purpose.WITHDRAW
          ? null
          : new PathReply(PathReply.Request.SEARCH, search.channel(), isConclusive, path, routes);
    }
    entriesByChannel.clear();
    ActiveLink next = activeView.findNextHop(election.getLeader(Scopes.MEMBERSHIP), path);
    if (next != null
        && path.size() < MAX_PATH_LENGTH
        && forwardBudget.tryAcquire(
            self.getTimeMillis(), search.purpose() == Search.Purpose.ENTER)) {
      self.incrementCounter(MembershipCounter.SEARCHES_FORWARDED);
      next.sendFrame(new Search(search.channel(), search.purpose(), search.origin(), path));
    }
    return null;
  }

  /** Returns laptops within two hops that carry the channel and are not on the search's path. */
  private List<Route> findNearbyCarriers(Search search) {
    List<Route> routes = new ArrayList<>();
    for (ActiveLink link : activeView.getLinks()) {
      for (PeerDescriptor member : link.session.getView()) {
        if (member.carriesChannel(search.channel())
            && member.isLaptop()
            && !member.isSymmetric()
            && !search.path().contains(member.id())) {
          routes.add(new Route(member, List.of(link.getPeer())));
        }
      }
    }
    return self.pickSample(routes, MAX_REPLY_ENTRY_COUNT);
  }

  /** Updates the origin's entry, and returns routes to the channel's other entries. */
  private List<Route> registerMember(Search search) {
    long nowMillis = self.getTimeMillis();
    List<Entry> entries =
        Objects.requireNonNullElseGet(entriesByChannel.remove(search.channel()), ArrayList::new);
    entries.removeIf(
        entry ->
            entry.expiryMillis() < nowMillis
                || entry.route().member().id().equals(search.origin().id()));
    List<Route> routes = new ArrayList<>();
    for (Entry entry : self.pickSample(entries, MAX_REPLY_ENTRY_COUNT)) {
      routes.add(entry.route());
    }
    if (search.purpose() != Search.Purpose.WITHDRAW) {
      if (entries.size() == MAX_ENTRIES_PER_CHANNEL) {
        entries.remove(0);
      }
      Route route =
          new Route(search.origin().withChannels(List.of(search.channel())), List.of())
              .prependReversed(search.path());
      entries.add(new Entry(route, nowMillis + ENTRY_LIFETIME_MILLIS));
    }
    if (!entries.isEmpty()) {
      entriesByChannel.put(search.channel(), entries);
    }
    Iterator<List<Entry>> oldest = entriesByChannel.values().iterator();
    while (oldest.hasNext()
        && (isExpired(oldest.next()) || entriesByChannel.size() > MAX_CHANNEL_COUNT)) {
      oldest.remove();
    }
    return routes;
  }

  private boolean isExpired(List<Entry> entries) {
    return entries.get(entries.size() - 1).expiryMillis() < self.getTimeMillis();
  }
}
