package io.balticrelay.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.transport.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SourceAddressRouterTest {
  private final EventLoopGroup group = Sockets.createEventLoopGroup(1, Thread::new);

  @AfterEach
  void stopEventLoop() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static SocketAddress receiveSource(DatagramSocket socket) throws IOException {
    java.net.DatagramPacket packet = new java.net.DatagramPacket(new byte[1], 1);
    socket.receive(packet);
    return packet.getSocketAddress();
  }

  @Test
  @EnabledOnOs(OS.LINUX) // Elsewhere the loopback interface has one address.
  void answersFromDialedAddressAndKeepsPortExclusive() throws Exception {
    Channel wildcard =
        Sockets.bindDatagramSocket(
                group.next(),
                new InetSocketAddress(0),
                new ChannelInboundHandlerAdapter() {
                  @Override
                  @SuppressWarnings("FutureReturnValueIgnored")
                  public void channelRead(ChannelHandlerContext context, Object message) {
                    DatagramPacket packet = (DatagramPacket) message;
                    context.writeAndFlush(new DatagramPacket(packet.content(), packet.sender()));
                  }
                })
            .sync()
            .channel();
    int port = ((InetSocketAddress) wildcard.localAddress()).getPort();
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (byte index = 1; index <= 2; index++) {
      addresses.add(
          new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, index}), port));
    }
    AtomicLong timeNanos = new AtomicLong();
    SourceAddressRouter router = new SourceAddressRouter(timeNanos::get);
    wildcard.pipeline().addFirst(router);
    group.submit(() -> router.setLocalAddresses(addresses)).sync();

    try (DatagramSocket dialer = new DatagramSocket(0, addresses.get(0).getAddress());
        DatagramSocket second = new DatagramSocket(null)) {
      dialer.setSoTimeout(30_000);
      for (InetSocketAddress address : List.of(addresses.get(1), addresses.get(0))) {
        dialer.send(new java.net.DatagramPacket(new byte[1], 1, address));
        java.net.DatagramPacket answer = new java.net.DatagramPacket(new byte[1], 1);
        dialer.receive(answer);
        assertThat(answer.getSocketAddress()).isEqualTo(address);
      }
      second.setReuseAddress(true);
      assertThatThrownBy(() -> second.bind(addresses.get(1))).isInstanceOf(IOException.class);

      // A silent peer gets each packet from the dialed address and from the kernel's choice.
      dialer.send(new java.net.DatagramPacket(new byte[1], 1, addresses.get(1)));
      assertThat(receiveSource(dialer)).isEqualTo(addresses.get(1));
      timeNanos.set(TimeUnit.SECONDS.toNanos(4));
      wildcard
          .writeAndFlush(
              new DatagramPacket(
                  Unpooled.wrappedBuffer(new byte[1]),
                  (InetSocketAddress) dialer.getLocalSocketAddress()))
          .sync();
      assertThat(List.of(receiveSource(dialer), receiveSource(dialer)))
          .containsExactlyInAnyOrderElementsOf(addresses);
    }
  }
}
