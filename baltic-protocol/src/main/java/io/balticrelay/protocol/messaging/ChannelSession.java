package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.broadcast.Broadcaster;
import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.broadcast.TreePolicy;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.LeaveFrame;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.reconciliation.ChannelCatchUp;
import io.balticrelay.protocol.reconciliation.IncomingRange;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.replication.Handover;
import io.balticrelay.protocol.replication.HoldAckFrame;
import io.balticrelay.protocol.replication.HoldFrame;
import io.balticrelay.protocol.replication.HoldResponder;
import io.balticrelay.protocol.replication.ProbeFrame;
import io.balticrelay.protocol.replication.Publisher;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.replication.Recruiter;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.protocol.sync.DigestExchange;
import io.balticrelay.protocol.sync.DigestFrame;
import io.balticrelay.protocol.sync.HeadsFrame;
import io.balticrelay.protocol.sync.SummaryFrame;
import io.balticrelay.protocol.sync.VectorExchange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects the broadcast, catch-up and replication of one carried channel. */
final class ChannelSession implements Publisher.Host, ChannelCatchUp.Listener {
  private final Channel channel;
  private final NodeContext context;
  private final SharedServices shared;
  private final TreePolicy tree;
  private final Broadcaster broadcaster;
  private final ChannelCatchUp catchUp;
  private final VectorExchange vectorExchange;
  private final Publisher publisher;
  private final Recruiter recruiter;
  private final Handover handover;

  private final HoldResponder holdResponder;
  private @Nullable DigestExchange digestExchange;
  private boolean isReportedCaughtUp;

  ChannelSession(Channel channel, SharedServices shared) {
    this.channel = channel;
    this.context = channel.getContext();
    this.shared = shared;
    tree = shared.treeMode().createPolicy(channel, shared.childBudget());
    broadcaster = new Broadcaster(channel, tree, shared.announcementRequest());
    catchUp = new ChannelCatchUp(channel, shared.fetchScheduler(), this);
    vectorExchange = new VectorExchange(channel, catchUp);
    publisher = new Publisher(channel, this);

    recruiter = new Recruiter(channel, publisher, shared.recruitBudget());
    handover = new Handover(channel, publisher, shared.carriedChannels());
    holdResponder = new HoldResponder(channel, shared.carriedChannels(), handover::isRunning);
  }

  Channel getChannel() {
    return channel;
  }

  ChannelCatchUp getCatchUp() {
    return catchUp;
  }

  void addPost(Post post, MessageStore.SyncCallback onStored) {
    publisher.addPost(post, onStored);
  }

  void setDigest(@Nullable Digest digest) {
    digestExchange =
        digest == null
            ? null
            : new DigestExchange(
                channel,
                digest,
                failure -> shared.listener().onDigestFailed(channel.getId(), failure));
    if (digestExchange != null) {
      digestExchange.queryPeers();
    }
  }

  void announceDigest() {
    if (digestExchange != null) {
      digestExchange.announceChange();
    }
  }

  Messaging.ChannelStatus getStatus() {
    List<MemberId> eagerPeers = new ArrayList<>();
    List<MemberId> lazyPeers = new ArrayList<>();
    channel.getPeers().forEach(peer -> (peer.isEager() ? eagerPeers : lazyPeers).add(peer.getId()));
    return new Messaging.ChannelStatus(
        channel.getLog().getMessageCount(),
        catchUp.getMissingCount(),
        catchUp.getSyncState(),
        catchUp.getConfirmedAgeMillis(),
        eagerPeers,
        lazyPeers);
  }

  /** Returns the announced messages that the channel lacks and will fetch. */
  long getMissingCount() {
    return channel.isWritable() ? catchUp.getMissingCount() : 0;
  }

  /** Opens the channel on {@code link}, unless it is open. */
  ChannelPeer openPeer(Link link) {
    ChannelPeer peer = channel.findPeer(link);
    if (peer == null) {
      peer = channel.addPeer(link);
      vectorExchange.sendSummary(peer);
      sendStatus(peer);
      tree.onPeerAdded(peer);
      publisher.onPeerAdded(peer);
      catchUp.onPeerChanged(peer);
      if (digestExchange != null) {
        digestExchange.queryPeer(peer);
      }
    }
    return peer;
  }

  void closePeer(Link link) {
    ChannelPeer peer = channel.findPeer(link);
    if (peer != null) {
      channel.removePeer(peer);
      tree.onPeerRemoved(peer);
      broadcaster.removePeer(peer);
      catchUp.removePeer(peer);
      vectorExchange.removePeer(peer);
      publisher.removePeer(peer);
      handover.removePeer(peer);
      holdResponder.removePeer(peer);
    }
    if (channel.getPeers().isEmpty() && (peer != null || context.getLinks().isEmpty())) {
      catchUp.restartComparisons();
    }
  }

  /** Leaves the channel on every link. */
  void close() {
    for (ChannelPeer peer : new ArrayList<>(channel.getPeers())) {
      peer.sendFrame(new LeaveFrame(channel.getId()));
      closePeer(peer.getLink());
    }
    catchUp.close();
  }

  void onFrame(Link link, ChannelFrame frame) {
    ChannelPeer peer = frame instanceof SummaryFrame ? openPeer(link) : channel.findPeer(link);
    if (peer == null) {
      return;
    }
    switch (frame.getType()) {
      case FrameTypes.GOSSIP -> onGossip(peer, (GossipFrame) frame);
      case FrameTypes.IHAVE -> onIHave(peer, (IHaveFrame) frame);
      case FrameTypes.STATUS -> onStatus(peer, (StatusFrame) frame);
      case FrameTypes.LEAVE -> closePeer(link);
      case FrameTypes.SUMMARY -> vectorExchange.onSummary(peer, (SummaryFrame) frame);
      case FrameTypes.HEADS -> {
        vectorExchange.onHeads(peer, (HeadsFrame) frame);
        catchUp.onPeerChanged(peer);
      }
      case FrameTypes.REQUEST ->
          shared.rangeServer().onRequest(channel, peer, (RequestFrame) frame);
      case FrameTypes.PREVIEW_REQUEST ->
          shared.rangeServer().onPreviewRequest(channel, peer, (PreviewRequestFrame) frame);
      case FrameTypes.RESPONSE -> catchUp.onResponse(peer, (ResponseFrame) frame);
      case FrameTypes.ROUTE -> tree.onRoute(peer, (RouteFrame) frame);
      case FrameTypes.GRAFT -> {
        tree.onGraft(peer);
        broadcaster.flushAnnouncements(peer);
      }
      case FrameTypes.PRUNE -> tree.onPrune(peer, (PruneFrame) frame);
      case FrameTypes.HOLD -> onHold(peer, (HoldFrame) frame);
      case FrameTypes.HOLD_ACK -> {
        publisher.onHoldAck(peer, (HoldAckFrame) frame);
        handover.onHoldAck(peer, (HoldAckFrame) frame);
      }
      case FrameTypes.APPLICATION_DIGEST -> {
        if (digestExchange != null) {
          digestExchange.onFrame(peer, (DigestFrame) frame);
        }
      }
      default -> throw new IllegalArgumentException("unexpected frame type " + frame.getType());
    }
  }

  void onProbe(Link link, ProbeFrame probe) {
    // An author without its own messages is behind, and a retired holder may have their only copy.
    if ((channel.isCaughtUp() || channel.isOwnFeedIncomplete())
        && channel.isWritable()
        && !probe.isCoveredBy(channel.getLog())
        && !link.isLiveLaneFull()) {
      link.sendFrame(new RecruitFrame(channel.getId(), channel.getLog().getPayloadBytes()));
    }
  }

  private void onGossip(ChannelPeer peer, GossipFrame gossip) {
    FeedPosition end = gossip.end();
    boolean isDuplicate = channel.getLog().contains(end);
    context.incrementCounter(Counter.GOSSIP_RECEIVED);
    tree.onGossip(peer, gossip, isDuplicate);
    catchUp.recordPush(end);
    if (isDuplicate) {
      context.incrementCounter(Counter.GOSSIP_DUPLICATES);
      broadcaster.cancelAnnouncement(peer, end);
    } else {
      catchUp.receivePush(peer, gossip.range(), end, gossip.hopCount());
    }
  }

  private void onIHave(ChannelPeer peer, IHaveFrame announcement) {
    for (FeedPosition head : announcement.heads()) {
      broadcaster.cancelAnnouncement(peer, head);
    }
    tree.onIHave(peer, announcement);
    catchUp.addOffers(peer, announcement.heads(), false);
  }

  private void onStatus(ChannelPeer peer, StatusFrame status) {
    peer.setStatus(status);
    if (!catchUp.isVerifyingPushes()) {
      vectorExchange.checkStatus(peer, status);
    }
    catchUp.onPeerChanged(peer);
  }

  private void onHold(ChannelPeer peer, HoldFrame hold) {
    List<FeedPosition> missing = holdResponder.onHold(peer, hold);
    if (!missing.isEmpty() && !catchUp.isVerifyingPushes()) {
      catchUp.addUrgentOffer(peer, missing.get(missing.size() - 1));
    }
  }

  @Override
  public void onAppended(IncomingRange incoming) {
    VerifiedRange range = incoming.verified();
    FeedPosition end = range.getEnd();
    ChannelPeer sender = incoming.sender();
    broadcaster.spreadRange(
        range,
        incoming.hopCount(),
        incoming.isLive(),
        peer -> peer == sender || catchUp.isOfferedBy(peer, end),
        tree::isPushTarget);
    holdResponder.onAppended(end);
    if (incoming.origin() == IncomingRange.Origin.REPAIR && sender.isOpen()) {
      tree.onRepaired(sender);
    }
  }

  @Override
  public long getMissingOwnSequence() {
    return catchUp.getOfferedSequence(context.getSelf());
  }

  @Override
  public void spreadOwnRange(VerifiedRange range, List<ChannelPeer> holders) {
    broadcaster.spreadRange(
        range,
        0,
        true,
        peer -> false,
        peer -> tree.isPushTarget(peer) || (holders.contains(peer) && !tree.isNearby(peer)));
  }

  @Override
  public void onSaved(long postId, List<MemberId> holders) {
    shared.listener().onSaved(channel.getId(), postId, holders);
  }

  @Override
  public void startComparison(ChannelPeer peer) {
    vectorExchange.sendSummary(peer);
  }

  @Override
  public void onPreviewChanged() {
    shared.listener().onPreviewChanged(channel.getId());
  }

  @Override
  public void onProgress() {
    reportCaughtUp();
    publisher.sequencePosts();
  }

  @Override
  public void onSyncStateChanged(SyncState previous) {
    channel.getPeers().forEach(this::sendStatus);
    if (channel.isCaughtUp() || previous == SyncState.CURRENT) {
      tree.updateTree();
    }
    reportCaughtUp();
  }

  /** Tells a follower's application of a change, so that its events agree with the status. */
  private void reportCaughtUp() {
    if (isReportedCaughtUp != (catchUp.getSyncState() == SyncState.CURRENT)) {
      isReportedCaughtUp = !isReportedCaughtUp;
      if (channel.getRole() == Channel.Role.FOLLOWER) {
        shared.listener().onCaughtUpChanged(channel.getId(), isReportedCaughtUp);
      }
    }
  }

  boolean isReportedCaughtUp() {
    return isReportedCaughtUp;
  }

  void onLogDamaged() {
    publisher.onLogDamaged();
    catchUp.restartComparisons();
  }

  void flushAnnouncements() {
    broadcaster.flushAnnouncements();
  }

  /** Runs the tasks of each second. Returns true if the channel need no longer be carried. */
  boolean runMaintenance() {
    catchUp.runMaintenance();
    tree.updateTree();
    recruiter.recruitCarriers();
    return handover.advanceHandover();
  }

  /** Checks that no peer has missed anything. Called every few seconds. */
  void runAntiEntropy() {
    vectorExchange.retryComparisons();
    channel.getPeers().forEach(this::sendStatus);
    if (digestExchange != null) {
      digestExchange.queryPeers();
    }
  }

  private void sendStatus(ChannelPeer peer) {
    if (broadcaster.flushAnnouncements(peer)) {
      peer.sendFrame(StatusFrame.describeChannel(channel));
    }
  }
}
