package io.balticrelay.node.internal;

import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.protocol.port.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits on the protocol thread for a state that no event reports. */
final class ConditionPoller {
  private static final int POLL_MILLIS = 50;

  private ConditionPoller() {}

  /** Completes with the first value of {@code state} that {@code isFinal} accepts, or the last. */
  static <T> CompletableFuture<T> pollState(
      ProtocolCalls calls,
      Scheduler scheduler,
      Duration timeout,
      Supplier<T> state,
      Predicate<T> isFinal) {
    return calls.submitCall(
        promise ->
            new Runnable() {
              private final long startMillis = scheduler.getTimeMillis();

              @Override
              public void run() {
                try {
                  T value = state.get();
                  if (isFinal.test(value)
                      || Duration.ofMillis(scheduler.getTimeMillis() - startMillis)
                              .compareTo(timeout)
                          >= 0) {
                    promise.setResult(value);
                  } else {
                    scheduler.schedule(POLL_MILLIS, this);
                  }
                } catch (RuntimeException e) {
                  promise.setFailure(e);
                }
              }
            }.run());
  }

  static void checkTimeout(Duration timeout) {
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("timeout must not be negative, got " + timeout);
    }
  }
}
