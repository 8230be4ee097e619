package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.transfer.TransferScheduler;

/** What the catch-ups of a device's channels share. */
public final class FetchServices {
  final TransferScheduler scheduler;
  final FetchMemory memory = new FetchMemory();
  final CachedHeads.ClosedChannels closedChannelHeads = new CachedHeads.ClosedChannels();

  public FetchServices(TransferScheduler scheduler) {
    this.scheduler = scheduler;
  }
}
