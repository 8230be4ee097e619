package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Link;
import java.util.ArrayList;
import java.util.List;

/** A neighbor as a supplier of messages, for all channels on its link. */
final class Source {
  private static final int INITIAL_SILENCE_MILLIS = 300;
  private static final int TIMEOUT_MARGIN_MILLIS = 50;

  /** A source that has not answered yet may be as slow as the one that it would overtake. */
  private static final int UNTRIED_MARGIN_MILLIS = 3_000;

  private static final int QUEUEING_DELAY_MILLIS = 30;

  /** The rate to expect of a link that has been idle: 1 Mbit/s. */
  private static final int REPAIR_BYTES_PER_MILLI = 125;

  final Link link;
  final SourceWindow window;
  final List<OpenRequest> requests = new ArrayList<>();
  private long bulkRetryMillis;
  private long repairRetryMillis;
  private long lastBulkFrameMillis;
  private long usualRepairMillis;

  /** How long the latest catch-up request took, or 0 before the first. */
  private long lastLatencyMillis;

  /** The longest recent wait for a frame of an answer. */
  private long usualSilenceMillis = INITIAL_SILENCE_MILLIS;

  Source(Link link) {
    this.link = link;
    this.window = new SourceWindow(link);
  }

  /** Returns the target latency, or that of a round trip and a half with the present queues. */
  int getLoadedLatencyMillis() {
    return Math.max(
        window.getTargetLatencyMillis(), link.getNeighbor().getRoundTripMillis() * 3 / 2);
  }

  boolean isQueueing() {
    return link.getQueueingDelayMillis() >= QUEUEING_DELAY_MILLIS;
  }

  boolean isRefusingBulk(long nowMillis) {
    return nowMillis < bulkRetryMillis;
  }

  /** Returns whether a further request may be sent. The two lanes do not block each other. */
  boolean isAvailable(boolean isBulk, long nowMillis) {
    for (OpenRequest request : requests) {
      if (request.isOverdue && request.frame.isBulk() == isBulk) {
        return false;
      }
    }
    return requests.size() < RequestFrame.MAX_OPEN_COUNT
        && (isBulk
            ? !isRefusingBulk(nowMillis) && window.hasRoom()
            : nowMillis >= repairRetryMillis);
  }

  /** Returns whether this source is idle, and would have answered {@code request} long ago. */
  boolean canOvertake(OpenRequest request, long nowMillis) {
    long usualMillis = Math.max(lastLatencyMillis, window.getTargetLatencyMillis());
    int marginMillis = lastLatencyMillis > 0 ? TIMEOUT_MARGIN_MILLIS : UNTRIED_MARGIN_MILLIS;
    return requests.isEmpty() && nowMillis - request.sentMillis > 2 * usualMillis + marginMillis;
  }

  /** Takes a frame of the answer to {@code request}. */
  void recordResponse(OpenRequest request, ResponseFrame response, long nowMillis) {
    if (!request.frame.isBulk()) {
      repairRetryMillis = nowMillis + response.retryMillis();
      usualRepairMillis = Math.max(getSilenceMillis(request, nowMillis), usualRepairMillis / 2);
    } else if (response.retryMillis() > 0) {
      bulkRetryMillis = nowMillis + response.retryMillis();
    } else {
      usualSilenceMillis =
          Math.max(getSilenceMillis(request, nowMillis), usualSilenceMillis * 7 / 8);
      lastBulkFrameMillis = nowMillis;
      window.addDeliveredBytes(
          response.getPayloadBytes()
              + response.getPayloadCount() * SourceWindow.MESSAGE_OVERHEAD_BYTES);
      if (response.isLast()) {
        lastLatencyMillis = Math.max(1, nowMillis - request.sentMillis);
        window.addSample(request.deliveredBytesAtStart, lastLatencyMillis);
      }
    }
  }

  /** Returns how long the unanswered {@code request} has seen no progress on its lane. */
  long getSilenceMillis(OpenRequest request, long nowMillis) {
    return nowMillis
        - Math.max(request.sentMillis, request.frame.isBulk() ? lastBulkFrameMillis : 0);
  }

  /**
   * Returns the silence after which {@code request} is overdue. It follows the source's own pace,
   * because a second request for the same messages is the last thing that an overloaded path needs.
   */
  long getTimeoutMillis(OpenRequest request) {
    long usualMillis =
        Math.max(window.getTargetLatencyMillis(), link.getNeighbor().getRoundTripMillis());
    return TIMEOUT_MARGIN_MILLIS
        + 2 * Math.max(usualMillis, request.frame.isBulk() ? usualSilenceMillis : usualRepairMillis)
        + (request.frame.isBulk() ? 0 : request.estimatedBytes / REPAIR_BYTES_PER_MILLI);
  }
}
