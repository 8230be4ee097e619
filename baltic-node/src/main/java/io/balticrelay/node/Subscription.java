package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.StoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one channel's messages from the disk, in offset order: first the stored ones, then new ones
 * as they become durable. Nothing is buffered for it, so a slow reader costs the node nothing and
 * misses nothing.
 *
 * <p>A subscription has one read at a time. A read that is cancelled or times out consumes no
 * message. A callback of a read may block, but must not wait for the same subscription's next read.
 */
public final class Subscription implements AutoCloseable {
  private static final int MAX_BATCH_MESSAGE_COUNT = 1024;
  private static final int MAX_BATCH_PAYLOAD_BYTES = 512 * 1024;

  private final Supplier<ChannelReader> readerSupplier;
  private final Executor diskExecutor;
  private final Consumer<Subscription> onClosed;

  // Confined to the one task that runs serveRequests.
  private long offset;
  private Consumer<ChannelReader> startCheck;

  // Guarded by this.
  private CompletableFuture<List<Message>> request = CompletableFuture.completedFuture(List.of());
  private boolean acceptsEmptyBatch;
  private boolean shouldRead = true;
  private boolean isTaskRunning;
  private @Nullable BalticException closeReason;

  Subscription(
      Supplier<ChannelReader> readerSupplier,
      long afterOffset,
      Consumer<ChannelReader> startCheck,
      Executor diskExecutor,
      Consumer<Subscription> onClosed) {
    this.readerSupplier = readerSupplier;
    this.offset = afterOffset;
    this.startCheck = startCheck;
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

  /** Reports that the channel has more durable messages. Never blocks on the reader. */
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
      return CompletableFuture.failedFuture(closeReason);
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
      ChannelReader reader = readerSupplier.get();
      boolean hasMore = offset < reader.getMessageCount();
      List<Message> batch = readBatch(reader);
      if (batch.isEmpty()) {
        if (mayBeEmpty && hasMore) {
          throw new BalticException(
              Reason.DAMAGED,
              "the message at offset "
                  + (offset + 1)
                  + " is damaged on the disk, and no peer has supplied it again yet");
        }
        if (mayBeEmpty) {
          currentRequest.complete(batch);
        }
        return false;
      }
      long lastOffset = batch.get(batch.size() - 1).offset();
      if (currentRequest.complete(batch)) {
        offset = lastOffset;
      }
      return offset < reader.getMessageCount();
    } catch (RuntimeException e) {
      currentRequest.completeExceptionally(e);
      return true;
    }
  }

  private List<Message> readBatch(ChannelReader reader) {
    startCheck.accept(reader);
    startCheck = checkedReader -> {};
    List<Message> batch = new ArrayList<>();
    for (StoredMessage message :
        reader.read(offset, MAX_BATCH_MESSAGE_COUNT, MAX_BATCH_PAYLOAD_BYTES)) {
      MessageId id = new MessageId(message.author(), message.postId());
      Cursor cursor = new Cursor(message.offset(), reader.getPrefixHash(message.offset()));
      batch.add(new Message(cursor, id, message.sequence(), message.payload()));
    }
    return batch;
  }
}
