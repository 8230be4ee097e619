package io.balticrelay.node;

import io.balticrelay.transport.Sockets;
import io.balticrelay.transport.tls.TlsSecurity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.DefaultChannelId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Initializes Netty and its native libraries on other cores while the calling thread reads the
 * identity, once for each process. See journal/process-start.md.
 */
final class Preloader {
  private static @Nullable CompletableFuture<?> loading;

  private Preloader() {}

  /**
   * Starts the loading, unless it has started already. Returns Netty's future, which never fails.
   */
  static synchronized CompletableFuture<?> startLoading() {
    if (loading == null) {
      // The node's own first use of a class repeats a failure, and reports it.
      loading = runOnNewThread(Preloader::loadNetty);
      CompletableFuture<?> unused = runOnNewThread(Preloader::loadAnnotation);
    }
    return loading;
  }

  private static void loadNetty() {
    Sockets.getServerChannelFactory();
    // Only now, because two threads that load native libraries can deadlock.
    CompletableFuture<?> unused = runOnNewThread(TlsSecurity::preloadClasses);
    ByteBufAllocator.DEFAULT.directBuffer(1).release();
    DefaultChannelId.newInstance();
  }

  /**
   * Netty reads this annotation when it binds, and the first one makes the JVM generate proxy
   * classes. Initializing a Netty class or loading a native library here could deadlock.
   */
  private static void loadAnnotation() {
    boolean unused = ChannelInitializer.class.isAnnotationPresent(ChannelHandler.Sharable.class);
  }

  private static CompletableFuture<?> runOnNewThread(Runnable task) {
    return CompletableFuture.runAsync(task, Preloader::startThread).exceptionally(failure -> null);
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "baltic-preload");
    thread.setDaemon(true);
    thread.start();
  }
}
