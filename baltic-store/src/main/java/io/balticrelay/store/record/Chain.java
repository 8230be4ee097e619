package io.balticrelay.store.record;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The held messages of a feed that lead to the one at {@code lastSequence}. Immutable.
 *
 * @param branches the index of each branch on the path, by its first sequence number there
 * @param floor null if the chain starts at sequence number 1. A chain that forks among pruned
 *     messages starts at or below it.
 */
public record Chain(
    MemberId author,
    long lastSequence,
    NavigableMap<Long, Integer> branches,
    @Nullable FeedFloor floor) {
  public long getFirstSequence() {
    return branches.firstKey();
  }

  public int getBranch(long sequence) {
    return branches.floorEntry(sequence).getValue();
  }
}
