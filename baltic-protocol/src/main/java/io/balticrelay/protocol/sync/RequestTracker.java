package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.MessageRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows each open request until its answer is processed. The spans of an overdue request are
 * released to other neighbors, and its source gets no further request until it has answered.
 */
final class RequestTracker {
  private static final int ABANDON_TIMEOUT_MILLIS = 30_000;

  private final NodeContext context;
  private final DeviceWindow deviceWindow;
  private final Runnable onCompleted;
  private final Map<Link, Source> sources = new LinkedHashMap<>();

  RequestTracker(NodeContext context, DeviceWindow deviceWindow, Runnable onCompleted) {
    this.context = context;
    this.deviceWindow = deviceWindow;
    this.onCompleted = onCompleted;
  }

  Source getSource(Link link) {
    return sources.computeIfAbsent(link, Source::new);
  }

  void addRequest(Source source, OpenRequest request) {
    source.requests.add(request);
    source.window.addRequestedBytes(request.estimatedBytes);
    deviceWindow.addRequest(request.estimatedBytes, request.sentMillis);
  }

  void removePeer(ChannelPeer peer) {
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

  void removeLink(Link link) {
    sources.remove(link);
  }

  private void markOverdue(OpenRequest request) {
    context.incrementCounter(Counter.REQUESTS_OVERDUE);
    request.isOverdue = true;
    request.releasePieces();
  }

  /** The end game: a source with nothing left to claim takes over from those that trickle. */
  void overtakeSlowRequests(Downloader.Download download, Source idleSource) {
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

  void releaseOverdueRequests() {
    sources.values().forEach(this::releaseOverdueRequests);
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
                      deviceWindow.getStallTimeoutMillis(),
                      2 * deviceWindow.getDrainMillis(source.window.getRequestedBytes())))) {
        markOverdue(request);
      }
    }
  }

  void onResponse(ChannelPeer peer, ResponseFrame response) {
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
      onCompleted.run();
    }
  }

  private void closeRequest(Source source, OpenRequest request) {
    source.requests.remove(request);
    source.window.addRequestedBytes(-request.estimatedBytes);
    deviceWindow.removeRequest(request.estimatedBytes);
  }
}
