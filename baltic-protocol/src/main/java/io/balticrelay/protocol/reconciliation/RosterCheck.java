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
 */
public final class RosterCheck {
  /** The longest wait for a peer that does not finish its comparison while another has. */
  private static final int PEER_TIMEOUT_MILLIS = 30_000;

  private final Channel channel;
  private final NodeContext context;
  private final Timer progressTimer;
  private final Map<ChannelPeer, PeerState> peers = new HashMap<>();
  private long round;
  private long periodNumber;
  private long firstAnswerMillis = -1;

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
    round++;
    firstAnswerMillis = -1;
  }

  /** Opens the comparisons that the round lacks, and returns whether it is complete. */
  public boolean advanceRound() {
    OnlinePeriod period = context.getOnlinePeriod();
    period.updateState();
    if (periodNumber != period.getNumber()) {
      periodNumber = period.getNumber();
      startRound();
    }
    peers.keySet().removeIf(peer -> !peer.isOpen());
    long onlineMillis = period.getDurationMillis();
    long remainingMillis = context.getPrivacyPolicy().getRequiredOnlineMillis() - onlineMillis;
    if (onlineMillis < 0) {
      return false;
    } else if (remainingMillis > 0 && channel.getRole() != Channel.Role.ARCHIVE) {
      // An archive does not wait: it searches for no carriers, and its visitors leave soon.
      progressTimer.scheduleWithin(remainingMillis);
      return false;
    }
    long nowMillis = context.getRunningMillis();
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
    state.requestMillis = context.getRunningMillis();
    peer.compareStatements(
        () -> {
          state.requestMillis = -1;
          state.comparedRound = requestRound;
          if (requestRound == round && firstAnswerMillis < 0) {
            firstAnswerMillis = context.getRunningMillis();
          }
          progressTimer.scheduleWithin(0);
        });
  }
}
