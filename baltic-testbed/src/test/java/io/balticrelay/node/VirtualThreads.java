package io.balticrelay.node;

import io.balticrelay.node.internal.runtime.NodeThreads;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.netty.channel.AbstractEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The threads of one node, as events of a {@link VirtualProcess}.
 *
 * <p>Nothing may block the one real thread. So a caller that may wait for the protocol thread (a
 * worker task, or the application in a start or a close) runs that thread's queue itself.
 */
final class VirtualThreads {
  private final VirtualProcess process;
  private final LongSupplier workerDelayMicros;
  private final Queue<Runnable> protocolTasks = new ArrayDeque<>();
  private final List<Runnable> workerTasks = new ArrayList<>();
  private boolean mayCallerBlock;
  private boolean isInProtocolTask;
  private boolean isRunningWorkerTasks;
  private boolean isClosing;

  /** Whether each callback task takes a microsecond, instead of running inside its submitter. */
  boolean defersCallbacks;

  /** Runs after each deferred callback task. */
  Runnable callbackListener = () -> {};

  /** The extra duration of each worker task that a method of this name submits. */
  final Map<String, Long> extraMillisByMethod = new HashMap<>();

  VirtualThreads(VirtualProcess process, LongSupplier workerDelayMicros) {
    this.process = process;
    this.workerDelayMicros = workerDelayMicros;
  }

  NodeThreads createNodeThreads() {
    VirtualExecutor workers = new VirtualExecutor(this::addWorkerTask);
    return new NodeThreads(
        new VirtualExecutor(this::addProtocolTask),
        workers,
        workers,
        new VirtualExecutor(this::addCallbackTask));
  }

  /** Runs {@code call}, which may wait for the protocol thread. */
  void runBlockingCall(Runnable call) {
    boolean couldCallerBlock = mayCallerBlock;
    mayCallerBlock = true;
    try {
      call.run();
    } finally {
      mayCallerBlock = couldCallerBlock;
    }
  }

  /** Runs {@code call}, which may also wait for the workers. */
  void runClosingCall(Runnable call) {
    isClosing = true;
    runBlockingCall(call);
  }

  private void addCallbackTask(Runnable task) {
    if (defersCallbacks && !isClosing) {
      process.scheduleMicros(
          1,
          () -> {
            task.run();
            callbackListener.run();
          });
    } else {
      task.run();
    }
  }

  private void addProtocolTask(Runnable task) {
    protocolTasks.add(task);
    if (!mayCallerBlock) {
      process.schedule(0, this::runProtocolTasks);
    } else if (!isInProtocolTask) {
      runProtocolTasks();
      if (isClosing && !isRunningWorkerTasks) {
        runWorkerTasks();
      }
    }
  }

  /** The tasks must not nest, because one can wait for a resource that another holds. */
  private void runWorkerTasks() {
    isRunningWorkerTasks = true;
    try {
      while (!workerTasks.isEmpty()) {
        workerTasks.remove(0).run();
      }
    } finally {
      isRunningWorkerTasks = false;
    }
  }

  private void runProtocolTasks() {
    isInProtocolTask = true;
    try {
      while (!protocolTasks.isEmpty()) {
        protocolTasks.remove().run();
      }
    } finally {
      isInProtocolTask = false;
    }
  }

  private void addWorkerTask(Runnable task) {
    workerTasks.add(task);
    process.scheduleMicros(
        workerDelayMicros.getAsLong() + 1000 * computeExtraMillis(),
        () -> {
          runProtocolTasks();
          if (workerTasks.remove(task)) {
            runBlockingCall(task);
          }
        });
  }

  private long computeExtraMillis() {
    return extraMillisByMethod.isEmpty()
        ? 0
        : StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .mapToLong(
                            frame -> extraMillisByMethod.getOrDefault(frame.getMethodName(), 0L))
                        .max()
                        .orElse(0));
  }

  private final class VirtualExecutor extends AbstractEventLoop {
    private final Consumer<Runnable> taskConsumer;

    VirtualExecutor(Consumer<Runnable> taskConsumer) {
      this.taskConsumer = taskConsumer;
    }

    @Override
    public void execute(Runnable task) {
      taskConsumer.accept(task);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      return new TimerFuture(
          process.scheduleMicros(Math.floorDiv(unit.toNanos(delay) - 1, 1000) + 1, task));
    }

    @Override
    public boolean inEventLoop(Thread thread) {
      return isInProtocolTask || !mayCallerBlock;
    }

    @Override
    public boolean isShuttingDown() {
      return false;
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Future<?> terminationFuture() {
      throw new UnsupportedOperationException();
    }

    @Override
    @Deprecated
    public void shutdown() {
      throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture register(Channel channel) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
      throw new UnsupportedOperationException();
    }

    @Override
    @Deprecated
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
      throw new UnsupportedOperationException();
    }
  }

  /** Supports only cancellation. */
  private static final class TimerFuture extends DefaultPromise<Void>
      implements ScheduledFuture<Void> {
    private final Scheduler.Cancellable timer;

    TimerFuture(Scheduler.Cancellable timer) {
      super(ImmediateEventExecutor.INSTANCE);
      this.timer = timer;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      timer.cancel();
      return true;
    }

    @Override
    public long getDelay(TimeUnit unit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int compareTo(Delayed other) {
      throw new UnsupportedOperationException();
    }
  }
}
