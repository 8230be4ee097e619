package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.RecordHeader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides the {@link Arrival} of the new messages of one record. Only a floor lets a log hold a
 * message without its ancestors. No hash links an older message to a floor before the whole chain
 * is held, so one that the floor covers by sequence number and times counts as its ancestor.
 */
final class ArrivalClassifier {
  /** Bounds the reads of one search for a merge. A longer branch is presumed to have one. */
  private static final int MAX_SEARCHED_EXTENT_COUNT = 4_096;

  private final ChannelId channel;
  private final Feed feed;
  private final RecordReader records;
  private final Map<Branch, Boolean> hasMergeByFloor = new HashMap<>();

  ArrivalClassifier(ChannelId channel, Feed feed, RecordReader records) {
    this.channel = channel;
    this.feed = feed;
    this.records = records;
  }

  /**
   * Classifies the message at {@code index} of {@code header}.
   *
   * @param isHistoryKnown whether tombstones show that the log has not pruned the message
   */
  Arrival classifyMessage(RecordHeader header, int index, Hash hash, boolean isHistoryKnown)
      throws IOException {
    long sequence = header.firstSequence() + index;
    Branch lowest = null;
    Branch lowestWithSuccessor = null;
    for (Branch branch : feed.getBranches()) {
      if (branch.getKind() == Branch.Kind.COPY
          || (branch.isPruned() && isHistoryKnown)
          || sequence > branch.getFloorSequence()
          || !feed.getFloor(branch)
              .coversTimes(header.clocks()[index], header.timestamps()[index])) {
        continue;
      }
      boolean mayBeAncestor =
          branch.hasFloor()
              && (sequence < branch.getFloorSequence() || hash.equals(branch.getFloorHash()));
      lowest = selectLower(lowest, branch);
      if ((mayBeAncestor && hasMessageAbove(branch)) || hasMergeAfter(branch, sequence)) {
        lowestWithSuccessor = selectLower(lowestWithSuccessor, branch);
      }
    }
    if (lowestWithSuccessor != null) {
      return lowestWithSuccessor.isFloorFromRetention() ? Arrival.BACKFILL : Arrival.REQUESTED;
    }
    return lowest != null && lowest.isFloorFromRetention() ? Arrival.RECOVERED : Arrival.IN_ORDER;
  }

  private static Branch selectLower(@Nullable Branch first, Branch second) {
    return first != null && first.getFloorSequence() <= second.getFloorSequence() ? first : second;
  }

  private boolean hasMessageAbove(Branch floor) {
    return floor.isPruned() || feed.hasDeliveredBranchAbove(floor.getFloorSequence());
  }

  /** Returns whether a delivered post has merged a missing branch that reaches {@code sequence}. */
  private boolean hasMergeAfter(Branch floor, long sequence) throws IOException {
    Boolean hasMerge = hasMergeByFloor.get(floor);
    if (hasMerge == null) {
      hasMerge = false;
      for (Branch branch : feed.getBranches()) {
        hasMerge = hasMerge || (mayFollowFloor(branch, floor) && hasMerge(branch, sequence));
      }
      hasMergeByFloor.put(floor, hasMerge);
    }
    return hasMerge;
  }

  /** Excludes the history that is being appended below an open floor, whose merges have waited. */
  private static boolean mayFollowFloor(Branch branch, Branch floor) {
    return branch.getKind() != Branch.Kind.HIDDEN
        && (!floor.hasOpenFloor()
            || branch.getLastSequence() > floor.getFloorSequence()
            || branch.getMaxTimestamp() > floor.getFloorTimestamp());
  }

  /** A post that merges a branch starts a range, and so an extent. */
  private boolean hasMerge(Branch branch, long minSequence) throws IOException {
    long sequence = branch.getFirstHeldSequence();
    for (int count = 0; sequence <= branch.getLastSequence(); count++) {
      Extent extent =
          records.getView().getExtent(feed.getAuthor().value(), branch.getIndex(), sequence);
      RecordReader.Message message = records.readMessage(extent, sequence);
      if (message == null || count == MAX_SEARCHED_EXTENT_COUNT) {
        return true;
      }
      for (Dependency dependency :
          new FeedMatcher(feed, records).findUnheldDependencies(channel, message.getPost())) {
        if (dependency.sequence() >= minSequence) {
          return true;
        }
      }
      sequence = extent.getLastSequence() + 1;
    }
    return false;
  }
}
