package io.balticrelay.store.segment;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Compresses a log's old segments in the background, oldest first. A file records how far it has
 * come, so that a start resumes there and samples no incompressible segment again.
 */
public final class SegmentArchiver {
  private static final String FILE_NAME = "archived";

  /** After a failure, this fraction of a segment is appended before the next attempt. */
  private static final int RETRY_DIVISOR = 32;

  private final StoreContext context;
  private final SegmentDirectory directory;
  private volatile boolean isCancelled;

  // Confined to the protocol thread.
  private boolean isRunning;
  private long lastStartPosition;
  private long retryPosition;

  public SegmentArchiver(StoreContext context, SegmentDirectory directory) {
    this.context = context;
    this.directory = directory;
  }

  /** Starts a pass if a segment has begun since the last one, in a log that ends at {@code end}. */
  public void startIfDue(long end) {
    long startPosition = directory.getStartPositions().last();
    if (isRunning || isCancelled || startPosition == lastStartPosition || end < retryPosition) {
      return;
    }
    isRunning = true;
    context
        .committer()
        .runInBackground(
            () -> {
              boolean isComplete = compressSegments();
              return () -> {
                isRunning = false;
                if (isComplete) {
                  lastStartPosition = startPosition;
                  startIfDue(end);
                } else {
                  retryPosition = end + 1 + context.limits().segmentBytes() / RETRY_DIVISOR;
                }
              };
            });
  }

  /** Aborts the pass in progress, waits for it, and prevents further ones. */
  public void cancelWrites() {
    isCancelled = true;
    synchronized (this) {
      context.files().evictFiles(directory.getPath());
    }
  }

  /** Returns false after a failure, which does not stop the compression of later segments. */
  private synchronized boolean compressSegments() {
    Path progressFile = directory.getPath().resolve(FILE_NAME);
    long end = directory.findArchiveEnd();
    try {
      long start = isCancelled ? end : Math.min(end, readProgress(progressFile));
      boolean isComplete = true;
      for (long segment : directory.getStartPositions().subSet(start, end)) {
        isComplete &= !isCancelled && tryCompressSegment(segment);
      }
      if (isComplete && Math.max(start, directory.getStartPositions().first()) < end) {
        byte[] block = Blocks.encodeBlock(writer -> writer.writeVarint(end));
        context.replaceFile(progressFile, output -> output.write(block));
      }
      return isComplete;
    } catch (IOException e) {
      context.reportFailure("record the compression of segments", directory.getPath(), e);
      return false;
    }
  }

  private boolean tryCompressSegment(long segment) {
    try {
      directory.compressSegment(context, segment, () -> isCancelled);
      return true;
    } catch (IOException e) {
      if (!isCancelled && directory.getStartPositions().contains(segment)) {
        context.reportFailure("compress a segment", directory.getPath(), e);
      }
      return false;
    }
  }

  /** Returns 0 if the file is unusable, which only repeats the sampling. */
  private long readProgress(Path file) {
    try (BlockScanner scanner = new BlockScanner(context.disk(), file)) {
      Long position = scanner.readBlock(0, scanner.readBlockBytes(0), WireReader::readVarint);
      return position == null ? 0 : position;
    } catch (IOException e) {
      return 0;
    }
  }
}
