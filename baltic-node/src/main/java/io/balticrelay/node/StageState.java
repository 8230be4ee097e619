package io.balticrelay.node;

import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node in the tree of a {@link BatchRead} and its dependent stages. It determines whether the
 * stage's result reaches the application, and retains no result. Thread-safe.
 */
final class StageState {
  private static final ThreadLocal<@Nullable StageState> RUNNING_FUNCTION = new ThreadLocal<>();

  enum Kind {
    /** The callback returns a result, which may reach nobody. */
    FUNCTION,
    /** The callback is the receiver. */
    CONSUMER,
    OTHER
  }

  private final Queue<StageState> children = new ConcurrentLinkedQueue<>();
  private final @Nullable StageState parent;
  private final Kind kind;

  /** False for a stage of either of two futures, until its callback gets the parent's result. */
  private volatile boolean hasParentInput;

  private volatile boolean hasStarted;

  /** Whether a later read has replaced this consumer, whose callback then does not run. */
  private volatile boolean isSkipped;

  /** Null until the stage exists, which may be after its callback has run. */
  private volatile @Nullable WeakReference<Future<?>> stage;

  /** Whether a timeout, a default value or a cancellation has completed the stage. */
  volatile boolean isEnded;

  /** Whether a wait for the stage has ended without its result. */
  volatile boolean isTimedOut;

  volatile boolean isRetrieved;

  StageState() {
    this(null, Kind.OTHER, true);
  }

  private StageState(@Nullable StageState parent, Kind kind, boolean hasParentInput) {
    this.parent = parent;
    this.kind = kind;
    this.hasParentInput = hasParentInput;
  }

  /** Returns the stage whose function the calling thread runs, or null. */
  static @Nullable StageState getRunningFunction() {
    return RUNNING_FUNCTION.get();
  }

  StageState addChild(Kind childKind, boolean isEither) {
    StageState child = new StageState(this, childKind, !isEither);
    children.add(child);
    isTimedOut = false; // The application waits again, through the child.
    return child;
  }

  void setStage(Future<?> newStage) {
    stage = new WeakReference<>(newStage);
  }

  /** Returns whether the callback's own outcome has completed the stage. */
  boolean hasCallbackOutcome() {
    WeakReference<Future<?>> reference = stage;
    if (isEnded || reference == null) {
      return false;
    }
    Future<?> future = reference.get();
    return future == null || future.isDone();
  }

  void removeFromParent() {
    if (parent != null) {
      parent.children.remove(this);
    }
  }

  /** Skips each dependent consumer that has not started, and whose wait has ended. */
  void skipAbandonedConsumers() {
    for (StageState child : children) {
      if (child.kind == Kind.CONSUMER) {
        child.skipIfAbandoned();
      } else if (child.hasParentInput) {
        child.skipAbandonedConsumers();
      }
    }
  }

  private synchronized void skipIfAbandoned() {
    isSkipped = !hasStarted && isAbandoned();
  }

  /** Returns false if this consumer is skipped. Otherwise it can no longer be. */
  synchronized boolean startConsumer() {
    hasStarted = !isSkipped;
    return hasStarted;
  }

  boolean hasSkippedConsumer() {
    return isSkipped || children.stream().anyMatch(StageState::hasSkippedConsumer);
  }

  <U> U runCallback(boolean isParentResult, Supplier<U> callback) {
    hasParentInput = hasParentInput || isParentResult;
    hasStarted = true;
    StageState outer = RUNNING_FUNCTION.get();
    RUNNING_FUNCTION.set(kind == Kind.FUNCTION ? this : null);
    try {
      return callback.get();
    } finally {
      RUNNING_FUNCTION.set(outer);
    }
  }

  /** Returns whether a dependent stage passes this one's result to the application. */
  boolean hasDeliveringChild() {
    return children.stream().anyMatch(child -> child.hasParentInput && child.isDelivering());
  }

  /** Returns whether the application has the result, or has not stopped waiting for it. */
  boolean isDelivering() {
    return hasReceiver() || !isAbandoned();
  }

  private boolean hasReceiver() {
    if (kind == Kind.CONSUMER) {
      return hasStarted || !(isEnded || isSkipped);
    }
    return !isEnded
        && (isRetrieved
            || children.stream().anyMatch(child -> child.hasParentInput && child.hasReceiver()));
  }

  private boolean isAbandoned() {
    return isEnded
        || isSkipped
        || isTimedOut
        || children.stream().anyMatch(child -> !child.hasParentInput || child.isAbandoned());
  }
}
