package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * After a long absence under a retention policy, defers all appends until the comparisons and their
 * polls have ended. The gaps of all feeds then precede the later messages of any.
 */
final class ReturnBarrier {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final long UNSET = Long.MAX_VALUE;

  private final Channel channel;
  private final NodeContext context;
  private final BiConsumer<ChannelPeer, FeedPosition> offerReceiver;
  private final List<Runnable> deferredOffers = new ArrayList<>();
  private long deadlineMillis = UNSET;
  private long comparedMillis = UNSET;

  ReturnBarrier(Channel channel, BiConsumer<ChannelPeer, FeedPosition> offerReceiver) {
    this.channel = channel;
    this.context = channel.getContext();
    this.offerReceiver = offerReceiver;
  }

  /** Also waits for a further peer, since the first ones may have been absent as long. */
  void addPeer() {
    deadlineMillis = Math.min(deadlineMillis, context.getTimeMillis() + TIMEOUT_MILLIS);
    comparedMillis = UNSET;
  }

  /** The own feed is exempt, because posts wait for it. */
  boolean isDeferred(ChannelPeer peer, MemberId author) {
    StatusFrame status = peer.getStatus();
    return deadlineMillis != UNSET
        && !author.equals(context.getSelf())
        && (channel.hasRetentionPolicy() || (status != null && status.hasRetentionPolicy()));
  }

  boolean hasDeferredOffers() {
    return !deferredOffers.isEmpty();
  }

  /** Passes an admitted offer on, now or when the barrier ends. */
  void addOffer(ChannelPeer peer, FeedPosition head) {
    if (isDeferred(peer, head.author())) {
      deferredOffers.add(() -> offerReceiver.accept(peer, head));
    } else {
      offerReceiver.accept(peer, head);
    }
  }

  /** Ends the barrier if none of the open {@code queries} is as old as the comparisons. */
  void updateState(Collection<FloorQuery> queries) {
    long nowMillis = context.getTimeMillis();
    if (deadlineMillis == UNSET) {
      return;
    }
    if (channel.countPeers() > 0 && channel.countPeers(peer -> !peer.isCompared()) == 0) {
      comparedMillis = Math.min(comparedMillis, nowMillis);
    }
    if (nowMillis >= deadlineMillis
        || (comparedMillis != UNSET
            && queries.stream().allMatch(query -> query.startMillis > comparedMillis))) {
      deadlineMillis = UNSET;
      deferredOffers.forEach(Runnable::run);
      deferredOffers.clear();
    }
  }
}
