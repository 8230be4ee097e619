package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a channel's stream or the device stream from the disk, in order: first the stored ones,
 * then new ones as they become durable. Nothing is buffered for it, so a slow reader costs the node
 * nothing and misses nothing.
 *
 * <p>A subscription has one read at a time. A read that is cancelled or times out consumes no
 * message. A callback of a read may block, but must not wait for the same subscription's next read.
 */
public final class Subscription implements AutoCloseable {
  /** The default limit on the payload bytes of one batch. */
  public static final int MAX_BATCH_BYTES = 512 * 1024;

  /** Limits the message count of a batch with small payloads. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private final MessageSource source;
  private final Executor diskExecutor;
  private final Consumer<Subscription> onClosed;

  // Confined to the one task that runs serveRequests.
  private Cursor cursor;

  private volatile int maxBatchBytes = MAX_BATCH_BYTES;

  // Guarded by this.
  private CompletableFuture<List<Message>> request = CompletableFuture.completedFuture(List.of());
  private boolean acceptsEmptyBatch;
  private boolean shouldRead = true;
  private boolean isTaskRunning;
  private @Nullable BalticException closeReason;

  Subscription(
      MessageSource source, Cursor cursor, Executor diskExecutor, Consumer<Subscription> onClosed) {
    this.source = source;
    this.cursor = cursor;
    this.diskExecutor = diskExecutor;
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
   * fails with {@link Reason#DAMAGED} instead of waiting for a repair.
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
    closeWithReason(new BalticException(Reason.CLOSED, "the subscription is closed"));
  }

  void closeWithReason(BalticException reason) {
    CompletableFuture<List<Message>> lastRequest;
    synchronized (this) {
      if (closeReason != null) {
        return;
      }
      closeReason = reason;
      lastRequest = request;
    }
    onClosed.accept(this);
    lastRequest.completeExceptionally(reason);
  }

  /** Reports that the stream may have more messages. Never blocks on the reader. */
  synchronized void onDelivery() {
    shouldRead = true;
    startTask();
  }

  private synchronized void startTask() {
    if (shouldRead && !isTaskRunning && !request.isDone() && closeReason == null) {
      isTaskRunning = true;
      diskExecutor.execute(this::serveRequests);
    }
  }

  private synchronized CompletableFuture<List<Message>> requestBatch(boolean acceptsEmptyBatch) {
    if (closeReason != null) {
      return ProtocolCalls.createFailedFuture(closeReason);
    }
    if (request.isDone()) {
      request = new CompletableFuture<>();
      this.acceptsEmptyBatch = acceptsEmptyBatch;
      shouldRead |= acceptsEmptyBatch;
      startTask();
    }
    return request;
  }

  private void serveRequests() {
    while (true) {
      CompletableFuture<List<Message>> currentRequest;
      boolean mayBeEmpty;
      synchronized (this) {
        if (request.isDone() || !shouldRead) {
          isTaskRunning = false;
          return;
        }
        shouldRead = false;
        currentRequest = request;
        mayBeEmpty = acceptsEmptyBatch;
      }
      if (serveRequest(currentRequest, mayBeEmpty)) {
        onDelivery();
      }
    }
  }

  /** Returns whether the next read may have a result without a further delivery. */
  private boolean serveRequest(
      CompletableFuture<List<Message>> currentRequest, boolean mayBeEmpty) {
    try {
      int byteLimit = maxBatchBytes;
      MessageSource.Batch batch =
          source.readBatch(cursor, Math.max(1, byteLimit / MESSAGE_OVERHEAD_BYTES), byteLimit);
      boolean hasMore = batch.remainder() == MessageSource.Remainder.AVAILABLE;
      if (!batch.messages().isEmpty()) {
        if (!currentRequest.complete(batch.messages())) {
          return true;
        }
      } else if (mayBeEmpty && batch.remainder() == MessageSource.Remainder.DAMAGED) {
        throw new BalticException(
            Reason.DAMAGED,
            "the message at offset "
                + (batch.end().offset() + 1)
                + " is damaged on the disk, and is not repaired yet");
      } else if (mayBeEmpty && batch.remainder() == MessageSource.Remainder.NONE) {
        currentRequest.complete(batch.messages());
      }
      cursor = batch.end();
      return hasMore;
    } catch (RuntimeException e) {
      currentRequest.completeExceptionally(e);
      return true;
    }
  }
}
