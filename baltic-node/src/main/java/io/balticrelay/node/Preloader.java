package io.balticrelay.node;

import io.balticrelay.transport.Sockets;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultChannelId;
import io.netty.handler.codec.quic.Quic;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Initializes Netty and its native libraries on another core while the calling thread reads the
 * identity, once for each process. See journal/process-start.md.
 */
final class Preloader {
  private static @Nullable CompletableFuture<?> loading;

  private Preloader() {}

  /** Starts the loading, unless it has started already. Its future never fails. */
  static synchronized CompletableFuture<?> startLoading() {
    if (loading == null) {
      // The node's own first use of a class repeats a failure, and reports it.
      loading =
          CompletableFuture.runAsync(Preloader::loadNetty, Preloader::startThread)
              .exceptionally(failure -> null);
    }
    return loading;
  }

  private static void loadNetty() {
    Sockets.getServerChannelFactory();
    Quic.ensureAvailability();
    ByteBufAllocator.DEFAULT.directBuffer(1).release();
    DefaultChannelId.newInstance();
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "baltic-preload");
    thread.setDaemon(true);
    thread.start();
  }
}
