package io.balticrelay.node.attachment;

/** Receives the progress of a put or a get, on a thread that may block. */
public interface ProgressListener {
  ProgressListener NONE = (doneBytes, totalBytes) -> {};

  /** Takes a {@code totalBytes} of -1 while the length of a stream is unknown. */
  void onProgress(long doneBytes, long totalBytes);
}
