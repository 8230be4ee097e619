package io.balticrelay.transport.socket;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.transport.Network;
import io.balticrelay.transport.PacedTransport;
import io.balticrelay.transport.Sockets;
import io.balticrelay.transport.packet.PacketCodec;
import io.balticrelay.transport.tls.TlsSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sockets and timers of one transport, on a Netty event loop. */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // bindSockets initializes.
final class NettyNetwork implements Network {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int ETHERNET_MTU_BYTES = 1500;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  /** The minimum of IPv6, which tunnels and mobile networks carry. */
  private static final int SAFE_MTU_BYTES = 1280;

  /** Leaves room for the joiners that get a refusal because the transport's capacity is used. */
  private static final int MAX_INBOUND_TCP_COUNT = 1536;

  private static final int MAX_INBOUND_TCP_PER_MEMBER = 32;
  private static final int MAX_TCP_HANDSHAKE_COUNT = 128;

  final EventLoop eventLoop;
  final TlsSecurity security;
  final PacketCodec codec = new PacketCodec();
  final ReadPacer readPacer = new ReadPacer();

  // The IP bytes of all sockets.
  long receivedBytes;
  long sentBytes;
  PacedTransport transport;

  /** The inbound TCP connections whose peer is not yet authenticated, the oldest first. */
  private final Set<Channel> tcpHandshakes = new LinkedHashSet<>();

  private final Map<MemberId, List<TcpSocket>> inboundSocketsByMember = new HashMap<>();

  private final SocketSettings settings;
  private final long originNanos = System.nanoTime();
  private final Set<Channel> channels = new LinkedHashSet<>();
  private final List<Channel> channelsToFlush = new ArrayList<>();
  private final List<Channel> pausedChannels = new ArrayList<>();
  private final SourceAddressRouter router = new SourceAddressRouter();
  private UdpSocket mainSocket;
  LocalAddresses localAddresses;
  private int extraTcpPort;
  private int inboundTcpCount;

  NettyNetwork(EventLoop eventLoop, SocketSettings settings, TlsSecurity security) {
    this.eventLoop = eventLoop;
    this.settings = settings;
    this.security = security;
  }

  void bindSockets(PacedTransport owner) throws IOException {
    transport = owner;
    mainSocket = bindUdpSocket(settings.address());
    Channel channel = mainSocket.getChannel();
    channel.pipeline().addFirst(router);
    InetSocketAddress bound =
        new InetSocketAddress(
            settings.address().getAddress(),
            ((InetSocketAddress) channel.localAddress()).getPort());
    localAddresses =
        new LocalAddresses(bound, settings.emulatedInterface(), router::setLocalAddresses);
    localAddresses.getAddresses();
    InetSocketAddress extraAddress = settings.extraTcpAddress();
    try {
      extraTcpPort = extraAddress == null ? 0 : listenOnTcp(extraAddress);
    } catch (IOException e) {
      closeSockets();
      throw e;
    }
    try {
      if (!bound.equals(extraAddress)) {
        listenOnTcp(bound);
      }
    } catch (IOException e) {
      LOGGER.warn("{}; members without UDP cannot reach this device", e.getMessage());
    }
  }

  private UdpSocket bindUdpSocket(InetSocketAddress address) throws IOException {
    UdpSocket socket = new UdpSocket(this, settings.udpHandlers().get());
    requireBound("UDP", address, Sockets.bindDatagramSocket(eventLoop, address, socket));
    return socket;
  }

  /** Returns the port. */
  private int listenOnTcp(InetSocketAddress address) throws IOException {
    Channel server = Sockets.getServerChannelFactory().newChannel();
    server.pipeline().addLast(new TcpAcceptor());
    eventLoop.register(server);
    return ((InetSocketAddress) requireBound("TCP", address, server.bind(address)).localAddress())
        .getPort();
  }

  /** On the event loop, a binding completes at once. */
  private Channel requireBound(String protocol, InetSocketAddress address, ChannelFuture binding)
      throws IOException {
    if (!binding.isSuccess()) {
      binding.channel().close();
      throw new IOException(
          "cannot listen on "
              + protocol
              + " "
              + NetUtil.toSocketAddressString(address)
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    trackChannel(binding.channel());
    return binding.channel();
  }

  private void trackChannel(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(closed -> channels.remove(channel));
  }

  int getExtraTcpPort() {
    return extraTcpPort;
  }

  Future<Void> getCloseFuture() {
    return mainSocket.getChannel().closeFuture();
  }

  /** Closes the main socket last. */
  void closeSockets() {
    List<Channel> open = new ArrayList<>(channels);
    Collections.reverse(open);
    open.forEach(Channel::close);
  }

  @Override
  public long getTimeMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  @Override
  public Scheduler.Cancellable scheduleTask(long delayMicros, Runnable task) {
    Future<?> future =
        eventLoop.schedule(
            () -> {
              try {
                task.run();
              } catch (RuntimeException e) {
                LOGGER.error("Unexpected failure in a timer of the transport", e);
              }
            },
            delayMicros,
            TimeUnit.MICROSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void deferTask(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public Socket getMainSocket() {
    return mainSocket;
  }

  @Override
  public @Nullable Socket openUdpSocket() {
    try {
      return bindUdpSocket(new InetSocketAddress(settings.address().getAddress(), 0));
    } catch (IOException | ChannelException e) {
      LOGGER.debug("Cannot open a further UDP socket", e);
      return null;
    }
  }

  @Override
  public @Nullable Socket connectTcp(InetSocketAddress address) {
    Channel channel;
    try {
      channel = Sockets.createStreamChannel();
    } catch (ChannelException e) {
      LOGGER.debug("Cannot open a TCP socket", e);
      return null;
    }
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    TcpSocket socket = registerTcpChannel(channel, address, true);
    InetAddress host = settings.address().getAddress();
    channel
        .connect(
            localAddresses.scopes.addScope(address),
            host.isAnyLocalAddress() ? null : new InetSocketAddress(host, 0))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return socket;
  }

  private TcpSocket registerTcpChannel(Channel channel, InetSocketAddress peer, boolean isClient) {
    TcpSocket socket;
    try {
      socket = new TcpSocket(this, channel, peer, isClient);
    } catch (RuntimeException e) { // TLS found no free descriptor.
      eventLoop.register(channel).addListener(ChannelFutureListener.CLOSE);
      throw e;
    }
    socket.addHandlers(settings.tcpHandlers().get());
    eventLoop.register(channel);
    trackChannel(channel);
    return socket;
  }

  /**
   * Keeps one member from occupying all inbound connections: its least recently used one closes.
   */
  void onTcpAuthenticated(TcpSocket socket, MemberId member) {
    if (!tcpHandshakes.remove(socket.channel)) {
      return;
    }
    List<TcpSocket> sockets =
        inboundSocketsByMember.computeIfAbsent(member, key -> new ArrayList<>());
    if (sockets.size() >= MAX_INBOUND_TCP_PER_MEMBER) {
      TcpSocket evicted =
          Collections.min(sockets, Comparator.comparingLong(other -> other.lastReadMicros));
      sockets.remove(evicted);
      evicted.close();
    }
    socket.lastReadMicros = getTimeMicros();
    sockets.add(socket);
    socket
        .channel
        .closeFuture()
        .addListener(
            closed -> {
              if (sockets.remove(socket) && sockets.isEmpty()) {
                inboundSocketsByMember.remove(member);
              }
            });
  }

  /**
   * Follows a read of bulk packets. The main socket pauses with any other, and all resume at once.
   */
  void paceReads(Channel channel) {
    if (pausedChannels.isEmpty()) {
      long pauseMicros =
          readPacer.computePauseMicros(transport.takeBulkRoundTripMicros(), getTimeMicros());
      if (pauseMicros == 0) {
        return;
      }
      eventLoop.schedule(this::resumeReads, pauseMicros, TimeUnit.MICROSECONDS);
      pauseReads(mainSocket.getChannel());
    }
    pauseReads(channel);
  }

  private void pauseReads(Channel channel) {
    if (channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      pausedChannels.add(channel);
    }
  }

  private void resumeReads() {
    for (Channel channel : pausedChannels) {
      channel.config().setAutoRead(channel.isOpen());
    }
    pausedChannels.clear();
  }

  void requestFlush(Channel channel) {
    if (channelsToFlush.isEmpty()
        || !channelsToFlush.get(channelsToFlush.size() - 1).equals(channel)) {
      channelsToFlush.add(channel);
    }
  }

  @Override
  public void flushSockets() {
    for (int index = 0; index < channelsToFlush.size(); index++) {
      channelsToFlush.get(index).flush();
    }
    channelsToFlush.clear();
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    return localAddresses.getAddresses();
  }

  @Override
  public boolean isOnLink(InetAddress address) {
    return localAddresses.isOnLink(address);
  }

  @Override
  public boolean isDistant(InetAddress address) {
    return localAddresses.isDistant(address);
  }

  @Override
  public boolean canReach(InetAddress address) {
    return localAddresses.canReach(address);
  }

  /** A probe that the kernel or a router may fragment would succeed at any size. */
  @Override
  public int getMtuBytes() {
    return Sockets.isFragmentationForbidden() ? ETHERNET_MTU_BYTES : SAFE_MTU_BYTES;
  }

  private final class TcpAcceptor extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      InetSocketAddress peer = (InetSocketAddress) channel.remoteAddress();
      if (tcpHandshakes.size() >= MAX_TCP_HANDSHAKE_COUNT) {
        Channel oldest = tcpHandshakes.iterator().next();
        tcpHandshakes.remove(oldest);
        oldest.close();
      }
      if (peer == null || inboundTcpCount >= MAX_INBOUND_TCP_COUNT) {
        eventLoop.register(channel).addListener(ChannelFutureListener.CLOSE);
        return;
      }
      transport.onSocketActive(registerTcpChannel(channel, peer, false));
      inboundTcpCount++;
      tcpHandshakes.add(channel);
      channel
          .closeFuture()
          .addListener(
              closed -> {
                inboundTcpCount--;
                tcpHandshakes.remove(channel);
              });
    }

    /** Without a pause, a lack of descriptors would make the event loop spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.warn("Cannot accept a TCP connection: {}", cause.toString());
      context.channel().config().setAutoRead(false);
      eventLoop.schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
  }
}
