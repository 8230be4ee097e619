package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.reconciliation.StatementSet;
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
 * for another period. A floor that only one peer reports is provisional.
 */
final class FloorSelector {
  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final FloorNegotiator.Host host;
  private final StatementSet statements;
  private final ProvisionalFloors provisionalFloors;
  private final Consumer<List<ChannelPeer>> staleListener;

  /** The first sequence number to fetch, for each owed head that is not above the log's floors. */
  private final Map<FeedPosition, Long> startSequences = new HashMap<>();

  /** Pruned messages without a header leave no other trace than the log's position. */
  private final boolean hadRecords;

  private long sinceMillis;

  /** Takes the {@code staleListener} of the peers whose comparisons must be repeated. */
  FloorSelector(
      Channel channel,
      StatementSet statements,
      ProvisionalFloors provisionalFloors,
      FloorNegotiator.Host host,
      Consumer<List<ChannelPeer>> staleListener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    this.host = host;
    this.statements = statements;
    this.hadRecords = log.getAppendPosition() > 0;
    this.provisionalFloors = provisionalFloors;
    this.staleListener = staleListener;
    if (RetentionPolicy.findPolicy(statements) != null) {
      channel.markRetentionPolicy();
    }
    statements.addListener(
        statement -> {
          if (RetentionPolicy.fromStatement(statement) != null) {
            channel.markRetentionPolicy();
          }
        });
  }

  long getSinceMillis() {
    return sinceMillis;
  }

  /** The own feed is never excluded: idempotent posts and acknowledgements need all of it. */
  long getSinceMillis(FeedPosition position) {
    return position.author().equals(context.getSelf()) ? 0 : sinceMillis;
  }

  void setSinceMillis(long newSinceMillis) {
    sinceMillis = newSinceMillis;
  }

  /** Returns where to start fetching an admitted head that is not above the log's floors, or 0. */
  long getStartSequence(FeedPosition head) {
    return startSequences.getOrDefault(head, 0L);
  }

  void removeFetchedHeads() {
    startSequences.keySet().removeIf(log::contains);
  }

  /** Adds the floor to which {@code votes} have pruned the own feed, if it is beyond its end. */
  void raiseOwnFloor(List<FloorPoll.Vote> votes) {
    FeedFloor floor = votes.isEmpty() ? null : selectVote(votes).floor();
    if (floor != null
        && floor.sequence() > channel.getFeedEnd(context.getSelf())
        && context.getAuthenticator().isTrusted(floor.credential())) {
      addFloor(selectVote(votes), votes.size() > 1 ? null : votes.get(0).peer().getId());
    }
  }

  /** Returns the second highest of {@code votes}, or the only one. */
  private static FloorPoll.Vote selectVote(List<FloorPoll.Vote> votes) {
    return votes.get(Math.min(1, votes.size() - 1));
  }

  private void addFloor(FloorPoll.Vote vote, @Nullable MemberId soleWitness) {
    FeedFloor floor = Objects.requireNonNull(vote.floor());
    FeedPosition position = floor.getPosition();
    long feedSinceMillis = getSinceMillis(position);
    long feedEnd = channel.getFeedEnd(position.author());
    provisionalFloors.putEntry(new ProvisionalFloors.Entry(position, feedSinceMillis, soleWitness));

    // Below a known floor, readers have had the messages or have been told, unless none followed
    // it.
    FeedFloor known = channel.findHighestFloor(position.author());
    boolean isNew =
        known == null
            || floor.sequence() >= known.sequence()
            || !known.coversTimes(floor.clock(), floor.timestampMillis())
            || channel.getFeedLength(position.author()) == 0;
    boolean isUnread = isNew && (feedEnd > 0 || hasHadMessages());
    log.addFloor(
        floor, isUnread && (vote.hasPruned() || !isExcluded(position, floor.timestampMillis())));
    host.onFloorAdded(position.author());
  }

  private boolean isExcluded(FeedPosition position, long timestampMillis) {
    return timestampMillis > 0 && timestampMillis < getSinceMillis(position);
  }

  /**
   * Returns whether a holder of the floor's own message shows that it is not owed. Fetching it then
   * would only deliver old messages after newer ones.
   */
  private boolean isShownOld(ProvisionalFloors.Entry entry, FloorPoll.Vote vote) {
    if (!vote.isHeld() || entry.sinceMillis() > sinceMillis) {
      return false;
    }
    RetentionPolicy policy = RetentionPolicy.findPolicy(statements);
    if (policy == null || isExcluded(entry.position(), vote.timestampMillis())) {
      return isExcluded(entry.position(), vote.timestampMillis());
    }
    long periodMillis = policy.getPeriodMillis();
    long ageMillis =
        context.getNetworkClock().correctTimestamp(context.getWallTimeMillis()) - vote.clock();
    return periodMillis > 0
        && context.getNetworkClock().isSettled()
        && vote.clock() > 0
        && ageMillis >= periodMillis;
  }

  /** Floors that precede a log's first message are the start of its history, and no gaps. */
  private boolean hasHadMessages() {
    return hadRecords || log.getMessageCount() > 0 || log.getNewestHeader() != null;
  }

  /**
   * Returns whether {@code vote} agrees with its peer's refusals, and with the policy or `since`.
   */
  boolean isValidVote(FloorPoll.Vote vote, FloorQuery query, FeedPosition position) {
    if (query.refusers.contains(vote.peer()) && isAttachable(vote.floor())) {
      return false;
    }
    FeedFloor floor = vote.floor();
    return floor == null
        || channel.hasRetentionPolicy()
        || (!vote.hasPruned() && isExcluded(position, floor.timestampMillis()));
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
    if (query.entry == null && (log.contains(position) || channel.isFloor(position))) {
      return; // Another poll has decided meanwhile.
    }
    FloorPoll.Vote chosen = selectVote(votes);
    MemberId voter = chosen.peer().getId();
    ProvisionalFloors.Entry entry = query.entry;
    boolean isConfirmed = votes.size() > 1 || voter.equals(position.author());
    if (entry != null
        && (chosen.getSequence() >= position.sequence() || isShownOld(entry, chosen))) {
      isConfirmed |= entry.sinceMillis() <= sinceMillis && !voter.equals(entry.soleWitness());
      provisionalFloors.putEntry(
          new ProvisionalFloors.Entry(
              position, getSinceMillis(position), isConfirmed ? null : voter));
      return;
    }
    FeedFloor floor = chosen.floor();
    if (floor != null && isFloorNeeded(position, floor, query, votes)) {
      if (!context.getAuthenticator().isTrusted(floor.credential())) {
        context.rejectPeer(
            chosen.peer().getLink(), "forged credential of author " + position.author());
        staleListener.accept(query.announcers);
        return;
      }
      addFloor(chosen, isConfirmed ? null : voter);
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
      startSequences.put(position, chosen.getSequence() + 1);
    }
    Set<ChannelPeer> sources = new LinkedHashSet<>(entry == null ? query.announcers : List.of());
    sources.removeAll(query.refusers);
    for (FloorPoll.Vote vote : votes) {
      if (vote.isHeld() && vote.getSequence() <= chosen.getSequence()) {
        sources.add(vote.peer());
      } else if (getSinceMillis(position) == 0) {
        sources.remove(vote.peer());
      }
    }
    sources.forEach(peer -> host.addAdmittedOffer(peer, position));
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
            && isExcluded(position, floor.timestampMillis());
    return !isAttachable(floor)
        && !isStale
        && (floor.sequence() > length
            || position.sequence() <= length
            || votes.stream()
                .anyMatch(
                    vote -> vote.getSequence() <= length && query.refusers.contains(vote.peer())));
  }
}
