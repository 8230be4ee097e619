package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.check.OpenOutcome;

/** An observer that ignores every observation whose method a subclass does not override. */
public class PartialObserver implements DeviceObserver {
  @Override
  public void onProcessStarted(long nowMicros) {}

  @Override
  public void onStreamOpened(
      long nowMicros, int channel, long afterOffset, long afterPostId, long storedCount) {}

  @Override
  public void onDelivered(
      long nowMicros, int channel, long offset, int author, long sequence, long postId, int size) {}

  @Override
  public void onDeviceStreamOpened(long nowMicros, long afterOffset) {}

  @Override
  public void onDeviceStreamDelivered(long nowMicros, long offset, int prefixHash, long postId) {}

  @Override
  public void onPostStored(long nowMicros, long postId) {}

  @Override
  public void onPostSaved(long nowMicros, long postId, int[] holders) {}

  @Override
  public void onAttachmentSaved(long nowMicros, long postId, int[] holders) {}

  @Override
  public void onReferenceRead(long nowMicros, long postId, String reference) {}

  @Override
  public void onAttachmentOpened(long nowMicros, long postId, OpenOutcome outcome) {}

  @Override
  public void onCaughtUpChanged(long nowMicros, int channel, boolean isCaughtUp) {}

  @Override
  public void onFirstStatus(long nowMicros, int channel, boolean isCaughtUp) {}

  @Override
  public void onPreviewed(long nowMicros, int channel, long postId) {}

  @Override
  public void onLinkUp(long nowMicros, int peer, int[] channels) {}

  @Override
  public void onLinkDown(long nowMicros, int peer) {}

  @Override
  public void onSample(
      long nowMicros,
      int pendingHandshakeCount,
      long receivedBytes,
      long sentBytes,
      long livePayloadCount) {}

  @Override
  public void onFramesReceived(long nowMicros, int peer) {}

  @Override
  public void onUnticketedLink(long nowMicros, int peer) {}

  @Override
  public void onCounter(String name, long value) {}
}
