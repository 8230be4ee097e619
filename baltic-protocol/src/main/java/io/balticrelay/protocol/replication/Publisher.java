package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Takes a channel's own posts from the outbox to the saved state: gives each a sequence number,
 * pushes it to three holders, and asks further peers until three have acknowledged.
 */
public final class Publisher {
  /** The other members that must hold a message for it to be saved. */
  public static final int HOLDER_COUNT = 3;

  /** Above this many bytes queued for a holder, a burst waits so as not to outrun the pushes. */
  private static final int PACING_QUEUE_BYTES = 128 * 1024;

  /** The longest such wait, after which the holder is left to request what it lacks. */
  private static final int MAX_PACING_MILLIS = 250;

  private static final int HEDGE_MARGIN_MILLIS = 90;
  private static final int RETRY_MILLIS = 1_000;
  private static final int LARGE_BACKLOG_COUNT = 64;
  private static final int BACKLOG_RETRY_MILLIS = 4_000;

  private final Channel channel;
  private final NodeContext context;
  private final Host host;
  private final OwnFeed ownFeed;
  private final OwnFeedWatermark watermark;
  private final OwnFeedGuard guard;
  private final Alarm sequenceAlarm;
  private final Alarm retryAlarm;
  private final ArrayDeque<Post> unsequencedPosts = new ArrayDeque<>();
  private final Map<FeedPosition, UnsavedPost> unsavedPosts = new LinkedHashMap<>();
  private long lastSequencedMillis;
  private long lastSavedMillis;

  /** At least the number of waiting posts that the log has from before a restart or damage. */
  private int recoveredCount;

  /** What the publisher needs from the rest of the channel. */
  public interface Host {
    /** Returns the highest own sequence number that a peer has and the log lacks, or 0. */
    long getMissingOwnSequence();

    /** Spreads a new own message, by push to the tree and to {@code holders}. */
    void spreadOwnRange(VerifiedRange range, List<ChannelPeer> holders);

    void onSaved(long postId, List<MemberId> holders);
  }

  private static final class UnsavedPost {
    final Post post;
    final long sequencedMillis;
    final List<ChannelPeer> holders = new ArrayList<>(HOLDER_COUNT);
    long retryMillis;
    boolean isSynced;

    UnsavedPost(Post post, long sequencedMillis) {
      this.post = post;
      this.sequencedMillis = sequencedMillis;
    }
  }

  public Publisher(Channel channel, Host host) {
    this.channel = channel;
    this.context = channel.getContext();
    this.host = host;
    this.ownFeed = new OwnFeed(channel);
    this.watermark = new OwnFeedWatermark(channel);
    this.guard = new OwnFeedGuard(channel, ownFeed, watermark);
    this.sequenceAlarm = context.createAlarm(this::sequencePosts);
    this.retryAlarm = context.createAlarm(this::retryPosts);
    unsequencedPosts.addAll(getOutbox().getPendingPosts(channel.getId()));
    for (Post post : unsequencedPosts) {
      recoveredCount += channel.getLog().findOwnPost(post.id()) != null ? 1 : 0;
    }
    recordReplicatedLength();
  }

  public boolean hasPendingPosts() {
    return !unsequencedPosts.isEmpty() || !unsavedPosts.isEmpty();
  }

  /** Returns how long sequenced posts have been waiting without any being saved, or -1. */
  long getUnsavedMillis() {
    if (unsavedPosts.isEmpty()) {
      return -1;
    }
    long sequencedMillis = unsavedPosts.values().iterator().next().sequencedMillis;
    return context.getTimeMillis() - Math.max(sequencedMillis, lastSavedMillis);
  }

  /**
   * Adds {@code post} to the outbox, unless its id is known, and publishes it once it is synced.
   */
  public void addPost(Post post, MessageStore.SyncCallback onStored) {
    ChannelId id = channel.getId();
    try {
      if (!getOutbox().isPending(id, post.id())
          && getOutbox().getHolders(id, post.id()).isEmpty()) {
        getOutbox().addPost(id, post);
        context.getStore().syncWrites(failure -> onPostStored(post));
      }
      context.getStore().syncWrites(onStored);
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      context.createAlarm(() -> onStored.onResult(e)).scheduleWithin(0);
    }
  }

  private void onPostStored(Post post) {
    // A post that survives a failed sync in the outbox is published too, as after a restart.
    if (getOutbox().isPending(channel.getId(), post.id())) {
      unsequencedPosts.add(post);
      sequenceAlarm.scheduleWithin(0);
    }
  }

  /** Gives waiting posts their sequence numbers, if the own feed is known to be complete. */
  public void sequencePosts() {
    recordReplicatedLength();
    long missingSequence = host.getMissingOwnSequence();
    guard.recordAnnouncement(missingSequence);
    if (!guard.checkFeed()
        || missingSequence > 0
        || unsequencedPosts.isEmpty()
        || !channel.isWritable()) {
      return;
    }
    List<ChannelPeer> holders = selectHolders();
    if (context.getTimeMillis() - lastSequencedMillis < MAX_PACING_MILLIS
        && holders.stream().anyMatch(Publisher::isBacklogged)) {
      sequenceAlarm.scheduleWithin(1 + holders.get(0).getLink().getBaseRoundTripMillis() / 8);
      return;
    }
    lastSequencedMillis = context.getTimeMillis();
    List<FeedPosition> positions =
        ownFeed.appendPosts(unsequencedPosts, range -> host.spreadOwnRange(range, holders));
    if (positions.isEmpty()) {
      return;
    }
    int hedgeDelayMillis = getHedgeDelayMillis(holders);
    for (FeedPosition position : positions) {
      UnsavedPost unsaved =
          new UnsavedPost(unsequencedPosts.removeFirst(), context.getTimeMillis());
      unsaved.retryMillis = context.getTimeMillis() + hedgeDelayMillis;
      unsavedPosts.put(position, unsaved);
    }
    recoveredCount = Math.min(recoveredCount, unsequencedPosts.size());
    holders.forEach(peer -> sendHold(peer, positions));
    syncPosts(positions);
    retryAlarm.scheduleWithin(hedgeDelayMillis);
    if (!unsequencedPosts.isEmpty()) {
      sequenceAlarm.scheduleWithin(0);
    }
  }

  /** Every own message that is not pending has been saved, or was fetched from a peer. */
  private void recordReplicatedLength() {
    watermark.raiseLength(ownFeed.getLength() - unsavedPosts.size() - recoveredCount);
  }

  private static boolean isBacklogged(ChannelPeer peer) {
    Link link = peer.getLink();
    return link.getNeighbor().getQueuedBytes(Lane.LIVE) > PACING_QUEUE_BYTES
        && !link.isLiveLaneFull();
  }

  /** Prefers caught-up laptops, and among them tree neighbors, which get the push anyway. */
  private List<ChannelPeer> selectHolders() {
    List<ChannelPeer> peers = new ArrayList<>(channel.getPeers());
    peers.sort((left, right) -> Integer.compare(getHolderCost(left), getHolderCost(right)));
    return peers.subList(0, Math.min(HOLDER_COUNT, peers.size()));
  }

  private static int getHolderCost(ChannelPeer peer) {
    Link link = peer.getLink();
    return link.getNeighbor().getRoundTripMillis()
        + (peer.isEager() ? 0 : 20)
        + (link.isScarce() ? 50 : 0)
        + (link.isLaptop() ? 0 : 200)
        + (peer.isCaughtUp() && !link.getNeighbor().isCongested() ? 0 : 400);
  }

  private static int getHedgeDelayMillis(List<ChannelPeer> holders) {
    int roundTripMillis = 0;
    for (ChannelPeer peer : holders) {
      roundTripMillis = Math.max(roundTripMillis, peer.getLink().getBaseRoundTripMillis());
    }
    return roundTripMillis + HEDGE_MARGIN_MILLIS;
  }

  private void syncPosts(List<FeedPosition> positions) {
    context
        .getStore()
        .syncWrites(
            failure -> {
              for (FeedPosition position : positions) {
                UnsavedPost unsaved = unsavedPosts.get(position);
                if (failure == null && unsaved != null) {
                  unsaved.isSynced = true;
                  saveIfHeld(position, unsaved);
                }
              }
            });
  }

  /** Asks every peer for those of the oldest posts whose acknowledgements are late. */
  private void retryPosts() {
    long nowMillis = context.getTimeMillis();
    long nextMillis = nowMillis + RETRY_MILLIS;
    int maxDelayMillis =
        unsavedPosts.size() > LARGE_BACKLOG_COUNT || context.getAccessLink().isSaturated()
            ? BACKLOG_RETRY_MILLIS
            : RETRY_MILLIS;
    List<FeedPosition> positions = new ArrayList<>();
    for (FeedPosition position : getOldestPositions()) {
      UnsavedPost unsaved = Objects.requireNonNull(unsavedPosts.get(position));
      if (unsaved.retryMillis <= nowMillis) {
        // Holders remember requests, so a repetition matters only after a failure at their end.
        unsaved.retryMillis =
            nowMillis
                + Math.min(maxDelayMillis, RETRY_MILLIS + nowMillis - unsaved.sequencedMillis);
        positions.add(position);
      }
      nextMillis = Math.min(nextMillis, unsaved.retryMillis);
    }
    if (!positions.isEmpty() && !channel.getPeers().isEmpty()) {
      channel.getPeers().forEach(peer -> sendHold(peer, positions));
      syncPosts(positions);
    }
    if (!unsavedPosts.isEmpty()) {
      retryAlarm.scheduleWithin(Math.max(HEDGE_MARGIN_MILLIS / 2, nextMillis - nowMillis));
    }
  }

  private List<FeedPosition> getOldestPositions() {
    List<FeedPosition> positions = new ArrayList<>();
    Iterator<FeedPosition> iterator = unsavedPosts.keySet().iterator();
    while (iterator.hasNext() && positions.size() < Positions.MAX_COUNT) {
      positions.add(iterator.next());
    }
    return positions;
  }

  private void sendHold(ChannelPeer peer, List<FeedPosition> positions) {
    List<FeedPosition> unacknowledged = new ArrayList<>();
    for (FeedPosition position : positions) {
      if (!Objects.requireNonNull(unsavedPosts.get(position)).holders.contains(peer)) {
        unacknowledged.add(position);
      }
    }
    if (!unacknowledged.isEmpty() && !peer.getLink().isLiveLaneFull()) {
      peer.sendFrame(new HoldFrame(channel.getId(), unacknowledged));
    }
  }

  public void onHoldAck(ChannelPeer peer, HoldAckFrame ack) {
    for (FeedPosition position : ack.positions()) {
      UnsavedPost unsaved = unsavedPosts.get(position);
      if (unsaved != null
          && unsaved.holders.stream().noneMatch(holder -> holder.getId().equals(peer.getId()))) {
        unsaved.holders.add(peer);
        saveIfHeld(position, unsaved);
      }
    }
  }

  private void saveIfHeld(FeedPosition position, UnsavedPost unsaved) {
    if (!unsaved.isSynced || unsaved.holders.size() < HOLDER_COUNT) {
      return;
    }
    List<MemberId> holders = new ArrayList<>();
    unsaved.holders.forEach(peer -> holders.add(peer.getId()));
    try {
      getOutbox().markSaved(channel.getId(), unsaved.post.id(), holders);
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      return;
    }
    unsavedPosts.remove(position);
    watermark.recordSaved(position);
    lastSavedMillis = context.getTimeMillis();
    context.incrementCounter(Counter.POSTS_SAVED);
    context.requestSync();
    host.onSaved(unsaved.post.id(), holders);
  }

  public void onPeerAdded(ChannelPeer peer) {
    sendHold(peer, getOldestPositions());
  }

  /** Forgets the peer's acknowledgements, since it may come back with another disk. */
  public void removePeer(ChannelPeer peer) {
    unsavedPosts.values().forEach(unsaved -> unsaved.holders.remove(peer));
  }

  /** Starts over with the unsaved posts after the log has lost messages, perhaps own ones. */
  public void onLogDamaged() {
    List<UnsavedPost> posts = new ArrayList<>(unsavedPosts.values());
    Collections.reverse(posts);
    posts.forEach(unsaved -> unsequencedPosts.addFirst(unsaved.post));
    recoveredCount += posts.size();
    unsavedPosts.clear();
    guard.resetComparison();
  }

  private Outbox getOutbox() {
    return context.getStore().getOutbox();
  }
}
