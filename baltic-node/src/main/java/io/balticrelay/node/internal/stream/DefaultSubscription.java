package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BatchRead;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.internal.execution.ApplicationFuture;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.execution.LimitedExecutor;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the reads of a {@link Subscription} from a {@link MessageSource}. */
final class DefaultSubscription extends Subscription {
  /** Limits the message count of a batch with small payloads. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private final MessageSource source;
  private final LimitedExecutor diskExecutor;
  private final Consumer<LimitedExecutor.Task> readSubmitter;
  private final ApplicationFutures futures;
  private final Consumer<DefaultSubscription> onClosed;

  private volatile int maxBatchBytes = MAX_BATCH_BYTES;
  private volatile boolean includesBackfill;

  // Guarded by this.
  private Cursor cursor;

  /** The only read that may advance {@link #cursor}. */
  private @Nullable DefaultBatchRead untakenRead;

  /** The read whose outcome is undecided. */
  private @Nullable Request request;

  /** The argument of the last read. No deliverable message lies between it and {@link #scanEnd}. */
  private Cursor scanStart;

  private Cursor scanEnd;

  /** The end of the last batch, if nothing followed it. A read from there waits for a delivery. */
  private @Nullable Cursor streamEnd;

  private boolean shouldRead;
  private boolean isTaskRunning;
  private @Nullable BalticException closeReason;

  private record Request(ApplicationFuture<List<Message>> future, boolean acceptsEmptyBatch) {}

  DefaultSubscription(
      MessageSource source,
      Cursor cursor,
      LimitedExecutor diskExecutor,
      Consumer<LimitedExecutor.Task> readSubmitter,
      ApplicationFutures futures,
      Consumer<DefaultSubscription> onClosed) {
    this.source = source;
    this.cursor = cursor;
    this.scanStart = cursor;
    this.scanEnd = cursor;
    this.diskExecutor = diskExecutor;
    this.readSubmitter = readSubmitter;
    this.futures = futures;
    this.onClosed = onClosed;
  }

  @Override
  public synchronized Cursor getCursor() {
    return cursor;
  }

  @Override
  public synchronized Cursor getResumeCursor() {
    return scanEnd.toResumeCursor();
  }

  @Override
  public CompletableFuture<List<Message>> readNext(Cursor after) {
    return requestBatch(after, false);
  }

  @Override
  public BatchRead readNext() {
    return startBlockingRead(false);
  }

  @Override
  public CompletableFuture<List<Message>> readAvailable(Cursor after) {
    return requestBatch(after, true);
  }

  @Override
  public BatchRead readAvailable() {
    return startBlockingRead(true);
  }

  @Override
  public CompletableFuture<Boolean> mayEndAtGap(Cursor after) {
    ApplicationFuture<Boolean> future =
        new ApplicationFuture<>(futures, null, /* wrapsFailure= */ false);
    futures.addFuture(future);
    diskExecutor.submitTask(
        () -> {
          future.decideOutcome(source.mayEndAtGap(after), null);
          return future::runCompletion;
        });
    return future;
  }

  @Override
  public void setMaxBatchBytes(int maxBatchBytes) {
    if (maxBatchBytes < 0 || maxBatchBytes > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "maxBatchBytes must be from 0 to " + MAX_BATCH_BYTES + ", got " + maxBatchBytes);
    }
    this.maxBatchBytes = maxBatchBytes;
  }

  @Override
  public void setBackfill(boolean includesBackfill) {
    this.includesBackfill = includesBackfill;
  }

  @Override
  public void close() {
    Request last = decideClose(new BalticException(Reason.CLOSED, "the subscription is closed"));
    if (last != null) {
      last.future().runCompletion();
    }
  }

  /** Like {@link #close}, but runs no callback on the calling thread. */
  void closeWithReason(BalticException reason) {
    Request last = decideClose(reason);
    if (last != null) {
      last.future().scheduleCompletion();
    }
  }

  /** Returns the read that is still to complete, if any. */
  private synchronized @Nullable Request decideClose(BalticException reason) {
    if (closeReason != null) {
      return null;
    }
    closeReason = reason;
    onClosed.accept(this);
    return decideRequest(request, null, reason);
  }

  /** Reports that the stream may have more messages. Never blocks on the reader. */
  synchronized void onDelivery() {
    shouldRead = true;
    if (!isTaskRunning && request != null && !request.future().isDone()) {
      isTaskRunning = true;
      readSubmitter.accept(this::serveRequest);
    }
  }

  /** Returns whether a read of the source is running or queued. */
  synchronized boolean isReading() {
    return isTaskRunning;
  }

  /**
   * Returns the previous read while it is usable, so that short timeouts cannot starve a reader.
   */
  private synchronized BatchRead startBlockingRead(boolean acceptsEmptyBatch) {
    DefaultBatchRead read = untakenRead;
    boolean isSameKind = request != null && request.acceptsEmptyBatch() == acceptsEmptyBatch;
    if (read == null
        || closeReason != null
        || !((isSameKind && !read.isDone()) || read.hasMessages())) {
      read = new DefaultBatchRead(this, requestBatch(cursor, acceptsEmptyBatch));
      untakenRead = read;
    }
    return read;
  }

  /** Advances the cursor past {@code messages}, unless another read has replaced {@code read}. */
  synchronized List<Message> takeBatch(DefaultBatchRead read, List<Message> messages) {
    if (read == untakenRead && !messages.isEmpty()) {
      untakenRead = null;
      read.isTaken = true;
      cursor = messages.get(messages.size() - 1).cursor();
    } else if (!read.isTaken && !messages.isEmpty()) {
      throw createReplacedException();
    }
    return messages;
  }

  private static CancellationException createReplacedException() {
    return new CancellationException("a later read of the subscription has replaced this read");
  }

  private synchronized CompletableFuture<List<Message>> requestBatch(
      Cursor after, boolean acceptsEmptyBatch) {
    if (closeReason != null) {
      return ProtocolCalls.createFailedFuture(closeReason);
    }
    if (request != null) {
      request.future().decideOutcome(null, createReplacedException());
      request.future().scheduleCompletion();
    }
    if (!after.equals(scanStart)) {
      scanStart = after;
      scanEnd = after;
    }
    ApplicationFuture<List<Message>> future =
        new ApplicationFuture<>(futures, null, /* wrapsFailure= */ false);
    futures.addFuture(future);
    request = new Request(future, acceptsEmptyBatch);
    if (shouldRead || acceptsEmptyBatch || !after.equals(streamEnd)) {
      onDelivery();
    }
    streamEnd = null;
    return future;
  }

  /**
   * Returns the completion of the read, which runs when another task can serve the reads of its
   * callbacks.
   */
  private @Nullable Runnable serveRequest() {
    while (true) {
      Request current;
      Cursor start;
      synchronized (this) {
        current = request;
        if (!shouldRead || current == null || current.future().isDone()) {
          isTaskRunning = false;
          return null;
        }
        shouldRead = false;
        start = scanEnd;
      }
      boolean isDecided;
      try {
        int byteLimit = maxBatchBytes;
        int maxCount = Math.max(1, byteLimit / MESSAGE_OVERHEAD_BYTES);
        isDecided =
            offerBatch(current, source.readBatch(start, maxCount, byteLimit, includesBackfill));
      } catch (RuntimeException e) {
        isDecided = finishTask(current, null, e);
      }
      if (isDecided) {
        return current.future()::runCompletion;
      }
    }
  }

  /** Returns whether {@code batch} has decided {@code current}. */
  private synchronized boolean offerBatch(Request current, MessageSource.Batch batch) {
    if (!current.equals(request)) {
      return false;
    } else if (!batch.messages().isEmpty()) {
      streamEnd = batch.remainder() == MessageSource.Remainder.NONE ? batch.end() : null;
      return finishTask(current, batch.messages(), null);
    } else if (current.acceptsEmptyBatch()
        && batch.remainder() == MessageSource.Remainder.DAMAGED) {
      throw new BalticException(
          Reason.DAMAGED,
          "the message at offset "
              + (batch.end().offset() + 1)
              + " or its log is damaged on the disk, and is not repaired yet");
    }
    shouldRead |= batch.remainder() == MessageSource.Remainder.AVAILABLE;
    scanEnd = batch.end();
    return current.acceptsEmptyBatch()
        && batch.remainder() == MessageSource.Remainder.NONE
        && finishTask(current, batch.messages(), null);
  }

  private synchronized boolean finishTask(
      Request current, @Nullable List<Message> messages, @Nullable Throwable failure) {
    isTaskRunning = decideRequest(current, messages, failure) == null;
    return !isTaskRunning;
  }

  /** Returns {@code current}, or null if it has been replaced or the subscription is closed. */
  private synchronized @Nullable Request decideRequest(
      @Nullable Request current, @Nullable List<Message> messages, @Nullable Throwable failure) {
    if (current == null || !current.equals(request)) {
      return null;
    }
    request = null;
    current.future().decideOutcome(messages, failure);
    return current;
  }
}
