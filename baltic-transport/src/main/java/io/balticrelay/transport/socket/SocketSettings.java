package io.balticrelay.transport.socket;

import io.netty.channel.ChannelHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link SocketTransport} listens, and what sees its packets.
 *
 * @param address the UDP address, and the default TCP address. A wildcard covers IPv4 and IPv6.
 * @param extraTcpAddress a further TCP address, such as one with port 443
 * @param udpHandlers called for each UDP socket, the listening one first. Its result, unless null,
 *     sees every {@code DatagramPacket} of that socket, in both directions.
 * @param tcpHandlers called for each TCP connection. Its result, unless null, is placed below TLS.
 * @param emulatedInterface for testbeds: replaces the machine's interfaces
 */
public record SocketSettings(
    InetSocketAddress address,
    @Nullable InetSocketAddress extraTcpAddress,
    Supplier<? extends @Nullable ChannelHandler> udpHandlers,
    Supplier<? extends @Nullable ChannelHandler> tcpHandlers,
    @Nullable EmulatedInterface emulatedInterface) {
  /** An address and its prefix length. */
  public record EmulatedInterface(InetAddress address, int prefixBits) {}

  public SocketSettings(InetSocketAddress address) {
    this(address, null, () -> null, () -> null, null);
  }
}
