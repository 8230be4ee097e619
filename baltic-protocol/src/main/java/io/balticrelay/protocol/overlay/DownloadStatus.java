package io.balticrelay.protocol.overlay;

/**
 * The progress of a device's catch-ups in all channels together.
 *
 * @param dueBytes the bytes of the messages that remain to be fetched
 * @param arrivedBytes the bytes that have been fetched since the process started
 * @param isDownlinkFull whether the responses have recently passed a queue
 */
public record DownloadStatus(long dueBytes, long arrivedBytes, boolean isDownlinkFull) {
  public static final DownloadStatus IDLE = new DownloadStatus(0, 0, false);
}
