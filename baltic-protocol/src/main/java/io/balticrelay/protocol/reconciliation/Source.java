package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Link;
import java.util.ArrayList;
import java.util.List;

/**
 * A neighbor as a supplier of messages, for all channels on its link. Its window is its delivery
 * rate times a target latency, so that all sources finish their last requests at about one time.
 */
final class Source {
  private static final int MIN_REQUEST_BYTES = 14 * 1024;
  private static final int INITIAL_WINDOW_BYTES = 64 * 1024;
  private static final int MAX_WINDOW_BYTES = 4 * 1024 * 1024;
  private static final int REQUESTS_PER_WINDOW = 3;
  private static final int MIN_REMAINING_REQUEST_COUNT = 64;
  private static final int QUEUE_ALLOWANCE_MILLIS = 40;

  final Link link;
  final List<RangeRequest> requests = new ArrayList<>();
  int requestedBytes;

  /** Until this time the neighbor is known to serve a backlog only as a last resort. */
  long meteredUntilMillis;

  private double bytesPerMilli;
  private long deliveredBytes;
  private long lastBulkFrameMillis;
  private long lastRepairFrameMillis;

  /** How long the latest request took. */
  private long latencyMillis;

  Source(Link link) {
    this.link = link;
  }

  /** Returns the latency of a request that keeps the path busy with a short queue. */
  int getBaseLatencyMillis() {
    return 2 * link.getNeighbor().getPathStatistics().minRoundTripMillis() + QUEUE_ALLOWANCE_MILLIS;
  }

  long getExpectedLatencyMillis() {
    return Math.max(
        latencyMillis, Math.max(getBaseLatencyMillis(), link.getNeighbor().getRoundTripMillis()));
  }

  boolean hasRate() {
    return bytesPerMilli > 0;
  }

  int getWindowBytes(int slackMillis) {
    return bytesPerMilli == 0
        ? INITIAL_WINDOW_BYTES
        : (int)
            Math.max(
                MIN_REQUEST_BYTES,
                Math.min(MAX_WINDOW_BYTES, bytesPerMilli * (getBaseLatencyMillis() + slackMillis)));
  }

  /**
   * Returns the size of the next request. Far from the end it is large, to save signatures and to
   * compress well.
   */
  int getRequestBytes(int windowBytes, int deviceLimitBytes, long dueBytes) {
    long efficientBytes =
        Math.min(
            Math.min(deviceLimitBytes / 2, ResponseFrame.MAX_BLOCK_BYTES * 7 / 8),
            dueBytes / MIN_REMAINING_REQUEST_COUNT);
    long requestBytes =
        Math.max(
            Math.min(efficientBytes, Math.min(windowBytes, deliveredBytes)),
            Math.min(windowBytes, deviceLimitBytes) / REQUESTS_PER_WINDOW);
    return (int)
        Math.max(MIN_REQUEST_BYTES, Math.min(requestBytes, RequestFrame.MAX_RESPONSE_BYTES / 2));
  }

  /** Returns whether a further request may be sent. The two lanes do not block each other. */
  boolean isAvailable(boolean isBulk) {
    for (RangeRequest request : requests) {
      if (request.isOverdue && request.frame.isBulk() == isBulk) {
        return false;
      }
    }
    return requests.size() < RequestFrame.MAX_OPEN_COUNT && !link.getNeighbor().isSuspected();
  }

  void addRequest(RangeRequest request) {
    request.sourceBytesAtStart = deliveredBytes;
    requests.add(request);
    requestedBytes += request.estimatedBytes;
  }

  void removeRequest(RangeRequest request) {
    requests.remove(request);
    requestedBytes -= request.estimatedBytes;
  }

  /** Takes {@code byteCount} bytes of the response to {@code request}. */
  void recordDelivery(RangeRequest request, int byteCount, long nowMillis) {
    deliveredBytes += byteCount;
    // A lane's responses come in order, so only that of its oldest request is progress for the
    // others.
    boolean isBulk = request.frame.isBulk();
    for (RangeRequest oldest : requests) {
      if (oldest.frame.isBulk() == isBulk && !oldest.isAnswered()) {
        if (oldest == request && isBulk) {
          lastBulkFrameMillis = nowMillis;
        } else if (oldest == request) {
          lastRepairFrameMillis = nowMillis;
        }
        return;
      }
    }
  }

  /** Updates the rate after the whole response to the bulk {@code request} has arrived. */
  void sampleRate(RangeRequest request, int slackMillis, long nowMillis) {
    int targetMillis = getBaseLatencyMillis() + slackMillis;
    latencyMillis = Math.max(1, nowMillis - request.sentMillis);
    double sample = (double) (deliveredBytes - request.sourceBytesAtStart) / latencyMillis;
    double previous =
        bytesPerMilli > 0 ? bytesPerMilli : (double) INITIAL_WINDOW_BYTES / targetMillis;
    // A timely response to a small request says nothing against a larger window.
    bytesPerMilli =
        latencyMillis <= targetMillis ? Math.max(previous, sample) : (previous + sample) / 2;
  }

  /** Returns how long the unanswered {@code request} has seen no progress on its lane. */
  long getSilenceMillis(RangeRequest request, long nowMillis) {
    return nowMillis
        - Math.max(
            request.sentMillis,
            request.frame.isBulk() ? lastBulkFrameMillis : lastRepairFrameMillis);
  }
}
