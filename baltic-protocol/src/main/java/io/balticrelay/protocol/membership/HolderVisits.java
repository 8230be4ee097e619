package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.signaling.Route;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The searches for the holders of attachments. A reader visits the archives of a scope without
 * carrying it, a few for each search, and starts again when the directory names no further one.
 */
final class HolderVisits {
  private static final int MAX_SCOPE_COUNT = 256;

  /** The least recently searched first. */
  private final Map<ChannelId, Visits> visitsByScope = new LinkedHashMap<>(16, 0.75f, true);

  private static final class Visits {
    final Set<Long> archiveIds = new LinkedHashSet<>();
    int unansweredCount;
  }

  /** Precedes each search of {@code scope}. Returns the number of unanswered ones before it. */
  int countAttempt(ChannelId scope) {
    Visits visits = visitsByScope.computeIfAbsent(scope, unused -> new Visits());
    BoundedCollections.evictEldest(visitsByScope, MAX_SCOPE_COUNT);
    return visits.unansweredCount++;
  }

  Search.Query createQuery(ChannelId scope, MemberId self) {
    Set<Long> archiveIds = Objects.requireNonNull(visitsByScope.get(scope)).archiveIds;
    if (archiveIds.size() > Search.Query.MAX_VISITED_COUNT) {
      archiveIds.clear();
    }
    return new Search.Query(scope, self, new ArrayList<>(archiveIds));
  }

  /** Returns the routes to the holders that {@code reply} names for an open search. */
  List<Route> takeRoutes(SearchReply reply) {
    List<Route> routes = new ArrayList<>();
    Visits visits =
        reply.channels().size() == 1 ? visitsByScope.get(reply.channels().get(0)) : null;
    if (visits != null) {
      visits.unansweredCount = 0;
      for (SearchReply.Entry entry : reply.entries()) {
        if (entry.isArchive()) {
          visits.archiveIds.add(entry.archiveId());
          routes.add(Paths.joinRoute(reply.path(), entry.route()));
        }
      }
      if (routes.isEmpty()) {
        visits.archiveIds.clear();
      }
    }
    return routes;
  }
}
