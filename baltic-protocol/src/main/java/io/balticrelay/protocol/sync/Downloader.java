package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Requests a device's missing messages from all neighbors in parallel. Each link has one window for
 * all its channels.
 */
public final class Downloader {
  private static final int REPAIR_MAX_BYTES = 128 * 1024;
  private static final int SMALL_BACKLOG_BYTES = 256 * 1024;
  private static final int CHECK_INTERVAL_MILLIS = 50;
  private static final int SCARCE_COST_MILLIS = 100;
  private static final int RELAY_WORTHY_BYTES = 16 * 1024 * 1024;
  private static final int EXEMPT_LIMIT_FACTOR = 3;

  private final NodeContext context;
  private final Map<Channel, Download> downloads = new LinkedHashMap<>();
  private final DeviceWindow deviceWindow = new DeviceWindow();
  private final RequestTracker tracker;
  private final HeldRanges heldRanges = new HeldRanges();
  private final Alarm alarm;
  private long nextRequestId;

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
    this.tracker = new RequestTracker(context, deviceWindow, () -> scheduleRequests(0));
  }

  public void addDownload(Download download) {
    downloads.put(download.channel(), download);
  }

  /** Forgets a channel whose peers have all been removed. */
  public void removeDownload(Channel channel) {
    downloads.remove(channel);
  }

  public void removePeer(ChannelPeer peer) {
    tracker.removePeer(peer);
  }

  public void removeLink(Link link) {
    tracker.removeLink(link);
  }

  public void onResponse(ChannelPeer peer, ResponseFrame response) {
    tracker.onResponse(peer, response);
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
    tracker.releaseOverdueRequests();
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
    dueDownloads.sort(this::comparePriority);
    for (Download download : dueDownloads) {
      List<ChannelPeer> peers = sortSources(download);
      while (!peers.isEmpty()) {
        peers.removeIf(peer -> !sendRequest(download, peer));
      }
    }
    if (nextMillis != Long.MAX_VALUE) {
      alarm.scheduleWithin(nextMillis - nowMillis);
    }
  }

  /**
   * Small backlogs go first, and the others by age. Among equals, the one that would finish last
   * goes first.
   */
  private int comparePriority(Download left, Download right) {
    int order = Long.compare(getRank(left.missingFeeds()), getRank(right.missingFeeds()));
    return order != 0
        ? order
        : Double.compare(estimateFetchMillis(right), estimateFetchMillis(left));
  }

  /** Returns how long the backlog would take if its direct sources served nothing else. */
  private double estimateFetchMillis(Download download) {
    MissingFeeds missingFeeds = download.missingFeeds();
    double bytesPerMilli = 1;
    for (ChannelPeer peer : download.channel().getPeers()) {
      if (!peer.getLink().getNeighbor().isRelayed() && missingFeeds.hasOffers(peer)) {
        bytesPerMilli += tracker.getSource(peer.getLink()).window.getBytesPerMilli();
      }
    }
    return missingFeeds.getDueBytes() / bytesPerMilli;
  }

  private static long getRank(MissingFeeds missingFeeds) {
    return missingFeeds.getDueBytes() <= SMALL_BACKLOG_BYTES
        ? Long.MIN_VALUE
        : missingFeeds.getDueFeeds().getNextDueSecond();
  }

  /**
   * Returns the peers in the order in which they get requests. A large backlog goes to the one with
   * the fewest open requests first, or else the nearest ones would take the whole device window.
   */
  private List<ChannelPeer> sortSources(Download download) {
    List<ChannelPeer> peers = new ArrayList<>(download.channel().getPeers());
    peers.sort((left, right) -> Integer.compare(getSourceCost(left), getSourceCost(right)));
    if (download.missingFeeds().getDueBytes() > SMALL_BACKLOG_BYTES) {
      peers.sort((left, right) -> Integer.compare(countRequests(left), countRequests(right)));
    }
    return peers;
  }

  private int countRequests(ChannelPeer peer) {
    return tracker.getSource(peer.getLink()).requests.size();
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
    Source source = tracker.getSource(peer.getLink());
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
        tracker.overtakeSlowRequests(download, source);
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
    tracker.addRequest(
        source,
        new OpenRequest(
            download, peer, frame, pieces, estimatedBytes, source.window.getDeliveredBytes()));
    context.incrementCounter(
        isBulk ? Counter.CATCH_UP_REQUESTS_SENT : Counter.REPAIR_REQUESTS_SENT);
    context.getOverlay().retainLink(peer.getLink().getNeighbor());
    peer.sendFrame(frame);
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
            > 0;
  }
}
