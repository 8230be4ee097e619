package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.signaling.Route;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The searches for the holders of attachments or of a retention policy. A reader visits the
 * archives of a scope without carrying it, a few for each search, and starts again when the
 * directory names no further one.
 */
final class HolderVisits {
  private static final int MAX_SCOPE_COUNT = 256;

  /** The least recently searched first. */
  private final Map<ChannelId, Visits> visitsByScope = new LinkedHashMap<>(16, 0.75f, true);

  private static final class Visits {
    final Set<Long> archiveIds = new LinkedHashSet<>();
    final Set<MemberId> namedMembers = new HashSet<>();
    @Nullable Consumer<Set<MemberId>> listener;
    int unansweredCount;
  }

  /** Implements {@code Overlay.restartHolderVisits}. */
  void restartVisits(ChannelId scope, Consumer<Set<MemberId>> listener) {
    Visits visits = new Visits();
    visits.listener = listener;
    visitsByScope.put(scope, visits);
    BoundedCollections.evictEldest(visitsByScope, MAX_SCOPE_COUNT);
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
          if (visits.listener != null) {
            visits.namedMembers.add(entry.route().member().id());
          }
          routes.add(Paths.joinRoute(reply.path(), entry.route()));
        }
      }
      if (routes.isEmpty()) {
        visits.archiveIds.clear();
        Consumer<Set<MemberId>> listener = visits.listener;
        if (listener != null && reply.isConclusive()) {
          visits.listener = null;
          listener.accept(visits.namedMembers);
        }
      }
    }
    return routes;
  }
}
