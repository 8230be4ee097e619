package io.balticrelay.node;

import io.balticrelay.node.internal.runtime.NodeThreads;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.transport.socket.SocketSettings;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Configures and starts a {@link BalticNode}. Each method validates its argument at once. */
public abstract class NodeBuilder {
  /** For the library only. Applications must not extend this class. */
  protected NodeBuilder() {}

  /** For the library only: the service through which the API finds its implementation. */
  public interface Factory {
    /** Implements {@link BalticNode#builder}. */
    NodeBuilder createBuilder(Path dataDirectory);
  }

  /** Listens on a further TCP address, such as port 443, for members whose network blocks UDP. */
  public abstract NodeBuilder setExtraTcpAddress(InetSocketAddress address);

  /** Sets the address for UDP and TCP. The default is a free port on all interfaces. */
  public abstract NodeBuilder setListenAddress(InetSocketAddress address);

  /**
   * Adds a public member through which to join, beside those in {@code identity/contacts}. The node
   * resolves an unresolved address in the background, and again while it has no link.
   */
  public abstract NodeBuilder addContact(InetSocketAddress address);

  /**
   * Follows a channel, persistently, beside those followed before. Unless it is followed under
   * exactly this name, {@link #start} applies {@link ChannelNames#normalizeName}.
   */
  public abstract NodeBuilder addChannel(String name);

  /** Like {@link #addChannel(String)}. It also changes the options of a followed channel. */
  public abstract NodeBuilder addChannel(String name, ChannelOptions options);

  /** Declares whether unsolicited packets reach the device. By default the node discovers it. */
  public abstract NodeBuilder setReachability(Reachability reachability);

  /** With true, the node starts offline and stays so until {@link BalticNode#connect}. */
  public abstract NodeBuilder setOffline(boolean isOffline);

  /** Sets the initial value of {@link BalticNode#setMetered}. */
  public abstract NodeBuilder setMetered(boolean isMetered);

  /**
   * Limits the disk space for the attachments that this device holds for others, and for those that
   * it has fetched. The defaults are 32 GiB and 2 GiB on a laptop, and 512 MiB each on a phone. A
   * lower {@code pinnedBytes} deletes nothing.
   */
  public abstract NodeBuilder setAttachmentQuota(long pinnedBytes, long cacheBytes);

  /** Adds a receiver of state, link and catch-up events. */
  public abstract NodeBuilder addListener(NodeListener listener);

  /** Runs the node on shared threads. The caller closes {@code runtime} after the node. */
  public final NodeBuilder setRuntime(NodeRuntime runtime) {
    return setThreads(Objects.requireNonNull(runtime, "runtime").threads);
  }

  /** For the library only: implements {@link #setRuntime}. */
  protected abstract NodeBuilder setThreads(NodeThreads threads);

  /**
   * For testbeds: puts {@code handler}, such as a simulated firewall, in front of the listening UDP
   * socket.
   */
  public abstract NodeBuilder setPacketHandler(ChannelHandler handler);

  /** For testbeds: puts a handler in front of every socket, as {@link SocketSettings} describes. */
  public abstract NodeBuilder setSocketHandlers(
      Supplier<ChannelHandler> udp, Supplier<ChannelHandler> tcp);

  /**
   * For testbeds: replaces the machine's interfaces. With {@code prefixBits} 0, the node is on no
   * LAN.
   */
  public abstract NodeBuilder setInterfaceAddress(InetAddress address, int prefixBits);

  /** Replaces mDNS as the way to find nodes on the local network. */
  public abstract NodeBuilder setLanDiscovery(LanDiscovery discovery);

  /** For testbeds: wraps the transport that the protocol uses, such as to audit its tickets. */
  public abstract NodeBuilder setTransportDecorator(UnaryOperator<Transport> decorator);

  /** For testbeds: replaces {@link System#nanoTime}, such as to stop it during a suspension. */
  public abstract NodeBuilder setMonotonicClock(LongSupplier nanosSupplier);

  /**
   * Opens the data directory and binds the socket. The node then joins in the background.
   *
   * @throws IOException if another node uses the data directory, or the address cannot be bound
   * @throws IllegalArgumentException if the identity or a configuration file is invalid
   */
  public abstract BalticNode start() throws IOException;
}
