package io.balticrelay.testbed.bench;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The configuration of the benchmarks' nodes, which use loopback addresses only. */
final class BenchNodes {
  /** Ends a benchmark that makes no progress. */
  static final int TIMEOUT_SECONDS = 300;

  private BenchNodes() {}

  static NodeBuilder configureNode(Path dataDirectory, Reachability reachability) {
    return BalticNode.builder(dataDirectory)
        .setListenAddress(getLoopbackAddress(0))
        .setReachability(reachability)
        .addChannel(BenchFixture.CHANNEL);
  }

  static InetSocketAddress getLoopbackAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  static int getPort(BalticNode node) {
    return awaitResult(node.getStatus()).addresses().get(0).getPort();
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
