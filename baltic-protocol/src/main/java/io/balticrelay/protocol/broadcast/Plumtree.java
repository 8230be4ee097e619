package io.balticrelay.protocol.broadcast;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  private static final int DEFERRAL_MILLIS = 5_000;

  private final Channel channel;
  private final NodeContext context;
  private final Receiver receiver;
  private final EagerPeers eagerPeers;
  private final ChildBudget.Account budget;
  private final EagerPeerPolicy policy;
  private final Alarm dispatchTimer;

  /** For each peer, the authors whose feeds have advanced without its knowledge. */
  private final Map<ChannelPeer, Set<MemberId>> lazyQueue = new HashMap<>();

  /** When the announcements that are deferred for lack of uplink capacity are due. */
  private final Map<ChannelPeer, Long> deferralEnds = new HashMap<>();

  private int undispatchedCount;

  /** The owner of the log's digest, and of an application's. */
  public interface Receiver {
    /** Verifies and appends a new range, and then calls {@link #broadcastRange}. */
    void receiveRange(ChannelPeer sender, GossipFrame gossip);

    /** Starts the timers of those of {@code heads} that the log lacks. */
    void addMissing(ChannelPeer announcer, List<FeedPosition> heads);

    @Nullable ByteString summarizeApplicationState();

    /** Exchanges the application state in which {@code peer} differs. */
    void compareApplicationState(ChannelPeer peer, ByteString summary);
  }

  public Plumtree(Channel channel, ChildBudget childBudget, TreeMode treeMode, Receiver receiver) {
    this.channel = channel;
    this.context = channel.getContext();
    this.receiver = receiver;
    eagerPeers = new EagerPeers(channel, receiver::summarizeApplicationState);
    budget = childBudget.openAccount(eagerPeers);
    policy = treeMode.createPolicy(channel, eagerPeers, budget);
    dispatchTimer = context.createAlarm(this::dispatchAnnouncements);
  }

  /**
   * The paper's Broadcast: spreads an own post.
   *
   * @param holders the peers that should have it soon, so that they can acknowledge it
   * @return false if the uplink has no capacity for copies to them
   */
  public boolean broadcastOwnRange(VerifiedRange range, List<ChannelPeer> holders) {
    boolean hasCapacity = budget.hasCapacityForOwnCopies(holders.size());
    List<ChannelPeer> extraTargets = hasCapacity ? holders : List.of();
    pushRange(
        range,
        0,
        peer -> false,
        peer -> peer.isEager() || (extraTargets.contains(peer) && !policy.isNearby(peer)));
    return hasCapacity;
  }

  /**
   * Forwards a live range that has just been appended.
   *
   * @param hopCount the links that the range has crossed so far
   * @param hasRange selects the peers that are known to have it
   */
  public void broadcastRange(VerifiedRange range, int hopCount, Predicate<ChannelPeer> hasRange) {
    // A leaf has a second eager link only for a repair, and need not pass that on.
    boolean isForwarding = !eagerPeers.getChildren().isEmpty() || budget.hasCapacityForChild();
    pushRange(range, hopCount, hasRange, peer -> isForwarding && peer.isEager());
  }

  /** Announces a range that catch-up has appended. Catch-up is never pushed. */
  public void announceRange(VerifiedRange range, Predicate<ChannelPeer> hasRange) {
    // Children that lack the range will request it, which loads the uplink as a push would.
    if (eagerPeers.getChildren().stream().anyMatch(child -> !hasRange.test(child))) {
      budget.recordMessage(range.range().getPayloadBytes(), false);
    }
    for (ChannelPeer peer : channel.getPeers()) {
      if (queueAnnouncement(peer, range.range().author(), hasRange.test(peer))) {
        dispatchTimer.scheduleWithin(ANNOUNCEMENT_DELAY_MILLIS);
      }
    }
  }

  /** The paper's EagerPush and LazyPush. */
  private void pushRange(
      VerifiedRange range,
      int hopCount,
      Predicate<ChannelPeer> hasRange,
      Predicate<ChannelPeer> isTarget) {
    MemberId author = range.range().author();
    GossipFrame gossip =
        new GossipFrame(
            channel.getId(),
            range.range(),
            range.getEnd(),
            Math.min(hopCount + 1, GossipFrame.MAX_HOP_COUNT));
    budget.recordMessage(
        gossip.getPayloadBytes() + PUSH_OVERHEAD_BYTES, author.equals(context.getSelf()));
    for (ChannelPeer peer : channel.getPeers()) {
      boolean isInformed = hasRange.test(peer) || (isTarget.test(peer) && sendGossip(peer, gossip));
      if (queueAnnouncement(peer, author, isInformed)) {
        if (!policy.isBatchingAnnouncements()) {
          sendAnnouncements(peer, gossip.hopCount());
        } else if (isTarget.test(peer) || eagerPeers.getLinkCount() == 0) {
          dispatchTimer.scheduleWithin(ANNOUNCEMENT_DELAY_MILLIS);
        }
      }
    }
    undispatchedCount += gossip.getPayloadCount();
    if (undispatchedCount >= ANNOUNCEMENT_BATCH_COUNT) {
      dispatchTimer.scheduleWithin(ANNOUNCEMENT_DELAY_MILLIS);
    }
  }

  private boolean sendGossip(ChannelPeer peer, GossipFrame gossip) {
    if (!peer.getLink()
        .tryReservePush(gossip.getPayloadBytes() + PUSH_OVERHEAD_BYTES, context.getTimeMillis())) {
      context.incrementCounter(Counter.PUSH_OVERFLOWS);
      return false;
    }
    peer.sendFrame(gossip);
    return true;
  }

  /** Returns whether {@code peer} now awaits an announcement of the feed of {@code author}. */
  private boolean queueAnnouncement(ChannelPeer peer, MemberId author, boolean isInformed) {
    // Sequence numbers do not tell which branches of a forked feed a peer has.
    if (!isInformed || channel.getLog().getHeads(author).size() > 1) {
      lazyQueue.computeIfAbsent(peer, unused -> new LinkedHashSet<>()).add(author);
      return true;
    }
    Set<MemberId> authors = lazyQueue.get(peer);
    if (authors != null) {
      authors.remove(author);
    }
    return false;
  }

  /** The paper's dispatch. Called with each heartbeat. */
  public void dispatchAnnouncements() {
    undispatchedCount = 0;
    if (!lazyQueue.isEmpty()) {
      channel.getPeers().forEach(this::flushAnnouncements);
    }
  }

  /** Sends the announcements that {@code peer} awaits, or returns false if they must wait. */
  public boolean flushAnnouncements(ChannelPeer peer) {
    if (lazyQueue.containsKey(peer)
        && !peer.isEager()
        && (!budget.hasCapacityForChild() || peer.getLink().getNeighbor().isCongested())) {
      // A request costs the uplink as much as a child, so other members should announce first.
      // A congested peer would request what is still queued for it.
      long nowMillis = context.getTimeMillis();
      if (nowMillis
          < deferralEnds.computeIfAbsent(
              peer, unused -> nowMillis + context.addJitter(DEFERRAL_MILLIS))) {
        return false;
      }
    }
    deferralEnds.remove(peer);
    return sendAnnouncements(peer, 0);
  }

  /** Returns whether {@code peer} is lazy, and supplying it would delay the eager peers. */
  public boolean isUplinkReserved(ChannelPeer peer) {
    return !peer.isEager() && budget.isRecovering();
  }

  private boolean sendAnnouncements(ChannelPeer peer, int hopCount) {
    if (peer.getLink().isLiveLaneFull()) {
      dispatchTimer.scheduleWithin(ANNOUNCEMENT_DELAY_MILLIS);
      return false;
    }
    Set<MemberId> authors = lazyQueue.remove(peer);
    if (authors != null) {
      List<FeedPosition> heads = new ArrayList<>(authors.size());
      authors.forEach(author -> heads.addAll(channel.getLog().getHeads(author)));
      for (List<FeedPosition> chunk : Positions.splitList(heads)) {
        peer.sendFrame(new IHaveFrame(channel.getId(), chunk, hopCount));
      }
    }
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
      receiver.receiveRange(sender, gossip);
    }
  }

  /** Handles IHAVE. */
  public void onIHave(ChannelPeer sender, IHaveFrame announcement) {
    announcement.heads().forEach(head -> cancelAnnouncement(sender, head));
    policy.onIHave(sender, announcement);
    receiver.addMissing(sender, announcement.heads());
  }

  private void cancelAnnouncement(ChannelPeer peer, FeedPosition head) {
    Set<MemberId> authors = lazyQueue.get(peer);
    if (authors != null
        && authors.contains(head.author())
        && channel.getLog().getHeads(head.author()).equals(List.of(head))) {
      authors.remove(head.author());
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
    if (sender.isEager() || budget.hasCapacityForChild()) {
      eagerPeers.addChild(sender);
      context.raiseCounter(Counter.MAX_EAGER_CHILDREN, eagerPeers.getChildren().size());
    } else {
      context.incrementCounter(Counter.GRAFTS_REFUSED);
      eagerPeers.refuseChild(sender);
    }
    if (graft.vectorHash() == channel.getLog().getVectorHash()) {
      lazyQueue.remove(sender);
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
    lazyQueue.remove(peer);
    deferralEnds.remove(peer);
    eagerPeers.removePeer(peer);
    policy.onNeighborDown(peer);
  }

  /** Reconsiders the eager links. Called once a second, and when the root or the state changes. */
  public void updateTree() {
    budget.enforceLimit();
    policy.updateLinks();
  }

  /** Releases the channel's share of the budget, after its last peer is down. */
  public void close() {
    budget.close();
  }
}
