package io.balticrelay.node;

import io.balticrelay.transport.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The threads of one or more nodes, all daemon threads. A node creates its own runtime unless
 * {@link NodeBuilder#setRuntime} gives it a shared one.
 */
public final class NodeRuntime implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final ExecutorService cryptoExecutor;
  private final ExecutorService diskExecutor;
  private final Executor callbackExecutor;

  /**
   * Creates a runtime. Most threads start when they are first needed.
   *
   * @param eventLoopCount the threads for protocols and sockets; each node stays on one of them
   * @param cryptoThreadCount the threads that verify messages
   */
  public NodeRuntime(int eventLoopCount, int cryptoThreadCount) {
    if (eventLoopCount < 1 || cryptoThreadCount < 1) {
      throw new IllegalArgumentException(
          "eventLoopCount and cryptoThreadCount must be positive, got "
              + eventLoopCount
              + " and "
              + cryptoThreadCount);
    }
    eventLoops =
        Sockets.createEventLoopGroup(
            eventLoopCount, new DefaultThreadFactory("baltic-protocol", true));
    eventLoops.execute(Preloader::loadSocketClasses);
    cryptoExecutor =
        Executors.newFixedThreadPool(
            cryptoThreadCount, new DefaultThreadFactory("baltic-crypto", true));
    // Bounded by its users: a store has one task at a time, and DiskReads queues the reads.
    diskExecutor = Executors.newCachedThreadPool(new DefaultThreadFactory("baltic-disk", true));
    callbackExecutor = new CallbackExecutor();
  }

  /** Creates a runtime on the given executors, such as those of a test in virtual time. */
  NodeRuntime(
      EventLoopGroup eventLoops,
      ExecutorService cryptoExecutor,
      ExecutorService diskExecutor,
      Executor callbackExecutor) {
    this.eventLoops = eventLoops;
    this.cryptoExecutor = cryptoExecutor;
    this.diskExecutor = diskExecutor;
    this.callbackExecutor = callbackExecutor;
  }

  EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  Executor getCryptoExecutor() {
    return cryptoExecutor;
  }

  Executor getDiskExecutor() {
    return diskExecutor;
  }

  Executor getCallbackExecutor() {
    return callbackExecutor;
  }

  /** Stops the threads. Close the nodes that use them first. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    cryptoExecutor.shutdown();
    diskExecutor.shutdown();
  }
}
