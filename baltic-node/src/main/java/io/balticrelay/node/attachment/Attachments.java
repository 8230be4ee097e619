package io.balticrelay.node.attachment;

import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's attachments: content that is saved like a message, but fetched only on demand. Putting
 * one returns a <i>reference</i>, a URL-safe text of at most 256 characters, which the application
 * sends in a payload. It contains the key, so every member that has it can read the content.
 *
 * <pre>{@code
 * String reference = attachments.putFile("crew", photo, ProgressListener.NONE).join();
 * node.postMessage("crew", reference.getBytes(UTF_8));
 *
 * attachments.getFile(reference, copy, Duration.ofSeconds(30), ProgressListener.NONE).join();
 * }</pre>
 *
 * <p>All methods are thread-safe and return at once. A malformed reference throws {@link
 * IllegalArgumentException}. A future fails with {@code BalticException} after a refusal, with
 * {@code StoreException} if the node's disk is full or fails, and with {@link IOException} if the
 * caller's file or stream does.
 */
public interface Attachments {
  /** The limit on the size of an attachment: 256 MiB. */
  long MAX_BYTES = 256L << 20;

  /**
   * Copies {@code file} into the store, also while offline, and returns its reference once it is
   * durable there. The node then retries until it is saved, across restarts. After a failure or a
   * cancellation of the future, nothing is stored. Fails with {@code NOT_FOLLOWED} or {@code
   * PAYLOAD_TOO_LARGE}.
   */
  CompletableFuture<String> putFile(String channel, Path file, ProgressListener listener);

  /**
   * Like {@link #putFile}. Reads {@code content} to its end on another thread, and leaves it open.
   */
  CompletableFuture<String> putStream(
      String channel, InputStream content, ProgressListener listener);

  /**
   * Returns three other members that have synced an own attachment, as soon as they have. It has no
   * timeout. Fails with {@code UNKNOWN_ATTACHMENT} unless this device has put it and not deleted
   * it.
   */
  CompletableFuture<List<MemberId>> awaitSaved(String reference);

  /**
   * Fetches an attachment, and then atomically creates or replaces {@code file}. After a failure or
   * a cancellation, {@code file} is unchanged, and the next call resumes the download.
   *
   * @param timeout the wait without any progress, after which the future fails with {@code
   *     UNAVAILABLE}
   */
  CompletableFuture<Void> getFile(
      String reference, Path file, Duration timeout, ProgressListener listener);

  /**
   * Like {@link #getFile}. Writes verified bytes to {@code target} on another thread, and leaves it
   * open. A cancellation does not interrupt a write that has begun.
   */
  CompletableFuture<Void> getStream(
      String reference, OutputStream target, Duration timeout, ProgressListener listener);

  /** Starts to fetch {@code length} bytes from {@code offset} on, and returns their reader. */
  AttachmentReader openReader(String reference, long offset, long length, Duration timeout);

  /** Returns the size of the content, which the reference itself has. */
  long getSize(String reference);

  CompletableFuture<AttachmentStatus> getStatus(String reference);

  /**
   * Deletes this device's copy, if it has one. For an own attachment that is not saved yet, that is
   * the only copy. Fails with {@code PINNED} if this device is one of the holders.
   */
  CompletableFuture<Void> deleteAttachment(String reference);

  CompletableFuture<AttachmentSummary> getSummary();
}
