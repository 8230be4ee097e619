package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.check.OpenOutcome;
import io.balticrelay.testbed.workload.Micros;
import java.io.PrintWriter;
import java.util.Arrays;

/**
 * Writes one device's observations as tab-separated lines: seconds, device, type and arguments.
 * Devices and channels are workload indexes.
 */
final class TraceWriter implements DeviceObserver {
  private final PrintWriter output;
  private final int device;
  private long lastMicros;
  private int batchChannel;
  private long batchLastOffset;
  private int batchMessageCount;

  TraceWriter(PrintWriter output, int device) {
    this.output = output;
    this.device = device;
  }

  @Override
  public void onProcessStarted(long nowMicros) {
    writeLine(nowMicros, "started");
  }

  @Override
  public void onStreamOpened(
      long nowMicros, int channel, long afterOffset, long afterPostId, long storedCount) {
    writeLine(nowMicros, "stream", channel, afterOffset, storedCount);
  }

  @Override
  public void onDelivered(
      long nowMicros, int channel, long offset, int author, long sequence, long postId, int size) {
    if (nowMicros != lastMicros || channel != batchChannel) {
      flushDeliveries();
    }
    lastMicros = nowMicros;
    batchChannel = channel;
    batchLastOffset = offset;
    batchMessageCount++;
  }

  /** Writes the pending batch of deliveries as one line. */
  void flushDeliveries() {
    int messageCount = batchMessageCount;
    if (messageCount > 0) {
      batchMessageCount = 0;
      writeLine(lastMicros, "delivered", batchChannel, batchLastOffset, messageCount);
    }
  }

  @Override
  public void onDeviceStreamOpened(long nowMicros, long afterOffset) {
    writeLine(nowMicros, "device_stream", afterOffset);
  }

  @Override
  public void onDeviceStreamDelivered(long nowMicros, long offset, int prefixHash, long postId) {
    writeLine(nowMicros, "device_stream_delivered", offset, postId);
  }

  @Override
  public void onPostStored(long nowMicros, long postId) {
    writeLine(nowMicros, "stored", postId);
  }

  @Override
  public void onPostSaved(long nowMicros, long postId, int[] holders) {
    writeLine(nowMicros, "saved", postId, Arrays.toString(holders));
  }

  @Override
  public void onAttachmentSaved(long nowMicros, long postId, int[] holders) {
    writeLine(nowMicros, "attachment_saved", postId, Arrays.toString(holders));
  }

  @Override
  public void onReferenceRead(long nowMicros, long postId, String reference) {
    writeLine(nowMicros, "reference", postId, reference);
  }

  @Override
  public void onAttachmentOpened(long nowMicros, long postId, OpenOutcome outcome) {
    writeLine(nowMicros, "attachment_opened", postId, outcome);
  }

  @Override
  public void onCaughtUpChanged(long nowMicros, int channel, boolean isCaughtUp) {
    writeLine(nowMicros, "caught_up", channel, isCaughtUp);
  }

  @Override
  public void onFirstStatus(long nowMicros, int channel, boolean isCaughtUp) {
    writeLine(nowMicros, "first_status", channel, isCaughtUp);
  }

  @Override
  public void onPreviewed(long nowMicros, int channel, long postId) {
    writeLine(nowMicros, "previewed", channel, postId);
  }

  @Override
  public void onLinkUp(long nowMicros, int peer, int[] channels) {
    writeLine(nowMicros, "link_up", peer, Arrays.toString(channels));
  }

  @Override
  public void onLinkDown(long nowMicros, int peer) {
    writeLine(nowMicros, "link_down", peer);
  }

  @Override
  public void onSample(
      long nowMicros,
      int pendingHandshakeCount,
      long receivedBytes,
      long sentBytes,
      long livePayloadCount) {
    writeLine(
        nowMicros, "sample", pendingHandshakeCount, receivedBytes, sentBytes, livePayloadCount);
  }

  @Override
  public void onFramesReceived(long nowMicros, int peer) {
    writeLine(nowMicros, "frames_received", peer);
  }

  @Override
  public void onUnticketedLink(long nowMicros, int peer) {
    writeLine(nowMicros, "unticketed_link", peer);
  }

  @Override
  public void onCounter(String name, long value) {
    writeLine(lastMicros, "counter", name, value);
  }

  private void writeLine(long nowMicros, String type, Object... arguments) {
    flushDeliveries();
    lastMicros = nowMicros;
    output.print(Micros.toSeconds(nowMicros) + "\t" + device + "\t" + type);
    for (Object argument : arguments) {
      output.print("\t" + argument);
    }
    output.print('\n');
  }
}
