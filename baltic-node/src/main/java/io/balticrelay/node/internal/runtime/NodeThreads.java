package io.balticrelay.node.internal.runtime;

import io.balticrelay.transport.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The event loops and executors of one or more nodes. */
public final class NodeThreads implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final ExecutorService cryptoExecutor;
  private final ExecutorService diskExecutor;
  private final Executor callbackExecutor;

  /** Most threads start when they are first needed. */
  public NodeThreads(int eventLoopCount, int cryptoThreadCount) {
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

  /** Uses the given executors, such as those of a test in virtual time. */
  public NodeThreads(
      EventLoopGroup eventLoops,
      ExecutorService cryptoExecutor,
      ExecutorService diskExecutor,
      Executor callbackExecutor) {
    this.eventLoops = eventLoops;
    this.cryptoExecutor = cryptoExecutor;
    this.diskExecutor = diskExecutor;
    this.callbackExecutor = callbackExecutor;
  }

  public EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  public Executor getCryptoExecutor() {
    return cryptoExecutor;
  }

  public Executor getDiskExecutor() {
    return diskExecutor;
  }

  public Executor getCallbackExecutor() {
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
