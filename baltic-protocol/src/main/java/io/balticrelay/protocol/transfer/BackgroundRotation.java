package io.balticrelay.protocol.transfer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Sends the requests of the {@link Transfer.Priority#BACKGROUND} transfers, one for each in turn.
 * While messages fill the downlink, these transfers together get a small fixed share of it.
 */
final class BackgroundRotation {
  /** The bytes of messages for each background byte. Without a share, a get could hang. */
  private static final int MESSAGE_BYTES_PER_BYTE = 19;

  /** The credit for one request, which is about a block of an attachment. */
  private static final int MAX_CREDIT_BYTES = 32 * 1024 * MESSAGE_BYTES_PER_BYTE;

  private long creditBytes = MAX_CREDIT_BYTES;
  private long lastTurn;

  /** Adds credit for {@code byteCount} requested bytes of messages. */
  void recordMessageRequest(long byteCount) {
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + byteCount);
  }

  /** Returns whether a background request is due ahead of further messages. */
  boolean hasCredit() {
    return creditBytes == MAX_CREDIT_BYTES;
  }

  /**
   * Sends requests while a transfer has a source that {@code hasCapacity} accepts.
   *
   * @param needsCredit whether messages fill the downlink
   * @param sender sends one request, and returns false if the source has no unclaimed part
   */
  void sendRequests(
      Map<Transfer, List<RequestPipeline>> sourcesByTransfer,
      boolean needsCredit,
      Predicate<RequestPipeline> hasCapacity,
      BiPredicate<Transfer, RequestPipeline> sender) {
    ArrayDeque<Map.Entry<Transfer, List<RequestPipeline>>> queue = new ArrayDeque<>();
    sourcesByTransfer.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getKey().lastTurn))
        .forEach(queue::add);
    for (var entry = queue.poll(); entry != null; entry = queue.poll()) {
      Transfer transfer = entry.getKey();
      List<RequestPipeline> sources = new ArrayList<>(entry.getValue());
      sources.sort(Comparator.comparingDouble(RequestPipeline::estimateCompletionMillis));
      for (RequestPipeline source : sources) {
        boolean isCharged = source.usesBudget() && needsCredit;
        long previousBytes = source.getRequestedBytes();
        if ((!isCharged || hasCredit())
            && hasCapacity.test(source)
            && sender.test(transfer, source)) {
          long byteCount = source.getRequestedBytes() - previousBytes;
          creditBytes -= isCharged ? byteCount * MESSAGE_BYTES_PER_BYTE : 0;
          transfer.lastTurn = ++lastTurn;
          queue.add(entry);
          break;
        }
      }
    }
  }
}
