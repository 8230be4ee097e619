package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Alarm;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.reconciliation.OfferFilter;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a log starts a feed whose beginning it will not fetch, because peers have pruned it
 * or because it is older than the application needs.
 *
 * <p>It withholds such a head from catch-up and polls several peers, whose votes go to the {@link
 * FloorSelector}. A provisional floor is lowered if a later peer has more.
 */
public final class FloorNegotiator implements OfferFilter {
  private static final int MAX_POLLED_PEER_COUNT = 4;

  /** How long a poll waits for peers to be linked. */
  private static final int PEER_TIMEOUT_MILLIS = 2_000;

  private static final int ANSWER_TIMEOUT_MILLIS = 5_000;

  /** The limit on withheld heads. Further ones are offered again by the next comparison. */
  private static final int MAX_QUERY_COUNT = 32_768;

  /** Exceeds the positions that an author requests at once. */
  private static final int MAX_EXPIRED_COUNT = 1_024;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final Host host;
  private final ProvisionalFloors provisionalFloors;
  private final FloorSelector selector;
  private final FloorServer server;
  private final HoldingTimes holdingTimes;
  private final Alarm alarm;
  private final Map<FeedPosition, FloorQuery> queries = new LinkedHashMap<>();
  private final Set<FeedPosition> ownPositions = new HashSet<>();

  /** The peers that have been asked about the provisional floors. */
  private final Set<ChannelPeer> consultedPeers = new HashSet<>();

  /** The peers whose comparisons are repeated after the last query. */
  private final Set<ChannelPeer> stalePeers = new LinkedHashSet<>();

  /** For each author, a message that the device stream waits for, and the peer last asked. */
  private final Map<MemberId, AwaitedMessage> awaitedMessages = new LinkedHashMap<>();

  /** The peers that have announced a head and then not answered that they hold it. */
  private final Set<ChannelPeer> unreliablePeers = new HashSet<>();

  /** The latest positions below a floor that a poll has shown to be older than that floor. */
  private final Set<FeedPosition> expiredPositions = new LinkedHashSet<>();

  private boolean isOwnFloorPolled;
  private @Nullable FloorPoll poll;
  private long pollCount;
  private long pollDeadlineMillis;
  private long firstPeerMillis;

  /** What the negotiator needs from the channel's catch-up. */
  public interface Host {
    /** Adds an offer that the filter has withheld. */
    void addAdmittedOffer(ChannelPeer peer, FeedPosition head);

    /** Returns whether {@code peer} has failed to deliver what it offered. */
    boolean isPenalized(ChannelPeer peer);

    void onFloorAdded(MemberId author);

    void startComparison(ChannelPeer peer);

    /** Reports that {@link #hasWithheldOffers} may have changed. */
    void onOffersReleased();
  }

  /** With {@code isWithinFeed}, the feed was long enough, so the message is on another branch. */
  private record AwaitedMessage(
      long sequence, boolean isWithinFeed, @Nullable ChannelPeer askedPeer) {}

  public FloorNegotiator(
      Channel channel, StatementSet statements, HoldingTimes holdingTimes, Host host) {
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    this.host = host;
    this.provisionalFloors = new ProvisionalFloors(channel);
    this.selector =
        new FloorSelector(channel, statements, provisionalFloors, host, stalePeers::addAll);
    this.server = new FloorServer(channel, provisionalFloors, holdingTimes);
    this.holdingTimes = holdingTimes;
    this.alarm = context.createAlarm(this::advancePoll);
  }

  /**
   * Excludes the older history of feeds that the log lacks. Returns true for a lower value, which
   * extends the history.
   */
  public boolean setSinceMillis(long newSinceMillis) {
    boolean isExtended = newSinceMillis < selector.getSinceMillis();
    if (newSinceMillis != selector.getSinceMillis()) {
      selector.setSinceMillis(newSinceMillis);
      consultedPeers.clear();
      poll = null;
      alarm.scheduleWithin(0);
      runMaintenance();
    }
    return isExtended;
  }

  /** Returns whether the log lacks messages of {@code author} that retention has not ended. */
  public boolean isHistoryExcluded(MemberId author) {
    return provisionalFloors.getSinceMillis(author) > 0;
  }

  @Override
  public boolean admitOffer(ChannelPeer peer, FeedPosition head) {
    if (log.isBelowFloor(head)) {
      if (getStartSequence(head) == 0 && !channel.isFloor(head)) {
        addQuery(peer, head);
      }
      return getStartSequence(head) > 0;
    }
    if (mayHaveFloor(peer, head) && log.getCredential(head.author()) == null) {
      addQuery(peer, head);
      return false;
    }
    return true;
  }

  private boolean mayHaveFloor(ChannelPeer peer, FeedPosition head) {
    return channel.hasRetentionPolicy()
        || selector.getSinceMillis(head) > 0
        || hasUnfetchedPolicy(peer);
  }

  /** A peer's heads can overtake the policy, which a new device does not have yet. */
  private static boolean hasUnfetchedPolicy(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return !peer.isCompared() && status != null && status.hasRetentionPolicy();
  }

  @Override
  public long getStartSequence(FeedPosition head) {
    return selector.getStartSequence(head);
  }

  @Override
  public void onPruned(ChannelPeer peer, FeedPosition head) {
    addQuery(peer, head).refusers.add(peer);
  }

  /**
   * Returns whether withheld offers keep the channel from being current. Those of an unreliable
   * peer do not if another peer is current, nor do recent ones once the channel is.
   */
  public boolean hasWithheldOffers() {
    if (queries.isEmpty() && stalePeers.isEmpty()) {
      return false;
    }
    boolean hasCurrentPeer =
        channel.countPeers(peer -> peer.isCaughtUp() && peer.isCompared() && isReliable(peer)) > 0;
    Predicate<ChannelPeer> isAwaited = peer -> !hasCurrentPeer || isReliable(peer);
    long startLimitMillis =
        context.getTimeMillis() - (channel.isCaughtUp() ? ANSWER_TIMEOUT_MILLIS : 0);
    for (FloorQuery query : queries.values()) {
      if (!query.isDependency
          && !query.isOwnEnd
          && query.startMillis <= startLimitMillis
          && query.announcers.stream().anyMatch(isAwaited)) {
        return true;
      }
    }
    return stalePeers.stream().anyMatch(isAwaited);
  }

  private boolean isReliable(ChannelPeer peer) {
    return !unreliablePeers.contains(peer) && !host.isPenalized(peer);
  }

  /** Returns the highest own sequence number in a withheld offer, or 0. */
  public long getWithheldOwnSequence() {
    ownPositions.removeIf(position -> !queries.containsKey(position));
    long sequence = 0;
    for (FeedPosition position : ownPositions) {
      sequence = Math.max(sequence, position.sequence());
    }
    return sequence;
  }

  /**
   * Returns whether a post may take the next sequence number. The first call under a retention
   * policy polls the peers: they offer no head of a feed that they have wholly pruned.
   */
  public boolean checkOwnFloor() {
    if (isOwnFloorPolled || !channel.hasRetentionPolicy() || channel.getPeers().isEmpty()) {
      return true;
    }
    MemberId self = context.getSelf();
    long feedEnd = channel.getFeedEnd(self);
    FeedPosition end =
        log.getHeads(self).stream()
            .filter(head -> head.sequence() == feedEnd)
            .findFirst()
            .orElse(new FeedPosition(self, feedEnd + 1, Hash.ZERO));
    if (!queries.containsKey(end)) {
      channel.getPeers().forEach(peer -> addQuery(peer, end).isOwnEnd = true);
      ownPositions.remove(end);
    }
    return false;
  }

  @Override
  public void requestFloor(MemberId author, long sequence) {
    if (log.isBelowFloor(new FeedPosition(author, sequence, Hash.ZERO))) {
      return;
    }
    AwaitedMessage previous = awaitedMessages.get(author);
    if (previous == null
        ? awaitedMessages.size() < MAX_QUERY_COUNT
        : previous.sequence() != sequence) {
      awaitedMessages.put(
          author, new AwaitedMessage(sequence, sequence <= channel.getFeedEnd(author), null));
    }
  }

  public void onRequest(ChannelPeer peer, FloorRequest request) {
    server.onRequest(peer, request);
  }

  public void onResponse(ChannelPeer peer, FloorResponse response) {
    if (poll != null) {
      poll.onResponse(peer, response);
      alarm.scheduleWithin(0);
    }
  }

  public void onPeerAdded() {
    if (channel.getPeers().size() == 1) {
      firstPeerMillis = context.getTimeMillis();
    }
    if (!queries.isEmpty()) {
      alarm.scheduleWithin(0);
    }
    runMaintenance();
  }

  /** Asks each new peer for the history below those provisional floors that may be too high. */
  public void runMaintenance() {
    holdingTimes.recordPosition(log.getAppendPosition());
    selector.removeFetchedHeads();
    awaitedMessages
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().isWithinFeed()
                    ? entry.getValue().askedPeer() != null
                    : entry.getValue().sequence() <= channel.getFeedEnd(entry.getKey()));
    if (channel.hasRetentionPolicy() && !channel.getPeers().isEmpty()) {
      awaitedMessages.replaceAll(this::askNewestPeer);
    }
    consultedPeers.removeIf(peer -> !peer.isOpen());
    unreliablePeers.removeIf(peer -> !peer.isOpen());
    for (ChannelPeer peer : channel.getPeers()) {
      if (channel.isWritable() && consultedPeers.add(peer)) {
        provisionalFloors.getEntries().forEach(entry -> consultPeer(peer, entry));
      }
    }
  }

  private AwaitedMessage askNewestPeer(MemberId author, AwaitedMessage awaited) {
    ChannelPeer peer = channel.getPeers().get(channel.getPeers().size() - 1);
    if (awaited.askedPeer() != peer) {
      addQuery(peer, new FeedPosition(author, awaited.sequence(), Hash.ZERO)).isDependency = true;
    }
    return new AwaitedMessage(awaited.sequence(), awaited.isWithinFeed(), peer);
  }

  private void consultPeer(ChannelPeer peer, ProvisionalFloors.Entry entry) {
    if (!channel.isFloor(entry.position())) {
      context.tryStoreOperation(() -> provisionalFloors.removeEntry(entry.position()));
    } else if (entry.sinceMillis() > selector.getSinceMillis()
        || (entry.soleWitness() != null && !peer.getId().equals(entry.soleWitness()))) {
      addQuery(peer, entry.position()).entry = entry;
    }
  }

  private FloorQuery addQuery(ChannelPeer peer, FeedPosition position) {
    FloorQuery query = queries.getOrDefault(position, new FloorQuery());
    if (query.announcers.isEmpty()) {
      query.startMillis = context.getTimeMillis();
    }
    if (!query.announcers.contains(peer)) {
      query.announcers.add(peer);
    }
    if (queries.size() >= MAX_QUERY_COUNT) {
      stalePeers.add(peer);
    } else if (channel.getRole() != Channel.Role.ARCHIVE) {
      queries.put(position, query);
      alarm.scheduleWithin(0);
      // A position without a hash is this device's own query, and not a peer's offer.
      if (position.author().equals(context.getSelf())
          && !position.equals(
              new FeedPosition(position.author(), position.sequence(), Hash.ZERO))) {
        ownPositions.add(position);
      }
    }
    return query;
  }

  private void advancePoll() {
    FloorPoll finished = poll;
    if (finished != null) {
      if (!finished.isComplete() && context.getTimeMillis() < pollDeadlineMillis) {
        alarm.scheduleWithin(pollDeadlineMillis - context.getTimeMillis());
        return;
      }
      poll = null;
      for (int index = 0; index < finished.getRequest().positions().size(); index++) {
        finishQuery(finished, index);
      }
      context.requestSync();
    }
    long waitMillis = firstPeerMillis + PEER_TIMEOUT_MILLIS - context.getTimeMillis();
    if (queries.isEmpty()) {
      for (ChannelPeer peer : channel.getPeers()) {
        if (stalePeers.contains(peer)) {
          peer.setCompared(false);
          host.startComparison(peer);
        }
      }
      stalePeers.clear();
    } else if (!channel.isWritable()) {
      alarm.scheduleWithin(PEER_TIMEOUT_MILLIS);
    } else if (channel.countPeers() < MAX_POLLED_PEER_COUNT - 1 && waitMillis > 0) {
      alarm.scheduleWithin(waitMillis);
    } else {
      startPoll();
    }
    host.onOffersReleased();
  }

  /** Polls about the oldest query, and about those that one of the same peers has announced. */
  private void startPoll() {
    queries.values().forEach(query -> query.announcers.removeIf(peer -> !peer.isOpen()));
    queries.values().removeIf(query -> query.announcers.isEmpty());
    if (queries.isEmpty()) {
      return;
    }
    Map.Entry<FeedPosition, FloorQuery> oldest =
        Collections.min(
            queries.entrySet(),
            Comparator.comparing(
                entry -> entry.getValue().announcers.stream().noneMatch(this::isReliable)));
    Set<ChannelPeer> peers = new LinkedHashSet<>();
    peers.add(
        Collections.min(
            oldest.getValue().announcers, Comparator.comparing(peer -> !isReliable(peer))));
    List<ChannelPeer> others = new ArrayList<>(channel.getPeers());
    others.removeIf(peer -> !isReliable(peer) || peer.getLink().getNeighbor().isSuspected());
    others.sort(Comparator.comparing(peer -> !peer.isCaughtUp()));
    for (int index = 0; index < others.size() && peers.size() < MAX_POLLED_PEER_COUNT; index++) {
      peers.add(others.get(index));
    }
    long pollSinceMillis = selector.getSinceMillis(oldest.getKey());
    List<FeedPosition> positions = new ArrayList<>();
    queries.forEach(
        (position, query) -> {
          if (positions.size() < FloorRequest.MAX_POSITION_COUNT
              && selector.getSinceMillis(position) == pollSinceMillis
              && !Collections.disjoint(peers, query.announcers)) {
            positions.add(position);
          }
        });
    poll =
        new FloorPoll(
            new FloorRequest(
                channel.getId(),
                ++pollCount,
                pollSinceMillis,
                Math.max(0, context.getWallTimeMillis() - pollSinceMillis),
                positions),
            new ArrayList<>(peers));
    // The first round trip after a pause of this process may be as long as that pause.
    long roundTripMillis = peers.iterator().next().getLink().getNeighbor().getRoundTripMillis();
    pollDeadlineMillis =
        context.getTimeMillis()
            + ANSWER_TIMEOUT_MILLIS
            + Math.min(2 * roundTripMillis, ANSWER_TIMEOUT_MILLIS);
    alarm.scheduleWithin(ANSWER_TIMEOUT_MILLIS);
  }

  private void finishQuery(FloorPoll finished, int index) {
    FeedPosition position = finished.getRequest().positions().get(index);
    FloorQuery query = Objects.requireNonNull(queries.remove(position));
    if (query.isOwnEnd) {
      // If all polled peers have left, the next ones are asked.
      isOwnFloorPolled =
          !finished.isAbandoned()
              && context.tryStoreOperation(() -> selector.raiseOwnFloor(finished.getVotes(index)));
      return;
    }
    for (ChannelPeer peer : query.announcers) {
      boolean isRetracted =
          finished.hasAnswered(peer)
              && !finished.isHeldBy(peer, index)
              && query.entry == null
              && !query.isDependency;
      if (isRetracted || finished.isAwaited(peer)) {
        unreliablePeers.add(peer);
      }
    }
    if (query.announcers.stream().noneMatch(finished::hasAnswered)) {
      queries.put(position, query);
      return;
    }
    FeedFloor ownFloor = channel.findHighestFloor(position.author());
    if (ownFloor != null
        && position.sequence() <= ownFloor.sequence()
        && !channel.isFloor(position)
        && finished.isCoveredBy(ownFloor, index, isHistoryExcluded(position.author()))) {
      // An old message, as opposed to a new branch that reuses its sequence number.
      addExpiredPosition(position);
      return;
    }
    List<FloorPoll.Vote> votes = finished.getVotes(index);
    votes.removeIf(vote -> !selector.isValidVote(vote, query, position));
    if (votes.isEmpty()) {
      // Peers that announced the position after the poll had begun may know more.
      query.announcers.removeIf(peer -> finished.hasAnswered(peer) || finished.isAwaited(peer));
      if (!query.announcers.isEmpty()) {
        queries.put(position, query);
      }
    } else if (!context.tryStoreOperation(() -> selector.applyVotes(position, query, votes))) {
      queries.put(position, query);
    } else if (query.entry != null) {
      query.announcers.stream()
          .filter(peer -> !finished.hasAnswered(peer))
          .forEach(consultedPeers::remove);
    }
  }

  private void addExpiredPosition(FeedPosition position) {
    expiredPositions.add(position);
    if (expiredPositions.size() > MAX_EXPIRED_COUNT) {
      expiredPositions.remove(expiredPositions.iterator().next());
    }
  }

  /** Returns whether {@code position} is a floor, or is known to precede one. */
  public boolean isExpired(FeedPosition position) {
    return expiredPositions.contains(position) || channel.isFloor(position);
  }

  public void close() {
    alarm.cancel();
  }
}
