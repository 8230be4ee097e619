package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.port.PathStatistics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows each open request until its response is processed, or until it times out. */
final class RequestTracker {
  private static final int ABANDON_TIMEOUT_MILLIS = 30_000;
  private static final int SAMPLED_LINK_COUNT = 3;

  /** Enough to repeat a lost repair when nothing else is delivered. */
  private static final int HEDGE_BYTES_PER_SECOND = 1024;

  /** While the device's own link is congested, a response is late and not lost. */
  private static final int CONGESTED_TIMEOUT_FACTOR = 4;

  private static final int METERED_MEMORY_MILLIS = 60_000;

  /** The rate to expect of a link that has been idle: 1 Mbit/s. */
  private static final int REPAIR_BYTES_PER_MILLI = 125;

  private final NodeContext context;
  private final FetchWindow window;
  private final Map<Link, Source> sources = new LinkedHashMap<>();
  private final Set<RangeRequest> openRequests = new LinkedHashSet<>();
  private final Runnable onCompleted;

  RequestTracker(NodeContext context, FetchWindow window, Runnable onCompleted) {
    this.context = context;
    this.window = window;
    this.onCompleted = onCompleted;
  }

  Source getSource(ChannelPeer peer) {
    return sources.computeIfAbsent(peer.getLink(), Source::new);
  }

  int countBusySources() {
    int busyCount = 0;
    for (Source source : sources.values()) {
      busyCount += source.requests.isEmpty() || source.link.getNeighbor().isRelayed() ? 0 : 1;
    }
    return busyCount;
  }

  boolean hasOpenRequests() {
    return !openRequests.isEmpty();
  }

  /**
   * Returns the least queueing delay among the oldest busy links. A full downlink delays every
   * link, but one that opened behind its queue has never measured the delay without it.
   */
  int getQueueingDelayMillis() {
    int delayMillis = Integer.MAX_VALUE;
    int linkCount = 0;
    for (Source source : sources.values()) {
      if (!source.requests.isEmpty()
          && source.isAvailable(true)
          && linkCount++ < SAMPLED_LINK_COUNT) {
        PathStatistics path = source.link.getNeighbor().getPathStatistics();
        delayMillis =
            Math.min(delayMillis, path.inboundQueueMillis() - path.minRoundTripMillis() / 8);
      }
    }
    return linkCount == 0 ? 0 : delayMillis;
  }

  void addRequest(RangeRequest request) {
    openRequests.add(request);
    getSource(request.peer).addRequest(request);
    window.addRequest(request);
    request.download.requestedBytes += request.estimatedBytes;
  }

  private boolean removeRequest(RangeRequest request) {
    if (!openRequests.remove(request)) {
      return false;
    }
    getSource(request.peer).removeRequest(request);
    if (!request.isOverdue) {
      window.removeRequest(request);
    }
    request.download.requestedBytes -= request.estimatedBytes;
    onCompleted.run();
    return true;
  }

  void removePeer(ChannelPeer peer) {
    for (RangeRequest request : new ArrayList<>(openRequests)) {
      if (request.peer == peer) {
        removeRequest(request);
        request.releaseClaims();
      }
    }
  }

  void removeLink(Link link) {
    sources.remove(link);
  }

  /**
   * Releases the spans that the idle {@code peer} would have delivered long ago. A request is
   * duplicated only then, since before that a duplicate would displace other useful bytes.
   */
  void hedgeSlowRequests(Download download, ChannelPeer peer) {
    long expectedMillis = getSource(peer).getExpectedLatencyMillis() + window.getSlackMillis();
    for (RangeRequest request : openRequests) {
      if (request.download != download
          || request.isOverdue
          || request.isAnswered()
          || request.peer == peer) {
        continue;
      }
      long timeoutMillis =
          2
                  * Math.max(
                      expectedMillis,
                      request.frame.isBulk()
                          ? 0
                          : request.peer.getLink().getNeighbor().getRoundTripMillis())
              + (request.frame.isBulk()
                  ? 2 * window.estimateMillis(window.getRequestedBytes())
                  : request.estimatedBytes / REPAIR_BYTES_PER_MILLI);
      if (context.getTimeMillis() - request.sentMillis > timeoutMillis
          && request.canBeServedBy(peer)
          && window.tryHedge(request.estimatedBytes)) {
        markOverdue(request);
      }
    }
  }

  private void markOverdue(RangeRequest request) {
    if (!request.isOverdue) {
      context.incrementCounter(Counter.REQUESTS_OVERDUE);
      request.isOverdue = true;
      window.removeRequest(request);
      request.releaseClaims();
    }
  }

  /** Penalizes the peers that have not responded. Called once a second. */
  void expireRequests() {
    window.addHedgeCredit(HEDGE_BYTES_PER_SECOND);
    int timeoutFactor =
        context.getOverlay().getCongestionLevel() == CongestionLevel.NORMAL
            ? 1
            : CONGESTED_TIMEOUT_FACTOR;
    for (RangeRequest request : new ArrayList<>(openRequests)) {
      long silenceMillis =
          request.isAnswered()
              ? 0
              : getSource(request.peer).getSilenceMillis(request, context.getTimeMillis());
      if (request.peer.getLink().getNeighbor().isSuspected()) {
        markOverdue(request);
      }
      // On a slow downlink, the device's other requests delay a correct peer's response.
      long drainMillis =
          Math.min(
              Announcer.PROGRESS_TIMEOUT_MILLIS,
              2 * window.estimateMillis(window.getRequestedBytes()));
      if (silenceMillis > drainMillis + (long) timeoutFactor * Announcer.PROGRESS_TIMEOUT_MILLIS) {
        markOverdue(request);
        request.download.missingFeeds.setStalled(request.peer, true);
      }
      if (silenceMillis > (long) timeoutFactor * ABANDON_TIMEOUT_MILLIS) {
        removeRequest(request);
      }
    }
  }

  /** Takes an uncompressed {@code response}. */
  void onResponse(ChannelPeer peer, ResponseFrame response) {
    Source source = getSource(peer);
    RangeRequest request = findRequest(source, peer, response.requestId());
    if (request == null) {
      return; // The request was abandoned, or the channel was reopened on this link.
    }
    measureResponse(source, request, response);
    IncomingRange.Origin origin =
        request.frame.isBulk() ? IncomingRange.Origin.CATCH_UP : IncomingRange.Origin.REPAIR;
    for (MessageRange range : response.ranges()) {
      MissingFeed.Claim claim = request.acceptRange(range);
      if (claim == null) {
        context.rejectPeer(peer.getLink(), "unrequested range of author " + range.author());
        return;
      }
      request.unprocessedRangeCount++;
      request.download.verifier.receiveRange(
          peer,
          range,
          origin,
          claim,
          () -> {
            request.unprocessedRangeCount--;
            completeIfProcessed(request);
          });
    }
    if (response.isLast()) {
      request.lastFrame = response.withRanges(List.of());
      completeIfProcessed(request);
    }
  }

  private void measureResponse(Source source, RangeRequest request, ResponseFrame response) {
    long nowMillis = context.getTimeMillis();
    int messageCount = response.getPayloadCount();
    context.addToCounter(Counter.FETCHED_MESSAGES, messageCount);
    if (response.spanStatuses().contains(ResponseFrame.Status.METERED)) {
      source.meteredUntilMillis = nowMillis + METERED_MEMORY_MILLIS;
    }
    if (messageCount > 0) {
      int byteCount =
          response.getPayloadBytes() + messageCount * MissingFeeds.MESSAGE_OVERHEAD_BYTES;
      window.recordDelivery(byteCount);
      source.recordDelivery(request, byteCount, nowMillis);
      if (response.isLast() && request.frame.isBulk()) {
        window.sampleRate(request, nowMillis);
        source.sampleRate(request, window.getSlackMillis(), nowMillis);
      }
    }
  }

  private static @Nullable RangeRequest findRequest(Source source, ChannelPeer peer, long id) {
    for (RangeRequest request : source.requests) {
      if (request.frame.requestId() == id && request.peer == peer && !request.isAnswered()) {
        return request;
      }
    }
    return null;
  }

  private void completeIfProcessed(RangeRequest request) {
    ResponseFrame response = request.lastFrame;
    if (response == null || request.unprocessedRangeCount > 0 || !removeRequest(request)) {
      return;
    }
    List<ResponseFrame.Status> statuses = response.spanStatuses();
    // Each response must settle its first span, or else a peer could defer an offer for ever.
    if (statuses.isEmpty()
        || (statuses.get(0) == ResponseFrame.Status.METERED
            && (request.frame.isLastResort() || !request.frame.isBulk()))) {
      statuses = List.of(ResponseFrame.Status.RETRY);
    }
    for (int index = 0; index < request.claims.size(); index++) {
      request.download.completeClaim(
          request.claims.get(index),
          index < statuses.size() ? statuses.get(index) : null,
          response.retryMillis());
    }
    request.download.onProgress.run();
  }
}
