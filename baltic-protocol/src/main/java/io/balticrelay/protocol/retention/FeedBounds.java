package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.retention.FloorEntries.Entry;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each feed of a log starts, for retention, {@code since} and {@code max_bytes}
 * alike:
 *
 * <ul>
 *   <li>which floors a feed may get, and the limits of the poll that {@link FloorNegotiator} runs;
 *   <li>below which of the log's floors history is required, and from where it is fetched;
 *   <li>whether a range at or below a floor may be appended.
 * </ul>
 */
public final class FeedBounds {
  /** Has the last {@code since} that the wall clock had almost reached when it was set. */
  private static final String REACHED_SINCE_KEY = "reached-since";

  /** Exists once the application has raised the {@code since} of a followed channel. */
  private static final String RAISED_SINCE_KEY = "raised-since";

  /** The time in which an author can recruit another replica. */
  private static final int REFUSAL_TIMEOUT_MILLIS = 10_000;

  /** Likewise for a follower. In a large channel, an author recruits only after 15 s. */
  private static final int FOLLOWER_REFUSAL_TIMEOUT_MILLIS = 20_000;

  /**
   * Each may need a hidden branch and its copy. That leaves a quarter to forks and pruned floors.
   */
  private static final int MAX_SINCE_BRANCH_COUNT = ChannelLog.MAX_BRANCH_COUNT / 4;

  /** Each skipped backlog takes a branch. Above this, it is fetched and then evicted. */
  private static final int MAX_BUDGET_BRANCH_COUNT = ChannelLog.MAX_BRANCH_COUNT * 3 / 4;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final StateStore state;
  private final RetentionProof proof;
  private final FloorEntries entries;
  private final AwaitedBranches awaitedBranches;

  /** For each author, the first and the last refusal of a series of acknowledgements. */
  private final Map<MemberId, Refusals> refusalsByAuthor = new HashMap<>();

  /** The authors of whom the log has lost a message below an excluded floor. */
  private final Set<MemberId> damagedAuthors = new HashSet<>();

  /** Where to start fetching each required head that is not above the log's floors. */
  private final Map<FeedPosition, Start> starts = new HashMap<>();

  /** A snapshot, which may still have floors that appends have closed or pruning has raised. */
  private List<FeedFloor> openFloors = List.of();

  private final List<FeedFloor> requiredFloors = new ArrayList<>();

  /** The role for which the snapshot was taken, or null if it is out of date. */
  private Channel.@Nullable Role snapshotRole;

  private long sinceMillis;
  private boolean wasSinceReached;
  private boolean isSinceInitialized;
  private boolean wasSinceRaised;

  /**
   * With {@code isResumable}, a higher head or floor of the log is presumed to be on the fetched
   * chain.
   */
  private record Start(long sequence, boolean isResumable) {}

  /** What the catch-up expects from its peers. */
  public interface Offers {
    /** Returns whether {@code position} is missing, and has an unexpired offer. */
    boolean isFetching(FeedPosition position);

    /** Returns whether a peer offers a head at {@code sequence} that may precede {@code range}. */
    boolean isBranchHeadOffered(MessageRange range, long sequence);
  }

  /** The requests for one unsaved post, whose sequence number is {@code sequence}. */
  private record Refusals(long sequence, long firstMillis, long lastMillis, boolean isTimedOut) {}

  FeedBounds(Channel channel, RetentionProof proof, AwaitedBranches awaitedBranches) {
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    this.proof = proof;
    state = context.getStore().getChannelState(channel.getId());
    entries = new FloorEntries(state);
    this.awaitedBranches = awaitedBranches;
    wasSinceRaised = state.readValue(RAISED_SINCE_KEY) != null;
  }

  /** Takes each value of the option before it is set. The first one, of the follow, is no raise. */
  void recordSinceOption(long newSinceMillis) {
    if (isSinceInitialized && newSinceMillis > sinceMillis) {
      wasSinceRaised = true;
      context.tryStoreOperation(() -> state.writeValue(RAISED_SINCE_KEY, new byte[1]));
      context.requestSync();
    }
    isSinceInitialized = true;
  }

  /** Reports an unfollow, which makes the next value of the option the first one. */
  public void resetSinceOption() {
    if (wasSinceRaised) {
      context.tryStoreOperation(() -> state.removeValue(RAISED_SINCE_KEY));
      context.requestSync();
    }
    wasSinceRaised = false;
    isSinceInitialized = false;
  }

  long getSinceMillis() {
    return sinceMillis;
  }

  /** Idempotent posts need all of the own feed, and acknowledgements all of any feed. */
  long getSinceMillis(MemberId author) {
    return author.equals(context.getSelf()) || isLastResort(author) ? 0 : sinceMillis;
  }

  void setSinceMillis(long newSinceMillis) {
    removeCompletedAuthors();
    sinceMillis = newSinceMillis;
    invalidateSnapshot();
    byte[] value = WireWriter.encodeValue(writer -> writer.writeVarint(newSinceMillis));
    wasSinceReached = Arrays.equals(value, state.readValue(REACHED_SINCE_KEY));
    if (!wasSinceReached && sinceMillis > 0 && !isSinceAhead(context.getWallTimeMillis())) {
      wasSinceReached = true;
      context.tryStoreOperation(() -> state.writeValue(REACHED_SINCE_KEY, value));
    }
  }

  /** Returns whether {@code since} was taken from a clock that has turned out to be far ahead. */
  private boolean isSinceFromWrongClock() {
    return wasSinceReached
        && isSinceAhead(context.getNetworkClock().correctTimestamp(context.getWallTimeMillis()));
  }

  private boolean isSinceAhead(long timeMillis) {
    return sinceMillis > timeMillis + RetentionPolicy.DAY_MILLIS;
  }

  void invalidateSnapshot() {
    snapshotRole = null;
  }

  /** Format 3 has an entry with a {@code since} for each floor that peers have not pruned. */
  boolean isPruned(FeedFloor floor) {
    if (floor.reason() != FeedFloor.Reason.UNKNOWN) {
      return floor.isPruned();
    }
    Entry entry = entries.findEntry(floor);
    return channel.hasRetentionPolicy() && (entry == null || entry.sinceMillis() == 0);
  }

  /** Returns the lowest {@code since} for which the excluded {@code floor} is known to be right. */
  long getConfirmedSinceMillis(FeedFloor floor) {
    Entry entry = entries.findEntry(floor);
    return entry == null || entry.sinceMillis() == 0 ? Long.MAX_VALUE : entry.sinceMillis();
  }

  @Nullable MemberId getSoleWitness(FeedFloor floor) {
    Entry entry = entries.findEntry(floor);
    return entry == null ? null : entry.soleWitness();
  }

  boolean hasSuccessor(FeedFloor floor) {
    return channel.getFeedLength(floor.credential().getMemberId()) > floor.sequence();
  }

  boolean isExcludedBySince(MemberId author, long timestampMillis) {
    return timestampMillis > 0 && timestampMillis < getSinceMillis(author);
  }

  /**
   * Returns whether the device must fetch the message at {@code floor}. What an application has
   * excluded is fetched only if the author finds no other holder, and is then hidden.
   */
  boolean isRequired(FeedFloor floor) {
    Entry entry = entries.findEntry(floor);
    return !isPruned(floor)
        && !isExcludedBySince(floor.credential().getMemberId(), floor.timestampMillis())
        && (channel.getRole() == Channel.Role.FOLLOWER
            || (entry != null && entry.sinceMillis() == 0)
            || (channel.getRole() == Channel.Role.REPLICA
                && (!hasSuccessor(floor) || isLastResort(floor.credential().getMemberId()))));
  }

  /**
   * Records a refused acknowledgement. Returns true if that makes the author's history required.
   */
  boolean recordRefusal(FeedPosition position) {
    MemberId author = position.author();
    if (channel.getRole() == Channel.Role.ARCHIVE || channel.isLimited() || isLastResort(author)) {
      return false;
    }
    long nowMillis = context.getTimeMillis();
    Refusals series = refusalsByAuthor.get(author);
    if (series == null || nowMillis - series.lastMillis() > 3 * REFUSAL_TIMEOUT_MILLIS) {
      series = new Refusals(position.sequence(), nowMillis, nowMillis, false);
    } else if (position.sequence() != series.sequence()) {
      // The author stops repeating a request once other holders have saved that post.
      if (nowMillis - series.lastMillis() < REFUSAL_TIMEOUT_MILLIS / 2) {
        return false;
      }
      series = new Refusals(position.sequence(), nowMillis, nowMillis, false);
    }
    int timeoutMillis =
        channel.getRole() == Channel.Role.FOLLOWER
            ? FOLLOWER_REFUSAL_TIMEOUT_MILLIS
            : REFUSAL_TIMEOUT_MILLIS;
    refusalsByAuthor.put(
        author,
        new Refusals(
            series.sequence(),
            series.firstMillis(),
            nowMillis,
            nowMillis - series.firstMillis() >= timeoutMillis));
    return isLastResort(author);
  }

  /**
   * Returns whether only a repair or an author's need of a holder makes the history below {@code
   * floor} required.
   */
  boolean isHidden(FeedFloor floor) {
    Entry entry = entries.findEntry(floor);
    return isLastResort(floor.credential().getMemberId())
        && !isPruned(floor)
        && floor.timestampMillis() > 0
        && (channel.getRole() == Channel.Role.FOLLOWER
            ? floor.timestampMillis() < sinceMillis
            : entry == null || entry.sinceMillis() > 0);
  }

  /**
   * Makes the history required below each excluded floor that follows a lost message, because no
   * peer's head leads to that message. Returns whether it has found a further author.
   *
   * @throws StoreException if a read fails
   */
  boolean recordDamage() {
    int previousCount = damagedAuthors.size();
    for (ChannelLog.DamagedSpan span : log.getDamagedSpans()) {
      if (log.getFloors(span.author()).stream()
          .anyMatch(floor -> !isPruned(floor) && span.firstSequence() <= floor.sequence())) {
        damagedAuthors.add(span.author());
      }
    }
    return damagedAuthors.size() > previousCount;
  }

  /** Lets {@code since} apply again to each author whose required history has been fetched. */
  void removeCompletedAuthors() {
    context.tryStoreOperation(
        () -> {
          damagedAuthors.removeIf(
              author -> log.getDamagedFeedLength(author) == 0 && isHistoryComplete(author));
          refusalsByAuthor
              .keySet()
              .removeIf(author -> isHolderNeeded(author) && isHistoryComplete(author));
        });
  }

  /** A read error makes {@link #isHistoryExcluded} false, and makes this method throw. */
  private boolean isHistoryComplete(MemberId author) {
    return !isHistoryExcluded(author)
        && log.getOpenFloors().stream()
            .noneMatch(
                floor -> floor.credential().getMemberId().equals(author) && !isPruned(floor));
  }

  private boolean isLastResort(MemberId author) {
    return isHolderNeeded(author) || damagedAuthors.contains(author);
  }

  /** Returns whether a post of {@code author} has found no other holder within the timeout. */
  private boolean isHolderNeeded(MemberId author) {
    Refusals refusals = refusalsByAuthor.get(author);
    return refusals != null && refusals.isTimedOut();
  }

  /** Returns whether {@code position} is a follower's hidden floor, and no repair needs it. */
  public boolean isFetchedForPeers(FeedPosition position) {
    if (channel.getRole() != Channel.Role.FOLLOWER
        || !isHolderNeeded(position.author())
        || damagedAuthors.contains(position.author())) {
      return false;
    }
    FeedFloor floor = findFloor(position);
    return floor != null && isHidden(floor);
  }

  /**
   * Returns whether a required floor without a successor is below {@code position}, and no lowered
   * {@code since} is the reason. A successor must then wait for its history.
   */
  boolean isAboveRequiredFloor(FeedPosition position) {
    refreshSnapshot();
    for (FeedFloor floor : requiredFloors) {
      if (floor.credential().getMemberId().equals(position.author())
          && floor.sequence() < position.sequence()) {
        Entry entry = entries.findEntry(floor);
        if ((channel.getRole() == Channel.Role.REPLICA
                || (entry != null && entry.sinceMillis() == 0))
            && !hasSuccessor(floor)
            && findFloor(floor.getPosition()) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether history below {@code floor} is required, or may be after a lowered {@code
   * since}.
   */
  boolean mayBeRequired(FeedFloor floor) {
    Entry entry = entries.findEntry(floor);
    return isRequired(floor)
        || (!isPruned(floor)
            && channel.getRole() == Channel.Role.FOLLOWER
            && entry != null
            && entry.sinceMillis() > sinceMillis);
  }

  /** Returns whether the vote of {@code peer} could change {@code floor} or its entry. */
  boolean isUnconfirmed(FeedFloor floor, MemberId peer) {
    MemberId witness = getSoleWitness(floor);
    boolean isNewWitness = witness != null && !witness.equals(peer);
    if (isPruned(floor)) {
      return !channel.isCache() && (isNewWitness || proof.isRetained(floor.clock()));
    }
    return mayBeRequired(floor)
        || (channel.getRole() == Channel.Role.FOLLOWER
            && (isNewWitness || entries.findEntry(floor) == null));
  }

  /** Returns the floor at {@code position}, or null if the log has none or holds that message. */
  @Nullable FeedFloor findFloor(FeedPosition position) {
    for (FeedFloor floor : log.getFloors(position.author())) {
      if (floor.getPosition().equals(position) && !log.contains(position)) {
        return floor;
      }
    }
    return null;
  }

  /** Returns whether the log lacks messages of {@code author} that retention has not ended. */
  public boolean isHistoryExcluded(MemberId author) {
    return log.getFloors(author).stream()
        .anyMatch(floor -> !isPruned(floor) && !log.contains(floor.getPosition()));
  }

  /** Returns whether a signed message in the log shows that required ones are missing. */
  boolean isBackfillRequired() {
    refreshSnapshot();
    for (int index = requiredFloors.size() - 1; index >= 0; index--) {
      FeedFloor floor = requiredFloors.get(index);
      if (hasSuccessor(floor)) {
        if (findFloor(floor.getPosition()) != null) {
          return true;
        }
        requiredFloors.remove(index);
      }
    }
    return false;
  }

  /**
   * Ends the wait for the required history. Polls go on, so a holder that returns still supplies
   * it.
   */
  void clearRequiredBackfill() {
    refreshSnapshot();
    new ArrayList<>(requiredFloors).forEach(floor -> forgetFloor(floor.getPosition()));
  }

  /**
   * Keeps the required floor at {@code position} from counting as evidence.
   *
   * @throws StoreException if the write fails
   */
  void forgetFloor(FeedPosition position) {
    if (entries.forgetFloor(position)) {
      invalidateSnapshot();
    }
  }

  /**
   * Makes {@link #isFeedForgotten} true until the feed grows.
   *
   * @throws StoreException if the write fails
   */
  void forgetFeed(MemberId author) {
    entries.forgetFeed(author, channel.getFeedEnd(author));
  }

  boolean isFeedForgotten(MemberId author) {
    return entries.isFeedForgotten(author, channel.getFeedEnd(author));
  }

  /** Returns the time from which the device has all messages, once it is current. */
  long getHistoryStartMillis() {
    long startMillis = sinceMillis;
    if (channel.getRole() != Channel.Role.FOLLOWER) {
      for (FeedFloor floor : getOpenFloors()) {
        if (!isPruned(floor) && !isRequired(floor)) {
          startMillis = Math.max(startMillis, floor.timestampMillis() + 1);
        }
      }
    }
    return startMillis;
  }

  List<FeedFloor> getOpenFloors() {
    refreshSnapshot();
    return openFloors;
  }

  /**
   * Adds {@code floor} to the log or changes its reason, and replaces its entry. One that two peers
   * have pruned to needs none.
   *
   * @throws StoreException if a write fails
   */
  void putFloor(
      FeedFloor floor,
      boolean isGap,
      boolean isGapDeferred,
      long floorSinceMillis,
      @Nullable MemberId witness) {
    invalidateSnapshot();
    boolean needsEntry = !floor.isPruned() || witness != null;
    if (needsEntry) {
      entries.putEntry(new Entry(floor.getPosition(), floorSinceMillis, witness));
    }
    log.addFloor(floor, isGap, isGapDeferred);
    proof.storeProof();
    if (!needsEntry) {
      entries.removeEntry(floor.getPosition());
    }
  }

  /** Records the reasons of the pruned floors of format 3, and removes the obsolete entries. */
  void updateStoredFloors() {
    List<FeedFloor> floors = log.getOpenFloors();
    for (FeedFloor floor : floors) {
      if (!floor.isPruned() && isPruned(floor)) {
        log.addFloor(floor.withReason(FeedFloor.Reason.PRUNED), false);
      }
    }
    entries.retainFloors(floors);
    invalidateSnapshot();
  }

  /** After a failed read, the previous snapshot stays and the next call reads again. */
  private void refreshSnapshot() {
    if (snapshotRole != channel.getRole()
        && context.tryStoreOperation(() -> openFloors = log.getOpenFloors())) {
      snapshotRole = channel.getRole();
      requiredFloors.clear();
      for (FeedFloor floor : openFloors) {
        if (isRequired(floor)
            && !(channel.getRole() == Channel.Role.FOLLOWER && isHidden(floor))
            && !entries.isForgotten(floor)) {
          requiredFloors.add(floor);
        }
      }
    }
  }

  /**
   * Returns the {@code since} of a poll. One that is far ahead comes from a wrong clock, and starts
   * no further feed.
   */
  long getPollSinceMillis(FeedPosition position, boolean isOpenFloor) {
    long feedSinceMillis = getSinceMillis(position.author());
    return feedSinceMillis == 0
            || (isSinceFromWrongClock() && !isOpenFloor)
            || log.countBranches(position.author()) >= MAX_SINCE_BRANCH_COUNT
        ? 0
        : feedSinceMillis;
  }

  /**
   * Returns the {@code maxBytes} of a poll, which leaves space for the index and for new messages.
   * Idempotent posts need all of the own feed.
   */
  long getPollMaxBytes(FeedPosition position, boolean isOpenFloor) {
    FeedFloor floor = isOpenFloor ? findFloor(position) : null;
    return channel.isCache()
            && channel.getMaxBytes() > 0
            && !position.author().equals(context.getSelf())
            && (floor == null || mayBeRequired(floor))
            && log.countBranches(position.author()) < MAX_BUDGET_BRANCH_COUNT
        ? channel.getMaxBytes() / 2
        : 0;
  }

  /**
   * Returns whether {@code since} may exclude the missing predecessors of {@code head}. Only a
   * raised value leaves a gap above held messages, which may be a former replica's.
   */
  boolean mayExcludeBacklog(FeedPosition head) {
    long pollSinceMillis = getPollSinceMillis(head, false);
    return pollSinceMillis > 0
        && channel.getRole() == Channel.Role.FOLLOWER
        && head.sequence() > channel.getFeedEnd(head.author()) + 1
        && log.getDamagedFeedLength(head.author()) == 0
        && log.getMaxTimestamp(head.author()) < pollSinceMillis
        && (wasSinceRaised || log.getHeads(head.author()).isEmpty());
  }

  /** Returns whether any limit may let the unknown feed of {@code head} start above message 1. */
  boolean mayHaveFloor(FeedPosition head) {
    return channel.hasRetentionPolicy()
        || getSinceMillis(head.author()) > 0
        || (head.sequence() > 1 && getPollMaxBytes(head, false) > 0);
  }

  /** Returns whether the policy, or a limit in the poll of {@code query}, allows {@code floor}. */
  boolean isFloorAllowed(FeedFloor floor, FloorQuery query) {
    return floor.isPruned()
        ? channel.hasRetentionPolicy() || query.maxBytes > 0
        : floor.timestampMillis() > 0 && floor.timestampMillis() < query.sinceMillis;
  }

  /** Returns where to start fetching an admitted head that is not above the log's floors, or 0. */
  public long getStartSequence(FeedPosition head) {
    Start start = starts.get(head);
    if (start == null) {
      return 0;
    }
    return start.isResumable()
        ? Math.max(start.sequence(), findEndBelow(head) + 1)
        : start.sequence();
  }

  /**
   * Returns whether {@code head} is a floor whose {@link #getStartSequence} follows the appends.
   */
  public boolean isResumable(FeedPosition head) {
    Start start = starts.get(head);
    return start != null && start.isResumable();
  }

  void setStart(FeedPosition head, long sequence, boolean isResumable) {
    starts.put(head, new Start(sequence, isResumable));
  }

  void removeStart(FeedPosition head) {
    starts.remove(head);
  }

  void removeFetchedHeads() {
    starts.keySet().removeIf(log::contains);
  }

  /**
   * Returns the sequence number of the log's highest head or floor below {@code position}, or 0.
   */
  long findEndBelow(FeedPosition position) {
    List<FeedPosition> ends = new ArrayList<>(log.getHeads(position.author()));
    log.getFloors(position.author()).forEach(floor -> ends.add(floor.getPosition()));
    return ends.stream()
        .mapToLong(FeedPosition::sequence)
        .filter(sequence -> sequence < position.sequence())
        .max()
        .orElse(0);
  }

  /**
   * Returns whether an earlier policy has pruned an unexpired message above {@code sequence} on the
   * chain to {@code position}, or on any chain if the log lacks {@code position}. Returns true
   * after a read error.
   */
  public boolean hasPrunedRetainedMessage(FeedPosition position, long sequence) {
    if (!channel.hasRetentionPolicy()) {
      return false;
    }
    try {
      List<FeedFloor> floors = log.getFloors(position.author());
      if (log.contains(position)) {
        FeedFloor chainFloor = log.findChainFloor(position);
        floors = chainFloor == null ? List.of() : List.of(chainFloor);
      }
      return floors.stream()
          .anyMatch(
              floor ->
                  floor.sequence() > sequence
                      && isPruned(floor)
                      && !log.contains(floor.getPosition())
                      && proof.isRetained(floor.clock()));
    } catch (StoreException e) {
      return true;
    }
  }

  /** Returns whether peers have pruned beyond {@code position} what the current policy keeps. */
  boolean isBelowRetainedFloor(FeedPosition position) {
    return getOpenFloors().stream()
        .filter(floor -> floor.credential().getMemberId().equals(position.author()))
        .filter(floor -> floor.sequence() > position.sequence() && isPruned(floor))
        .anyMatch(floor -> proof.isRetained(floor.clock()));
  }

  /** Returns whether an acknowledgement for {@code author} waits for the history below a floor. */
  public boolean isHistoryAwaited(MemberId author) {
    return isHolderNeeded(author) && isHistoryExcluded(author);
  }

  public boolean isPeriodExtended() {
    return proof.isPeriodExtended();
  }

  /** Returns whether {@code since} may exclude a message with {@code timestampMillis}. */
  public boolean isBeforeStart(long timestampMillis) {
    return timestampMillis < channel.getSinceMillis();
  }

  /**
   * Returns whether {@code range} reaches the required floor {@code head}, and the log lacks its
   * predecessor. The log reports such a range as a duplicate.
   */
  public boolean isDetachedHistory(MessageRange range, FeedPosition head) {
    return range.getLastSequence() >= head.sequence()
        && getStartSequence(head) > 0
        && channel.isFloor(head)
        && !log.contains(head)
        && !hasPredecessor(range);
  }

  /**
   * Returns whether {@code range} would precede a branch that it depends on. The log accepts any
   * dependency whose sequence number is below a floor, but a fork reuses such numbers.
   */
  public boolean precedesMergedBranch(MessageRange range, FeedPosition first, Offers offers) {
    Post post = range.posts().get(0);
    MessageHeader header = post.header();
    if (header == null || !post.hasDependencyIn(channel.getId()) || log.contains(first)) {
      return false;
    }
    List<FeedFloor> floors = log.getFloors(range.author());
    for (Dependency dependency : HeaderExtension.getDependencies(header)) {
      long sequence = dependency.sequence();
      if (dependency.channel().equals(channel.getId())
          && floors.stream().anyMatch(floor -> sequence <= floor.sequence())
          && (isBranchExpected(range, dependency, floors, offers)
              || isCoveredBranchExpected(range, dependency, floors, offers)
              || isOfferedFloor(sequence, header, floors, offers))
          && log.findMessage(range.author(), sequence, dependency.tag()) == null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a floor at {@code sequence} is being fetched, and is too old to be a successor
   * of the message with {@code header}.
   */
  private static boolean isOfferedFloor(
      long sequence, MessageHeader header, List<FeedFloor> floors, Offers offers) {
    return floors.stream()
        .filter(floor -> floor.sequence() == sequence && !floor.isPruned())
        .filter(floor -> !floor.coversTimes(header.clock(), header.timestampMillis()))
        .map(FeedFloor::getPosition)
        .anyMatch(offers::isFetching);
  }

  private boolean isBranchExpected(
      MessageRange range, Dependency dependency, List<FeedFloor> floors, Offers offers) {
    if (dependency.timestampMillis() > 0) {
      if (!dependency.isBesideFloors(floors) || isBeforeStart(dependency.timestampMillis())) {
        return false;
      } else if (!channel.hasRetentionPolicy()) {
        return true;
      }
    }
    // The branch may be wholly pruned, so only an offer of its head shows that it will arrive.
    return offers.isBranchHeadOffered(range, dependency.sequence());
  }

  /**
   * Returns whether {@code range} is history below an excluded floor, and {@code dependency} is
   * required too.
   */
  private boolean isCoveredBranchExpected(
      MessageRange range, Dependency dependency, List<FeedFloor> floors, Offers offers) {
    return !isBeforeStart(dependency.timestampMillis())
        && floors.stream()
            .anyMatch(
                floor ->
                    !floor.isPruned()
                        && range.firstSequence() <= floor.sequence()
                        && !log.contains(floor.getPosition()))
        && (awaitedBranches.awaitBranch(range.author(), dependency)
            || offers.isBranchHeadOffered(range, dependency.sequence()));
  }

  /**
   * Returns whether {@code range} would start or resume history below a floor although no poll has
   * asked for that. Readers would get it after its successors.
   *
   * @param requestedHead the head for which {@code range} was requested, or null
   */
  public boolean isUnrequestedBackfill(
      MessageRange range, @Nullable FeedPosition requestedHead, boolean isForkSearch) {
    if (!log.isBelowFloor(new FeedPosition(range.author(), range.firstSequence(), Hash.ZERO))) {
      return false;
    }
    return (requestedHead == null || !isRequestedBelowFloor(range, requestedHead, isForkSearch))
        && hasPredecessor(range)
        && !(log.getHeads(range.author()).contains(getPredecessor(range))
            && isNewerThanFloor(range));
  }

  /** A request for a head above the floor may predate it, or may lead to another branch. */
  private boolean isRequestedBelowFloor(
      MessageRange range, FeedPosition head, boolean isForkSearch) {
    if (log.contains(head)) {
      return false;
    } else if (getStartSequence(head) > 0 || log.isBelowFloor(head)) {
      return getStartSequence(head) > 0;
    }
    FeedFloor floor = Objects.requireNonNull(channel.findHighestFloor(range.author()));
    // The log stores the pruned prefix of a fork without delivering it.
    return (isForkSearch && floor.isPruned())
        || range.posts().get(0).header() == null
        // A cache's gap stands for all that its floor has skipped.
        || (channel.getFeedLength(range.author()) <= floor.sequence()
            && !(channel.isCache() && floor.isPruned()))
        || isNewerThanFloor(range);
  }

  private boolean isNewerThanFloor(MessageRange range) {
    FeedFloor floor = Objects.requireNonNull(channel.findHighestFloor(range.author()));
    MessageHeader header = range.posts().get(0).header();
    return header != null && !floor.coversTimes(header.clock(), header.timestampMillis());
  }

  private static FeedPosition getPredecessor(MessageRange range) {
    return new FeedPosition(range.author(), range.firstSequence() - 1, range.previousHash());
  }

  /** Returns whether {@code range} starts its feed, or follows a held message or a floor. */
  public boolean hasPredecessor(MessageRange range) {
    FeedPosition predecessor = getPredecessor(range);
    return range.firstSequence() == 1 || log.contains(predecessor) || channel.isFloor(predecessor);
  }
}
