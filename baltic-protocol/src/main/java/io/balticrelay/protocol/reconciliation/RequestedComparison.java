package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of one channel that begins on request, and the fetch of the heads that it reveals.
 * {@link SyncStateMachine} relies on earlier comparisons until it notices an outage; this does not,
 * and it leaves the channel's state unchanged.
 */
public final class RequestedComparison {
  /** The wait for the other peers, once a seed has answered. */
  private static final int PEER_TIMEOUT_MILLIS = 2_000;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelCatchUp catchUp;
  private final BooleanSupplier hasWithheldOffers;
  private final long startMillis;

  /** The earlier peers that have yet to answer. A later peer begins with a comparison anyway. */
  private final Set<ChannelPeer> awaitedPeers;

  /** The peers whose offers {@link #barrier} has. */
  private final List<ChannelPeer> sources = new ArrayList<>();

  private @Nullable List<FeedPosition> barrier;
  private boolean isSyncRunning;
  private boolean isComplete;

  /** Starts to compare the heads and the statements with each peer. */
  public RequestedComparison(
      Channel channel,
      ChannelCatchUp catchUp,
      AntiEntropy antiEntropy,
      BooleanSupplier hasWithheldOffers) {
    this.channel = channel;
    this.context = channel.getContext();
    this.catchUp = catchUp;
    this.hasWithheldOffers = hasWithheldOffers;
    startMillis = context.getRunningMillis();
    awaitedPeers = new HashSet<>(channel.getPeers());
    // The next claim of a device that has no peer rests on later comparisons.
    isComplete = awaitedPeers.isEmpty() && !channel.isCaughtUp();
    for (ChannelPeer peer : new ArrayList<>(channel.getPeers())) {
      antiEntropy.compareSets(peer, () -> awaitedPeers.remove(peer));
    }
  }

  /**
   * Takes the steps that are possible now. Returns whether a claim of {@link Channel#isCaughtUp}
   * covers the messages that the peers had at the request.
   */
  public boolean advanceComparison() {
    if (hasWithheldOffers.getAsBoolean()) {
      return false;
    } else if (!isComplete && !isSyncRunning) {
      advanceBarrier();
    }
    // The claim reflects a dependency from another channel only after the next tick.
    return isComplete && !catchUp.hasDueDependency();
  }

  private void advanceBarrier() {
    if (barrier == null || !sources.stream().allMatch(ChannelPeer::isOpen)) {
      // The offers of a closed peer are gone, whether or not they were fetched.
      barrier = areAnswersSufficient() ? new ArrayList<>(catchUp.getOfferedHeads()) : null;
      sources.clear();
      channel.getPeers().stream().filter(this::hasAnswered).forEach(sources::add);
    }
    if (barrier != null) {
      barrier.removeIf(head -> !catchUp.hasVisibleOffer(head));
      if (barrier.isEmpty()) {
        isSyncRunning = true;
        context
            .getStore()
            .syncWrites(
                channel.getId(),
                failure -> {
                  isSyncRunning = false;
                  isComplete = failure == null;
                });
      }
    }
  }

  private boolean hasAnswered(ChannelPeer peer) {
    return peer.isCompared() && !awaitedPeers.contains(peer);
  }

  private boolean areAnswersSufficient() {
    boolean haveAllAnswered = channel.countPeers(peer -> !hasAnswered(peer)) == 0;
    if (channel.countPeers(peer -> hasAnswered(peer) && channel.isSeed(peer)) > 0) {
      return haveAllAnswered || context.getRunningMillis() - startMillis >= PEER_TIMEOUT_MILLIS;
    }
    // A suspected seed is awaited until it answers or its link closes.
    return haveAllAnswered
        && channel.isConnected()
        && channel.getPeers().stream().noneMatch(channel::isSeed);
  }
}
