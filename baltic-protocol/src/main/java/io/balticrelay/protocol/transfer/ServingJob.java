package io.balticrelay.protocol.transfer;

/** The answer to one request, which {@link ServingQueues} sends in parts. */
public interface ServingJob {
  /** Returns true for the bulk lane, and false for the live lane. */
  boolean isBulk();

  /** Returns whether the job gets the least share of a saturated uplink. */
  default boolean isBackground() {
    return false;
  }

  /** Returns whether the last part is sent, or the job is cancelled. */
  boolean isFinished();

  /** Returns 0, or the retry delay with which to refuse the job instead of sending a part. */
  default int getRefusalMillis() {
    return 0;
  }

  /** Reads and sends about {@code maxBytes}, and then runs {@code onSent}. */
  void sendPart(int maxBytes, Runnable onSent);

  /** Sends a refusal on the live lane. */
  void sendRefusal(int retryMillis);
}
