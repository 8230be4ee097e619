package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.BalticException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a child's failures visible in its log and its exit code. */
final class Failures {
  /**
   * The refusals that follow from the workload's own kills, unfollows, empty disks and post rate.
   */
  private static final Set<BalticException.Reason> EXPECTED_REASONS =
      Set.of(
          BalticException.Reason.CLOSED,
          BalticException.Reason.OVERLOADED,
          BalticException.Reason.NOT_FOLLOWED,
          BalticException.Reason.UNKNOWN_ATTACHMENT,
          BalticException.Reason.UNKNOWN_MESSAGE);

  private Failures() {}

  /** Passes the result of {@code future} to {@code action}, and logs a failure of either. */
  static <T> void handleResult(CompletableFuture<T> future, Consumer<T> action) {
    future.thenAccept(action).exceptionally(Failures::logFailure);
  }

  /** Ends the process, which the shard reports as a crash. */
  static void exitProcess(Exception failure) {
    logFailure(failure);
    Runtime.getRuntime().halt(1);
  }

  @SuppressWarnings("SystemOut") // The shard redirects standard error to the device's log.
  private static @Nullable Void logFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof BalticException refusal
        && EXPECTED_REASONS.contains(refusal.getReason()))) {
      failure.printStackTrace();
    }
    return null;
  }
}
