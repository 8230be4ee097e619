package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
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
 * Decides below which of a log's open floors history may be owed. The log has each floor's reason.
 * The channel's state only caches what polls have confirmed: an excluded floor without an entry is
 * polled again.
 */
final class ProvisionalFloors {
  private static final String KEY_PREFIX = "floor-";
  private static final String FORGOTTEN_KEY_PREFIX = "forgotten-floor-";

  /** Has the last {@code since} that the wall clock had almost reached when it was set. */
  private static final String REACHED_SINCE_KEY = "reached-since";

  /** Exists once the application has raised the {@code since} of a followed channel. */
  private static final String RAISED_SINCE_KEY = "raised-since";

  /** Has the end that the log had of a feed when an operator erased the evidence of its rest. */
  private static final String FORGOTTEN_FEED_KEY_PREFIX = "forgotten-feed-";

  /** The time in which an author can recruit another replica. */
  private static final int REFUSAL_TIMEOUT_MILLIS = 10_000;

  /** Likewise for a follower. In a large channel, an author recruits only after 15 s. */
  private static final int FOLLOWER_REFUSAL_TIMEOUT_MILLIS = 20_000;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final StateStore state;
  private final RetentionProof proof;
  private final Map<FeedPosition, Entry> entries = new HashMap<>();

  /** For each author, the first and the last refusal of a series of acknowledgements. */
  private final Map<MemberId, Refusals> refusalsByAuthor = new HashMap<>();

  /** The authors of whom the log has lost a message below an excluded floor. */
  private final Set<MemberId> damagedAuthors = new HashSet<>();

  /** The owed floors that an operator has told the device not to wait for. */
  private final Set<String> forgottenKeys;

  /** A snapshot, which may still have floors that appends have closed or pruning has raised. */
  private List<FeedFloor> openFloors = List.of();

  private final List<FeedFloor> owedFloors = new ArrayList<>();

  /** The role for which the snapshot was taken, or null if it is out of date. */
  private Channel.@Nullable Role snapshotRole;

  private long sinceMillis;
  private boolean wasSinceReached;
  private boolean isSinceInitialized;
  private boolean wasSinceRaised;

  /**
   * What a poll has confirmed of the floor at {@code position}.
   *
   * @param sinceMillis the time before which it excludes messages; 0 if peers have pruned them, or
   *     if a holder has refuted that
   * @param soleWitness the only peer that has reported it, if no second one has
   */
  record Entry(FeedPosition position, long sinceMillis, @Nullable MemberId soleWitness) {
    static Entry readFrom(WireReader reader) {
      return new Entry(
          FeedPosition.readFrom(reader),
          reader.readVarint(),
          reader.readOptional(MemberId::readFrom));
    }

    void writeTo(WireWriter writer) {
      position.writeTo(writer);
      writer.writeVarint(sinceMillis);
      writer.writeOptional(soleWitness, MemberId::writeTo);
    }
  }

  /** The requests for one unsaved post, whose sequence number is {@code sequence}. */
  private record Refusals(long sequence, long firstMillis, long lastMillis, boolean isTimedOut) {}

  ProvisionalFloors(Channel channel, RetentionProof proof) {
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    this.proof = proof;
    state = context.getStore().getChannelState(channel.getId());
    for (String key : state.listKeys(KEY_PREFIX)) {
      ByteBuffer value = ByteBuffer.wrap(Objects.requireNonNull(state.readValue(key)));
      Entry entry = WireReader.decodeValue(value, Entry::readFrom);
      entries.put(entry.position(), entry);
    }
    forgottenKeys = new HashSet<>(state.listKeys(FORGOTTEN_KEY_PREFIX));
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

  /** Makes the next value of the option the first one. */
  void resetSinceOption() {
    if (wasSinceRaised) {
      context.tryStoreOperation(() -> state.removeValue(RAISED_SINCE_KEY));
      context.requestSync();
    }
    wasSinceRaised = false;
    isSinceInitialized = false;
  }

  boolean wasSinceRaised() {
    return wasSinceRaised;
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
  boolean isSinceFromWrongClock() {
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
    Entry entry = entries.get(floor.getPosition());
    return channel.hasRetentionPolicy() && (entry == null || entry.sinceMillis() == 0);
  }

  /** Returns the lowest {@code since} for which the excluded {@code floor} is known to be right. */
  long getConfirmedSinceMillis(FeedFloor floor) {
    Entry entry = entries.get(floor.getPosition());
    return entry == null || entry.sinceMillis() == 0 ? Long.MAX_VALUE : entry.sinceMillis();
  }

  @Nullable MemberId getSoleWitness(FeedFloor floor) {
    Entry entry = entries.get(floor.getPosition());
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
  boolean isOwed(FeedFloor floor) {
    Entry entry = entries.get(floor.getPosition());
    return !isPruned(floor)
        && !isExcludedBySince(floor.credential().getMemberId(), floor.timestampMillis())
        && (channel.getRole() == Channel.Role.FOLLOWER
            || (entry != null && entry.sinceMillis() == 0)
            || (channel.getRole() == Channel.Role.REPLICA
                && (!hasSuccessor(floor) || isLastResort(floor.credential().getMemberId()))));
  }

  /** Records a refused acknowledgement. Returns true if that makes the author's history owed. */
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
   * floor} owed.
   */
  boolean isHidden(FeedFloor floor) {
    Entry entry = entries.get(floor.getPosition());
    return isLastResort(floor.credential().getMemberId())
        && !isPruned(floor)
        && floor.timestampMillis() > 0
        && (channel.getRole() == Channel.Role.FOLLOWER
            ? floor.timestampMillis() < sinceMillis
            : entry == null || entry.sinceMillis() > 0);
  }

  /**
   * Makes the history owed below each excluded floor that follows a lost message, because no peer's
   * head leads to that message. Returns whether it has found a further author.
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

  /** Lets {@code since} apply again to each author whose owed history has been fetched. */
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
  boolean isHolderNeeded(MemberId author) {
    Refusals refusals = refusalsByAuthor.get(author);
    return refusals != null && refusals.isTimedOut();
  }

  /** Returns whether {@code position} is a follower's hidden floor, and no repair needs it. */
  boolean isFetchedForPeers(FeedPosition position) {
    if (channel.getRole() != Channel.Role.FOLLOWER
        || !isHolderNeeded(position.author())
        || damagedAuthors.contains(position.author())) {
      return false;
    }
    FeedFloor floor = findFloor(position);
    return floor != null && isHidden(floor);
  }

  /**
   * Returns whether an owed floor without a successor is below {@code position}, and no lowered
   * {@code since} is the reason. A successor must then wait for its history.
   */
  boolean isAboveOwedFloor(FeedPosition position) {
    refreshSnapshot();
    for (FeedFloor floor : owedFloors) {
      if (floor.credential().getMemberId().equals(position.author())
          && floor.sequence() < position.sequence()) {
        Entry entry = entries.get(floor.getPosition());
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
   * Returns whether history below {@code floor} is owed, or may be after a lowered {@code since}.
   */
  boolean mayBeOwed(FeedFloor floor) {
    Entry entry = entries.get(floor.getPosition());
    return isOwed(floor)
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
      return !channel.isCache()
          && (isNewWitness || (proof.isPeriodExtended() && !proof.hasEnded(floor.clock())));
    }
    return mayBeOwed(floor)
        || (channel.getRole() == Channel.Role.FOLLOWER
            && (isNewWitness || !entries.containsKey(floor.getPosition())));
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
  boolean isHistoryExcluded(MemberId author) {
    return log.getFloors(author).stream()
        .anyMatch(floor -> !isPruned(floor) && !log.contains(floor.getPosition()));
  }

  /** Returns whether a signed message in the log shows that owed ones are missing. */
  boolean isBackfillRequired() {
    refreshSnapshot();
    for (int index = owedFloors.size() - 1; index >= 0; index--) {
      FeedFloor floor = owedFloors.get(index);
      if (hasSuccessor(floor)) {
        if (findFloor(floor.getPosition()) != null) {
          return true;
        }
        owedFloors.remove(index);
      }
    }
    return false;
  }

  /**
   * Ends the wait for the owed history. Polls go on, so a holder that returns still supplies it.
   */
  void clearRequiredBackfill() {
    refreshSnapshot();
    new ArrayList<>(owedFloors).forEach(floor -> forgetFloor(floor.getPosition()));
  }

  /**
   * Keeps the owed floor at {@code position} from counting as evidence.
   *
   * @throws StoreException if the write fails
   */
  void forgetFloor(FeedPosition position) {
    String key = FORGOTTEN_KEY_PREFIX + formatPosition(position);
    if (!forgottenKeys.contains(key)) {
      state.writeValue(key, new byte[1]);
      forgottenKeys.add(key);
      invalidateSnapshot();
    }
  }

  /**
   * Makes {@link #isFeedForgotten} true until the feed grows.
   *
   * @throws StoreException if the write fails
   */
  void forgetFeed(MemberId author) {
    state.writeValue(FORGOTTEN_FEED_KEY_PREFIX + author, encodeFeedEnd(author));
  }

  boolean isFeedForgotten(MemberId author) {
    return Arrays.equals(
        state.readValue(FORGOTTEN_FEED_KEY_PREFIX + author), encodeFeedEnd(author));
  }

  private byte[] encodeFeedEnd(MemberId author) {
    return WireWriter.encodeValue(writer -> writer.writeVarint(channel.getFeedEnd(author)));
  }

  /** Returns the time from which the device has all messages, once it is current. */
  long getHistoryStartMillis() {
    long startMillis = sinceMillis;
    if (channel.getRole() != Channel.Role.FOLLOWER) {
      for (FeedFloor floor : getOpenFloors()) {
        if (!isPruned(floor) && !isOwed(floor)) {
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
    Entry entry = new Entry(floor.getPosition(), floorSinceMillis, witness);
    boolean needsEntry = !floor.isPruned() || witness != null;
    if (needsEntry && !entry.equals(entries.get(entry.position()))) {
      state.writeValue(
          KEY_PREFIX + formatPosition(entry.position()), WireWriter.encodeValue(entry::writeTo));
      entries.put(entry.position(), entry);
    }
    log.addFloor(floor, isGap, isGapDeferred);
    proof.storeProof();
    if (!needsEntry) {
      removeEntry(entry.position());
    }
  }

  /** Records the reasons of the pruned floors of format 3, and removes the obsolete entries. */
  void updateStoredFloors() {
    Set<FeedPosition> obsoletePositions = new HashSet<>(entries.keySet());
    Set<String> obsoleteKeys = new HashSet<>(forgottenKeys);
    for (FeedFloor floor : log.getOpenFloors()) {
      obsoletePositions.remove(floor.getPosition());
      obsoleteKeys.remove(FORGOTTEN_KEY_PREFIX + formatPosition(floor.getPosition()));
      if (!floor.isPruned() && isPruned(floor)) {
        log.addFloor(floor.withReason(FeedFloor.Reason.PRUNED), false);
      }
    }
    obsoletePositions.forEach(this::removeEntry);
    for (String key : obsoleteKeys) {
      state.removeValue(key);
      forgottenKeys.remove(key);
    }
    invalidateSnapshot();
  }

  /** After a failed read, the previous snapshot stays and the next call reads again. */
  private void refreshSnapshot() {
    if (snapshotRole != channel.getRole()
        && context.tryStoreOperation(() -> openFloors = log.getOpenFloors())) {
      snapshotRole = channel.getRole();
      owedFloors.clear();
      for (FeedFloor floor : openFloors) {
        if (isOwed(floor)
            && !(channel.getRole() == Channel.Role.FOLLOWER && isHidden(floor))
            && !forgottenKeys.contains(
                FORGOTTEN_KEY_PREFIX + formatPosition(floor.getPosition()))) {
          owedFloors.add(floor);
        }
      }
    }
  }

  private void removeEntry(FeedPosition position) {
    if (entries.containsKey(position)) {
      state.removeValue(KEY_PREFIX + formatPosition(position));
      entries.remove(position);
    }
  }

  private static String formatPosition(FeedPosition position) {
    return position.author() + "-" + Long.toHexString(position.hashHigh());
  }
}
