package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.ReconciledSet;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a channel's version vector and statements with each peer's.
 *
 * <p>A new link starts with a comparison. From then on each end reports the hashes of its two sets
 * whenever they have changed. A reported hash that the own set neither has had lately nor reaches
 * soon starts another comparison.
 */
public final class AntiEntropy implements ListingQueue.Host {
  private static final int STATUS_INTERVAL_MILLIS = 5_000;

  /** Long enough for announced messages to arrive, and for a usual catch-up to end. */
  private static final Backoff COMPARISON_BACKOFF = new Backoff(8_000, 300_000);

  /** Covers the messages that can overtake a status. */
  private static final int RECENT_HASH_COUNT = 16;

  /** Live messages wait behind at most this many bytes of a comparison. */
  private static final int MAX_QUEUED_BYTES = 32 * 1024;

  private final Channel channel;
  private final NodeContext context;
  private final Listener listener;
  private final VersionVector vector;
  private final StatementSet statements;
  private final RosterCheckQueue checkQueue;
  private final ListingQueue listings;
  private final Map<ChannelPeer, PeerState> peers = new LinkedHashMap<>();
  private final Timer sendTimer;
  private final Timer statementTimer;
  private final long[] recentVectorHashes = new long[RECENT_HASH_COUNT];
  private int nextHashIndex;
  private boolean hasAppendedSinceHeartbeat;
  private boolean areStatusesSent;

  /** The other parts of the channel. */
  public interface Listener {
    /** Delivers heads of {@code peer} from a comparison. */
    void onHeads(ChannelPeer peer, List<FeedPosition> heads);

    /** Lets {@code peer} serve {@code heads} of other peers before its own comparison has ended. */
    void presumeHeads(ChannelPeer peer, List<FeedPosition> heads);

    /** Returns the distinct heads that peers offer and the log lacks, adjacent for each author. */
    List<FeedPosition> getOfferedHeads();

    /** Reports that {@link ChannelPeer#isCompared} has become true for a peer. */
    void onCompared();

    /**
     * Returns whether messages that {@code peer} has pushed or announced have yet to be appended.
     */
    boolean isExpectingMessages(ChannelPeer peer);

    /** Sends the pending announcements, or returns false if the link has no capacity. */
    boolean flushAnnouncements(ChannelPeer peer);
  }

  public AntiEntropy(Channel channel, StatementSet statements, Listener listener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.listener = listener;
    this.statements = statements;
    vector = new VersionVector(channel.getLog(), listener::getOfferedHeads);
    listings = new ListingQueue(channel, this);
    sendTimer = context.createTimer(() -> peers.values().forEach(PeerState::sendSteps));
    statementTimer = context.createTimer(this::publishStatements);
    checkQueue = new RosterCheckQueue(channel, () -> {});
    statements.setCheckQueue(checkQueue::addTask);
    statements.addListener(
        statement ->
            statementTimer.scheduleWithin(
                statements.hasPrivateStatements() ? 0 : context.getLoadDelayMillis()));
    Arrays.fill(recentVectorHashes, channel.getLog().getVectorHash());
  }

  public void addPeer(ChannelPeer peer) {
    PeerState state = new PeerState(peer);
    peers.put(peer, state);
    peer.setStatementComparator(state.statementExchange.reconciler::requestComparison);
    if (channel.isOnDemand()) {
      // The peer must know that before it lists its heads.
      state.heads.reconciler.prepareComparison();
      state.heads.reconciler.sendWeight();
      state.sendStatus();
      listings.addPeer(peer);
    } else {
      queueComparison(state);
      state.sendStatus();
    }
  }

  public void removePeer(ChannelPeer peer) {
    peers.remove(peer);
    listings.advanceQueue();
  }

  /** Begins a new comparison of the vectors, in place of one that is running. */
  public void startComparison(ChannelPeer peer) {
    Arrays.fill(recentVectorHashes, channel.getLog().getVectorHash());
    PeerState state = getState(peer);
    state.heads.isCompared = false;
    state.heads.hasAllItems = false;
    state.heads.comparisonCount = 0;
    queueComparison(state);
  }

  /**
   * Runs {@code onCompared} after comparisons of both sets that begin no earlier than this call.
   */
  void compareSets(ChannelPeer peer, Runnable onCompared) {
    int[] remainingCount = {2};
    Runnable callback =
        () -> {
          if (--remainingCount[0] == 0) {
            onCompared.run();
          }
        };
    getState(peer).heads.reconciler.requestComparison(callback);
    peer.compareStatements(callback);
  }

  private void queueComparison(PeerState state) {
    state.heads.postponeComparison();
    state.heads.reconciler.prepareComparison();
    listings.addPeer(state.peer);
    // The first step opens the channel on the link.
    state.heads.reconciler.sendWeight();
  }

  @Override
  public void sendHashes(ChannelPeer peer) {
    // The hashes of a current member are ignored by a returning one, and match those of most
    // others.
    getState(peer).heads.reconciler.sendHashes(channel.isCaughtUp() && peer.getStatus() == null);
  }

  @Override
  public boolean isRequesting(ChannelPeer peer) {
    return getState(peer).heads.reconciler.isRequesting();
  }

  private void receiveHeads(ChannelPeer sender, List<FeedPosition> heads) {
    listener.onHeads(sender, heads);
    for (ChannelPeer peer : listings.getWaitingPeers()) {
      presumeHeads(peer, heads);
    }
  }

  private void presumeHeads(ChannelPeer peer, List<FeedPosition> heads) {
    if (peer.isOpen() && channel.isSeed(peer)) {
      listener.presumeHeads(peer, heads);
    }
  }

  public void onHeads(ChannelPeer peer, SetStepFrame.Heads frame) {
    getState(peer).heads.onStep(frame.step());
    listings.advanceQueue();
  }

  public void onStatements(ChannelPeer peer, SetStepFrame.Statements frame) {
    getState(peer).chargeStatements(frame.step());
    getState(peer).statementExchange.onStep(frame.step());
  }

  public void onStatus(ChannelPeer peer, StatusFrame status) {
    PeerState state = getState(peer);
    StatusFrame previous = peer.getStatus();
    peer.setStatus(status, context.getTimeMillis());
    if (previous == null && !channel.isCaughtUp() && isRequesting(peer)) {
      presumeHeads(peer, listener.getOfferedHeads());
    }
    boolean isRecent = !comparesHashes(peer);
    for (long hash : recentVectorHashes) {
      isRecent |= hash == status.vectorHash();
    }
    boolean isNewDifference = state.heads.isMatched && !isRecent;
    state.heads.setMatched(isRecent);
    if (isNewDifference && isAtRest(peer)) {
      state.heads.repeatComparison();
    }
    // Statements are not announced, so their difference will not end by itself.
    if (previous == null || previous.statementHash() != status.statementHash()) {
      boolean isEqual = status.statementHash() == getStatementHash();
      state.statementExchange.setMatched(isEqual);
      state.needsStatementComparison = !isEqual;
      if (isEqual) {
        state.statementExchange.onCompared();
      } else {
        state.compareStatementsIfAllowed();
      }
    }
    listings.advanceQueue();
  }

  /** The vector of an on-demand end differs for ever, and only the first comparison concerns it. */
  private boolean comparesHashes(ChannelPeer peer) {
    return !channel.isOnDemand() && !peer.isOnDemand();
  }

  /** Returns whether no message is in flight that could explain a difference from {@code peer}. */
  private boolean isAtRest(ChannelPeer peer) {
    return peer.isCaughtUp()
        && peer.isCompared()
        && !hasAppendedSinceHeartbeat
        && !listener.isExpectingMessages(peer);
  }

  /** Reports that the log has grown. */
  public void onAppended() {
    hasAppendedSinceHeartbeat = true;
    invalidateStatuses();
    long hash = channel.getLog().getVectorHash();
    recentVectorHashes[nextHashIndex] = hash;
    nextHashIndex = (nextHashIndex + 1) % RECENT_HASH_COUNT;
    peers.values().forEach(PeerState::checkHashes);
  }

  /** Repeats the comparisons that are due. Called once a second. */
  public void runMaintenance() {
    checkQueue.advanceCheck();
    for (PeerState state : peers.values()) {
      state.checkHashes();
      state.heads.startComparisonIfDue();
      state.compareStatementsIfAllowed();
      state.statementExchange.startComparisonIfDue();
    }
  }

  /** Sends the statuses that have changed, in the heartbeats' packets. */
  public void onHeartbeat() {
    hasAppendedSinceHeartbeat = false;
    if (areStatusesSent) {
      return;
    }
    areStatusesSent = true;
    StatusFrame status = StatusFrame.describeChannel(channel, getStatementHash());
    for (PeerState state : peers.values()) {
      if (context.getTimeMillis() - state.statusSentMillis >= STATUS_INTERVAL_MILLIS) {
        state.sendStatus(status);
      } else {
        areStatusesSent = false;
      }
    }
  }

  /** Makes {@link #onHeartbeat} compare the status with those that the peers have. */
  public void invalidateStatuses() {
    areStatusesSent = false;
  }

  /** Sends the statuses that have changed, at once. */
  public void sendStatuses() {
    peers.values().forEach(PeerState::sendStatus);
  }

  private void publishStatements() {
    context.requestSync();
    sendStatuses();
  }

  /** Returns whether a repeated comparison would take CPU time that the catch-up lacks. */
  private boolean isCatchUpStarved() {
    return channel.isExpectingBacklog() && context.getOverlay().isCpuLimited();
  }

  private long getStatementHash() {
    return statements.summarizeItems(0, -1).hash();
  }

  private PeerState getState(ChannelPeer peer) {
    return Objects.requireNonNull(peers.get(peer));
  }

  private final class PeerState {
    final ChannelPeer peer;
    final Exchange<FeedPosition> heads;
    final Exchange<Statement> statementExchange;
    @Nullable StatusFrame sentStatus;
    long statusSentMillis;

    /** Whether the peer has reported other statements, and their comparison is yet to start. */
    boolean needsStatementComparison;

    private final StatementPacer statementPacer = new StatementPacer();

    PeerState(ChannelPeer peer) {
      this.peer = peer;
      heads =
          new Exchange<>(peer, vector, this::createHeadsFrame, items -> receiveHeads(peer, items));
      statementExchange =
          new Exchange<>(peer, statements, this::createStatementsFrame, this::addStatements);
    }

    /** An on-demand peer needs only the heads of its own feed. */
    private SetStepFrame createHeadsFrame(ChannelId id, SetStep<FeedPosition> step) {
      if (!peer.isOnDemand()) {
        return new SetStepFrame.Heads(id, step);
      }
      List<FeedPosition> ownHeads = new ArrayList<>(step.items());
      ownHeads.removeIf(head -> !head.author().equals(peer.getId()));
      return new SetStepFrame.Heads(
          id,
          new SetStep<>(
              step.comparisonId(),
              step.isRepeat(),
              step.weight(),
              step.endsTurn(),
              step.ranges(),
              ownHeads));
    }

    private SetStepFrame createStatementsFrame(ChannelId id, SetStep<Statement> step) {
      chargeStatements(step);
      return new SetStepFrame.Statements(id, step);
    }

    /** The first comparison of a link is free, since it lists what an absence has changed. */
    void chargeStatements(SetStep<Statement> step) {
      if (step.isRepeat()) {
        statementPacer.recordStatements(step.items().size(), context.getTimeMillis());
      }
    }

    void sendSteps() {
      heads.reconciler.sendSteps();
      statementExchange.reconciler.sendSteps();
    }

    void sendStatus() {
      sendStatus(StatusFrame.describeChannel(channel, getStatementHash()));
    }

    void sendStatus(StatusFrame status) {
      boolean isRedundant =
          sentStatus != null
              && (status.equals(sentStatus)
                  || (peer.isOnDemand()
                      && channel.isCaughtUp()
                      && status.hasSameState(sentStatus)));
      if (!isRedundant && listener.flushAnnouncements(peer)) {
        sentStatus = status;
        statusSentMillis = context.getTimeMillis();
        peer.sendFrame(status);
      } else if (!isRedundant) {
        invalidateStatuses();
      }
    }

    /**
     * Only a running comparison, whose items a restart would discard, delays a private channel's
     * statements, since they may remove a member.
     */
    void compareStatementsIfAllowed() {
      if (needsStatementComparison
          && !statementExchange.reconciler.isRequesting()
          && (statements.hasPrivateStatements()
              || (statementPacer.isComparisonAllowed(context.getTimeMillis())
                  && !isCatchUpStarved()))) {
        needsStatementComparison = false;
        statementExchange.startComparison();
      }
    }

    void checkHashes() {
      StatusFrame status = peer.getStatus();
      if (status != null && !heads.isMatched) {
        heads.setMatched(
            status.vectorHash() == channel.getLog().getVectorHash() || !comparesHashes(peer));
      }
      if (status != null && !statementExchange.isMatched) {
        statementExchange.setMatched(status.statementHash() == getStatementHash());
      }
    }

    private void addStatements(List<Statement> received) {
      int previousCount = statements.summarizeItems(0, -1).count();
      for (Statement statement : received) {
        if (statements.keepStatement(statement) == StatementSet.AddResult.FORGED) {
          context.rejectPeer(peer.getLink(), "forged statement");
          return;
        }
      }
      // The quota bounds a signer's statement count, but not its versions.
      if (!peer.isCompared() && statements.summarizeItems(0, -1).count() > previousCount) {
        peer.getLink().recordComparisonItem(context.getTimeMillis(), true);
      }
    }
  }

  /** The comparisons of one set with one peer. */
  private final class Exchange<T> implements SetReconciler.Peer<T> {
    final SetReconciler<T> reconciler;
    boolean isCompared;

    /** Whether the peer has been known to have omitted no item, as a first comparison may. */
    boolean hasAllItems;

    /** Whether the own set has had the hash that the peer last reported. */
    boolean isMatched;

    /** A busy channel's hashes match only by chance, so a match does not reset this. */
    int comparisonCount;

    private final ChannelPeer peer;
    private final BiFunction<ChannelId, SetStep<T>, SetStepFrame> frameFactory;
    private final Consumer<List<T>> itemReceiver;
    private Lane lane = Lane.LIVE;
    private long dueMillis;

    Exchange(
        ChannelPeer peer,
        ReconciledSet<T> set,
        BiFunction<ChannelId, SetStep<T>, SetStepFrame> frameFactory,
        Consumer<List<T>> itemReceiver) {
      this.peer = peer;
      this.frameFactory = frameFactory;
      this.itemReceiver = itemReceiver;
      this.reconciler = new SetReconciler<>(set, this, context.getRandom());
      postponeComparison();
    }

    void startComparison() {
      postponeComparison();
      reconciler.startComparison();
    }

    void startComparisonIfDue() {
      if (!(isMatched && isCompared)
          && context.getRunningMillis() >= dueMillis
          && !peer.getLink().isLiveLaneFull()
          && !(isCompared && isCatchUpRunning())
          && !(hasAllItems && isDifferenceExpected())) {
        repeatComparison();
      }
    }

    /** An end that fetches a feed finds any fork in it, and then announces both branches. */
    private boolean isCatchUpRunning() {
      return channel.isExpectingBacklog() || peer.isExpectingBacklog();
    }

    /** A member that lags differs from all its peers, and comparisons would delay it further. */
    private boolean isDifferenceExpected() {
      return !peer.isCaughtUp()
          || peer.getLink().getNeighbor().isCongested()
          || listener.isExpectingMessages(peer);
    }

    void repeatComparison() {
      context.incrementCounter(Counter.DIGEST_MISMATCHES);
      comparisonCount++;
      startComparison();
    }

    void onStep(SetStep<T> step) {
      // A peer's own comparisons, which omit presumed heads, must not postpone this end's for ever.
      if (!isCompared || reconciler.isRequesting()) {
        postponeComparison();
      }
      if (!peer.isCompared() && !step.items().isEmpty()) {
        peer.getLink().recordComparisonItem(context.getTimeMillis(), false);
      }
      reconciler.onStep(step);
    }

    void setMatched(boolean isMatchedNow) {
      if (isMatched && !isMatchedNow) {
        postponeComparison();
      }
      isMatched = isMatchedNow;
      hasAllItems |= isMatched && isCompared;
    }

    void postponeComparison() {
      dueMillis =
          context.getRunningMillis()
              + COMPARISON_BACKOFF.getDelayMillis(comparisonCount + 1, context.getRandom());
    }

    @Override
    public void sendStep(SetStep<T> step) {
      SetStepFrame frame = frameFactory.apply(channel.getId(), step);
      lane = frame.getLane();
      context.addToCounter(Counter.DIGEST_HEADS_SENT, step.items().size());
      peer.sendFrame(frame);
    }

    @Override
    public boolean isWritable() {
      Neighbor neighbor = peer.getLink().getNeighbor();
      boolean isWritable = neighbor.getQueuedBytes(lane) < MAX_QUEUED_BYTES;
      if (!isWritable) {
        sendTimer.scheduleWithin(1 + neighbor.getRoundTripMillis() / 8);
      }
      return isWritable;
    }

    @Override
    public void onItems(List<T> items) {
      itemReceiver.accept(items);
    }

    @Override
    public void onCompared() {
      isCompared = true;
      hasAllItems |= isMatched || comparisonCount > 0;
      PeerState state = peers.get(peer);
      if (state != null
          && state.heads.isCompared
          && state.statementExchange.isCompared
          && !peer.isCompared()) {
        peer.setCompared(true);
        listener.onCompared();
      }
      if (state != null && peer.isOpen()) {
        state.compareStatementsIfAllowed();
      }
    }

    @Override
    public void onOverflow(String reason) {
      context.rejectPeer(peer.getLink(), reason);
    }
  }
}
