package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads consecutive verified blocks for the application, and fetches those that are missing. */
public final class BlockReader extends Demand {
  private static final int MAX_BLOCK_COUNT = 8;
  private static final int MIN_CHECK_INTERVAL_MILLIS = 50;

  /** A block that is unreadable so often, although it is written again, is on a failing disk. */
  private static final int MAX_READ_ATTEMPT_COUNT = 4;

  private final AttachmentId id;
  private final AttachmentStore store;
  private final Downloads downloads;
  private final AttachmentDownload download;
  private final int timeoutMillis;
  private final Timer timeoutTimer;
  private @Nullable Listener listener;
  private @Nullable StoreException failure;
  private int nextIndex;
  private int attemptCount;
  private boolean isReading;

  /** The value of the download's silence clock at which the open read times out. */
  private long timeoutSilenceMillis;

  /** Receives the one outcome of a read. */
  public interface Listener {
    /** Takes at least one block. */
    void onBlocks(int firstIndex, List<ByteBuffer> blocks);

    /** Reports that no source has sent anything for the timeout. The read may be repeated. */
    void onTimeout();

    void onFailure(StoreException failure);
  }

  BlockReader(
      AttachmentId id,
      int firstIndex,
      int endIndex,
      int timeoutMillis,
      NodeContext context,
      AttachmentStore store,
      Downloads downloads) {
    super(firstIndex, endIndex);
    this.id = id;
    this.store = store;
    this.downloads = downloads;
    this.timeoutMillis = timeoutMillis;
    nextIndex = firstIndex;
    timeoutTimer = context.createTimer(this::checkTimeout);
    download = downloads.addDemand(id, this);
  }

  /** Requires that no read is open, and that a block remains. */
  public void readBlocks(Listener listener) {
    if (failure != null) {
      listener.onFailure(failure);
    } else {
      this.listener = listener;
      onProgress(download);
    }
  }

  /** Ends the demand. An open read gets no outcome. */
  public void close() {
    listener = null;
    timeoutTimer.cancel();
    store.recordUse(id);
    downloads.removeDemand(id, this);
  }

  private void checkTimeout() {
    long remainingMillis = timeoutSilenceMillis - download.updateSilence();
    if (remainingMillis > 0) {
      timeoutTimer.scheduleWithin(Math.max(MIN_CHECK_INTERVAL_MILLIS, remainingMillis));
    } else {
      takeListener().onTimeout();
    }
  }

  private Listener takeListener() {
    Listener taken = Objects.requireNonNull(listener);
    listener = null;
    timeoutTimer.cancel();
    return taken;
  }

  @Override
  Purpose getPurpose() {
    return Purpose.READ;
  }

  @Override
  void onProgress(AttachmentDownload unused) {
    timeoutTimer.cancel();
    if (listener == null || isReading || download.isScanning()) {
      return;
    }
    int blockCount =
        Math.min(
            MAX_BLOCK_COUNT, Math.min(endIndex - nextIndex, download.countStoredRun(nextIndex)));
    if (blockCount == 0) {
      timeoutSilenceMillis = download.updateSilence() + timeoutMillis;
      timeoutTimer.scheduleWithin(timeoutMillis);
    } else {
      isReading = true;
      store.readBlocks(id, nextIndex, blockCount, this::onRead);
    }
  }

  private void onRead(List<ByteBuffer> blocks) {
    isReading = false;
    if (listener == null) {
      return;
    } else if (!blocks.isEmpty()) {
      attemptCount = 0;
      nextIndex += blocks.size();
      takeListener().onBlocks(nextIndex - blocks.size(), blocks);
    } else if (++attemptCount == MAX_READ_ATTEMPT_COUNT) {
      onFailure(
          new StoreException(
              "cannot read chunk " + nextIndex + " of attachment " + id, false, null));
    } else {
      downloads.onReadFailure(id, nextIndex);
      onProgress(download);
    }
  }

  @Override
  void onFailure(StoreException failure) {
    this.failure = failure;
    if (listener != null) {
      takeListener().onFailure(failure);
    }
  }
}
