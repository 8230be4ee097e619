package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a channel's peers have and its log lacks. This is all that is kept of their vectors. A feed
 * waits for an eager push until it is due, and is then ready to be claimed by a request.
 */
public final class MissingFeeds {

  /** A message that a peer asks this device to hold is requested this much earlier than others. */
  private static final int HOLD_ADVANCE_MILLIS = 150;

  /** The delay before a gap that a push has revealed is requested. */
  private static final int GAP_TIMEOUT_MILLIS = 25;

  /** A longer gap is not expected to close by push once a request for it has been due. */
  private static final int LIVE_GAP_COUNT = 16;

  /** A public member's announcement waits 50 to 100 ms longer for each kB of a mean message. */
  private static final int STAGGER_BYTES_PER_MILLI = 20;

  private static final int DEFAULT_PAYLOAD_BYTES = 1024;
  private static final int MAX_FEED_COUNT = 65_536;
  private static final int MAX_OFFERS_PER_PEER = MAX_FEED_COUNT / 2;
  private static final int MAX_BRANCHES_PER_PEER = 16;
  private static final long MAX_MISSING_COUNT = 1L << 40;

  private final Channel channel;
  private final NodeContext context;
  private final Downloader downloader;
  private final PushTimeout pushTimeout;
  private final Map<MemberId, MissingFeed> feeds = new LinkedHashMap<>();
  private final Set<MissingFeed> waitingFeeds = new LinkedHashSet<>();
  private final DueFeeds dueFeeds = new DueFeeds();
  private final Map<ChannelPeer, Integer> offerCounts = new HashMap<>();
  private long missingCount;
  private long dueCount;
  private int backlogFeedCount;

  public MissingFeeds(Channel channel, Downloader downloader) {
    this.channel = channel;
    this.context = channel.getContext();
    this.downloader = downloader;
    this.pushTimeout = new PushTimeout(context.getAccessLink());
  }

  public long getMissingCount() {
    return missingCount;
  }

  /** Returns the missing messages that are no longer expected to arrive by push. */
  public long getDueCount() {
    return dueCount;
  }

  DueFeeds getDueFeeds() {
    return dueFeeds;
  }

  long getDueBytes() {
    return dueCount == 0 ? 0 : Math.min(dueCount, MAX_MISSING_COUNT) * estimateMessageBytes();
  }

  /** Returns the mean size of a message on the wire, from the status of the longest log. */
  int estimateMessageBytes() {
    long messageCount = 1;
    long payloadBytes = DEFAULT_PAYLOAD_BYTES;
    for (ChannelPeer peer : channel.getPeers()) {
      StatusFrame status = peer.getStatus();
      if (status != null && status.messageCount() >= messageCount) {
        messageCount = status.messageCount();
        payloadBytes = status.payloadBytes();
      }
    }
    return (int) Math.min(payloadBytes / messageCount, Post.MAX_PAYLOAD_BYTES)
        + SourceWindow.MESSAGE_OVERHEAD_BYTES;
  }

  public boolean hasBacklog() {
    return backlogFeedCount > 0;
  }

  /** Returns the highest sequence number of {@code author} that is on offer, or 0. */
  public long getOfferedSequence(MemberId author) {
    MissingFeed feed = feeds.get(author);
    return feed == null ? 0 : feed.getOfferedSequence();
  }

  boolean hasOffers(ChannelPeer peer) {
    return offerCounts.containsKey(peer);
  }

  /**
   * Returns whether {@code peer} has announced {@code position}'s sequence number or a later one.
   */
  public boolean isOfferedBy(ChannelPeer peer, FeedPosition position) {
    MissingFeed feed = feeds.get(position.author());
    MissingFeed.Offer offer = feed == null ? null : feed.findOffer(peer);
    return offer != null && offer.head.sequence() >= position.sequence();
  }

  @Nullable MissingFeed findFeed(MemberId author) {
    return feeds.get(author);
  }

  /** Records a peer's heads. Those of one author are adjacent and replace the earlier ones. */
  public void addOffers(ChannelPeer peer, List<FeedPosition> heads, boolean isDigest) {
    MemberId replacedAuthor = null;
    int timeoutMillis = getOfferTimeoutMillis(peer, isDigest);
    for (FeedPosition head : heads) {
      if (!channel.getLog().contains(head)) {
        addOffer(peer, head, !head.author().equals(replacedAuthor), isDigest, timeoutMillis);
        replacedAuthor = head.author();
      }
    }
  }

  private int getOfferTimeoutMillis(ChannelPeer peer, boolean isDigest) {
    // An eager peer announces only what it will not push, and without one no push comes.
    if ((peer.isEager() && !isDigest) || channel.countPeers(ChannelPeer::isEager) == 0) {
      return GAP_TIMEOUT_MILLIS;
    }
    int timeoutMillis = getPushTimeoutMillis() + peer.getLink().getNeighbor().getRoundTripMillis();
    if (peer.getLink().isScarce()) {
      // The first neighbor of a public member to fetch a message pushes it to the others.
      int staggerMillis = (int) (channel.getMeanPayloadBytes() / STAGGER_BYTES_PER_MILLI);
      timeoutMillis += context.addJitter(2 * staggerMillis) - staggerMillis;
    }
    return timeoutMillis;
  }

  private int getPushTimeoutMillis() {
    return pushTimeout.getMillis(channel.getMeanPayloadBytes());
  }

  void recordRepair(FeedPosition head) {
    pushTimeout.recordRequest(head);
  }

  /** Reports an eager push that ends at {@code end}, whether or not it is new. */
  public void recordPush(FeedPosition end) {
    pushTimeout.recordPush(end);
  }

  /** Records that {@code peer} has {@code position}, whose predecessors no push will bring. */
  @Nullable MissingFeed addGap(ChannelPeer peer, FeedPosition position) {
    return addPosition(peer, position, GAP_TIMEOUT_MILLIS);
  }

  private @Nullable MissingFeed addPosition(
      ChannelPeer peer, FeedPosition position, int delayMillis) {
    if (peer.isOpen() && !channel.getLog().contains(position)) {
      addOffer(peer, position, !isOfferedBy(peer, position), false, delayMillis);
    }
    return feeds.get(position.author());
  }

  /** Fetches {@code position} ahead of other feeds, because {@code peer} waits for that. */
  public void addUrgentOffer(ChannelPeer peer, FeedPosition position) {
    MissingFeed feed = addPosition(peer, position, getPushTimeoutMillis() - HOLD_ADVANCE_MILLIS);
    if (feed != null && !feed.isUrgent) {
      detachFeed(feed);
      feed.isUrgent = true;
      attachFeed(feed);
    }
  }

  private void addOffer(
      ChannelPeer peer, FeedPosition head, boolean isReplacing, boolean isDigest, int delayMillis) {
    MissingFeed feed = feeds.get(head.author());
    if (feed == null) {
      if (feeds.size() >= MAX_FEED_COUNT || head.sequence() == 0) {
        return;
      }
      feed = new MissingFeed(head.author());
      feed.isUrgent = head.author().equals(context.getSelf());
      feed.storedSequence = channel.getFeedLength(feed.author);
      feed.targetSequence = head.sequence();
      feed.dueMillis = Long.MAX_VALUE;
      feeds.put(feed.author, feed);
    } else {
      detachFeed(feed);
    }
    removeOffers(feed, offer -> offer.peer == peer && (isReplacing || offer.head.equals(head)));
    if (feed.countOffers(peer) < MAX_BRANCHES_PER_PEER
        && offerCounts.getOrDefault(peer, 0) < MAX_OFFERS_PER_PEER) {
      feed.offers.add(new MissingFeed.Offer(peer, head));
      offerCounts.merge(peer, 1, Integer::sum);
    }
    feed.dueMillis = Math.min(feed.dueMillis, context.getTimeMillis() + delayMillis);
    if (!channel.isCaughtUp()
        && (isDigest || head.sequence() - feed.storedSequence > LIVE_GAP_COUNT)) {
      feed.isBacklog = true;
      feed.isDue = true;
      feed.targetSequence = Math.max(feed.targetSequence, head.sequence());
    }
    attachFeed(feed);
  }

  /** Updates the feed of {@code author} after its part of the log has changed. */
  public void refreshFeed(MemberId author) {
    MissingFeed feed = feeds.get(author);
    if (feed == null) {
      return;
    }
    detachFeed(feed);
    feed.storedSequence = channel.getFeedLength(feed.author);
    feed.branchSearches.values().removeIf(search -> channel.getLog().contains(search.head));
    removeOffers(
        feed,
        offer ->
            offer.head.sequence() <= feed.storedSequence && channel.getLog().contains(offer.head));
    if (feed.storedSequence >= feed.targetSequence && !feed.hasShortBranch()) {
      feed.isBacklog = false;
      feed.targetSequence = feed.getOfferedSequence();
      feed.isDue &= feed.targetSequence - feed.storedSequence > LIVE_GAP_COUNT;
      feed.dueMillis = context.getTimeMillis() + getPushTimeoutMillis();
    }
    attachFeed(feed);
  }

  /** Updates all feeds after the log has lost messages. */
  public void refreshAllFeeds() {
    for (MissingFeed feed : new ArrayList<>(feeds.values())) {
      feed.branchSearches.clear();
      refreshFeed(feed.author);
    }
  }

  public void removePeer(ChannelPeer peer) {
    if (hasOffers(peer)) {
      for (MissingFeed feed : new ArrayList<>(feeds.values())) {
        withdrawOffers(feed, offer -> offer.peer == peer);
      }
    }
  }

  private void withdrawOffers(MissingFeed feed, Predicate<MissingFeed.Offer> condition) {
    detachFeed(feed);
    removeOffers(feed, condition);
    feed.branchSearches.keySet().removeIf(peer -> feed.findOffer(peer) == null);
    feed.targetSequence = Math.min(feed.targetSequence, feed.getOfferedSequence());
    attachFeed(feed);
  }

  /** Marks the feeds whose timeout has passed as due. Returns the next such time. */
  long promoteDueFeeds() {
    long nextMillis = Long.MAX_VALUE;
    for (MissingFeed feed : new ArrayList<>(waitingFeeds)) {
      if (feed.dueMillis <= context.getTimeMillis()) {
        detachFeed(feed);
        feed.isDue = true;
        attachFeed(feed);
      } else {
        nextMillis = Math.min(nextMillis, feed.dueMillis);
      }
    }
    return nextMillis;
  }

  /** Ends a claim whose answer is processed, and withdraws an offer that it has disproved. */
  void completePiece(ChannelPeer peer, Piece piece, boolean isAttempted) {
    MissingFeed feed = piece.feed;
    if (feeds.get(feed.author) != feed) {
      return;
    }
    boolean isUnavailable = isAttempted && piece.nextSequence == piece.span.firstSequence();
    BranchSearch search = piece.search;
    if (feed.pieces.remove(piece) && search != null && !piece.isDropped) {
      boolean isStored = channel.getLog().contains(search.head);
      isUnavailable |= !isStored && !search.advanceSearch(piece);
      if (isStored || isUnavailable) {
        feed.branchSearches.values().removeIf(other -> other == search);
      }
    }
    FeedPosition withdrawnHead = isUnavailable ? piece.span.head() : null;
    withdrawOffers(feed, offer -> offer.peer == peer && offer.head.equals(withdrawnHead));
  }

  /** Lets other peers claim the span of a request that is overdue or cancelled. */
  void releasePiece(Piece piece) {
    MissingFeed feed = piece.feed;
    if (feeds.get(feed.author) == feed && feed.pieces.remove(piece)) {
      detachFeed(feed);

      attachFeed(feed);
    }
  }

  /** Takes {@code feed} out of the indexes and totals, so that its fields can be changed. */
  private void detachFeed(MissingFeed feed) {
    missingCount -= feed.missingCount;
    backlogFeedCount -= feed.isBacklog ? 1 : 0;
    if (!feed.isDue) {
      waitingFeeds.remove(feed);
    } else {
      dueCount -= feed.missingCount;
      dueFeeds.removeFeed(feed);
    }
  }

  /** Reverses {@link #detachFeed}, or forgets {@code feed} if nothing of it is on offer. */
  private void attachFeed(MissingFeed feed) {
    if (feed.offers.isEmpty()) {
      feeds.remove(feed.author);
      downloader.getHeldRanges().clearFeed(feed);
      return;
    }
    feed.missingCount =
        Math.min(MAX_MISSING_COUNT, Math.max(1, feed.getOfferedSequence() - feed.storedSequence));
    missingCount += feed.missingCount;
    backlogFeedCount += feed.isBacklog ? 1 : 0;
    if (!feed.isDue) {
      waitingFeeds.add(feed);
      downloader.scheduleRequests(Math.max(0, feed.dueMillis - context.getTimeMillis()));
    } else {
      dueCount += feed.missingCount;
      dueFeeds.addFeed(feed);
      if (feed.pieces.isEmpty()) {
        downloader.scheduleRequests(0);
      }
    }
  }

  private void removeOffers(MissingFeed feed, Predicate<MissingFeed.Offer> condition) {
    for (int index = feed.offers.size() - 1; index >= 0; index--) {
      if (condition.test(feed.offers.get(index))) {
        ChannelPeer peer = feed.offers.remove(index).peer;
        offerCounts.computeIfPresent(peer, (unused, count) -> count == 1 ? null : count - 1);
      }
    }
  }
}
