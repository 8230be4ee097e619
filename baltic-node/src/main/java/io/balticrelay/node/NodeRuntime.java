package io.balticrelay.node;

import io.balticrelay.node.internal.runtime.NodeThreads;

/**
 * The threads of one or more nodes, all daemon threads. A node creates its own runtime unless
 * {@link NodeBuilder#setRuntime} gives it a shared one.
 */
public final class NodeRuntime implements AutoCloseable {
  final NodeThreads threads;

  /**
   * Creates a runtime. Most threads start when they are first needed.
   *
   * @param eventLoopCount the threads for protocols and sockets; each node stays on one of them
   * @param cryptoThreadCount the threads that verify messages
   */
  public NodeRuntime(int eventLoopCount, int cryptoThreadCount) {
    threads = new NodeThreads(eventLoopCount, cryptoThreadCount);
  }

  /** Stops the threads. Close the nodes that use them first. */
  @Override
  public void close() {
    threads.close();
  }
}
