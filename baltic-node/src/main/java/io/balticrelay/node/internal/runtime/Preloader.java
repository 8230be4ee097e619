package io.balticrelay.node.internal.runtime;

import io.balticrelay.transport.Sockets;
import io.balticrelay.transport.tls.TlsSecurity;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import java.lang.reflect.Method;
import java.security.Security;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Initializes Netty, TLS and their native libraries on other cores while the calling thread reads
 * the identity and opens the store, once for each process. See journal/decisions/process-start.md.
 *
 * <pre>
 * caller:     identity ------------> event loops, store -> TLS context -> bind
 * first:      Netty's epoll -> Conscrypt ----------------^               ^
 * second:     the JDK's classes ---^                                     |
 * event loop:                        Netty's buffers and sockets --------+
 * </pre>
 */
public final class Preloader {
  private static @Nullable CompletableFuture<?> loading;

  private Preloader() {}

  /**
   * Starts the loading, unless it has started already. Returns Netty's future, which never fails.
   */
  public static synchronized CompletableFuture<?> startLoading() {
    if (loading == null) {
      // The node's own first use of a class repeats a failure, and reports it.
      loading = runOnNewThread(Preloader::loadEpoll);
      CompletableFuture<?> unused = runOnNewThread(Preloader::loadPlatformClasses);
    }
    return loading;
  }

  private static void loadEpoll() {
    Sockets.getServerChannelFactory();
    // Only now, because two threads that load native libraries can deadlock.
    CompletableFuture<?> unused = runOnNewThread(TlsSecurity::preloadClasses);
  }

  /** Loads what a bind needs. Runs on an event loop. */
  static void loadSocketClasses() {
    // The TLS thread enters the cyclic initializers of Netty's buffers at the same class.
    ByteBufUtil.decodeHexDump("");
    Unpooled.directBuffer(1).release();
    Sockets.createDatagramChannel().unsafe().closeForcibly();
  }

  /** Initializing a Netty class or loading a native library here could deadlock. */
  private static void loadPlatformClasses() {
    // Conscrypt logs through the platform, and the certificates' keys need its EC parameters.
    Logger.getGlobal();
    Security.getProvider("SunEC");
    // Netty reads annotations when it binds, and the first one makes the JVM generate classes.
    boolean unused = ChannelInitializer.class.isAnnotationPresent(ChannelHandler.Sharable.class);
    for (Method method : ChannelInboundHandlerAdapter.class.getDeclaredMethods()) {
      method.getAnnotations();
    }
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
