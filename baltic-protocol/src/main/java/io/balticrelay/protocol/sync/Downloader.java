package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.MessageRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Requests a device's missing messages from all neighbors in parallel. Each link has one window for
 * all its channels. The spans of an overdue request are released to other neighbors, and its source
 * gets no further request until it has answered.
 */
public final class Downloader {

  private static final int REPAIR_MAX_BYTES = 128 * 1024;
  private static final int SMALL_BACKLOG_BYTES = 256 * 1024;
  private static final int CHECK_INTERVAL_MILLIS = 50;
  private static final int ABANDON_TIMEOUT_MILLIS = 30_000;
  private static final int SCARCE_COST_MILLIS = 100;
  private static final int RELAY_WORTHY_BYTES = 16 * 1024 * 1024;

  private static final int MIN_DIRECT_SOURCE_COUNT = 1;
  private static final int EXEMPT_LIMIT_FACTOR = 3;

  private final NodeContext context;
  private final Map<Channel, Download> downloads = new LinkedHashMap<>();
  private final Map<Link, Source> sources = new LinkedHashMap<>();
  private final HeldRanges heldRanges = new HeldRanges();
  private final Alarm alarm;
  private long nextRequestId;
  private final DeviceWindow deviceWindow = new DeviceWindow();

  /**
   * One channel's side of the downloader.
   *
   * @param onProgress runs when requests have ended or feeds have become due
   */
  public record Download(
      Channel channel, MissingFeeds missingFeeds, RangeReceiver receiver, Runnable onProgress) {}

  public Downloader(NodeContext context) {
    this.context = context;
    this.alarm = context.createAlarm(this::sendRequests);
  }

  public void addDownload(Download download) {
    downloads.put(download.channel(), download);
  }

  /** Forgets a channel whose peers have all been removed. */
  public void removeDownload(Channel channel) {
    downloads.remove(channel);
  }

  public void removePeer(ChannelPeer peer) {
    Source source = sources.get(peer.getLink());
    if (source != null) {
      for (OpenRequest request : new ArrayList<>(source.requests)) {
        if (request.peer == peer) {
          closeRequest(source, request);
          request.releasePieces();
        }
      }
    }
  }

  public void removeLink(Link link) {
    sources.remove(link);
  }

  HeldRanges getHeldRanges() {
    return heldRanges;
  }

  void scheduleRequests(long delayMillis) {
    alarm.scheduleWithin(delayMillis);
  }

  private void sendRequests() {
    long nowMillis = context.getTimeMillis();
    long nextMillis = Long.MAX_VALUE;
    long dueBytes = 0;
    for (Download download : downloads.values()) {
      dueBytes += download.channel().isWritable() ? download.missingFeeds().getDueBytes() : 0;
    }
    deviceWindow.setDueBytes(dueBytes);
    sources.values().forEach(this::releaseOverdueRequests);
    List<Download> dueDownloads = new ArrayList<>();
    for (Download download : downloads.values()) {
      nextMillis = Math.min(nextMillis, download.missingFeeds().promoteDueFeeds());
      if (download.missingFeeds().getDueCount() > 0) {
        download.onProgress().run();
        nextMillis = Math.min(nextMillis, nowMillis + CHECK_INTERVAL_MILLIS);
        if (download.channel().isWritable()) {
          dueDownloads.add(download);
        }
      }
    }
    dueDownloads.sort(Downloader::comparePriority);
    for (Download download : dueDownloads) {
      List<ChannelPeer> peers = new ArrayList<>(download.channel().getPeers());
      peers.sort((left, right) -> Integer.compare(getSourceCost(left), getSourceCost(right)));
      while (!peers.isEmpty()) {
        peers.removeIf(peer -> !sendRequest(download, peer));
      }
    }
    if (nextMillis != Long.MAX_VALUE) {
      alarm.scheduleWithin(nextMillis - nowMillis);
    }
  }

  /**
   * Small backlogs go first, and the others by age. Among equals the largest has the fewest sources
   * per byte.
   */
  private static int comparePriority(Download left, Download right) {
    int order = Long.compare(getRank(left.missingFeeds()), getRank(right.missingFeeds()));
    return order != 0
        ? order
        : Long.compare(right.missingFeeds().getDueBytes(), left.missingFeeds().getDueBytes());
  }

  private static long getRank(MissingFeeds missingFeeds) {
    return missingFeeds.getDueBytes() <= SMALL_BACKLOG_BYTES
        ? Long.MIN_VALUE
        : missingFeeds.getDueFeeds().getNextDueSecond();
  }

  private static int getSourceCost(ChannelPeer peer) {
    Link link = peer.getLink();
    return link.getNeighbor().getRoundTripMillis() + (link.isScarce() ? SCARCE_COST_MILLIS : 0);
  }

  private boolean sendRequest(Download download, ChannelPeer peer) {
    MissingFeeds missingFeeds = download.missingFeeds();
    if (!missingFeeds.hasOffers(peer)) {
      return false;
    }
    Source source = sources.computeIfAbsent(peer.getLink(), Source::new);
    source.window.setToleratedLatency(deviceWindow.getToleratedLatencyMillis());
    long nowMillis = context.getTimeMillis();
    boolean isBulk =
        missingFeeds.getDueCount() > RequestFrame.MAX_REPAIR_MESSAGE_COUNT
            || missingFeeds.getDueBytes() > SMALL_BACKLOG_BYTES
            || context.getAccessLink().isPulling()
            || !(download.channel().isCaughtUp() || source.isRefusingBulk(nowMillis));
    int deviceLimit =
        context.getAccessLink().isThrottled()
            ? deviceWindow.getSaturatedLimit(source.window.getTargetLatencyMillis())
            : deviceWindow.getLimit(source, nowMillis);
    // Slow sources must not fill the device's window and keep a fast one from showing its rate.
    boolean isExempt =
        source.requests.isEmpty()
            && !peer.getLink().getNeighbor().isRelayed()
            && !context.getAccessLink().isThrottled()
            && !source.isQueueing()
            && deviceWindow.getRequestedBytes() < EXEMPT_LIMIT_FACTOR * deviceLimit;
    if (!source.isAvailable(isBulk, nowMillis)
        || (isBulk && !isExempt && deviceWindow.getRequestedBytes() >= deviceLimit)) {
      return false;
    }
    int requestBytes = Math.min(source.window.getRequestBytes(), deviceLimit);
    if (isBulk && isAvoidableRelay(download, peer)) {
      return false;
    }
    int messageBytes = missingFeeds.estimateMessageBytes();
    int maxMessageCount =
        isBulk ? Math.max(1, requestBytes / messageBytes) : RequestFrame.MAX_REPAIR_MESSAGE_COUNT;
    List<Piece> pieces =
        missingFeeds
            .getDueFeeds()
            .claimPieces(
                peer,
                maxMessageCount,
                isBulk && heldRanges.hasRoomForSplit(deviceWindow.getRequestedBytes()),
                deviceWindow.getRequestedFraction());
    if (pieces.isEmpty()) {
      if (isBulk) {
        overtakeSlowRequests(download, source);
      }
      return false;
    }
    List<FeedSpan> spans = new ArrayList<>(pieces.size());
    int estimatedBytes = 0;
    for (Piece piece : pieces) {
      spans.add(piece.span);
      if (!isBulk) {
        missingFeeds.recordRepair(piece.span.head());
      }
      estimatedBytes += (int) piece.span.getMessageCount() * messageBytes;
    }
    int maxBytes =
        isBulk
            ? Math.min(2 * Math.max(estimatedBytes, requestBytes), RequestFrame.MAX_BYTES_LIMIT)
            : REPAIR_MAX_BYTES;
    RequestFrame frame =
        new RequestFrame(download.channel().getId(), nextRequestId++, isBulk, maxBytes, spans);
    source.requests.add(
        new OpenRequest(
            download, peer, frame, pieces, estimatedBytes, source.window.getDeliveredBytes()));
    source.window.addRequestedBytes(estimatedBytes);
    deviceWindow.addRequest(estimatedBytes, nowMillis);
    context.incrementCounter(
        isBulk ? Counter.CATCH_UP_REQUESTS_SENT : Counter.REPAIR_REQUESTS_SENT);
    context.getOverlay().retainLink(peer.getLink().getNeighbor());
    peer.send(frame);
    return true;
  }

  /**
   * A relayed byte costs two uplinks, of which one is often that of a direct source. That pays only
   * for a backlog that is too large for the few public carriers.
   */
  private static boolean isAvoidableRelay(Download download, ChannelPeer peer) {
    return peer.getLink().getNeighbor().isRelayed()
        && download.missingFeeds().getDueBytes() < RELAY_WORTHY_BYTES
        && download
                .channel()
                .countPeers(
                    other ->
                        other.getLink().isLaptop()
                            && !other.getLink().getNeighbor().isRelayed()
                            && download.missingFeeds().hasOffers(other))
            >= MIN_DIRECT_SOURCE_COUNT;
  }

  private void markOverdue(OpenRequest request) {
    context.incrementCounter(Counter.REQUESTS_OVERDUE);
    request.isOverdue = true;
    request.releasePieces();
  }

  /** The end game: a source with nothing left to claim takes over from those that trickle. */
  private void overtakeSlowRequests(Download download, Source idleSource) {
    for (Source source : sources.values()) {
      for (OpenRequest request : source.requests) {
        if (request.download.channel() == download.channel()
            && !request.isOverdue
            && !request.isAnswered
            && idleSource.canOvertake(request, context.getTimeMillis())) {
          markOverdue(request);
        }
      }
    }
  }

  private void releaseOverdueRequests(Source source) {
    for (OpenRequest request : new ArrayList<>(source.requests)) {
      long silenceMillis =
          request.isAnswered ? 0 : source.getSilenceMillis(request, context.getTimeMillis());
      if (silenceMillis > ABANDON_TIMEOUT_MILLIS) {
        // The source's offers of these spans are dropped until the next comparison.
        request.isAnswered = true;
        request.attemptedSpanCount = request.pieces.size();
        completeIfProcessed(source, request);
      } else if (!request.isOverdue
          && silenceMillis > source.getTimeoutMillis(request)
          && (!request.frame.isBulk()
              || silenceMillis
                  > Math.max(
                      deviceWindow.getSlackMillis(),
                      2 * deviceWindow.getDrainMillis(source.window.getRequestedBytes())))) {
        markOverdue(request);
      }
    }
  }

  public void onResponse(ChannelPeer peer, ResponseFrame response) {
    Source source = sources.get(peer.getLink());
    OpenRequest request = source == null ? null : findRequest(source, peer, response.requestId());
    if (source == null || request == null) {
      return; // The request was abandoned, or the channel was reopened on this link.
    }
    context.addToCounter(Counter.FETCHED_MESSAGES, response.getPayloadCount());
    deviceWindow.addDeliveredBytes(
        response.getPayloadBytes()
            + response.getPayloadCount() * SourceWindow.MESSAGE_OVERHEAD_BYTES,
        context.getTimeMillis());
    source.recordResponse(request, response, context.getTimeMillis());
    IncomingRange.Origin origin =
        request.frame.isBulk() ? IncomingRange.Origin.CATCH_UP : IncomingRange.Origin.REPAIR;
    for (MessageRange range : response.ranges()) {
      Piece piece = request.acceptRange(range);
      if (piece == null) {
        context.rejectPeer(peer.getLink(), "unrequested range of author " + range.author());
        return;
      }
      request.unprocessedRangeCount++;
      request
          .download
          .receiver()
          .receiveRange(
              new IncomingRange(peer, range, 1, origin, piece),
              () -> {
                request.unprocessedRangeCount--;
                completeIfProcessed(source, request);
              });
    }
    if (response.isLast()) {
      request.isAnswered = true;
      request.attemptedSpanCount =
          response.retryMillis() > 0 ? 0 : Math.max(1, response.attemptedSpanCount());
      completeIfProcessed(source, request);
    }
  }

  private static @Nullable OpenRequest findRequest(Source source, ChannelPeer peer, long id) {
    for (OpenRequest request : source.requests) {
      if (request.frame.requestId() == id && request.peer == peer && !request.isAnswered) {
        return request;
      }
    }
    return null;
  }

  private void completeIfProcessed(Source source, OpenRequest request) {
    if (request.isAnswered && request.unprocessedRangeCount == 0 && request.peer.isOpen()) {
      closeRequest(source, request);
      for (int index = 0; index < request.pieces.size(); index++) {
        request
            .download
            .missingFeeds()
            .completePiece(
                request.peer, request.pieces.get(index), index < request.attemptedSpanCount);
      }
      request.download.onProgress().run();
      scheduleRequests(0);
    }
  }

  private void closeRequest(Source source, OpenRequest request) {
    source.requests.remove(request);
    source.window.addRequestedBytes(-request.estimatedBytes);
    deviceWindow.removeRequest(request.estimatedBytes);
  }
}
