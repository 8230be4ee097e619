package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Distance vectors to the copies of the attachments that are being read, among the laptops of their
 * channel. The first query floods those laptops once, and its answers serve all readers for a
 * while. Routes are only hints: the registered holders remain the fallback.
 */
final class HolderRoutes {
  /** The distance that stands for infinity. */
  static final int NO_ROUTE = 7;

  private static final int LIFETIME_MILLIS = 60_000;
  private static final int MAX_SEARCH_COUNT = 2_048;

  private final NodeContext context;
  private final Predicate<AttachmentId> isSource;

  /** The oldest first. */
  private final Map<AttachmentId, Search> searches = new LinkedHashMap<>();

  private static final class Search {
    final long expiryMillis;

    /** The last advertisement of each link that has been asked. */
    final Map<Link, Integer> distances = new LinkedHashMap<>();

    /** The last advertisement to each link that has asked. */
    final Map<Link, Integer> subscribers = new LinkedHashMap<>();

    Search(long expiryMillis) {
      this.expiryMillis = expiryMillis;
    }
  }

  /** Advertises the distance 0 for each attachment for which {@code isSource} holds. */
  HolderRoutes(NodeContext context, Predicate<AttachmentId> isSource) {
    this.context = context;
    this.isSource = isSource;
  }

  /** Returns whether this device forwards queries, and fetches for others. */
  boolean isRouter(AttachmentId id) {
    return context.isLaptop()
        && !context.isMetered()
        && !context.isRetiring()
        && context.getOverlay().getDescriptor().carriesChannel(id.channel());
  }

  private Search openSearch(AttachmentId id) {
    Iterator<Search> oldest = searches.values().iterator();
    while (oldest.hasNext()
        && (oldest.next().expiryMillis <= context.getTimeMillis()
            || searches.size() > MAX_SEARCH_COUNT)) {
      oldest.remove();
    }
    return searches.computeIfAbsent(
        id, unused -> new Search(context.getTimeMillis() + LIFETIME_MILLIS));
  }

  /** Asks each of the channel's laptops among the neighbors once. Returns whether there is any. */
  boolean askNeighbors(AttachmentId id) {
    Search search = openSearch(id);
    search.distances.keySet().removeIf(link -> !Links.isOpen(context, link));
    for (Link link : context.getLinks()) {
      if (link.isLaptop()
          && link.getNeighbor().getDescriptor().carriesChannel(id.channel())
          && !link.isLiveLaneFull()
          && search.distances.putIfAbsent(link, NO_ROUTE) == null) {
        link.sendFrame(new HolderRoute(id, HolderRoute.Kind.QUERY, NO_ROUTE));
      }
    }
    return !search.distances.isEmpty();
  }

  void onQuery(Link link, AttachmentId id) {
    if (isRouter(id)) {
      openSearch(id).subscribers.put(link, NO_ROUTE);
      if (getDistance(id) == NO_ROUTE) {
        askNeighbors(id);
      }
      advertiseDistance(id);
    }
  }

  void onAdvertisement(Link link, HolderRoute route) {
    Search search = searches.get(route.id());
    if (search != null && search.distances.replace(link, route.distance()) != null) {
      advertiseDistance(route.id());
    }
  }

  /** Tells the subscribers of a change. One that is as near to a copy needs no route. */
  void advertiseDistance(AttachmentId id) {
    Search search = searches.get(id);
    if (search == null || search.subscribers.isEmpty()) {
      return;
    }
    int distance = getDistance(id);
    search.subscribers.replaceAll(
        (link, previous) -> {
          if (distance == previous
              || (distance < previous && distance >= search.distances.getOrDefault(link, NO_ROUTE))
              || link.isLiveLaneFull()) {
            return previous;
          }
          link.sendFrame(new HolderRoute(id, HolderRoute.Kind.ADVERTISEMENT, distance));
          return distance;
        });
  }

  private int getDistance(AttachmentId id) {
    if (isSource.test(id)) {
      return 0;
    }
    Link nextHop = findNextHop(id, NO_ROUTE, Set.of());
    return nextHop == null ? NO_ROUTE : getDistance(id, nextHop) + 1;
  }

  /** Returns the last advertisement of {@code link}. */
  int getDistance(AttachmentId id, Link link) {
    Search search = searches.get(id);
    return search == null ? NO_ROUTE : search.distances.getOrDefault(link, NO_ROUTE);
  }

  /**
   * Returns the neighbor outside {@code avoidedLinks} with the least distance below {@code limit},
   * or null.
   */
  @Nullable Link findNextHop(AttachmentId id, int limit, Set<Link> avoidedLinks) {
    Search search = searches.get(id);
    return search == null
        ? null
        : search.distances.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue() < limit
                        && Links.isAlive(context, entry.getKey())
                        && !avoidedLinks.contains(entry.getKey()))
            .min(
                Map.Entry.<Link, Integer>comparingByValue()
                    .thenComparing(entry -> entry.getKey().getNeighbor().isRelayed())
                    .thenComparing(entry -> entry.getKey().isUplinkReserved())
                    .thenComparingInt(entry -> entry.getKey().getNeighbor().getRoundTripMillis()))
            .map(Map.Entry::getKey)
            .orElse(null);
  }
}
