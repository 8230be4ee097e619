package io.balticrelay.protocol.broadcast;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.uplink.SendScheduler;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One channel's broadcast, after Leitão, Pereira and Rodrigues, "Epidemic Broadcast Trees" (SRDS
 * 2007). Every advance of the log is pushed or announced to every peer that is not known to have
 * it.
 *
 * <p>The log replaces the paper's message buffer and its set of received ids, and a feed's head
 * replaces a message id. The paper's set of missing messages and their timers belong to the {@link
 * Receiver}, which requests a message when its timer expires. An {@link EagerPeerPolicy} decides
 * which redundant link is pruned.
 */
public final class Plumtree {
  /** The framing of a pushed range in its packet. */
  private static final int PUSH_OVERHEAD_BYTES = 220;

  /** A busy channel announces after this many messages, and a quiet one with each heartbeat. */
  private static final int ANNOUNCEMENT_BATCH_COUNT = 64;

  /** How long the announcements of messages that no push will bring are batched. */
  private static final int ANNOUNCEMENT_DELAY_MILLIS = 100;

  /** Announcements that wait for spare capacity are sent with every nth heartbeat regardless. */
  private static final int FORCED_DISPATCH_HEARTBEAT_COUNT = 3;

  private final Channel channel;
  private final NodeContext context;
  private final SendScheduler scheduler;
  private final Receiver receiver;
  private final EagerPeers eagerPeers;
  private final EagerPeerPolicy policy;
  private final LazyQueue lazyQueue;
  private final FreshRanges freshRanges = new FreshRanges();
  private final Timer dispatchTimer;
  private int undispatchedCount;
  private long heartbeatCount;

  /** The owner of the log's digest, and of an application's. */
  public interface Receiver {
    /** Verifies and appends a new range, and then calls {@link #forwardRange}. */
    void receiveRange(ChannelPeer sender, GossipFrame gossip);

    /** Starts the timers of those of {@code heads} that the log lacks. */
    void addMissing(ChannelPeer announcer, List<FeedPosition> heads);

    /** Returns the highest missing sequence number of {@code author} that is offered, or 0. */
    long getOfferedSequence(MemberId author);

    @Nullable ByteString summarizeApplicationState();

    /** Exchanges the application state in which {@code peer} differs. */
    void compareApplicationState(ChannelPeer peer, ByteString summary);
  }

  /** One range for any number of peers. */
  private final class GossipPush implements SendScheduler.Push {
    private final GossipFrame gossip;
    private final int byteCount;

    GossipPush(GossipFrame gossip) {
      this.gossip = gossip;
      byteCount = gossip.getPayloadBytes() + PUSH_OVERHEAD_BYTES;
    }

    @Override
    public int getByteCount() {
      return byteCount;
    }

    @Override
    public void sendTo(ChannelPeer peer) {
      // Only an announcement tells the peer whether the gap before this range is backlog.
      if (lazyQueue.containsFeed(peer, gossip.end().author())) {
        lazyQueue.sendAnnouncements(peer, 0);
      }
      if (peer.acceptsBatches()) {
        peer.getLink().sendInBatch(gossip, byteCount);
      } else {
        peer.sendFrame(gossip);
      }
    }

    @Override
    public void discardFor(ChannelPeer peer) {
      context.incrementCounter(Counter.PUSH_OVERFLOWS);
      if (peer.isOpen()) {
        lazyQueue.addFeed(peer, gossip.end().author(), false);
        scheduleAnnouncements();
      }
    }
  }

  public Plumtree(
      Channel channel,
      SendScheduler scheduler,
      EagerPeerPolicy.Factory treePolicy,
      Receiver receiver) {
    this.channel = channel;
    this.context = channel.getContext();
    this.scheduler = scheduler;
    this.receiver = receiver;
    eagerPeers = new EagerPeers(channel, scheduler, receiver::summarizeApplicationState);
    policy = treePolicy.createPolicy(channel, eagerPeers);
    lazyQueue = new LazyQueue(channel);
    dispatchTimer = context.createTimer(this::dispatchAnnouncements);
    scheduler.addTree(channel.getId(), eagerPeers);
  }

  /**
   * The paper's Broadcast: spreads an own post.
   *
   * @param holders the peers that should have it soon, so that they can acknowledge it
   * @return false if the uplink has no capacity for copies to them
   */
  public boolean broadcastOwnRange(VerifiedRange range, List<ChannelPeer> holders) {
    boolean hasCapacity = eagerPeers.hasCapacityForOwnCopies(holders.size());
    Set<ChannelPeer> targets = eagerPeers.listPeers();
    for (ChannelPeer holder : holders) {
      if (hasCapacity && !policy.isNearby(holder)) {
        targets.add(holder);
      }
    }
    pushRange(range, 0, peer -> false, targets);
    return hasCapacity;
  }

  /**
   * Spreads a peer's range that has just been appended. It is pushed if it is fresh, however it has
   * arrived, and otherwise only announced.
   *
   * @param hopCount the links that the range has crossed so far
   * @param hasRange selects the peers that are known to have it
   */
  public void forwardRange(
      VerifiedRange range, boolean isPushed, int hopCount, Predicate<ChannelPeer> hasRange) {
    MemberId author = range.range().author();
    if (isPushed
        || freshRanges.isFresh(author, range.range().firstSequence(), context.getTimeMillis())) {
      // A leaf has a second eager link only for a repair, and need not pass that on.
      boolean isForwarding =
          !eagerPeers.getChildren().isEmpty() || eagerPeers.hasCapacityForChild();
      pushRange(range, hopCount, hasRange, isForwarding ? eagerPeers.listPeers() : Set.of());
      return;
    }
    boolean isForked = isForked(author);
    for (ChannelPeer peer : channel.getPeers()) {
      if (isForked || !hasRange.test(peer)) {
        lazyQueue.addFeed(peer, author, true);
        scheduleAnnouncements();
      } else {
        lazyQueue.removeFeed(peer, author);
      }
    }
  }

  /** The paper's EagerPush, to {@code targets} in their order, and LazyPush. */
  private void pushRange(
      VerifiedRange range,
      int hopCount,
      Predicate<ChannelPeer> hasRange,
      Set<ChannelPeer> targets) {
    MemberId author = range.range().author();
    int nextHopCount = Math.min(hopCount + 1, GossipFrame.MAX_HOP_COUNT);
    GossipPush push =
        new GossipPush(
            new GossipFrame(channel.getId(), range.range(), range.getEnd(), nextHopCount));
    eagerPeers.recordMessage(push.getByteCount(), author.equals(context.getSelf()));
    int rank = 0;
    for (ChannelPeer peer : targets) {
      if (!hasRange.test(peer) && !peer.isOnDemand()) {
        scheduler.addPush(peer, peer.isEager() ? rank++ : Integer.MAX_VALUE, push);
      }
    }
    boolean isForked = isForked(author);
    for (ChannelPeer peer : channel.getPeers()) {
      if (!isForked && hasRange.test(peer)) {
        lazyQueue.removeFeed(peer, author);
      } else if (isForked || !targets.contains(peer)) {
        lazyQueue.addFeed(peer, author, false);
        if (!policy.isBatchingAnnouncements()) {
          sendAnnouncements(peer, nextHopCount);
        }
      }
    }
    undispatchedCount += range.hashes().size();
    if (undispatchedCount >= ANNOUNCEMENT_BATCH_COUNT
        || isForked
        || eagerPeers.getLinkCount() == 0) {
      scheduleAnnouncements();
    }
  }

  /** Sequence numbers do not tell which branches of a forked feed a peer has. */
  private boolean isForked(MemberId author) {
    return channel.getLog().getHeads(author).size() > 1;
  }

  /**
   * Records that {@code peer} has the live message {@code head}. What was offered before, and what
   * is offered while a link opens, is not fresh by this.
   */
  public void recordLiveHead(ChannelPeer peer, FeedPosition head) {
    if (peer.isCompared()) {
      long knownSequence =
          Math.max(
              channel.getFeedLength(head.author()), receiver.getOfferedSequence(head.author()));
      freshRanges.addSpan(head, knownSequence, context.getTimeMillis());
    }
  }

  private void scheduleAnnouncements() {
    dispatchTimer.scheduleWithin(ANNOUNCEMENT_DELAY_MILLIS + context.getLoadDelayMillis());
  }

  /** The paper's dispatch. */
  private void dispatchAnnouncements() {
    undispatchedCount = 0;
    if (!lazyQueue.isEmpty()) {
      channel.getPeers().forEach(this::flushAnnouncements);
    }
  }

  public void onHeartbeat() {
    dispatchAnnouncements();
    if (++heartbeatCount % FORCED_DISPATCH_HEARTBEAT_COUNT == 0 && !lazyQueue.isEmpty()) {
      channel.getPeers().forEach(peer -> sendAnnouncements(peer, 0));
    }
  }

  /** Sends the announcements that {@code peer} awaits, or returns false if they must wait. */
  public boolean flushAnnouncements(ChannelPeer peer) {
    // A request costs the uplink as much as a child, so members with capacity announce first. A
    // congested peer would request what is still queued for it.
    boolean isDue =
        !lazyQueue.containsPeer(peer)
            || peer.isEager()
            || (eagerPeers.hasCapacityForChild() && !peer.getLink().getNeighbor().isCongested());
    return isDue && sendAnnouncements(peer, 0);
  }

  private boolean sendAnnouncements(ChannelPeer peer, int hopCount) {
    if (peer.getLink().isLiveLaneFull()) {
      scheduleAnnouncements();
      return false;
    }
    lazyQueue.sendAnnouncements(peer, hopCount);
    return true;
  }

  /** Handles GOSSIP. A duplicate shows a redundant link, which the policy prunes. */
  public void onGossip(ChannelPeer sender, GossipFrame gossip) {
    boolean isDuplicate = channel.getLog().contains(gossip.end());
    context.incrementCounter(Counter.GOSSIP_RECEIVED);
    policy.onGossip(sender, gossip, isDuplicate);
    if (isDuplicate) {
      context.incrementCounter(Counter.GOSSIP_DUPLICATES);
      cancelAnnouncement(sender, gossip.end());
    } else {
      eagerPeers.recordSupply(sender, gossip.getPayloadBytes() + PUSH_OVERHEAD_BYTES);
      recordLiveHead(sender, gossip.end());
      receiver.receiveRange(sender, gossip);
    }
  }

  /** Handles IHAVE. */
  public void onIHave(ChannelPeer sender, IHaveFrame announcement) {
    for (FeedPosition head : announcement.heads()) {
      cancelAnnouncement(sender, head);
      if (!announcement.isBacklog()) {
        recordLiveHead(sender, head);
      }
    }
    policy.onIHave(sender, announcement);
    receiver.addMissing(sender, announcement.heads());
  }

  private void cancelAnnouncement(ChannelPeer peer, FeedPosition head) {
    if (lazyQueue.containsFeed(peer, head.author())
        && channel.getLog().getHeads(head.author()).equals(List.of(head))) {
      lazyQueue.removeFeed(peer, head.author());
    }
  }

  /**
   * Handles the expiry of a missing message's timer, by grafting its announcer. This runs once the
   * announcer has supplied the message, so that a false announcement attracts no graft.
   */
  public void onRepaired(ChannelPeer announcer) {
    if (announcer.isOpen() && policy.onRepaired(announcer)) {
      eagerPeers.graftPeer(announcer);
    }
  }

  /** Handles GRAFT. The pending announcements are the difference from the sender's vector. */
  public void onGraft(ChannelPeer sender, GraftFrame graft) {
    if (sender.isEager() || eagerPeers.hasCapacityForChild()) {
      eagerPeers.addChild(sender);
      context.raiseCounter(Counter.MAX_EAGER_CHILDREN, eagerPeers.getChildren().size());
    } else {
      context.incrementCounter(Counter.GRAFTS_REFUSED);
      eagerPeers.refuseChild(sender);
    }
    if (graft.vectorHash() == channel.getLog().getVectorHash()) {
      lazyQueue.removePeer(sender);
    } else {
      flushAnnouncements(sender);
    }
    if (graft.applicationSummary() != null) {
      receiver.compareApplicationState(sender, graft.applicationSummary());
    }
  }

  /** Handles PRUNE, which ends the sender's graft or, with a retry delay, refuses this member's. */
  public void onPrune(ChannelPeer sender, PruneFrame prune) {
    if (prune.retryMillis() == 0) {
      eagerPeers.removeChild(sender);
    } else if (eagerPeers.isParent(sender)) {
      eagerPeers.prunePeer(sender);
    }
    policy.onPrune(sender, prune);
  }

  public void onRoute(ChannelPeer sender, RouteFrame route) {
    policy.onRoute(sender, route);
  }

  public void onNeighborUp(ChannelPeer peer) {
    policy.onNeighborUp(peer);
  }

  public void onNeighborDown(ChannelPeer peer) {
    lazyQueue.removePeer(peer);
    eagerPeers.removePeer(peer);
    policy.onNeighborDown(peer);
  }

  /** Returns false while {@link #updateTree} must run in each tick. */
  public boolean isStable() {
    return policy.isStable();
  }

  /** Reconsiders the eager links. Called periodically, and when the root or the state changes. */
  public void updateTree() {
    policy.updateLinks();
  }

  /** Releases the channel's share of the uplink, after its last peer is down. */
  public void close() {
    scheduler.removeTree(channel.getId());
  }
}
