package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.HolderScopes;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;

/**
 * Computes a channel's {@link SyncState} with a fixed barrier, as Raft's ReadIndex does.
 *
 * <pre>
 * COMPARING  comparison complete: barrier = the offered heads       FETCHING
 * FETCHING   each barrier head is stored or no longer offered       SYNCING
 * SYNCING    the store has synced                                   CURRENT
 * CURRENT    a new barrier each second; one is overdue              COMPARING
 * any        resume, no responsive peer, or more history is owed    COMPARING
 * </pre>
 *
 * Invariant: in CURRENT, the barrier of the last FETCHING phase is durable and no {@link
 * BacklogEvidence} is missing. Announcements do not move a barrier.
 */
final class SyncStateMachine {
  /** A message that is missing for longer is not in flight. Shorter than an offer's lifetime. */
  private static final int MAX_LAG_MILLIS = 5_000;

  /** A larger gap is a backlog without waiting for {@link #MAX_LAG_MILLIS}. */
  private static final int MAX_IN_FLIGHT_COUNT = 128;

  /** The wait for the other peers' comparisons after one with a current holder. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 2_000;

  /** The minimum wait for further carriers if no peer is a current holder. */
  private static final int SETTLE_MILLIS = 1_000;

  /** The maximum wait for a current holder, unless a peer keeps forwarding a backlog. */
  private static final int HOLDER_TIMEOUT_MILLIS = 15_000;

  private static final long UNSET = Long.MAX_VALUE;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final BacklogEvidence evidence;
  private final Listener listener;
  private final ArrayDeque<FeedPosition> barrier = new ArrayDeque<>(0);

  /** The peers that have delivered a requested range since the last barrier of CURRENT. */
  private final Set<ChannelPeer> verifiedSources = new HashSet<>();

  private Phase phase = Phase.COMPARING;
  private long epoch;
  private long resumeCount;
  private long fetchedCount;
  private long historyStartMillis;
  private long confirmedMillis = -1;
  private long lagDeadlineMillis;
  private long comparisonDeadlineMillis = UNSET;
  private long settleDeadlineMillis = UNSET;
  private long holderDeadlineMillis = UNSET;

  private boolean isSourceLost;

  /** The other parts of the channel. */
  interface Listener {
    /** Returns whether announced state has yet to be fetched or to become an offer. */
    boolean hasWithheldOffers();

    /** Reports a change of the state, or of another field that peers need at once. */
    void onSyncStateChanged(SyncState previous);
  }

  private enum Phase {
    COMPARING,
    FETCHING,
    SYNCING,
    CURRENT
  }

  SyncStateMachine(
      Channel channel, MissingFeeds missingFeeds, BacklogEvidence evidence, Listener listener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.missingFeeds = missingFeeds;
    this.evidence = evidence;
    this.listener = listener;
    resumeCount = context.getOverlay().getResumeCount();
  }

  /** Returns the age of the last comparison, or -1 if none has finished since a start or resume. */
  long getConfirmedAgeMillis() {
    return confirmedMillis < 0 || hasResumed() ? -1 : context.getTimeMillis() - confirmedMillis;
  }

  /** Returns whether the process has been suspended since the last {@link #resetState}. */
  boolean hasResumed() {
    return resumeCount != context.getOverlay().getResumeCount();
  }

  /** Returns whether the claim waits for offered messages. */
  boolean isFetching() {
    return phase == Phase.COMPARING || (phase == Phase.FETCHING && !barrier.isEmpty());
  }

  /** Requires a new comparison. The caller has voided the earlier ones. */
  void resetState() {
    confirmedMillis = hasResumed() ? -1 : confirmedMillis;

    resumeCount = context.getOverlay().getResumeCount();
    restartTimeouts();
  }

  /** Reports a comparison step with {@code messageCount} messages that no peer had offered. */
  void onBacklogRevealed(long messageCount) {
    if (messageCount > (phase == Phase.CURRENT ? MAX_IN_FLIGHT_COUNT : 0)) {
      comparisonDeadlineMillis = UNSET;
      setPhase(Phase.COMPARING);
    }
  }

  /** Reports a requested range that has been verified and appended. */
  void onFetched(IncomingRange incoming) {
    verifiedSources.add(incoming.sender());
    fetchedCount += incoming.verified().hashes().size();
    if (incoming.origin() == IncomingRange.Origin.CATCH_UP
        && incoming.sender().isExpectingBacklog()) {
      holderDeadlineMillis = UNSET;
    }
  }

  /** Reports a closed {@code peer} whose offers are still recorded. */
  void removePeer(ChannelPeer peer) {
    boolean isVerified = verifiedSources.remove(peer);
    if (phase != Phase.CURRENT && missingFeeds.hasUnexpiredOffers(peer)) {
      isSourceLost = true;
      holderDeadlineMillis = isVerified ? UNSET : holderDeadlineMillis;
    }
  }

  /** Called once a second. */
  void renewBarrier() {
    if (phase == Phase.CURRENT && isBarrierReached()) {
      setBarrier();
      verifiedSources.clear();
      fetchedCount = 0;
    }
  }

  /** Takes every transition whose condition holds. */
  void updateState() {

    if (hasResumed() || !isConnected() || channel.getHistoryStartMillis() < historyStartMillis) {
      restartTimeouts();
    } else {
      // A compared peer announces every change, so its comparison is valid while it responds.
      if (channel.countPeers(ChannelPeer::isCompared) > 0) {
        confirmedMillis = context.getTimeMillis();
      }
      if (phase == Phase.CURRENT && isClaimRefuted()) {
        setPhase(Phase.COMPARING);
      }
      if (phase != Phase.CURRENT) {
        advancePhase();
      }
    }
    publishState();
  }

  private void advancePhase() {
    if (!isComparisonComplete()) {
      setPhase(Phase.COMPARING);
    } else if (phase == Phase.COMPARING) {
      setBarrier();
      setPhase(Phase.FETCHING);
    }
    if (phase == Phase.FETCHING && isBarrierReached() && !hasEvidence()) {
      setPhase(Phase.SYNCING);
      long syncEpoch = epoch;
      context
          .getStore()
          .syncWrites(channel.getId(), failure -> onSynced(syncEpoch, failure == null));
    }
  }

  private void onSynced(long syncEpoch, boolean isDurable) {
    if (syncEpoch != epoch) {
      return;
    }
    if (!isDurable || hasEvidence()) {
      setPhase(Phase.FETCHING);
      return;
    }
    restartTimeouts();
    isSourceLost = false;

    setPhase(Phase.CURRENT);
    confirmedMillis = context.getTimeMillis();
    evidence.clearPositions();
    renewBarrier();
    updateState();
  }

  private boolean isConnected() {
    return channel.getPeers().isEmpty()
        ? context.getLinks().stream().anyMatch(link -> !link.getNeighbor().isSuspected())
        : channel.countPeers() > 0;
  }

  private boolean isClaimRefuted() {
    long dueCount = missingFeeds.getDueCount();
    return hasEvidence()
        || listener.hasWithheldOffers()
        || (dueCount > 0 && !channel.isFetchEnabled())
        || Math.min(dueCount, fetchedCount) > MAX_IN_FLIGHT_COUNT
        || (context.getTimeMillis() > lagDeadlineMillis && !isBarrierReached());
  }

  private boolean isComparisonComplete() {
    long nowMillis = context.getTimeMillis();
    holderDeadlineMillis = Math.min(holderDeadlineMillis, nowMillis + HOLDER_TIMEOUT_MILLIS);

    if (!channel.isSettled()
        || listener.hasWithheldOffers()
        || channel.countPeers(peer -> isTrusted(peer) && missingFeeds.isComparisonVoid(peer)) > 0) {
      return false;
    }
    boolean isCompared = channel.countPeers(peer -> isTrusted(peer) && !peer.isCompared()) == 0;
    if (channel.countPeers(this::isCurrentHolder) > 0) {
      comparisonDeadlineMillis =
          Math.min(comparisonDeadlineMillis, nowMillis + COMPARISON_TIMEOUT_MILLIS);
      return isCompared || nowMillis >= comparisonDeadlineMillis;
    }
    settleDeadlineMillis = Math.min(settleDeadlineMillis, nowMillis + SETTLE_MILLIS);
    boolean isTimedOut = nowMillis >= holderDeadlineMillis;
    if (isTimedOut
        && (channel.getPeers().isEmpty() || channel.countPeers(ChannelPeer::isCompared) > 0)) {
      return true;
    }
    if (isTimedOut
        || isSourceLost
        || channel.countPeers(peer -> !isTrusted(peer)) > 0
        || (channel.getPeers().isEmpty()
            && context.getOverlay().hasUnlinkedCarrier(channel.getId()))) {
      context.getOverlay().requestLink(channel.getId());
      return false;
    }
    return isCompared
        && nowMillis >= settleDeadlineMillis
        && HolderScopes.isSearchComplete(channel)
        && channel.countPeers(ChannelPeer::isExpectingBacklog) == 0;
  }

  private boolean isTrusted(ChannelPeer peer) {
    return !missingFeeds.isPenalized(peer);
  }

  private boolean isCurrentHolder(ChannelPeer peer) {
    return peer.isCompared()
        && peer.isCaughtUp()
        && peer.getHistoryStartMillis() <= channel.getHistoryStartMillis()
        && isTrusted(peer);
  }

  private boolean hasEvidence() {
    return channel.isOwnFeedIncomplete() || evidence.hasMissingPosition();
  }

  private void setBarrier() {
    barrier.clear();
    barrier.addAll(missingFeeds.getOfferedHeads());
    lagDeadlineMillis = context.getTimeMillis() + MAX_LAG_MILLIS;
  }

  private boolean isBarrierReached() {
    while (!barrier.isEmpty() && !missingFeeds.isOffered(barrier.getFirst())) {
      barrier.removeFirst();
    }
    return barrier.isEmpty();
  }

  private void restartTimeouts() {
    comparisonDeadlineMillis = UNSET;
    settleDeadlineMillis = UNSET;
    holderDeadlineMillis = UNSET;
    setPhase(Phase.COMPARING);
  }

  private void setPhase(Phase newPhase) {
    epoch++;
    phase = newPhase;
  }

  private void publishState() {
    SyncState previous = channel.getSyncState();
    SyncState state = SyncState.CURRENT;
    boolean isExpectingBacklog = false;
    if (phase != Phase.CURRENT) {
      boolean isVerified =
          hasEvidence()
              || (isFetching()
                  && missingFeeds.getDueCount() > 0
                  && verifiedSources.stream().anyMatch(missingFeeds::hasUnexpiredOffers));
      state = isVerified ? SyncState.BEHIND : SyncState.UNKNOWN;
      isExpectingBacklog =
          channel.isFetchEnabled()
              && (missingFeeds.getDueCount() > 0 || !HolderScopes.isSearchComplete(channel));
    }
    if (state != previous
        || isExpectingBacklog != channel.isExpectingBacklog()
        || historyStartMillis != channel.getHistoryStartMillis()) {
      historyStartMillis = channel.getHistoryStartMillis();
      channel.setSyncState(state, isExpectingBacklog);
      listener.onSyncStateChanged(previous);
    }
  }
}
