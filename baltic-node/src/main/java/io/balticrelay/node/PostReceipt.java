package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The progress of one post. After {@code stored} has completed, the node retries until the post is
 * saved, across restarts and whatever happens to these futures.
 *
 * @param stored completes when the post is durable on this device. It fails with {@link
 *     BalticException} if the post was refused, and with {@link StoreException} if the write
 *     failed. After a failed write or a close the outcome is unknown: retry with the same key.
 * @param saved completes after {@code stored}, with at least three other members that have synced
 *     the post to their disks. It has no timeout, and fails if the node closes first.
 */
public record PostReceipt(
    MessageId id, CompletableFuture<Void> stored, CompletableFuture<List<MemberId>> saved) {}
