package io.balticrelay.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** Event loops and sockets of the platform's best kind: epoll on Linux, NIO elsewhere. */
public final class Sockets {
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final ReusedReadBuffer READ_BUFFER =
      new ReusedReadBuffer(Epoll.isAvailable(), System::nanoTime);

  private static final DatagramAllocator ALLOCATOR = new DatagramAllocator();

  private Sockets() {}

  /** Creates event loops on which {@link PacedTransport} can run. */
  public static EventLoopGroup createEventLoopGroup(int threadCount, ThreadFactory threadFactory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        threadFactory,
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Returns a factory of TCP listeners that can run on the same event loops. */
  public static ChannelFactory<ServerSocketChannel> getServerChannelFactory() {
    return Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
  }

  /** Creates an unconnected TCP socket that can run on the same event loops. */
  public static Channel createStreamChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** Creates an unbound UDP socket, with receive offload where the kernel has it. */
  public static Channel createDatagramChannel() {
    Channel socket = Epoll.isAvailable() ? new EpollDatagramChannel() : new NioDatagramChannel();
    socket
        .config()
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(READ_BUFFER)
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(SOCKET_BUFFER_BYTES / 2, SOCKET_BUFFER_BYTES));
    trySetOption(socket, ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    trySetOption(socket, ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES);
    if (Epoll.isAvailable()) {
      trySetOption(socket, EpollChannelOption.UDP_GRO, true);
      trySetOption(socket, LinuxOptions.IP_MTU_DISCOVER, LinuxOptions.PMTUDISC_PROBE);
      trySetOption(socket, LinuxOptions.IPV6_MTU_DISCOVER, LinuxOptions.PMTUDISC_PROBE);
    }
    return socket;
  }

  /** Tells whether UDP sockets forbid fragmentation, which Java's own cannot. */
  public static boolean isFragmentationForbidden() {
    return Epoll.isAvailable();
  }

  /** Binds a UDP socket whose packets go to {@code handler}: at once, if on the event loop. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static ChannelFuture bindDatagramSocket(
      EventLoop eventLoop, InetSocketAddress address, ChannelHandler handler) {
    Channel socket = createDatagramChannel();
    boolean hasOffload =
        Epoll.isAvailable() && EpollDatagramChannel.isSegmentedDatagramPacketSupported();
    socket.pipeline().addLast(new SegmentCoalescer(hasOffload), handler);
    eventLoop.register(socket);
    return socket.bind(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Each option only improves speed, so a kernel that lacks it is no reason to fail. */
  static <T> void trySetOption(Channel socket, ChannelOption<T> option, T value) {
    try {
      socket.config().setOption(option, value);
    } catch (ChannelException e) {
      LoggerFactory.getLogger(Sockets.class).debug("Cannot set {}: {}", option, e.toString());
    }
  }

  private static final class LinuxOptions {
    static final ChannelOption<Integer> IP_MTU_DISCOVER =
        new IntegerUnixChannelOption("IP_MTU_DISCOVER", 0, 10);
    static final ChannelOption<Integer> IPV6_MTU_DISCOVER =
        new IntegerUnixChannelOption("IPV6_MTU_DISCOVER", 41, 23);

    /** Sets the don't-fragment bit, and ignores ICMP. */
    static final int PMTUDISC_PROBE = 3;
  }
}
