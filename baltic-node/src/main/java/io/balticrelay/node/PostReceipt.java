package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The progress of one post. After {@link #stored} has completed, the node retries until the post is
 * saved, across restarts and whatever happens to these futures.
 */
public final class PostReceipt {
  private final Supplier<MessageId> idSupplier;
  private final CompletableFuture<Void> stored;
  private final CompletableFuture<List<MemberId>> saved;

  public PostReceipt(
      CompletableFuture<Void> stored,
      CompletableFuture<List<MemberId>> saved,
      Supplier<MessageId> idSupplier) {
    this.idSupplier = idSupplier;
    this.stored = stored;
    this.saved = saved;
  }

  /**
   * Returns the message's id. For a post with an idempotency key, a call before {@link #stored} has
   * completed waits until the protocol thread has looked the key up.
   */
  public MessageId id() {
    return idSupplier.get();
  }

  /**
   * Completes when the post is durable on this device. It fails with {@link BalticException} if the
   * post was refused, and with {@link StoreException} if the write failed. After a failed write or
   * a close the outcome is unknown: retry with the same key.
   */
  public CompletableFuture<Void> stored() {
    return stored;
  }

  /**
   * Completes after {@link #stored}, with at least three other members that have synced the post to
   * their disks. It has no timeout, and fails if the node closes first.
   */
  public CompletableFuture<List<MemberId>> saved() {
    return saved;
  }
}
