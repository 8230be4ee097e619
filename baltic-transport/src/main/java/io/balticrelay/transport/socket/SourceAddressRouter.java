package io.balticrelay.transport.socket;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.concurrent.PromiseNotifier;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Makes a wildcard socket answer from the address that was dialed. The kernel would choose the
 * source by its routes, and the dialer's NAT would drop the answer. Java cannot set a datagram's
 * source, so each address of a family with several gets a socket of its own, at the same port.
 *
 * <p>An address can lose its route and stay on its interface. Packets for a silent peer therefore
 * also leave from the kernel's choice, and the peer's answer selects the address that works.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // handlerAdded initializes.
final class SourceAddressRouter extends ChannelDuplexHandler {
  private static final int MAX_PEER_COUNT = 8192;

  /** More than the interval of an active link's heartbeats. */
  private static final long SILENCE_NANOS = 3_000_000_000L;

  private record Arrival(Channel socket, long timeNanos) {}

  private final Map<InetSocketAddress, Channel> socketsByLocalAddress = new HashMap<>();

  /** The socket at which each peer's last packet arrived, the least recent peer first. */
  private final Map<InetSocketAddress, Arrival> socketsByPeer =
      new LinkedHashMap<>(16, 0.75f, true);

  private final Set<Channel> socketsToFlush = new LinkedHashSet<>();
  private final LongSupplier nanoClock;
  private ChannelHandlerContext wildcard;

  SourceAddressRouter() {
    this(System::nanoTime);
  }

  SourceAddressRouter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    wildcard = context;
  }

  void setLocalAddresses(List<InetSocketAddress> addresses) {
    for (InetSocketAddress address : new ArrayList<>(socketsByLocalAddress.keySet())) {
      if (!addresses.contains(address)) {
        socketsByLocalAddress.remove(address).close();
      }
    }
    // The routes may have changed too, so the kernel chooses until each peer's next packet.
    socketsByPeer.clear();
    for (InetSocketAddress address : addresses) {
      boolean isIpv4 = address.getAddress() instanceof Inet4Address;
      long familyCount =
          addresses.stream()
              .filter(other -> (other.getAddress() instanceof Inet4Address) == isIpv4)
              .count();
      if (familyCount > 1
          && !socketsByLocalAddress.containsKey(address)
          && wildcard.channel().isOpen()) {
        bindSocket(address);
      }
    }
  }

  /** The port is shareable only during this call, so a second process still cannot bind it. */
  private void bindSocket(InetSocketAddress address) {
    Channel socket;
    try {
      socket = Sockets.createDatagramChannel();
    } catch (ChannelException e) {
      wildcard.fireExceptionCaught(new IOException("cannot open a socket at " + address, e));
      return;
    }
    socket.pipeline().addLast(new PacketForwarder());
    wildcard.channel().eventLoop().register(socket);
    setShareable(socket, true);
    boolean isBound = socket.bind(address).isSuccess();
    setShareable(socket, false);
    if (isBound) {
      socketsByLocalAddress.put(address, socket);
    } else {
      socket.close();
    }
  }

  private void setShareable(Channel socket, boolean isShareable) {
    wildcard.channel().config().setOption(ChannelOption.SO_REUSEADDR, isShareable);
    socket.config().setOption(ChannelOption.SO_REUSEADDR, isShareable);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    Arrival arrival =
        socketsByPeer.isEmpty() ? null : socketsByPeer.get(((DatagramPacket) message).recipient());
    if (arrival == null || !arrival.socket().isWritable()) {
      context.write(message, promise);
      return;
    }
    if (nanoClock.getAsLong() - arrival.timeNanos() > SILENCE_NANOS) {
      arrival.socket().write(((DatagramPacket) message).retainedDuplicate());
      context.write(message, promise);
    } else {
      PromiseNotifier.cascade(false, arrival.socket().write(message), promise.unvoid());
    }
    socketsToFlush.add(arrival.socket());
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!socketsToFlush.isEmpty()) {
      socketsToFlush.forEach(Channel::flush);
      socketsToFlush.clear();
    }
    context.flush();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    socketsByLocalAddress.values().forEach(Channel::close);
    context.close(promise);
  }

  private final class PacketForwarder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      socketsByPeer.put(
          ((DatagramPacket) message).sender(),
          new Arrival(context.channel(), nanoClock.getAsLong()));
      BoundedCollections.evictEldest(socketsByPeer, MAX_PEER_COUNT);
      wildcard.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      wildcard.fireChannelReadComplete();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      wildcard.fireExceptionCaught(cause);
    }
  }
}
