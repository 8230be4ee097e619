package io.balticrelay.testbed.check;

/**
 * What a runner reports about one device, from one thread at a time and in time order. Times are
 * microseconds since the workload's {@code t} = 0, and negative during warm-up. Devices and
 * channels are workload indexes. The workload's own events need no call: the checker has read them.
 */
public interface DeviceObserver {
  /** The process has started and can send its first packet. Links and counters start anew. */
  void onProcessStarted(long nowMicros);

  /**
   * The app starts to read a channel: after each process start and each {@code follow}.
   *
   * @param afterOffset the last offset reported for the channel, at first the initial message
   *     count, and 0 after an empty or restored disk
   * @param afterPostId the id that the store now has at {@code afterOffset}, or 0 if it has none
   * @param storedCount the stream's last offset in the store, before anything is fetched
   */
  void onStreamOpened(
      long nowMicros, int channel, long afterOffset, long afterPostId, long storedCount);

  /**
   * The app has received a message, own posts included.
   *
   * @param author the author's device index, or -1 for an unknown member
   * @param size the payload's size, or -1 if its bytes differ from those of {@code postId}
   */
  void onDelivered(
      long nowMicros, int channel, long offset, int author, long sequence, long postId, int size);

  /**
   * The app starts to read the device stream after its stored cursor, or after a disk loss from 0.
   */
  void onDeviceStreamOpened(long nowMicros, long afterOffset);

  /**
   * The app has received a message in the device stream.
   *
   * @param prefixHash with {@code offset}, the cursor from which the app resumes
   * @param postId 0 if the payload is wrong
   */
  void onDeviceStreamDelivered(long nowMicros, long offset, int prefixHash, long postId);

  /** The node has acknowledged an own post as durable on this device. */
  void onPostStored(long nowMicros, long postId);

  /** The node has acknowledged an own post as saved. Repeats are ignored. */
  void onPostSaved(long nowMicros, long postId, int[] holders);

  /** The node has acknowledged the attachment of the own post {@code postId} as saved. */
  void onAttachmentSaved(long nowMicros, long postId, int[] holders);

  /** The app has read a post with an attachment. It precedes that {@link #onDelivered}. */
  void onReferenceRead(long nowMicros, long postId, String reference);

  /** The get of an {@code open} event has ended. */
  void onAttachmentOpened(long nowMicros, long postId, OpenOutcome outcome);

  void onCaughtUpChanged(long nowMicros, int channel, boolean isCaughtUp);

  /**
   * Reports the first status that the app reads after a start, a {@code resume} or a suspension.
   */
  void onFirstStatus(long nowMicros, int channel, boolean isCaughtUp);

  /** The app has read a message in a page of the channel's history, perhaps as a preview. */
  void onPreviewed(long nowMicros, int channel, long postId);

  /** A link has entered the active view, or its shared channels have changed. */
  void onLinkUp(long nowMicros, int peer, int[] channels);

  void onLinkDown(long nowMicros, int peer);

  /**
   * Reports a sample, about once a second while the process runs. The last three arguments are
   * increments since the previous sample; bytes include IP and UDP headers.
   *
   * @param livePayloadCount the payloads received on the live lane, duplicates included
   */
  void onSample(
      long nowMicros,
      int pendingHandshakeCount,
      long receivedBytes,
      long sentBytes,
      long livePayloadCount);

  /**
   * With each sample: the transport has delivered a frame of {@code peer} since the previous one.
   */
  void onFramesReceived(long nowMicros, int peer);

  /** The firewall has seen a link, or an attempt at one, that no brokered ticket allows. */
  void onUnticketedLink(long nowMicros, int peer);

  /**
   * Reports a counter's total in the current process, at least before it stops and at the end of
   * the run. The report adds processes up, but takes the maximum of names that start with "max_".
   */
  void onCounter(String name, long value);
}
