package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.Placement;
import io.balticrelay.store.record.RecordHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans the records that give offsets to the messages of one feed's hidden branches. They go to a
 * {@link Branch.Kind#COPY} branch, whose end is therefore the durable progress.
 */
public final class HiddenBranchCopier {
  private final Feed feed;
  private final RecordReader records;
  private final FeedMatcher matcher;

  /** The message of {@code source} that {@code target}, or else a new branch, gets next. */
  private record PendingCopy(Branch source, @Nullable Branch target, long sequence) {}

  public HiddenBranchCopier(Feed feed, RecordReader records) {
    this.feed = feed;
    this.records = records;
    this.matcher = new FeedMatcher(feed, records);
  }

  public boolean hasPendingCopy(long sinceMillis) throws IOException {
    return !listPendingCopies(sinceMillis).isEmpty();
  }

  /** Returns null if no copy is pending, or if the next is damaged or merges an awaited branch. */
  public FeedMatcher.@Nullable AppendPlan planCopy(
      ChannelId channel,
      long sinceMillis,
      Tombstones tombstones,
      BiPredicate<MemberId, Dependency> isBranchAwaited)
      throws IOException {
    PendingCopy copy = findPendingCopy(sinceMillis);
    VerifiedRange range = copy == null ? null : readRange(copy);
    if (copy == null || range == null) {
      return null;
    }
    for (Dependency dependency :
        matcher.findUnheldDependencies(channel, range.range().posts().get(0))) {
      if (isBranchAwaited.test(feed.getAuthor(), dependency)) {
        return null;
      }
    }
    Branch target = copy.target();
    Branch next = target == null ? copy.source() : target;
    RecordHeader header =
        RecordHeader.fromRange(
            range,
            copy.sequence() > next.getFirstSequence() || next.getFloorSequence() > 0
                ? next.getIndex()
                : next.getParent());
    int branchIndex = target == null ? feed.getBranches().size() : target.getIndex();
    Arrival arrival =
        feed.hasDeliveredBranchAbove(copy.source().getLastSequence())
            ? Arrival.REQUESTED
            : Arrival.IN_ORDER;
    for (int index = 0; index < header.getCount(); index++) {
      boolean isRepeated =
          matcher.isRepeated(header, index, range)
              || PostCopies.hasTombstone(
                  tombstones, feed.getAuthor(), range.range().posts().get(index));
      header.placements()[index] =
          Placement.encodePlacement(branchIndex, false, isRepeated, Branch.Kind.COPY, arrival);
    }
    return new FeedMatcher.AppendPlan(AppendResult.APPENDED, range, header);
  }

  /**
   * Returns the pending copy with the lowest clock, and then sequence number, or null. A post that
   * merges a longer branch has a lower sequence number than its dependency, but a higher clock.
   */
  private @Nullable PendingCopy findPendingCopy(long sinceMillis) throws IOException {
    PendingCopy first = null;
    for (PendingCopy copy : listPendingCopies(sinceMillis)) {
      if (first == null || hasLowerClock(copy, first)) {
        first = copy;
      }
    }
    return first;
  }

  /** Returns false if either message is damaged or has no header. */
  private boolean hasLowerClock(PendingCopy copy, PendingCopy other) throws IOException {
    long clock = readClock(copy);
    return clock > 0 && clock < readClock(other);
  }

  private long readClock(PendingCopy copy) throws IOException {
    VerifiedRange range = readRange(copy);
    MessageHeader header = range == null ? null : range.range().posts().get(0).header();
    return header == null ? 0 : header.clock();
  }

  /** Returns the pending copy of each hidden branch, ordered by sequence number. */
  private List<PendingCopy> listPendingCopies(long sinceMillis) throws IOException {
    List<PendingCopy> copies = new ArrayList<>();
    for (Branch source : feed.getBranches()) {
      if (source.getKind() != Branch.Kind.HIDDEN || computeTimestampBound(source) < sinceMillis) {
        continue;
      }
      Branch target = findTarget(source);
      long sequence =
          target == null
              ? source.getFirstHeldSequence()
              : target.findLostOrNextSequence(source.getFirstHeldSequence());
      if (source.isAvailable(sequence)) {
        copies.add(new PendingCopy(source, target, sequence));
      }
    }
    copies.sort(Comparator.comparingLong(PendingCopy::sequence));
    return copies;
  }

  /**
   * Returns an upper bound on the timestamps in the hidden branch {@code source}. Its maximum may
   * be inherited from the parent's messages after the fork. The floors then give a tighter bound,
   * because a message is hidden only if a floor covers its sequence number and timestamp.
   */
  private long computeTimestampBound(Branch source) {
    long maxTimestamp = source.getMaxTimestamp();
    if (source.getParent() == Placement.NO_BRANCH
        || feed.getBranches().get(source.getParent()).getMaxTimestamp() < maxTimestamp) {
      return maxTimestamp;
    }
    return feed.getBranches().stream()
        .filter(branch -> branch.getFloorSequence() >= source.getFirstHeldSequence())
        .mapToLong(branch -> Math.min(maxTimestamp, branch.getFloorTimestamp()))
        .max()
        .orElse(maxTimestamp);
  }

  /** Returns the copy that ends at a held message of {@code source}, or null. */
  private @Nullable Branch findTarget(Branch source) throws IOException {
    for (Branch branch : feed.getBranches()) {
      if (branch.getKind() == Branch.Kind.COPY
          && source.hasSequence(branch.getLastSequence())
          && matcher.hasShortHash(
              source, branch.getLastSequence(), branch.getLastHash().getShortHash())) {
        return branch;
      }
    }
    return null;
  }

  /**
   * Reads up to the end of the record or of the extent. In the second case the signature is that of
   * a later message; no peer is served from a copy.
   */
  private @Nullable VerifiedRange readRange(PendingCopy copy) throws IOException {
    long sequence = copy.sequence();
    Extent extent =
        records.getView().getExtent(feed.getAuthor().value(), copy.source().getIndex(), sequence);
    RecordReader.Message first = records.readMessage(extent, sequence);
    if (first == null) {
      return null;
    }
    MessageRange stored = first.body().range();
    int endIndex =
        first.index()
            + (int) (Math.min(stored.getLastSequence(), extent.getLastSequence()) - sequence + 1);
    List<Hash> hashes = new ArrayList<>();
    for (int index = first.index(); index < endIndex; index++) {
      hashes.add(first.body().getHash(index));
    }
    return new VerifiedRange(
        new MessageRange(
            feed.getAuthor(),
            sequence,
            first.body().getHash(first.index() - 1),
            sequence == 1 ? feed.getCredential() : null,
            stored.posts().subList(first.index(), endIndex),
            stored.signature()),
        hashes);
  }
}
