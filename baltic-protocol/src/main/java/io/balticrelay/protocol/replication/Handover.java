package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends the carrying of a channel that is not followed, once three other members have acknowledged
 * the whole log. Meanwhile the device acknowledges nothing itself, so two members that both retire
 * cannot rely on each other. The log stays on disk; see {@link RetiredChannels}.
 */
public final class Handover {
  private static final int FORMER_FOLLOWER_DELAY_MILLIS = 10_000;
  private static final int REPLICA_DELAY_MILLIS = 60_000;
  private static final int RETIRED_DELAY_MILLIS = 1_000;

  /** A retired device that fails this many attempts is needed again, and becomes a replica. */
  private static final int MAX_FAILED_CHECK_COUNT = 15;

  private static final int ATTEMPT_MILLIS = 3_000;

  private final Channel channel;
  private final NodeContext context;
  private final Publisher publisher;
  private final CarriedChannels carriedChannels;
  private final Map<ChannelPeer, Set<FeedPosition>> unacknowledgedHeads = new LinkedHashMap<>();
  private long deadlineMillis;
  private int failedCheckCount;

  public Handover(Channel channel, Publisher publisher, CarriedChannels carriedChannels) {
    this.carriedChannels = carriedChannels;
    this.channel = channel;
    this.context = channel.getContext();
    this.publisher = publisher;
    postponeAttempt();
  }

  public boolean isRunning() {
    return !unacknowledgedHeads.isEmpty();
  }

  /** Advances the handover. Returns true if the channel can be dropped. Called once a second. */
  public boolean advanceHandover() {
    if (channel.getRole() == Channel.Role.FOLLOWER || publisher.hasPendingPosts()) {
      postponeAttempt();
      return false;
    }
    int successorCount = 0;
    for (Set<FeedPosition> heads : unacknowledgedHeads.values()) {
      successorCount += heads.isEmpty() ? 1 : 0;
    }
    if (successorCount >= Publisher.HOLDER_COUNT) {
      return true;
    }
    if (context.getTimeMillis() < deadlineMillis) {
      return false;
    }
    if (channel.getLog().getMessageCount() == 0) {
      return true;
    }
    if (isRunning() || channel.countPeers(this::isSuccessor) < Publisher.HOLDER_COUNT) {
      if (channel.getRole() == Channel.Role.RETIRED
          && ++failedCheckCount >= MAX_FAILED_CHECK_COUNT) {
        carriedChannels.changeRole(channel, Channel.Role.REPLICA);
      }
      postponeAttempt();
    } else {
      startAttempt();
    }
    return false;
  }

  private void startAttempt() {
    deadlineMillis = context.getTimeMillis() + ATTEMPT_MILLIS;
    List<FeedPosition> heads = channel.getLog().getHeads();
    for (ChannelPeer peer : channel.getPeers()) {
      if (isSuccessor(peer)) {
        unacknowledgedHeads.put(peer, new HashSet<>(heads));
        Positions.splitList(heads)
            .forEach(part -> peer.sendFrame(new HoldFrame(channel.getId(), part)));
      }
    }
  }

  private void postponeAttempt() {
    unacknowledgedHeads.clear();
    int delayMillis =
        switch (channel.getRole()) {
          case FOLLOWER -> FORMER_FOLLOWER_DELAY_MILLIS;
          case FORMER_FOLLOWER -> context.addJitter(FORMER_FOLLOWER_DELAY_MILLIS);
          case REPLICA -> context.addJitter(REPLICA_DELAY_MILLIS);
          case RETIRED -> context.addJitter(RETIRED_DELAY_MILLIS);
        };
    deadlineMillis = context.getTimeMillis() + delayMillis;
  }

  /** A replica was recruited for lack of followers that stay, so only those can relieve it. */
  private boolean isSuccessor(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status != null
        && peer.isCaughtUp()
        && (channel.getRole() != Channel.Role.REPLICA
            || (status.isFollower() && peer.getLink().isLaptop()));
  }

  public void onHoldAck(ChannelPeer peer, HoldAckFrame ack) {
    Set<FeedPosition> heads = unacknowledgedHeads.get(peer);
    if (heads != null) {
      ack.positions().forEach(heads::remove);
    }
  }

  public void removePeer(ChannelPeer peer) {
    unacknowledgedHeads.remove(peer);
  }
}
