package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.execution.LimitedExecutor;
import io.balticrelay.protocol.port.Scheduler;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of one subscription of the device stream. While a catch-up is short of CPU time, a
 * replay gets one read in each interval, and so do single new messages, each of which would cost a
 * merge and a sync. A backlog of new messages is never delayed. Thread-safe.
 */
final class ReadThrottle {
  static final int INTERVAL_MILLIS = 3000;

  /** Ends the throttling of a device that does not catch up. */
  static final int MAX_INTERVAL_COUNT = 20;

  private final Environment environment;

  // Guarded by this.
  private LimitedExecutor.@Nullable Task deferredRead;
  private boolean hasNewBacklog;
  private boolean isCheckPending;
  private boolean isThrottled;
  private int intervalCount;

  /**
   * What all throttles of a node share.
   *
   * @param isCatchingUp thread-safe
   * @param isCpuLimited called on the protocol thread, as {@code scheduler} is
   */
  record Environment(
      LimitedExecutor readExecutor,
      Executor protocolExecutor,
      Scheduler scheduler,
      BooleanSupplier isCatchingUp,
      BooleanSupplier isCpuLimited) {}

  ReadThrottle(Environment environment) {
    this.environment = environment;
  }

  /** Takes a read. The previous one must have ended. */
  synchronized void submitRead(LimitedExecutor.Task read) {
    if (isThrottled && !hasNewBacklog) {
      deferredRead = read;
    } else {
      environment.readExecutor().submitTask(read);
    }
  }

  /**
   * Reports the end of a read. No read waits for the protocol thread's check that follows.
   *
   * @param hasNewBacklog whether the next read continues with messages that this process has stored
   */
  synchronized void onRead(boolean hasNewBacklog) {
    this.hasNewBacklog = hasNewBacklog;
    if (isCheckPending) {
      return;
    }
    isCheckPending = environment.isCatchingUp().getAsBoolean();
    if (isCheckPending) {
      environment.protocolExecutor().execute(this::updateThrottling);
    } else {
      intervalCount = 0;
    }
  }

  private synchronized void updateThrottling() {
    isThrottled =
        environment.isCpuLimited().getAsBoolean()
            && environment.isCatchingUp().getAsBoolean()
            && intervalCount < MAX_INTERVAL_COUNT;
    isCheckPending = isThrottled;
    if (isThrottled) {
      intervalCount++;
      environment.scheduler().schedule(INTERVAL_MILLIS, this::updateThrottling);
    }
    LimitedExecutor.Task read = deferredRead;
    deferredRead = null;
    if (read != null) {
      environment.readExecutor().submitTask(read);
    }
  }
}
