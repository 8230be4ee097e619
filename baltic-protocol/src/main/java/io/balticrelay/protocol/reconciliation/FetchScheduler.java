package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.overlay.CongestionLevel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Requests a device's missing messages from all neighbors in parallel. Small backlogs go first,
 * then those of high priority; the others share the window equally.
 */
public final class FetchScheduler {
  /** The limit on a request that is answered on the live lane. */
  private static final int MAX_REPAIR_MESSAGE_COUNT = 64;

  private static final int REPAIR_BYTES = 64 * 1024;

  private static final int HEDGE_INTERVAL_MILLIS = 50;

  /** A relayed byte costs two uplinks, which pays only if the direct sources would take long. */
  private static final int MIN_RELAYED_BACKLOG_BYTES = 2 * 1024 * 1024;

  private static final int SOURCE_CHECK_INTERVAL_MILLIS = 200;

  private final NodeContext context;
  private final Set<Download> downloads = new LinkedHashSet<>();
  private final FetchWindow window = new FetchWindow();
  private final FetchMemory memory = new FetchMemory();
  private final RequestTracker tracker;
  private final SourcePlanner planner;
  private final Alarm alarm;
  private long lastRequestId;
  private long nextSourceCheckMillis;

  /** A channel's part in one round of requests. */
  private record Turn(
      Download download,
      long dueBytes,
      int messageBytes,
      boolean isBulk,
      boolean usesRelays,
      ArrayDeque<ChannelPeer> peers) {
    int getRank() {
      if (dueBytes <= Download.SMALL_BACKLOG_BYTES) {
        return 0;
      }
      return download.channel.getPriority() == FetchPriority.HIGH ? 1 : 2;
    }

    static int compareTurns(Turn left, Turn right) {
      int order = Integer.compare(left.getRank(), right.getRank());
      return order != 0
          ? order
          : Long.compare(left.download.requestedBytes, right.download.requestedBytes);
    }
  }

  public FetchScheduler(NodeContext context) {
    this.context = context;
    this.alarm = context.createAlarm(this::sendRequests);
    this.tracker = new RequestTracker(context, window, () -> scheduleRequests(0));
    this.planner = new SourcePlanner(context, window, tracker);
  }

  public void removeLink(Link link) {
    tracker.removeLink(link);
  }

  /** Runs the tasks of each second. */
  public void runMaintenance() {
    tracker.expireRequests();
    for (Download download : downloads) {
      if (!download.missingFeeds.isEmpty()) {
        if (download.getDueBytes() > 0) {
          download.missingFeeds.requeueOffers();
        }
        scheduleRequests(0);
      }
    }
  }

  void addDownload(Download download) {
    downloads.add(download);
  }

  void removeDownload(Download download) {
    downloads.remove(download);
  }

  RequestTracker getTracker() {
    return tracker;
  }

  FetchMemory getMemory() {
    return memory;
  }

  long createRequestId() {
    return ++lastRequestId;
  }

  void scheduleRequests(long delayMillis) {
    alarm.scheduleWithin(delayMillis);
  }

  private void sendRequests() {
    long nowMillis = context.getTimeMillis();
    long nextMillis = Long.MAX_VALUE;
    long totalDueBytes = 0;
    List<Turn> turns = new ArrayList<>();
    for (Download download : downloads) {
      if (!download.missingFeeds.isEmpty()) {
        nextMillis = Math.min(nextMillis, download.missingFeeds.promoteDueFeeds());
        if (download.channel.isWritable()) {
          Turn turn = createTurn(download);
          totalDueBytes += turn.dueBytes();
          turns.add(turn);
        }
      }
    }
    window.updateSlack(totalDueBytes, tracker.getQueueingDelayMillis(), nowMillis);
    if (nowMillis >= nextSourceCheckMillis
        && context.getOverlay().getCongestionLevel() == CongestionLevel.NORMAL) {
      nextSourceCheckMillis = nowMillis + SOURCE_CHECK_INTERVAL_MILLIS;
      turns.forEach(turn -> planner.requestSources(turn.download()));
    }
    boolean isPriorityBusy = false;
    while (!turns.isEmpty()) {
      Turn turn = Collections.min(turns, Turn::compareTurns);
      ChannelPeer peer = turn.peers().poll();
      if (peer == null || (turn.getRank() > 1 && isPriorityBusy && window.isDownlinkFull())) {
        isPriorityBusy |=
            turn.getRank() == 1
                && turn.download().requestedBytes > 0
                && turn.dueBytes() > turn.download().requestedBytes;
        turns.removeIf(other -> other.download() == turn.download());
      } else if (sendRequest(turn, peer)) {
        turn.peers().add(peer);
      }
    }
    if (tracker.hasOpenRequests()) {
      nextMillis = Math.min(nextMillis, nowMillis + HEDGE_INTERVAL_MILLIS);
    }
    if (nextMillis != Long.MAX_VALUE) {
      alarm.scheduleWithin(Math.max(0, nextMillis - nowMillis));
    }
  }

  private Turn createTurn(Download download) {
    MissingFeeds missingFeeds = download.missingFeeds;
    long dueBytes = download.getDueBytes();
    boolean isLarge = dueBytes > Download.SMALL_BACKLOG_BYTES;
    boolean isBulk =
        isLarge
            || missingFeeds.getDueCount() > MAX_REPAIR_MESSAGE_COUNT
            || !download.channel.isCaughtUp();
    List<ChannelPeer> peers = new ArrayList<>();
    for (ChannelPeer peer : download.channel.getPeers()) {
      Announcer announcer = missingFeeds.getAnnouncer(peer);
      if (announcer.retryMillis > context.getTimeMillis()) {
        scheduleRequests(announcer.retryMillis - context.getTimeMillis());
      } else if (announcer.offerCount > 0) {
        peers.add(peer);
      }
    }
    if (missingFeeds.hasBacklog() && download.hasLanSource()) {
      peers.removeIf(peer -> !peer.getLink().getNeighbor().isOnLan());
    }
    peers.sort((left, right) -> compareSources(left, right, isLarge));
    return new Turn(
        download,
        dueBytes,
        missingFeeds.estimateMessageBytes(),
        isBulk,
        dueBytes >= MIN_RELAYED_BACKLOG_BYTES
            && SourcePlanner.countDirectSources(download) < SourcePlanner.SUFFICIENT_DIRECT_COUNT,
        new ArrayDeque<>(peers));
  }

  /**
   * A large backlog goes to the source with the fewest open requests first, or else the nearest
   * ones would take the whole window. The uplinks of public members are used last.
   */
  private int compareSources(ChannelPeer left, ChannelPeer right, boolean isLarge) {
    int order =
        isLarge
            ? Integer.compare(
                tracker.getSource(left).requests.size(), tracker.getSource(right).requests.size())
            : 0;
    order =
        order != 0 ? order : Boolean.compare(left.getLink().isScarce(), right.getLink().isScarce());
    if (order == 0 && isLarge) {
      order =
          Integer.compare(
              tracker.getSource(right).getWindowBytes(0),
              tracker.getSource(left).getWindowBytes(0));
    }
    return order != 0
        ? order
        : Integer.compare(
            left.getLink().getNeighbor().getRoundTripMillis(),
            right.getLink().getNeighbor().getRoundTripMillis());
  }

  private boolean isMetered(ChannelPeer peer) {
    return context.getTimeMillis() < tracker.getSource(peer).meteredUntilMillis;
  }

  /** Returns whether {@code peer} is asked only for what no other peer can supply. */
  private boolean isLastResort(Turn turn, ChannelPeer peer) {
    return turn.isBulk()
        && (isMetered(peer) || (peer.getLink().getNeighbor().isRelayed() && !turn.usesRelays()));
  }

  private boolean hasRegularSource(Turn turn, MissingFeed feed) {
    for (MissingFeed.Offer offer : feed.offers) {
      if (!offer.isExpired
          && offer.refusedSinceMillis < 0
          && !isLastResort(turn, offer.peer)
          && tracker.getSource(offer.peer).isAvailable(true)) {
        return true;
      }
    }
    return false;
  }

  private boolean sendRequest(Turn turn, ChannelPeer peer) {
    Download download = turn.download();
    Source source = tracker.getSource(peer);
    int requestBytes = turn.isBulk() ? getBulkRequestBytes(source) : getRepairBytes();
    if (requestBytes == 0 || !source.isAvailable(turn.isBulk())) {
      return false;
    }
    int maxMessageCount =
        turn.isBulk() ? Math.max(1, requestBytes / turn.messageBytes()) : MAX_REPAIR_MESSAGE_COUNT;
    // Only a feed that is much of a channel's backlog is worth a span that exceeds the request.
    long longFeedCount = download.missingFeeds.getDueCount() / 4;
    boolean isLastResort = isLastResort(turn, peer);
    boolean isPaused = download.channel.getPriority() == FetchPriority.PAUSED;
    boolean canSplit = turn.isBulk() && memory.hasReorderCapacity(window.getRequestedBytes());
    List<MissingFeed.Claim> claims =
        download.missingFeeds.claimSpans(
            peer,
            maxMessageCount,
            feed ->
                (feed.isNextSpanUnclaimed()
                        || (canSplit
                            && (feed.getMinSplitCount() <= maxMessageCount
                                || feed.missingCount > longFeedCount)))
                    && (!isPaused || feed.isUrgent)
                    && !(isLastResort && hasRegularSource(turn, feed)));
    if (claims.isEmpty()) {
      if (source.requests.isEmpty() || turn.getRank() == 0) {
        tracker.hedgeSlowRequests(download, peer);
      }
      return false;
    }
    List<FeedSpan> spans = new ArrayList<>(claims.size());
    long messageCount = 0;
    for (MissingFeed.Claim claim : claims) {
      spans.add(claim.span);
      messageCount += claim.estimateMessageCount();
      if (!turn.isBulk()) {
        download.pushTimeout.recordRequest(claim.span.head());
      }
    }
    int estimatedBytes =
        (int) Math.min(messageCount * turn.messageBytes(), RequestFrame.MAX_RESPONSE_BYTES);
    int maxBytes =
        Math.min(
            2 * Math.max(turn.isBulk() ? estimatedBytes : 0, requestBytes),
            RequestFrame.MAX_RESPONSE_BYTES);
    RequestFrame frame =
        new RequestFrame(
            download.channel.getId(),
            createRequestId(),
            turn.isBulk(),
            isLastResort,
            context.getCompressor().isAvailable(),
            maxBytes,
            spans);
    tracker.addRequest(new RangeRequest(download, peer, frame, claims, estimatedBytes));
    context.incrementCounter(
        turn.isBulk() ? Counter.CATCH_UP_REQUESTS_SENT : Counter.REPAIR_REQUESTS_SENT);
    context.getOverlay().retainLink(peer.getLink().getNeighbor());
    peer.sendFrame(frame);
    return true;
  }

  /** Repairs bypass the windows, unless the access link could not carry the responses. */
  private int getRepairBytes() {
    boolean isBlocked =
        context.getOverlay().getCongestionLevel() != CongestionLevel.NORMAL
            && window.getRequestedBytes() >= REPAIR_BYTES;
    return isBlocked ? 0 : REPAIR_BYTES;
  }

  /** Returns the size of the next request to {@code source}, or 0 if a window is full. */
  private int getBulkRequestBytes(Source source) {
    int sourceLimit = source.getWindowBytes(window.getSlackMillis());
    int deviceLimit = window.getLimitBytes(source);
    // Requests that wait at slow sources must not keep a source idle that has been fast.
    boolean isExempt =
        source.requests.isEmpty()
            && source.hasRate()
            && sourceLimit >= deviceLimit / 8
            && !window.isDownlinkFull()
            && window.getRequestedBytes() < 2 * deviceLimit;
    return source.requestedBytes < sourceLimit
            && (isExempt || window.getRequestedBytes() < deviceLimit)
        ? source.getRequestBytes(sourceLimit, deviceLimit, window.getDueBytes())
        : 0;
  }
}
