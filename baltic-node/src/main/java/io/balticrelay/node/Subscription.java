package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a channel's stream or the device stream from the disk, in order: first the stored ones,
 * then new ones as they become durable. Nothing is buffered for it, so a slow reader costs the node
 * nothing and misses nothing.
 *
 * <p>A subscription has one read at a time. A read that is cancelled or times out consumes no
 * message: after a {@code get} that has timed out or was interrupted, the next read returns the
 * same batch, unless the application has taken it since, with {@code get}, {@code join} or a
 * callback. A function, as of {@code thenApply}, takes nothing if the wait for its result has timed
 * out, unless the application retrieves that result before its next read.
 *
 * <p>The subscription cannot see a timeout of another future, such as that of {@code anyOf}. If a
 * batch has reached only such a future, and the application has not accessed the list before its
 * next read, that read offers the batch again. The list that is accessed first has the messages,
 * and the other is empty.
 */
public final class Subscription implements AutoCloseable {
  /** The default limit on the payload bytes of one batch. */
  public static final int MAX_BATCH_BYTES = 512 * 1024;

  /** Limits the message count of a batch with small payloads. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private final MessageSource source;
  private final LimitedExecutor diskExecutor;
  private final ApplicationFutures futures;
  private final Consumer<Subscription> onClosed;

  private volatile int maxBatchBytes = MAX_BATCH_BYTES;

  // Guarded by this.
  private Cursor cursor;
  private @Nullable BatchRead request;

  /** The result of {@link #request}, which a cancellation or timeout may still discard. */
  private MessageSource.@Nullable Batch offeredBatch;

  private boolean isRequestDecided = true;
  private boolean acceptsEmptyBatch;
  private boolean shouldRead = true;
  private boolean isTaskRunning;
  private boolean isRepeatedSynchronously;
  private @Nullable BalticException closeReason;

  Subscription(
      MessageSource source,
      Cursor cursor,
      LimitedExecutor diskExecutor,
      ApplicationFutures futures,
      Consumer<Subscription> onClosed) {
    this.source = source;
    this.cursor = cursor;
    this.diskExecutor = diskExecutor;
    this.futures = futures;
    this.onClosed = onClosed;
  }

  /**
   * Returns the next messages, at least one, as soon as there are any. While a read is incomplete,
   * another call returns the same future. The future fails with {@link BalticException} if the
   * start position is not in the store, the channel is unfollowed, or the subscription or node
   * closes.
   */
  public CompletableFuture<List<Message>> readNext() {
    return requestBatch(false);
  }

  /**
   * Like {@link #readNext}, but returns an empty list instead of waiting for a new message, and
   * fails with {@link Reason#DAMAGED} instead of waiting for a repair. It cancels an incomplete
   * {@code readNext} whose {@code get} has timed out. While the application still waits for one,
   * that gets the messages, and this returns none.
   */
  public CompletableFuture<List<Message>> readAvailable() {
    return requestBatch(true);
  }

  /** Limits the payload bytes of later batches. A batch's first message may exceed the limit. */
  public void setMaxBatchBytes(int maxBatchBytes) {
    if (maxBatchBytes < 0 || maxBatchBytes > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "maxBatchBytes must be from 0 to " + MAX_BATCH_BYTES + ", got " + maxBatchBytes);
    }
    this.maxBatchBytes = maxBatchBytes;
  }

  /** Ends the subscription, and fails its incomplete read. */
  @Override
  public void close() {
    BatchRead lastRequest =
        decideClose(new BalticException(Reason.CLOSED, "the subscription is closed"));
    if (lastRequest != null) {
      lastRequest.runCompletion();
    }
  }

  /** Like {@link #close}, but runs no callback on the calling thread. */
  void closeWithReason(BalticException reason) {
    BatchRead lastRequest = decideClose(reason);
    if (lastRequest != null) {
      lastRequest.scheduleCompletion();
    }
  }

  /** Returns the read that is still to complete, if any. */
  private synchronized @Nullable BatchRead decideClose(BalticException reason) {
    if (closeReason != null) {
      return null;
    }
    closeReason = reason;
    onClosed.accept(this);
    isRequestDecided = true;
    return request != null && request.decideOutcome(null, reason) ? request : null;
  }

  /** Reports that the stream may have more messages. Never blocks on the reader. */
  synchronized void onDelivery() {
    shouldRead = true;
    if (!isTaskRunning && canRead()) {
      isTaskRunning = true;
      diskExecutor.submitTask(this::serveRequest);
    }
  }

  private synchronized boolean canRead() {
    return shouldRead && !isRequestDecided && request != null && !request.isDone();
  }

  private synchronized CompletableFuture<List<Message>> requestBatch(boolean acceptsEmptyBatch) {
    if (closeReason != null) {
      return ProtocolCalls.createFailedFuture(closeReason);
    }
    if (request != null) {
      if (!request.isDone() && (!acceptsEmptyBatch || this.acceptsEmptyBatch)) {
        // Before isDone is read, so that a consumer is either skipped or has taken the batch.
        request.getStageState().skipAbandonedConsumers();
      }
      boolean isDone = request.isDone();
      MessageSource.Batch batch = offeredBatch;
      boolean hasBatch = isDone && batch != null && request.hasOfferedResult();
      if (!isDone && !isRequestDecided && acceptsEmptyBatch && !this.acceptsEmptyBatch) {
        if (!request.isUnobserved()) {
          return CompletableFuture.completedFuture(new ArrayList<>());
        }
        request.decideOutcome(null, new CancellationException("readAvailable replaces this read"));
        request.scheduleCompletion();
      } else if (!isDone || (hasBatch && request.isMissed())) {
        request.onRepeated();
        return request;
      }
      if (hasBatch && batch != null) {
        OfferedMessages offer = request.repeatOffer();
        if (offer != null) {
          return repeatBatch(offer);
        }
        cursor = batch.end();
      }
      shouldRead |= batch != null && !hasBatch;
      futures.removeFuture(request);
    }
    BatchRead newRequest = new BatchRead(futures);
    futures.addFuture(newRequest);
    request = newRequest;
    offeredBatch = null;
    isRepeatedSynchronously = false;
    isRequestDecided = false;
    this.acceptsEmptyBatch = acceptsEmptyBatch;
    if (shouldRead || acceptsEmptyBatch) {
      onDelivery();
    }
    return newRequest;
  }

  /**
   * Every second repetition completes in a task. Otherwise a callback of {@code anyOf} that reads
   * again before it accesses its list would recurse without end.
   */
  private synchronized BatchRead repeatBatch(OfferedMessages offer) {
    BatchRead newRequest = new BatchRead(futures);
    newRequest.offerMessages(offer);
    isRepeatedSynchronously = !isRepeatedSynchronously;
    if (isRepeatedSynchronously) {
      newRequest.runCompletion();
    } else {
      newRequest.scheduleCompletion();
    }
    request = newRequest;
    return newRequest;
  }

  /**
   * Returns the completion of the read, which runs when another task can serve the reads of its
   * callbacks.
   */
  private @Nullable Runnable serveRequest() {
    BatchRead decidedRequest = null;
    while (decidedRequest == null) {
      BatchRead currentRequest;
      Cursor start;
      synchronized (this) {
        if (!canRead()) {
          isTaskRunning = false;
          return null;
        }
        shouldRead = false;
        currentRequest = Objects.requireNonNull(request);
        start = cursor;
      }
      try {
        int byteLimit = maxBatchBytes;
        int maxCount = Math.max(1, byteLimit / MESSAGE_OVERHEAD_BYTES);
        decidedRequest = offerBatch(currentRequest, source.readBatch(start, maxCount, byteLimit));
      } catch (RuntimeException e) {
        decidedRequest = decideRequest(currentRequest, null, e);
      }
    }
    return decidedRequest::runCompletion;
  }

  /** Returns {@code currentRequest} if {@code batch} decides it. */
  private synchronized @Nullable BatchRead offerBatch(
      BatchRead currentRequest, MessageSource.Batch batch) {
    shouldRead |= batch.remainder() == MessageSource.Remainder.AVAILABLE;
    if (!batch.messages().isEmpty()) {
      return decideRequest(currentRequest, batch, null);
    }
    if (acceptsEmptyBatch && batch.remainder() == MessageSource.Remainder.DAMAGED) {
      throw new BalticException(
          Reason.DAMAGED,
          "the message at offset "
              + (batch.end().offset() + 1)
              + " is damaged on the disk, and is not repaired yet");
    }
    cursor = batch.end();
    return acceptsEmptyBatch && batch.remainder() == MessageSource.Remainder.NONE
        ? decideRequest(currentRequest, batch, null)
        : null;
  }

  /**
   * Returns {@code currentRequest}, or null if it has been replaced or the subscription is closed.
   */
  private synchronized @Nullable BatchRead decideRequest(
      BatchRead currentRequest, MessageSource.@Nullable Batch batch, @Nullable Throwable failure) {
    boolean isCurrent = currentRequest == request && !isRequestDecided;
    shouldRead |= !isCurrent || failure != null;
    if (!isCurrent) {
      return null;
    }
    if (batch == null) {
      currentRequest.decideOutcome(null, failure);
    } else {
      currentRequest.offerMessages(new OfferedMessages(batch.messages()));
    }
    offeredBatch = batch == null || batch.messages().isEmpty() ? null : batch;
    isRequestDecided = true;
    isTaskRunning = false;
    return currentRequest;
  }
}
