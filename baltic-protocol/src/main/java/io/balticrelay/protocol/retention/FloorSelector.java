package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the votes of a poll into a floor of the log. It takes the second highest, so no single peer
 * can raise it. The lowest would not do: each new device would inherit the oldest copy and hold it
 * for another period. A floor that only one peer reports is provisional, and so is one that the
 * current policy would not have caused.
 */
final class FloorSelector {
  /** The time in which a holder can link again, before peers that have pruned outvote it. */
  private static final int HOLDER_TIMEOUT_MILLIS = 15_000;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final FloorNegotiator.Host host;
  private final RetentionProof proof;
  private final FeedBounds bounds;
  private final FloorGaps gaps;
  private final ReturnBarrier barrier;
  private final Consumer<List<ChannelPeer>> staleListener;

  /** For each floor whose history is being fetched, when a holder last offered that. */
  private final Map<FeedPosition, Long> offerMillisByFloor = new HashMap<>();

  private long putCount;

  /** Takes the {@code staleListener} of the peers whose comparisons must be repeated. */
  FloorSelector(
      Channel channel,
      RetentionProof proof,
      FeedBounds bounds,
      FloorGaps gaps,
      ReturnBarrier barrier,
      FloorNegotiator.Host host,
      Consumer<List<ChannelPeer>> staleListener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    this.host = host;
    this.proof = proof;
    this.bounds = bounds;
    this.gaps = gaps;
    this.barrier = barrier;
    this.staleListener = staleListener;
  }

  /**
   * Adds the floor of {@code since} that {@code votes} decide above the end of a known feed.
   *
   * @throws StoreException if a write fails
   */
  void excludeBacklog(FeedPosition head, FloorQuery query, List<FloorPoll.Vote> votes) {
    votes.removeIf(vote -> !isValidVote(vote, query));
    if (votes.isEmpty() || !bounds.mayExcludeBacklog(head)) {
      return;
    }
    FloorPoll.Vote chosen = selectVote(votes);
    FeedFloor floor = chosen.floor();
    if (floor != null
        && !floor.isPruned()
        && floor.sequence() > channel.getFeedEnd(head.author())
        && context.getAuthenticator().isTrusted(floor.credential())) {
      putFloor(
          floor,
          floor.sequence() >= head.sequence(),
          query.sinceMillis,
          findSoleWitness(chosen, votes, head.author()));
    }
  }

  /** Returns the number of floors that polls have added or given another reason. */
  long getPutCount() {
    return putCount;
  }

  /** Returns whether a floor has just been without a holder for {@link #HOLDER_TIMEOUT_MILLIS}. */
  boolean expireHolders() {
    long nowMillis = context.getTimeMillis();
    offerMillisByFloor.keySet().removeIf(log::contains);
    offerMillisByFloor.replaceAll((floor, millis) -> host.isOffered(floor) ? nowMillis : millis);
    return offerMillisByFloor
        .values()
        .removeIf(millis -> nowMillis - millis >= HOLDER_TIMEOUT_MILLIS);
  }

  /** Adds a floor that only this device attests, so that any holder's vote can lower it. */
  void addExpiredFloor(FeedFloor floor) {
    putFloor(floor, true, 0, context.getSelf());
  }

  /** Adds the floor to which {@code votes} have pruned the own feed, if it is beyond its end. */
  void raiseOwnFloor(List<FloorPoll.Vote> votes) {
    FloorPoll.Vote chosen = votes.isEmpty() ? null : selectVote(votes);
    FeedFloor floor = chosen == null ? null : chosen.floor();
    if (chosen != null
        && floor != null
        && floor.isPruned()
        && floor.sequence() > channel.getFeedEnd(context.getSelf())
        && context.getAuthenticator().isTrusted(floor.credential())) {
      putFloor(floor, true, 0, findSoleWitness(chosen, votes, context.getSelf()));
    }
  }

  /**
   * Adds a pruned floor at the dependency of {@code blocked}, if {@code votes} decide a floor whose
   * message the log holds or has a floor above. Peers answer with their highest floor only, so the
   * hash is a placeholder.
   *
   * @throws StoreException if a write fails
   */
  void addBranchFloor(FloorQuery.BlockedRange blocked, List<FloorPoll.Vote> votes) {
    votes.removeIf(vote -> !vote.isPruned());
    if (votes.stream().noneMatch(vote -> vote.peer() == blocked.sender())) {
      return;
    }
    FeedFloor voted = Objects.requireNonNull(selectVote(votes).floor());
    Dependency dependency = blocked.dependency();
    if (voted.sequence() >= dependency.sequence()
        && (log.contains(voted.getPosition())
            || (log.isBelowFloor(voted.getPosition())
                && dependency.timestampMillis() <= voted.timestampMillis()))
        && context.getAuthenticator().isTrusted(voted.credential())) {
      putFloor(
          new FeedFloor(
              voted.credential(),
              dependency.sequence(),
              new Hash(dependency.tag(), dependency.sequence(), 0, 0),
              Math.max(voted.clock(), dependency.timestampMillis()),
              Math.max(voted.timestampMillis(), dependency.timestampMillis()),
              FeedFloor.Reason.PRUNED),
          false,
          0,
          null);
    }
  }

  /**
   * Returns the second highest of {@code votes}, or the only one. A holder's lower vote takes
   * precedence over floors that an earlier policy has caused. A cache's budget causes such floors
   * too.
   */
  private FloorPoll.Vote selectVote(List<FloorPoll.Vote> votes) {
    FloorPoll.Vote chosen = votes.get(Math.min(1, votes.size() - 1));
    for (FloorPoll.Vote vote : votes) {
      FeedFloor floor = chosen.floor();
      if (floor != null
          && floor.isPruned()
          && vote.isHeld()
          && vote.getSequence() < floor.sequence()
          && (!channel.isCache() || proof.isPeriodExtended())
          && proof.isRetained(floor.clock())) {
        chosen = vote;
      }
    }
    return chosen;
  }

  /**
   * Returns whether one peer's vote would add a pruned floor below {@code position} that the next
   * holder refutes, because no clock shows its age. That history would then be backfill.
   */
  boolean needsSecondVote(FeedPosition position, List<FloorPoll.Vote> votes) {
    FeedFloor floor = votes.get(0).floor();
    return votes.size() == 1
        && !channel.isCache()
        && floor != null
        && floor.isPruned()
        && floor.sequence() < position.sequence()
        && findSoleWitness(votes.get(0), votes, position.author()) != null
        && !isAttachable(floor)
        && !(floor.clock() > 0 && proof.hasEnded(floor.clock()));
  }

  /** Returns the peer of {@code chosen}, or null if that is the author or another one agrees. */
  private static @Nullable MemberId findSoleWitness(
      FloorPoll.Vote chosen, List<FloorPoll.Vote> votes, MemberId author) {
    long witnessCount =
        votes.stream()
            .filter(vote -> vote.getSequence() >= chosen.getSequence())
            .filter(vote -> vote.isPruned() || !chosen.isPruned())
            .count();
    return witnessCount > 1 || chosen.peer().getId().equals(author) ? null : chosen.peer().getId();
  }

  private void putFloor(
      FeedFloor floor, boolean isFeedEnd, long sinceMillis, @Nullable MemberId soleWitness) {
    gaps.addFloor(
        floor,
        isFeedEnd,
        (isGap, isGapDeferred) ->
            bounds.putFloor(
                floor, isGap, isGapDeferred, floor.isPruned() ? 0 : sinceMillis, soleWitness));
    putCount++;
    host.onFloorAdded(floor.credential().getMemberId());
  }

  /**
   * Returns whether {@code vote} agrees with its peer's refusals, and with the policy or `since`.
   */
  boolean isValidVote(FloorPoll.Vote vote, FloorQuery query) {
    if (query.refusers.contains(vote.peer()) && isAttachable(vote.floor())) {
      return false;
    }
    FeedFloor floor = vote.floor();
    return floor == null || bounds.isFloorAllowed(floor, query);
  }

  private boolean isAttachable(@Nullable FeedFloor floor) {
    return floor == null
        || log.contains(floor.getPosition())
        || channel.isFloor(floor.getPosition());
  }

  /**
   * Adds the floor that {@code votes} decide, and offers {@code position} to the catch-up.
   *
   * @throws StoreException if a write fails
   */
  void applyVotes(FeedPosition position, FloorQuery query, List<FloorPoll.Vote> votes) {
    if (!votes.stream().allMatch(vote -> host.isPenalized(vote.peer()))) {
      votes.removeIf(vote -> host.isPenalized(vote.peer()));
    }
    FeedFloor openFloor = bounds.findFloor(position);
    if (log.contains(position) || query.isOpenFloor != (openFloor != null)) {
      return; // Another poll or an append has decided meanwhile.
    }
    FloorPoll.Vote chosen = selectVote(votes);
    MemberId soleWitness = findSoleWitness(chosen, votes, position.author());
    if (openFloor != null && confirmFloor(openFloor, query, chosen, soleWitness)) {
      return;
    }
    FeedFloor floor = chosen.floor();
    boolean isResumable = query.isOpenFloor && query.refusers.isEmpty();
    if (floor != null
        && !(isResumable && floor.sequence() < bounds.findEndBelow(position))
        && (query.refusers.contains(chosen.peer()) || !isBelowAttachment(floor, position))
        && isFloorNeeded(position, floor, query, votes)) {
      if (!context.getAuthenticator().isTrusted(floor.credential())) {
        context.rejectPeer(
            chosen.peer().getLink(), "forged credential of author " + position.author());
        staleListener.accept(query.announcers);
        return;
      }
      putFloor(floor, floor.sequence() >= position.sequence(), query.sinceMillis, soleWitness);
      if (query.isDependency) {
        // The floor has voided any offers of a shorter branch.
        staleListener.accept(query.announcers);
      }
    }
    if (chosen.getSequence() >= position.sequence()) {
      return;
    }
    if (log.isBelowFloor(position)
        || position.sequence() <= channel.getFeedLength(position.author())) {
      bounds.setStart(position, chosen.getSequence() + 1, isResumable);
    }
    if (query.isOpenFloor) {
      offerMillisByFloor.putIfAbsent(position, context.getTimeMillis());
    }
    Set<ChannelPeer> sources =
        new LinkedHashSet<>(query.isOpenFloor ? List.of() : query.announcers);
    sources.removeAll(query.refusers);
    for (FloorPoll.Vote vote : votes) {
      if (vote.isHeld() && vote.getSequence() <= chosen.getSequence()) {
        sources.add(vote.peer());
      } else if (query.sinceMillis == 0) {
        sources.remove(vote.peer());
      }
    }
    sources.forEach(peer -> barrier.addOffer(peer, position));
  }

  /**
   * Returns whether the chain to {@code position} seems to pass a higher floor than {@code floor}.
   */
  private boolean isBelowAttachment(FeedFloor floor, FeedPosition position) {
    FeedFloor highest = channel.findHighestFloor(position.author());
    return highest != null
        && position.sequence() > channel.getFeedEnd(position.author())
        && floor.sequence() < highest.sequence()
        && highest.coversTimes(floor.clock(), floor.timestampMillis());
  }

  /** Records what {@code vote} shows of {@code floor}. Returns false if it is to be lowered. */
  private boolean confirmFloor(
      FeedFloor floor, FloorQuery query, FloorPoll.Vote vote, @Nullable MemberId soleWitness) {
    FeedPosition position = floor.getPosition();
    boolean isCovered = vote.getSequence() >= floor.sequence();
    boolean mayBeRequired = bounds.mayBeRequired(floor);
    MemberId witness =
        vote.peer().getId().equals(bounds.getSoleWitness(floor)) ? soleWitness : null;
    FeedFloor pruned = floor.withReason(FeedFloor.Reason.PRUNED);
    FeedFloor excluded = floor.withReason(FeedFloor.Reason.EXCLUDED);
    if (bounds.isPruned(floor)) {
      if ((isCovered && vote.isPruned()) || isShownEnded(floor, vote)) {
        bounds.putFloor(pruned, false, false, 0, witness);
      } else if (vote.isHeld()) {
        putFloor(excluded, true, isCovered ? query.sinceMillis : 0, null);
        return isCovered;
      }
    } else if (isCovered && vote.isPruned() && (mayBeRequired || soleWitness == null)) {
      if (!offerMillisByFloor.containsKey(position)) {
        bounds.removeStart(position);
        putFloor(pruned, true, 0, soleWitness);
      }
    } else if (isCovered
        || (!mayBeRequired
            && bounds.isExcludedBySince(position.author(), vote.timestampMillis()))) {
      // A holder that received old messages late votes lower. They would follow newer ones.
      bounds.putFloor(
          excluded,
          false,
          false,
          bounds.getSinceMillis(position.author()),
          mayBeRequired ? soleWitness : witness);
      if (bounds.isRequired(excluded)) {
        // The voter has a lower bound on the timestamps than the floor.
        bounds.forgetFloor(position);
      }
    } else {
      return !mayBeRequired && channel.getRole() != Channel.Role.FOLLOWER;
    }
    return true;
  }

  /** Returns whether a holder of the message at {@code floor} shows that it is not required. */
  private boolean isShownEnded(FeedFloor floor, FloorPoll.Vote vote) {
    boolean isConfirmed = bounds.getSoleWitness(floor) == null;
    return vote.isHeld()
        && !proof.isRetained(vote.clock())
        && (isConfirmed
            || (vote.clock() > 0
                && context.getNetworkClock().isSettled()
                && proof.hasEnded(vote.clock())));
  }

  /** A floor within the log's length is needed only for another branch, or for older history. */
  private boolean isFloorNeeded(
      FeedPosition position, FeedFloor floor, FloorQuery query, List<FloorPoll.Vote> votes) {
    long length = channel.getFeedLength(position.author());
    // The poll about an unknown feed may end after another has started that feed lower.
    boolean isStale =
        length > 0
            && floor.sequence() > length
            && query.refusers.isEmpty()
            && !query.isDependency
            && !floor.isPruned();
    return !isAttachable(floor)
        && !isStale
        && (floor.sequence() > length
            || position.sequence() <= length
            || votes.stream()
                .anyMatch(
                    vote -> vote.getSequence() <= length && query.refusers.contains(vote.peer())));
  }
}
