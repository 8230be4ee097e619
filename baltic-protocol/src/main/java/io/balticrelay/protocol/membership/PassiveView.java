package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * HyParView's passive view: every member that this one could link to, with the chain of brokers
 * that leads to it. An entry holds a route and never a ticket.
 *
 * <p>A <i>near</i> entry is in a neighbor's active view or among a contact's proposals. It is one
 * offer away, and lasts as long as the session that reported it. A <i>distant</i> entry comes from
 * a random walk or a refusal, and ends with its first broker, with its first use, or of age.
 */
final class PassiveView {
  private static final int DISTANT_CAPACITY = 30;
  private static final int MAX_AGE_MILLIS = 120_000;

  /** Each broker costs a handshake, and may have left. */
  private static final int MAX_BROKER_COUNT = 4;

  /** Bounds the memory of one session's entries: an entry counts 8, and each of its channels 1. */
  private static final int MAX_SESSION_WEIGHT = 16_384;

  private static final int ENTRY_WEIGHT = 8;

  /** One way to reach a member. */
  record Entry(Route route, LinkOrigin origin) {
    PeerDescriptor getMember() {
      return route.member();
    }
  }

  private record DistantEntry(Entry entry, long addMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final Map<Session, List<PeerDescriptor>> neighborViews = new LinkedHashMap<>();
  private final Map<Session, List<PeerDescriptor>> proposals = new LinkedHashMap<>();
  private final Map<MemberId, DistantEntry> distantEntries = new LinkedHashMap<>();

  /** By channel and laptop, the number of views that list it. */
  private final Map<ChannelId, Map<MemberId, Integer>> nearLaptops = new HashMap<>();

  PassiveView(LocalMember self, SessionTable sessions) {
    this.self = self;
    this.sessions = sessions;
  }

  /** Applies {@code update}, and returns whether it is the first of {@code neighbor}. */
  boolean updateNeighborView(Session neighbor, ViewUpdate update) {
    Set<MemberId> outdated = new HashSet<>(update.removed());
    update.added().forEach(member -> outdated.add(member.id()));
    List<PeerDescriptor> view = new ArrayList<>(getNeighborView(neighbor));
    view.removeIf(member -> outdated.contains(member.id()));
    view.addAll(update.added());
    indexView(neighbor, -1);
    boolean isFirst = neighborViews.put(neighbor, truncateMembers(view)) == null;
    indexView(neighbor, 1);
    return isFirst;
  }

  private void indexView(Session neighbor, int change) {
    for (PeerDescriptor member : getNeighborView(neighbor)) {
      for (ChannelId channel : member.isLaptop() ? member.channels() : List.<ChannelId>of()) {
        Map<MemberId, Integer> counts =
            nearLaptops.computeIfAbsent(channel, unused -> new HashMap<>(4));
        counts.merge(
            member.id(), change, (first, second) -> first + second == 0 ? null : first + second);
        if (counts.isEmpty()) {
          nearLaptops.remove(channel);
        }
      }
    }
  }

  /** Returns the number of laptops that carry {@code channel} and are in a neighbor's view. */
  int countNearLaptops(ChannelId channel) {
    return nearLaptops.getOrDefault(channel, Map.of()).size();
  }

  List<PeerDescriptor> getNeighborView(Session neighbor) {
    return neighborViews.getOrDefault(neighbor, List.of());
  }

  /** Adds {@code contact} itself, and the members that it has proposed. */
  void setProposals(Session contact, List<PeerDescriptor> members) {
    proposals.put(contact, truncateMembers(new ArrayList<>(members)));
  }

  private static List<PeerDescriptor> truncateMembers(List<PeerDescriptor> members) {
    int weight = 0;
    for (int index = 0; index < members.size(); index++) {
      weight += ENTRY_WEIGHT + members.get(index).channels().size();
      if (weight > MAX_SESSION_WEIGHT) {
        members.subList(index, members.size()).clear();
      }
    }
    return members;
  }

  void removeSession(Session session) {
    indexView(session, -1);
    neighborViews.remove(session);
    proposals.remove(session);
  }

  /** Adds a distant entry, and evicts the oldest one if the view is full. */
  void addRoute(Route route, LinkOrigin origin) {
    MemberId member = route.member().id();
    if (member.equals(self.getId())
        || sessions.isLinked(member)
        || route.brokers().isEmpty()
        || route.brokers().size() > MAX_BROKER_COUNT) {
      return;
    }
    distantEntries.remove(member);
    if (distantEntries.size() == DISTANT_CAPACITY) {
      distantEntries.remove(distantEntries.keySet().iterator().next());
    }
    distantEntries.put(member, new DistantEntry(new Entry(route, origin), self.getTimeMillis()));
  }

  void removeDistantEntry(MemberId member) {
    distantEntries.remove(member);
  }

  /** Forgets a proposal that its contact has lost. Unlike a neighbor, a contact sends no update. */
  void removeProposal(Route route) {
    proposals.forEach(
        (contact, members) -> {
          if (route.brokers().contains(contact.getPeer())) {
            members.remove(route.member());
          }
        });
  }

  void removeExpiredEntries() {
    distantEntries
        .values()
        .removeIf(
            distant ->
                self.getTimeMillis() - distant.addMillis() > MAX_AGE_MILLIS
                    || findFirstBroker(distant) == null);
  }

  private @Nullable Session findFirstBroker(DistantEntry distant) {
    return sessions.findByPeer(distant.entry().route().brokers().get(0));
  }

  /** Returns whether this member is linked to its whole component, as far as it has been told. */
  boolean isEmpty() {
    for (Map<Session, List<PeerDescriptor>> membersByBroker : List.of(neighborViews, proposals)) {
      for (List<PeerDescriptor> members : membersByBroker.values()) {
        if (members.stream().anyMatch(member -> isCandidate(member, Scopes.MEMBERSHIP))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the entries of the unlinked members of {@code scope} whose first broker is alive. */
  List<Entry> listEntries(ChannelId scope) {
    List<Entry> entries = listDistantEntries(scope);
    addNearEntries(neighborViews, LinkOrigin.NEIGHBOR_VIEW, scope, entries);
    addNearEntries(proposals, LinkOrigin.CONTACT, scope, entries);
    for (Session contact : proposals.keySet()) {
      if (contact.isAlive() && isCandidate(contact.requireDescriptor(), scope)) {
        entries.add(
            new Entry(new Route(contact.requireDescriptor(), List.of()), LinkOrigin.CONTACT));
      }
    }
    return entries;
  }

  List<Entry> listDistantEntries(ChannelId scope) {
    List<Entry> entries = new ArrayList<>();
    for (DistantEntry distant : distantEntries.values()) {
      Session broker = findFirstBroker(distant);
      if (broker != null && broker.isAlive() && isCandidate(distant.entry().getMember(), scope)) {
        entries.add(distant.entry());
      }
    }
    return entries;
  }

  private void addNearEntries(
      Map<Session, List<PeerDescriptor>> membersByBroker,
      LinkOrigin origin,
      ChannelId scope,
      List<Entry> entries) {
    membersByBroker.forEach(
        (broker, members) -> {
          if (broker.isAlive()) {
            List<MemberId> brokers = List.of(broker.getPeer());
            for (PeerDescriptor member : members) {
              if (isCandidate(member, scope)) {
                entries.add(new Entry(new Route(member, brokers), origin));
              }
            }
          }
        });
  }

  private boolean isCandidate(PeerDescriptor member, ChannelId scope) {
    return Scopes.includesPeer(member, scope)
        && !member.id().equals(self.getId())
        && !sessions.isLinked(member.id());
  }

  /** Returns a live session to a third member that can broker {@code target}, or null. */
  @Nullable Session findBroker(MemberId target) {
    for (Map<Session, List<PeerDescriptor>> membersByBroker : List.of(neighborViews, proposals)) {
      for (Map.Entry<Session, List<PeerDescriptor>> entry : membersByBroker.entrySet()) {
        Session broker = entry.getKey();
        for (PeerDescriptor member : entry.getValue()) {
          if (member.id().equals(target) && broker.isAlive() && !broker.getPeer().equals(target)) {
            return broker;
          }
        }
      }
    }
    return null;
  }
}
