package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.HolderScopes;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.overlay.LanState;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Computes a channel's {@link SyncState} with a fixed barrier, as Raft's ReadIndex does.
 *
 * <pre>
 * COMPARING  comparison complete: barrier = the offered heads       FETCHING
 * FETCHING   each barrier head is stored or no longer offered       SYNCING
 * SYNCING    the store has synced                                   CURRENT
 * CURRENT    a new barrier each second; one is overdue              COMPARING
 * CURRENT    only on the LAN, and a path beyond it appears          COMPARING
 * any        resume, no responsive peer, or more history is required    COMPARING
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

  /** The wait for further comparisons: at most this with a seed, at least half of it without. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 2_000;

  /** How long a claim outlasts the appearance of a slow source. With its report, below 30 s. */
  private static final int SOURCE_TIMEOUT_MILLIS = 15_000;

  /** A link that has delivered no backlog for this long does not delay this channel's. */
  private static final int DELIVERY_IDLE_TIMEOUT_MILLIS = 15_000;

  /** The maximum wait for a seed or a lost source, unless a peer keeps forwarding a backlog. */
  private static final int SEED_TIMEOUT_MILLIS = 15_000;

  /** The maximum wait for the first comparison beyond the LAN, since a faulty peer's never ends. */
  private static final int EXIT_TIMEOUT_MILLIS = 180_000;

  private static final long UNSET = Long.MAX_VALUE;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final BacklogEvidence evidence;
  private final BooleanSupplier hasWithheldOffers;
  private final Consumer<SyncState> listener;
  private final SourceWait sourceWait;
  private final ArrayDeque<FeedPosition> barrier = new ArrayDeque<>(0);

  /** The peers that have delivered a requested range since the last barrier of CURRENT. */
  private final Set<ChannelPeer> verifiedSources = new HashSet<>();

  private Phase phase = Phase.COMPARING;
  private long syncCount;
  private long resumeCount;

  /** Since when each barrier has been reached with a large gap behind it. */
  private long trailingStartMillis = UNSET;

  private long historyStartMillis;
  private long confirmedMillis = -1;
  private long lagDeadlineMillis;
  private long comparisonStartMillis = UNSET;
  private long seedDeadlineMillis = UNSET;
  private long lostCount;

  /** Since when offers have been waiting, and none has been fetched. */
  private long offerStartMillis = UNSET;

  /** Since when a slow source, linked or not, has reported messages that nothing else explains. */
  private long sourceStartMillis = UNSET;

  /** Whether the member has been LAN-only since the comparison that its claim rests on. */
  private boolean isLanOnlyClaim;

  /** Since when a peer on the LAN has been linked, and no peer beyond it has been compared. */
  private long exitStartMillis = UNSET;

  private enum Phase {
    COMPARING,
    FETCHING,
    SYNCING,
    CURRENT
  }

  /** Takes a {@code listener} that gets the previous state when peers need a new status at once. */
  SyncStateMachine(
      Channel channel,
      MissingFeeds missingFeeds,
      BacklogEvidence evidence,
      BooleanSupplier hasWithheldOffers,
      Consumer<SyncState> listener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.missingFeeds = missingFeeds;
    this.evidence = evidence;
    this.hasWithheldOffers = hasWithheldOffers;
    this.listener = listener;
    sourceWait = new SourceWait(channel);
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
    restartComparison();
    resumeCount = context.getOverlay().getResumeCount();
  }

  /** A peer whose link flaps does not renew the wait for a seed. */
  private void restartComparison() {
    phase = Phase.COMPARING;
    comparisonStartMillis = UNSET;
    seedDeadlineMillis = hasResumed() || !channel.hasResponsiveLink() ? UNSET : seedDeadlineMillis;
  }

  /** Returns false also for a device that has long trailed a fast channel by a steady gap. */
  boolean hasLargeGap() {
    return missingFeeds.getVisibleMissingCount() > MAX_IN_FLIGHT_COUNT
        && context.getTimeMillis() - trailingStartMillis < 2 * MAX_LAG_MILLIS;
  }

  private void recordGap() {
    trailingStartMillis =
        missingFeeds.getVisibleMissingCount() > MAX_IN_FLIGHT_COUNT
            ? Math.min(trailingStartMillis, context.getTimeMillis())
            : UNSET;
  }

  /** Reports a comparison step with {@code messageCount} messages that no peer had offered. */
  void onBacklogRevealed(long messageCount) {
    if (phase != Phase.CURRENT && messageCount > 0) {
      lostCount = Math.max(0, lostCount - messageCount);
      restartComparison();
    }
  }

  /** Reports a requested range that has been verified and appended. */
  void onFetched(IncomingRange incoming) {
    verifiedSources.add(incoming.sender());
    offerStartMillis = UNSET;
    if (incoming.origin() == IncomingRange.Origin.CATCH_UP
        && incoming.sender().isExpectingBacklog()
        && (isPersistentlyBehind(incoming.sender()) || !isRecent(incoming))) {
      seedDeadlineMillis = UNSET;
      sourceWait.onBacklogFetched();
    }
  }

  /** A member that trails a busy channel is behind for moments, with evidence of live messages. */
  private boolean isPersistentlyBehind(ChannelPeer peer) {
    return peer.getSyncState() == SyncState.BEHIND
        && context.getTimeMillis() - peer.getStateStartMillis() >= MAX_LAG_MILLIS;
  }

  /** Members without a seed also fetch live messages from each other, which never end. */
  private boolean isRecent(IncomingRange incoming) {
    MessageHeader header = incoming.getRange().posts().get(0).header();
    long nowMillis = context.getScheduler().getWallTimeMillis();
    return header != null && Math.abs(nowMillis - header.timestampMillis()) < SEED_TIMEOUT_MILLIS;
  }

  /** Reports a closed {@code peer}, which alone had offered {@code messageCount} messages. */
  void removePeer(ChannelPeer peer, long messageCount) {
    boolean isVerified = verifiedSources.remove(peer);
    if (phase != Phase.CURRENT && messageCount > 0) {
      lostCount += isVerified ? messageCount : 1;
      seedDeadlineMillis = isVerified ? UNSET : seedDeadlineMillis;
    }
  }

  /** Called once a second. */
  void renewBarrier() {
    if (phase == Phase.CURRENT && isBarrierReached()) {
      barrier.addAll(missingFeeds.getOfferedHeads());
      lagDeadlineMillis = context.getTimeMillis() + MAX_LAG_MILLIS;
      verifiedSources.clear();
      recordGap();
    }
  }

  /** Takes every transition whose condition holds. */
  void updateState() {
    evidence.removeRetractedPositions();
    isLanOnlyClaim |= context.getOverlay().getLanState().isLanOnly();
    updateExitWait();
    updateSourceWait();
    if (hasResumed()
        || !channel.isConnected()
        || channel.getHistoryStartMillis() < historyStartMillis) {
      restartComparison();
    } else {
      // A compared peer announces every change, so its comparison is valid while it responds.
      if (channel.countPeers(ChannelPeer::isCompared) > 0) {
        confirmedMillis = context.getTimeMillis();
      }
      if (phase != Phase.CURRENT || isClaimRefuted()) {
        advancePhase();
      }
    }
    publishState();
  }

  private void updateExitWait() {
    boolean isWaiting =
        phase != Phase.CURRENT
            && channel.countPeers(SyncStateMachine::isOnLan) > 0
            && channel.countPeers(peer -> !isOnLan(peer)) > 0
            && channel.countPeers(peer -> !isOnLan(peer) && peer.isCompared()) == 0;
    exitStartMillis = isWaiting ? Math.min(exitStartMillis, context.getTimeMillis()) : UNSET;
  }

  /** The peers on the LAN may all lack what {@code peer} has, so they do not end its timeout. */
  private boolean isAwaitedExit(ChannelPeer peer) {
    return exitStartMillis != UNSET
        && context.getTimeMillis() - exitStartMillis < EXIT_TIMEOUT_MILLIS
        && !isOnLan(peer)
        && (peer.getStatus() == null
            || getReportedCount(peer) > channel.getLog().getMessageCount());
  }

  private static boolean isOnLan(ChannelPeer peer) {
    return peer.getLink().getNeighbor().isOnLan();
  }

  /** Finds the neighbors that withhold a claim, as {@link #isComparisonComplete} does. */
  private void updateSourceWait() {
    boolean hasSeed =
        channel.countPeers(peer -> isComparedSeed(peer) && !SourceWait.isReportedBy(peer)) > 0;
    boolean hasOffers = isFetching() && channel.countPeers(missingFeeds::hasUnexpiredOffers) > 0;
    offerStartMillis = hasOffers ? Math.min(offerStartMillis, context.getTimeMillis()) : UNSET;
    // Peers see the progress of a download themselves, unless other traffic delays it.
    boolean isDelayed = context.getTimeMillis() - offerStartMillis >= MAX_LAG_MILLIS;
    boolean hasUnknownMessages = false;
    long messageCount = 0;
    for (ChannelPeer peer : channel.getPeers()) {
      if (channel.isFetchEnabled() && !peer.getLink().getNeighbor().isSuspected()) {
        boolean isBusy = isBusySource(peer);
        boolean isUnknown = isBusy && reportsUnknownMessages(peer);
        hasUnknownMessages |= isUnknown;
        if (!hasSeed && isAwaitedExit(peer)) {
          long count = peer.getStatus() == null ? MessageHeader.MAX_CLOCK : getReportedCount(peer);
          messageCount = Math.max(messageCount, count);
        } else if (isUnknown
            || (isBusy && !hasSeed && isFetching())
            || (isDelayed && missingFeeds.hasUnexpiredOffers(peer))) {
          messageCount = Math.max(messageCount, getReportedCount(peer));
        }
      }
    }
    sourceWait.updateWait(messageCount, hasSeed);
    sourceStartMillis =
        hasUnknownMessages || sourceWait.isRelayed()
            ? Math.min(sourceStartMillis, context.getTimeMillis())
            : UNSET;
  }

  private void advancePhase() {
    if (!isComparisonComplete()) {
      phase = Phase.COMPARING;
    } else if (phase == Phase.COMPARING || phase == Phase.CURRENT) {
      isLanOnlyClaim = context.getOverlay().getLanState().isLanOnly();
      barrier.clear();
      barrier.addAll(missingFeeds.getOfferedHeads());
      phase = Phase.FETCHING;
    }
    if (phase != Phase.FETCHING || !isBarrierReached()) {
      return;
    }
    evidence.finishPostponedScan();
    if (!hasEvidence() && !channel.isOnDemand()) {
      phase = Phase.SYNCING;
      long syncId = ++syncCount;
      context.getStore().syncWrites(channel.getId(), failure -> onSynced(syncId, failure == null));
    }
  }

  private void onSynced(long syncId, boolean isDurable) {
    if (phase == Phase.SYNCING && syncId == syncCount) {
      recordGap();
      // A claim that the next update would refute at once would start the next sync without end.
      phase = isDurable && !isClaimRefuted() ? Phase.CURRENT : Phase.COMPARING;
      if (phase == Phase.CURRENT) {
        comparisonStartMillis = UNSET;
        seedDeadlineMillis = UNSET;
        lostCount = 0;
        confirmedMillis = context.getTimeMillis();
        evidence.clearPositions();
        renewBarrier();
        updateState();
      }
    }
  }

  private boolean isClaimRefuted() {
    return hasEvidence()
        || channel.isOnDemand()
        || (isLanOnlyClaim && context.getOverlay().getLanState().mayReachFleet())
        || context.getStore().isSyncHung(channel.getId())
        || context.getOverlay().isDiscoveryOverdue(channel.getId())
        || hasWithheldOffers.getAsBoolean()
        || (missingFeeds.getDueCount() > 0 && !channel.isFetchEnabled())
        || hasLargeGap()
        || context.getTimeMillis() - sourceStartMillis >= SOURCE_TIMEOUT_MILLIS
        || (context.getTimeMillis() > lagDeadlineMillis && !isBarrierReached());
  }

  private boolean isComparisonComplete() {
    // The reply of a seed may wait in the socket of a stalled process.
    long runningMillis = context.getRunningMillis();
    long nowMillis = context.getTimeMillis();
    seedDeadlineMillis = Math.min(seedDeadlineMillis, runningMillis + SEED_TIMEOUT_MILLIS);
    if (!channel.isSettled()
        || hasWithheldOffers.getAsBoolean()
        || hasUnpenalizedPeer(missingFeeds::isComparisonInvalidated)) {
      return false;
    }
    LanState lan = context.getOverlay().getLanState();
    if (lan.isLanOnly() && lan.mayReachFleet()) {
      seedDeadlineMillis = runningMillis + SEED_TIMEOUT_MILLIS;
      return false;
    }
    comparisonStartMillis = Math.min(comparisonStartMillis, nowMillis);
    if (sourceWait.isRelayed()) {
      seedDeadlineMillis = runningMillis + SEED_TIMEOUT_MILLIS;
      context.getOverlay().requestLink(channel.getId());
      return false;
    }
    boolean isCompared = !hasUnpenalizedPeer(peer -> !peer.isCompared());
    if (lostCount <= MAX_IN_FLIGHT_COUNT && hasUnpenalizedPeer(this::isComparedSeed)) {
      return (isCompared || nowMillis - comparisonStartMillis >= COMPARISON_TIMEOUT_MILLIS)
          && channel.countPeers(peer -> isBusySource(peer) && reportsUnknownMessages(peer)) == 0;
    }
    if (lan.isEntryPending()) {
      // The peers may have returned with this member, and lack the same messages.
      seedDeadlineMillis = runningMillis + SEED_TIMEOUT_MILLIS;
      return false;
    }
    boolean hasBusySource =
        channel.countPeers(peer -> isBusySource(peer) || isAwaitedExit(peer)) > 0;
    boolean hasNoPeer = channel.getPeers().isEmpty();
    boolean isTimedOut = runningMillis >= seedDeadlineMillis;
    if (isTimedOut
        && !hasBusySource
        && (hasNoPeer || channel.countPeers(ChannelPeer::isCompared) > 0)) {
      return true;
    }
    if (isTimedOut
        || lostCount > 0
        || channel.countPeers(missingFeeds::isPenalized) > 0
        || (hasNoPeer && context.getOverlay().hasUnlinkedCarrier(channel.getId()))) {
      context.getOverlay().requestLink(channel.getId());
      return false;
    }
    return isCompared
        && nowMillis - comparisonStartMillis >= COMPARISON_TIMEOUT_MILLIS / 2
        && HolderScopes.isSearchComplete(channel)
        && channel.countPeers(ChannelPeer::isExpectingBacklog) == 0;
  }

  private boolean isComparedSeed(ChannelPeer peer) {
    return peer.isCompared()
        && channel.isSeed(peer)
        && !(peer.isLanOnly() && context.getOverlay().getLanState().mayReachFleet());
  }

  /**
   * Returns whether the heads or messages of {@code peer} may be queued behind the comparisons or
   * the backlogs on its link. Such a peer is within reach, so no timeout of this channel applies to
   * it.
   */
  private boolean isBusySource(ChannelPeer peer) {
    return (!peer.isCompared() || missingFeeds.getAnnouncer(peer).expiredCount > 0)
        && (peer.getLink().isComparisonProgressing(context.getTimeMillis())
            || (isDeliveringBacklog(peer)
                && getReportedCount(peer) > channel.getLog().getMessageCount()));
  }

  /** Returns whether the link has lately delivered a backlog that may delay this channel's. */
  private boolean isDeliveringBacklog(ChannelPeer peer) {
    long deliveryMillis = peer.getLink().getBacklogDeliveryMillis();
    return deliveryMillis >= 0
        && (!peer.isCompared() || deliveryMillis > missingFeeds.getAnnouncer(peer).verifiedMillis)
        && context.getTimeMillis() - deliveryMillis < DELIVERY_IDLE_TIMEOUT_MILLIS;
  }

  /** Returns whether neither the log, the offers nor a compared seed explain the peer's count. */
  private boolean reportsUnknownMessages(ChannelPeer peer) {
    long messageCount = getReportedCount(peer);
    return messageCount > channel.getLog().getMessageCount() + missingFeeds.getMissingCount()
        && !hasUnpenalizedPeer(
            seed -> isComparedSeed(seed) && getReportedCount(seed) >= messageCount);
  }

  private static long getReportedCount(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status == null ? 0 : status.messageCount();
  }

  private boolean hasUnpenalizedPeer(Predicate<ChannelPeer> condition) {
    return channel.countPeers(peer -> condition.test(peer) && !missingFeeds.isPenalized(peer)) > 0;
  }

  private boolean hasEvidence() {
    return channel.isOwnFeedIncomplete() || evidence.hasMissingMessage();
  }

  private boolean isBarrierReached() {
    while (!barrier.isEmpty() && !missingFeeds.hasVisibleOffer(barrier.getFirst())) {
      barrier.removeFirst();
    }
    return barrier.isEmpty();
  }

  private void publishState() {
    SyncState previous = channel.getSyncState();
    boolean isDue = isFetching() && missingFeeds.getDueCount() > 0;
    SyncState state = phase == Phase.CURRENT ? SyncState.CURRENT : SyncState.UNKNOWN;
    boolean hasEvidence = hasEvidence();
    if (hasEvidence) {
      boolean isRequired = channel.isOwnFeedIncomplete() || evidence.hasRequiredMessage();
      state = isRequired ? SyncState.BEHIND : SyncState.UNKNOWN;
    }
    channel.setHasBacklog(
        hasEvidence
            || (isDue && verifiedSources.stream().anyMatch(missingFeeds::hasUnexpiredOffers)));
    // Each change costs a status on every link, and an overloaded member has several a second.
    // Between the expiry of a source's offers and its report, nothing else keeps the peers waiting.
    boolean isTrailing =
        channel.isExpectingBacklog()
            && (context.getLoadDelayMillis() > 0 || sourceWait.isReportPending());
    boolean isExpectingBacklog =
        isFetching()
            && channel.isFetchEnabled()
            && (isDue || isTrailing || !HolderScopes.isSearchComplete(channel));
    boolean isLanOnly = state == SyncState.CURRENT && isLanOnlyClaim;
    if (state != previous
        || isLanOnly != channel.isLanOnly()
        || isExpectingBacklog != channel.isExpectingBacklog()
        || sourceWait.getSource().distance() != channel.getAwaitedSource().distance()
        || historyStartMillis != channel.getHistoryStartMillis()) {
      channel.setAwaitedSource(sourceWait.getSource());
      historyStartMillis = channel.getHistoryStartMillis();
      channel.setLanOnly(isLanOnly);
      channel.setSyncState(state, isExpectingBacklog);
      listener.accept(previous);
    }
  }
}
