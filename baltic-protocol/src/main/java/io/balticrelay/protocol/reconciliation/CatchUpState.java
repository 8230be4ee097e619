package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.SyncState;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides whether a channel is current. That is a claim, and needs a finished comparison whose
 * heads are all synced. Only verified signatures make a channel behind; everything else is unknown.
 */
final class CatchUpState {
  /** More missing messages than this are not live messages in flight. */
  private static final int MAX_IN_FLIGHT_COUNT = 128;

  /** How long a new peer's comparison delays the decision, if a current peer has confirmed it. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 2_000;

  /** How long to wait for further carriers if no peer is current itself. */
  private static final int SETTLE_MILLIS = 1_000;

  /**
   * How long peers that fail to deliver keep the state unknown if there is no other peer. They may
   * be correct members whose disks fail.
   */
  private static final int UNCONFIRMED_TIMEOUT_MILLIS = 300_000;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final BacklogEvidence evidence;
  private final BooleanSupplier hasWithheldOffers;
  private final Consumer<SyncState> listener;
  private long resumeCount;
  private long confirmedMillis = -1;
  private long settledSinceMillis = -1;
  private long lastWitnessMillis;
  private long lostBacklogUntilMillis;
  private long verifiedUntilMillis;
  private long deliveredCount;
  private boolean hasOverdueFeed;
  private boolean isSyncRunning;

  /** Takes a {@code listener} that receives the previous state after each change. */
  CatchUpState(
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
    resumeCount = context.getOverlay().getResumeCount();
    lastWitnessMillis = context.getTimeMillis();
  }

  /**
   * Returns the state that an application sees. An unverified announcement withdraws the claim at
   * once, whereas the channel's own state, on which posting and the tree depend, waits for proof.
   */
  SyncState getReportedState() {
    if (channel.isCaughtUp()
        && !hasResumed()
        && !hasOverdueFeed
        && missingFeeds.getMissingCount() <= MAX_IN_FLIGHT_COUNT
        && !hasWithheldOffers.getAsBoolean()) {
      return SyncState.CURRENT;
    }
    return isVerifiablyBehind() ? SyncState.BEHIND : SyncState.UNKNOWN;
  }

  /** Returns the age of the last comparison, or -1 if none has finished since a start or resume. */
  long getConfirmedAgeMillis() {
    return confirmedMillis < 0 || hasResumed() ? -1 : context.getTimeMillis() - confirmedMillis;
  }

  /** Returns whether the process has been suspended since the last {@link #resetState}. */
  boolean hasResumed() {
    return resumeCount != context.getOverlay().getResumeCount();
  }

  void recordComparison() {
    confirmedMillis = context.getTimeMillis();
  }

  /** Records that a catch-up request has yielded {@code messageCount} verified messages. */
  void recordDelivery(int messageCount) {
    deliveredCount =
        messageCount + (context.getTimeMillis() < verifiedUntilMillis ? deliveredCount : 0);
    verifiedUntilMillis = context.getTimeMillis() + Announcer.PROGRESS_TIMEOUT_MILLIS;
  }

  /**
   * Records that the only peer that offered a part of the backlog is gone. The offer was not
   * verified, so it delays the claim only if no peer is current.
   */
  void recordLostBacklog() {
    lostBacklogUntilMillis = context.getTimeMillis() + Announcer.PROGRESS_TIMEOUT_MILLIS;
  }

  /** Requires a new comparison, after a suspension or the loss of all peers or of messages. */
  void resetState() {
    confirmedMillis = hasResumed() ? -1 : confirmedMillis;
    resumeCount = context.getOverlay().getResumeCount();
    settledSinceMillis = -1;
    lastWitnessMillis = context.getTimeMillis();
    setState(SyncState.UNKNOWN);
  }

  /** Looks for messages that have been due for too long to be in flight. Called once a second. */
  void checkOverdueFeeds() {
    long deadlineMillis = context.getTimeMillis() - 2 * Announcer.PROGRESS_TIMEOUT_MILLIS;
    hasOverdueFeed = false;
    for (MissingFeed feed : missingFeeds.getFeeds()) {
      hasOverdueFeed |= feed.missingCount > 0 && feed.dueMillis < deadlineMillis;
    }
  }

  void updateState() {
    hasOverdueFeed &= missingFeeds.getDueCount() > 0;
    if (channel.isCaughtUp() ? isClaimRefuted() : !isComplete()) {
      // Peers wait for a member that is behind, so one that fetches nothing must not say that it
      // is.
      setState(isVerifiablyBehind() && canFetch() ? SyncState.BEHIND : SyncState.UNKNOWN);
    } else if (!channel.isCaughtUp() && !isSyncRunning) {
      isSyncRunning = true;
      long backlogVersion = missingFeeds.getBacklogVersion();
      context.getStore().syncWrites(failure -> onSynced(failure == null, backlogVersion));
    }
  }

  private void onSynced(boolean isDurable, long backlogVersion) {
    isSyncRunning = false;
    if (isDurable && backlogVersion != missingFeeds.getBacklogVersion()) {
      updateState();
    } else if (isDurable && isComplete()) {
      checkOverdueFeeds();
      recordComparison();
      verifiedUntilMillis = 0;
      evidence.clearPositions();
      setState(SyncState.CURRENT);
    }
  }

  private boolean canFetch() {
    return channel.hasRoom() && channel.getPriority() != FetchPriority.PAUSED;
  }

  private boolean isFarBehind() {
    return hasOverdueFeed || missingFeeds.getDueCount() > (canFetch() ? MAX_IN_FLIGHT_COUNT : 0);
  }

  private boolean isVerifiablyBehind() {
    return channel.isOwnFeedIncomplete()
        || (context.getTimeMillis() < verifiedUntilMillis
            && (!channel.isCaughtUp() || deliveredCount > MAX_IN_FLIGHT_COUNT / 4)
            && (missingFeeds.hasBacklog() || isFarBehind()))
        || evidence.hasMissingPosition();
  }

  private boolean isClaimRefuted() {
    return isVerifiablyBehind() || (!canFetch() && isFarBehind()) || !hasWitness(false);
  }

  private boolean isComplete() {
    return !missingFeeds.hasBacklog()
        && missingFeeds.getDueCount() <= (canFetch() ? MAX_IN_FLIGHT_COUNT / 4 : 0)
        && !isVerifiablyBehind()
        && !hasWithheldOffers.getAsBoolean()
        && !hasResumed()
        && hasComparedEnough()
        && hasWitness(true);
  }

  /** Returns whether some responsive member would reveal a message that the log lacks. */
  private boolean hasWitness(boolean mustBeCompared) {
    long nowMillis = context.getTimeMillis();
    boolean hasResponsivePeer = false;
    for (ChannelPeer peer : channel.getPeers()) {
      if (!peer.getLink().getNeighbor().isSuspected()) {
        hasResponsivePeer = true;
        if ((peer.isCompared() || !mustBeCompared) && !missingFeeds.getAnnouncer(peer).isStalled) {
          lastWitnessMillis = nowMillis;
          // A compared peer announces every change, so its comparison stays valid while it
          // responds.
          confirmedMillis = peer.isCompared() && !hasResumed() ? nowMillis : confirmedMillis;
          return true;
        }
      }
    }
    if (!channel.getPeers().isEmpty()) {
      return hasResponsivePeer && nowMillis - lastWitnessMillis > UNCONFIRMED_TIMEOUT_MILLIS;
    }
    lastWitnessMillis = nowMillis;
    for (Link link : context.getLinks()) {
      if (!link.getNeighbor().isSuspected()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasComparedEnough() {
    long nowMillis = context.getTimeMillis();
    boolean isConfirmed =
        channel.countPeers(
                peer ->
                    peer.isCompared()
                        && peer.isCaughtUp()
                        && !missingFeeds.getAnnouncer(peer).isPenalized(nowMillis))
            > 0;
    if (!channel.isSettled()) {
      settledSinceMillis = -1;
      return false;
    }
    settledSinceMillis = settledSinceMillis < 0 ? nowMillis : settledSinceMillis;
    return (isConfirmed
            || nowMillis >= Math.max(settledSinceMillis + SETTLE_MILLIS, lostBacklogUntilMillis))
        && channel.countPeers(peer -> mayRevealMore(peer, isConfirmed)) == 0;
  }

  /**
   * Returns whether the decision waits for {@code peer}. Without verified progress, it waits
   * briefly.
   */
  private boolean mayRevealMore(ChannelPeer peer, boolean isConfirmed) {
    long nowMillis = context.getTimeMillis();
    Announcer announcer = missingFeeds.getAnnouncer(peer);
    if (announcer.isPenalized(nowMillis)) {
      return false;
    }
    if (announcer.isComparisonVoid()) {
      return true;
    }
    boolean isNew =
        isConfirmed
            ? !peer.isCompared() && nowMillis - announcer.openedMillis < COMPARISON_TIMEOUT_MILLIS
            : isRecent(announcer.openedMillis);
    if (!peer.isCompared()) {
      return isNew || isRecent(announcer.restartedMillis) || announcer.isRelayingBacklog(nowMillis);
    }

    return peer.getSyncState() == SyncState.BEHIND
        && (isNew || announcer.isRelayingBacklog(nowMillis));
  }

  private boolean isRecent(long timeMillis) {
    return timeMillis >= 0
        && context.getTimeMillis() - timeMillis < Announcer.PROGRESS_TIMEOUT_MILLIS;
  }

  private void setState(SyncState state) {
    SyncState previous = channel.getSyncState();
    if (state != previous) {
      channel.setSyncState(state);
      if (previous == SyncState.CURRENT) {
        missingFeeds.markBacklog();
      }
      listener.accept(previous);
    }
  }
}
