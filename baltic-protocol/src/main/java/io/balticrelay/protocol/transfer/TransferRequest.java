package io.balticrelay.protocol.transfer;

import io.balticrelay.protocol.channel.Link;

/** A request whose response has not yet been received and processed in full. */
public abstract class TransferRequest {
  final Transfer transfer;
  final long requestId;
  final int estimatedBytes;

  // The time of sending, on the monotonic clock and on that of the StallMonitor.
  long sentMillis;
  long sentRunningMillis;

  /** Whether other sources may claim its parts again. */
  boolean isReleased;

  protected TransferRequest(Transfer transfer, long requestId, int estimatedBytes) {
    this.transfer = transfer;
    this.requestId = requestId;
    this.estimatedBytes = estimatedBytes;
  }

  /** Returns whether the last frame of the response has arrived. */
  protected abstract boolean isAnswered();

  /** Lets other sources claim the requested parts. A late response is still accepted. */
  protected abstract void releaseClaims();

  /** Returns whether {@code other} has a part that this request has not yet received. */
  protected abstract boolean canBeServedBy(Link other);

  /** Runs each second while the source has been silent for longer than the timeout. */
  protected void onTimeout() {}
}
