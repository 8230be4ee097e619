package io.balticrelay.node.attachment;

import java.util.concurrent.CompletableFuture;

/** Reads a range of an attachment in order. The node fetches the range until this is closed. */
public interface AttachmentReader extends AutoCloseable {
  /**
   * Returns the next verified bytes, at most 256 KiB, or none at the end. Call it again only when
   * the future is complete. After a failure with {@code UNAVAILABLE}, a cancellation or a timeout,
   * the next read returns the same bytes.
   */
  CompletableFuture<byte[]> readNext();

  /** Stops the download, and fails an incomplete read. The fetched bytes stay in the cache. */
  @Override
  void close();
}
