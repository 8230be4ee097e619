package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.port.StoreException;
import org.jspecify.annotations.Nullable;

/** The chunks that one user of an {@link AttachmentDownload} needs. It keeps the download open. */
abstract class Demand {
  final int firstIndex;
  final int endIndex;

  Demand(int firstIndex, int endIndex) {
    this.firstIndex = firstIndex;
    this.endIndex = endIndex;
  }

  /** Returns the link over which this device was asked to pin the attachment, or null. */
  @Nullable Link getUpstream() {
    return null;
  }

  /** Returns whether an application waits for the chunks. */
  boolean isRead() {
    return false;
  }

  /** Runs when the set of stored chunks may have changed. */
  abstract void onProgress(AttachmentDownload download);

  /** Reports that the download has ended, and has dropped this demand. */
  abstract void onFailure(StoreException failure);
}
