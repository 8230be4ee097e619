package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.OnlinePeriod;
import io.balticrelay.protocol.context.Timer;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the carriers in reach report removals before a private channel's data is encrypted.
 *
 * <p>A round is complete once each responsive peer, and at least one, has finished a comparison of
 * statements that this device opened during the round. No earlier comparison counts: the device may
 * have been cut off since, without having noticed. The first links of an {@link OnlinePeriod} may
 * all lead to devices that have missed the same removal, so a round also waits for later ones.
 * Shorter periods since the start of the round add up, if a carrier beyond the LAN answers.
 */
public final class RosterCheck {
  /** The longest wait for a peer that does not finish its comparison while another has. */
  private static final int PEER_TIMEOUT_MILLIS = 30_000;

  /** The part of the required time online that must be in the present period. */
  private static final int MIN_PERIOD_MILLIS = 2_000;

  private static final int SAMPLE_MILLIS = 500;

  private final Channel channel;
  private final NodeContext context;
  private final Timer progressTimer;
  private final Map<ChannelPeer, PeerState> peers = new HashMap<>();
  private long round;
  private long periodNumber;
  private long firstAnswerMillis = -1;
  private boolean hasAnswerBeyondLan;

  /** Whether the comparisons have begun before the period had the required length. */
  private boolean hasEarlyComparisons;

  /** The value of {@link OnlinePeriod#getTotalMillis} at which the wait has begun. */
  private long startTotalMillis;

  private static final class PeerState {
    long comparedRound = -1;

    /** The time of the unanswered request, or -1. */
    long requestMillis = -1;
  }

  /** Takes the {@code progressTimer} whose task calls {@link #advanceRound} again. */
  public RosterCheck(Channel channel, Timer progressTimer) {
    this.channel = channel;
    this.context = channel.getContext();
    this.progressTimer = progressTimer;
  }

  /** Voids all comparisons so far. */
  public void startRound() {
    resumeRound(0);
  }

  /** Like {@link #startRound}, with the {@link #getOnlineMillis} of an earlier process. */
  public void resumeRound(long onlineMillis) {
    context.getOnlinePeriod().updateState();
    startTotalMillis = context.getOnlinePeriod().getTotalMillis() - onlineMillis;
    voidComparisons();
  }

  /** Returns the time online since the start of the round, over all periods. */
  public long getOnlineMillis() {
    return context.getOnlinePeriod().getTotalMillis() - startTotalMillis;
  }

  private void voidComparisons() {
    round++;
    firstAnswerMillis = -1;
    hasAnswerBeyondLan = false;
    hasEarlyComparisons = false;
  }

  /** Opens the comparisons that the round lacks, and returns whether it is complete. */
  public boolean advanceRound() {
    OnlinePeriod period = context.getOnlinePeriod();
    period.updateState();
    if (periodNumber != period.getNumber()) {
      periodNumber = period.getNumber();
      voidComparisons();
    }
    peers.keySet().removeIf(peer -> !peer.isOpen());
    long onlineMillis = period.getDurationMillis();
    int requiredMillis = context.getPrivacyPolicy().getRequiredOnlineMillis();
    if (onlineMillis < 0) {
      return false;
    } else if (onlineMillis >= requiredMillis || channel.getRole() == Channel.Role.ARCHIVE) {
      // An archive does not wait: it searches for no carriers, and its visitors leave soon.
      if (hasEarlyComparisons) {
        voidComparisons();
      }
      return advanceComparisons(onlineMillis);
    }
    progressTimer.scheduleWithin(Math.min(SAMPLE_MILLIS, requiredMillis - onlineMillis));
    if (getOnlineMillis() < requiredMillis
        || onlineMillis < MIN_PERIOD_MILLIS
        || context.getOverlay().isLanEntryPending()) {
      return false;
    }
    hasEarlyComparisons = true;
    return advanceComparisons(onlineMillis) && hasAnswerBeyondLan;
  }

  private boolean advanceComparisons(long onlineMillis) {
    long nowMillis = context.getTimeMillis();
    boolean isPeerAwaited = false;
    for (ChannelPeer peer : channel.getPeers()) {
      PeerState state = peers.computeIfAbsent(peer, unused -> new PeerState());
      if (state.comparedRound != round) {
        requestComparison(peer, state);
        // A peer that has let one request time out delays no later round.
        isPeerAwaited |=
            !peer.getLink().getNeighbor().isSuspected()
                && Math.min(onlineMillis, nowMillis - state.requestMillis) <= PEER_TIMEOUT_MILLIS;
      }
    }
    return firstAnswerMillis >= 0
        && (!isPeerAwaited || nowMillis - firstAnswerMillis > PEER_TIMEOUT_MILLIS);
  }

  private void requestComparison(ChannelPeer peer, PeerState state) {
    if (state.requestMillis >= 0) {
      return;
    }
    long requestRound = round;
    state.requestMillis = context.getTimeMillis();
    peer.compareStatements(
        () -> {
          state.requestMillis = -1;
          state.comparedRound = requestRound;
          if (requestRound == round && firstAnswerMillis < 0) {
            firstAnswerMillis = context.getTimeMillis();
          }
          hasAnswerBeyondLan |= requestRound == round && !peer.getLink().getNeighbor().isOnLan();
          progressTimer.scheduleWithin(0);
        });
  }
}
