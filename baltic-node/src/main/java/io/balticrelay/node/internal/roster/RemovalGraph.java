package io.balticrelay.node.internal.roster;

import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One administrator's {@link Removal}s of one member, linked by their predecessors. Immutable. */
final class RemovalGraph {
  private final List<Removal> removals;
  private final Map<Long, List<Long>> predecessorIds = new HashMap<>();

  record Key(MemberId signer, MemberId member) {}

  RemovalGraph(List<Removal> removals) {
    this.removals = new ArrayList<>(removals);
    this.removals.sort(Comparator.comparingLong(Removal::getVersion));
    removals.forEach(removal -> predecessorIds.put(removal.id(), removal.predecessorIds()));
  }

  /** Returns the graphs of {@code signers}. */
  static Map<Key, RemovalGraph> readGraphs(StatementSet source, Set<MemberId> signers) {
    Map<Key, List<Removal>> removalsByKey = new HashMap<>();
    for (Statement statement : source.getItems(0, -1)) {
      Removal removal = Removal.parseStatement(statement);
      MemberId signer = statement.getSignerId();
      if (removal != null && signer != null && signers.contains(signer)) {
        removalsByKey
            .computeIfAbsent(new Key(signer, removal.getMember()), key -> new ArrayList<>(1))
            .add(removal);
      }
    }
    Map<Key, RemovalGraph> graphs = new HashMap<>();
    removalsByKey.forEach((key, removals) -> graphs.put(key, new RemovalGraph(removals)));
    return graphs;
  }

  /** Returns the removals in the order of their versions. */
  List<Removal> getRemovals() {
    return removals;
  }

  /** Returns {@code listedIds} and, transitively, their predecessors. */
  Set<Long> findNamedIds(Collection<Long> listedIds) {
    Set<Long> namedIds = new HashSet<>(listedIds);
    Deque<Long> pendingIds = new ArrayDeque<>(namedIds);
    while (!pendingIds.isEmpty()) {
      for (long id : predecessorIds.getOrDefault(pendingIds.remove(), List.of())) {
        if (namedIds.add(id)) {
          pendingIds.add(id);
        }
      }
    }
    return namedIds;
  }

  /** Returns those of {@code listedIds} and of the removals that are no removal's predecessor. */
  Set<Long> findHeadIds(Collection<Long> listedIds) {
    Set<Long> headIds = new LinkedHashSet<>(listedIds);
    removals.forEach(removal -> headIds.add(removal.id()));
    removals.forEach(removal -> removal.predecessorIds().forEach(headIds::remove));
    return headIds;
  }
}
