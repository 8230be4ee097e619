package io.balticrelay.protocol.membership;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.link.LocalMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the shards of one directory, and routes searches to them.
 *
 * <p>The root owns shard 0. When that grows, the root doubles the shard count, and names a
 * neighboring laptop for each further shard in its certificate. Laptops add their distance to each
 * such <i>delegate</i> to their beacons, so a search does not pass the root. Until the distances
 * have spread, the route to the root serves.
 */
final class ShardMap {
  /** Half of a directory's capacity, which leaves time for the split. */
  static final int SPLIT_ENTRY_COUNT = ChannelDirectory.MAX_ENTRY_COUNT / 2;

  private static final int MERGE_ENTRY_COUNT = SPLIT_ENTRY_COUNT / 4;
  private static final int MERGE_DELAY_MILLIS = 120_000;
  private static final int RETAIN_MILLIS = 10_000;

  private final ChannelId scope;
  private final LocalMember self;
  private final ActiveView activeView;
  private final RootElection election;

  /** It outlasts a root, so that the successor need not find it by repeated splits. */
  private int targetCount = 1;

  /** The last time at which {@link #targetCount} was needed. */
  private long targetMillis;

  ShardMap(ChannelId scope, LocalMember self, ActiveView activeView, RootElection election) {
    this.scope = scope;
    this.self = self;
    this.activeView = activeView;
    this.election = election;
  }

  int getShardCount() {
    return election.getDelegates(scope).size() + 1;
  }

  @Nullable Shard findOwnShard() {
    int index = election.getDelegates(scope).indexOf(self.getIncarnation()) + 1;
    return election.isRoot(scope) || index > 0 ? new Shard(index, getShardCount()) : null;
  }

  /** Takes the size of this member's {@link ChannelDirectory}. */
  void onTick(int entryCount) {
    long nowMillis = self.getTimeMillis();
    boolean isRoot = election.isRoot(scope);
    int shardCount = getShardCount();
    if (isRoot ? entryCount >= MERGE_ENTRY_COUNT : shardCount >= targetCount) {
      boolean isSplitDue = isRoot && entryCount > SPLIT_ENTRY_COUNT;
      targetCount =
          Math.max(targetCount, Math.min(Shard.MAX_COUNT, shardCount << (isSplitDue ? 1 : 0)));
      targetMillis = nowMillis;
    } else if (nowMillis - targetMillis > MERGE_DELAY_MILLIS) {
      targetCount = Math.max(1, targetCount / 2);
      targetMillis = nowMillis;
    }
    if (isRoot && Math.max(targetCount, shardCount) > 1) {
      election.setDelegates(scope, selectDelegates());
    }
    List<Long> delegates = election.getDelegates(scope);
    if (isRoot ? !delegates.isEmpty() : delegates.contains(self.getIncarnation())) {
      for (ActiveLink link : activeView.getLinks()) {
        if (isRoot
            ? delegates.contains(getIncarnation(link))
            : link.getPeer().equals(election.getRoot(scope))) {
          link.retainUntil(nowMillis + RETAIN_MILLIS);
        }
      }
    }
    byte[] distances = new byte[self.getDescriptor().isLaptop() ? delegates.size() : 0];
    for (int index = 1; index <= distances.length; index++) {
      distances[index - 1] =
          (byte) election.extendDistance(scope, getDistance(index, findNextHop(index, List.of())));
    }
    election.setDelegateDistances(scope, ByteString.copyFrom(distances));
  }

  /** Keeps each live delegate at its index, since all channels of a new one register again. */
  private List<Long> selectDelegates() {
    List<ActiveLink> laptops =
        activeView.selectLinks(
            link ->
                link.getDescriptor().isLaptop()
                    && !link.isSuspected()
                    && link.session.getHello() != null);
    Collections.shuffle(laptops, self.getRandom());
    laptops.sort(
        Comparator.comparing(ActiveLink::isCongested)
            .thenComparing(link -> link.getDescriptor().isSymmetric())
            .thenComparing(link -> link.getDescriptor().isPublic()));
    List<Long> candidates = new ArrayList<>();
    laptops.forEach(link -> candidates.add(getIncarnation(link)));
    int delegateCount = Integer.highestOneBit(Math.min(targetCount, candidates.size() + 1)) - 1;
    List<Long> previous = election.getDelegates(scope);
    previous = previous.subList(0, Math.min(delegateCount, previous.size()));
    List<Long> spares = new ArrayList<>(candidates);
    previous.forEach(spares::remove);
    List<Long> delegates = new ArrayList<>();
    for (int index = 0; index < delegateCount; index++) {
      boolean isKept = index < previous.size() && candidates.remove(previous.get(index));
      delegates.add(isKept ? previous.get(index) : spares.remove(0));
    }
    return delegates;
  }

  private static long getIncarnation(ActiveLink link) {
    Hello hello = link.session.getHello();
    return hello == null ? 0 : hello.incarnation();
  }

  /** Returns the live neighbor outside {@code path} that is closest to a shard's owner, or null. */
  @Nullable ActiveLink findNextHop(int shardIndex, List<MemberId> path) {
    ActiveLink best = null;
    int bestDistance = Integer.MAX_VALUE;
    for (ActiveLink link : activeView.getLinks()) {
      int distance = getDistance(shardIndex, link);
      if (distance < bestDistance && !link.isSuspected() && !path.contains(link.getPeer())) {
        best = link;
        bestDistance = distance;
      }
    }
    return best;
  }

  /** Returns {@link Integer#MAX_VALUE} unless the peer of {@code link} has this member's root. */
  private int getDistance(int shardIndex, @Nullable ActiveLink link) {
    int rootDistance = election.getPeerDistance(scope, link);
    ActiveLink.PeerRoot peerRoot = link == null ? null : link.peerRoots.get(scope);
    if (shardIndex == 0 || link == null || peerRoot == null || rootDistance == Integer.MAX_VALUE) {
      return rootDistance;
    }
    long delegate = election.getDelegates(scope).get(shardIndex - 1);
    if (delegate == getIncarnation(link)) {
      return 0;
    }
    ByteString distances = peerRoot.beacon().delegateDistances();
    // One hop more than the root's distance is an upper bound, so no stale route counts to
    // infinity.
    return shardIndex <= distances.size() && election.hasSameDelegates(scope, link)
        ? Math.min(rootDistance + 1, Math.max(1, distances.byteAt(shardIndex - 1)))
        : rootDistance + 1;
  }
}
