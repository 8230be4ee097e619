package io.balticrelay.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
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
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;

/** Event loops and sockets of the platform's best kind: epoll on Linux, NIO elsewhere. */
public final class Sockets {
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final ReusedReadBuffer READ_BUFFER = new ReusedReadBuffer();

  private Sockets() {}

  /** Creates event loops on which {@link QuicTransport} can run. */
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

  /** Binds a UDP socket whose packets go to {@code handler}. */
  public static ChannelFuture bindDatagramSocket(
      EventLoop eventLoop, InetSocketAddress address, ChannelHandler handler) {
    ChannelFactory<DatagramChannel> factory =
        Epoll.isAvailable() ? EpollDatagramChannel::new : NioDatagramChannel::new;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(factory)
            .disableResolver()
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.RECVBUF_ALLOCATOR, READ_BUFFER)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(SOCKET_BUFFER_BYTES / 2, SOCKET_BUFFER_BYTES))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    boolean hasOffload =
                        Epoll.isAvailable()
                            && EpollDatagramChannel.isSegmentedDatagramPacketSupported();
                    socket.pipeline().addLast(new SegmentCoalescer(hasOffload), handler);
                  }
                });
    if (Epoll.isAvailable()) {
      bootstrap.option(EpollChannelOption.UDP_GRO, true);
    }
    return bootstrap.bind(address);
  }
}
