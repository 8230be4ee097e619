package io.balticrelay.node;

import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.transport.socket.SocketSettings;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Configures and starts a {@link BalticNode}. Each method validates its argument at once. */
public final class NodeBuilder {
  final CompletableFuture<?> preloading = Preloader.startLoading();
  final Path dataDirectory;
  final Set<InetSocketAddress> contacts = new LinkedHashSet<>();
  final Map<String, ChannelOptions> channels = new LinkedHashMap<>();
  final List<NodeListener> listeners = new ArrayList<>();
  InetSocketAddress listenAddress = new InetSocketAddress(0);
  Reachability reachability = Reachability.UNKNOWN;
  boolean isOffline;
  boolean isMetered;
  LongSupplier monotonicClock = System::nanoTime;
  NodeEnvironment environment = new NodeEnvironment();
  @Nullable NodeRuntime runtime;
  @Nullable LanDiscovery lanDiscovery;
  SocketSettings.@Nullable EmulatedInterface emulatedInterface;
  @Nullable InetSocketAddress extraTcpAddress;
  Supplier<? extends @Nullable ChannelHandler> udpHandlers = () -> null;
  Supplier<? extends @Nullable ChannelHandler> tcpHandlers = () -> null;
  UnaryOperator<Transport> transportDecorator = UnaryOperator.identity();

  NodeBuilder(Path dataDirectory) {
    this.dataDirectory = Objects.requireNonNull(dataDirectory, "dataDirectory");
  }

  /** Listens on a further TCP address, such as port 443, for members whose network blocks UDP. */
  public NodeBuilder setExtraTcpAddress(InetSocketAddress address) {
    extraTcpAddress = Objects.requireNonNull(address, "address");
    return this;
  }

  /** Sets the address for UDP and TCP. The default is a free port on all interfaces. */
  public NodeBuilder setListenAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the listen address must be resolved, got " + address);
    }
    listenAddress = address;
    return this;
  }

  /**
   * Adds a public member through which to join, beside those in {@code identity/contacts}. The node
   * resolves an unresolved address in the background, and again while it has no link.
   */
  public NodeBuilder addContact(InetSocketAddress address) {
    if (address.getPort() == 0) {
      throw new IllegalArgumentException("a contact must have a non-zero port, got " + address);
    }
    contacts.add(address);
    return this;
  }

  /**
   * Follows a channel, persistently, beside those followed before. Unless it is followed under
   * exactly this name, {@link #start} applies {@link ChannelNames#normalizeName}.
   */
  public NodeBuilder addChannel(String name) {
    channels.putIfAbsent(ChannelNames.checkExactName(name), ChannelOptions.DEFAULT);
    return this;
  }

  /** Like {@link #addChannel(String)}. It also changes the options of a followed channel. */
  public NodeBuilder addChannel(String name, ChannelOptions options) {
    channels.put(ChannelNames.checkExactName(name), Objects.requireNonNull(options, "options"));
    return this;
  }

  /** Declares whether unsolicited packets reach the device. By default the node discovers it. */
  public NodeBuilder setReachability(Reachability reachability) {
    this.reachability = Objects.requireNonNull(reachability, "reachability");
    return this;
  }

  /** With true, the node starts offline and stays so until {@link BalticNode#connect}. */
  public NodeBuilder setOffline(boolean isOffline) {
    this.isOffline = isOffline;
    return this;
  }

  /** Sets the initial value of {@link BalticNode#setMetered}. */
  public NodeBuilder setMetered(boolean isMetered) {
    this.isMetered = isMetered;
    return this;
  }

  /** Adds a receiver of state, link and catch-up events. */
  public NodeBuilder addListener(NodeListener listener) {
    listeners.add(Objects.requireNonNull(listener, "listener"));
    return this;
  }

  /** Runs the node on shared threads. The caller closes {@code runtime} after the node. */
  public NodeBuilder setRuntime(NodeRuntime runtime) {
    this.runtime = Objects.requireNonNull(runtime, "runtime");
    return this;
  }

  /**
   * For testbeds: puts {@code handler}, such as a simulated firewall, in front of the listening UDP
   * socket.
   */
  public NodeBuilder setPacketHandler(ChannelHandler handler) {
    udpHandlers = new ArrayDeque<>(List.of(handler))::poll;
    return this;
  }

  /** For testbeds: puts a handler in front of every socket, as {@link SocketSettings} describes. */
  public NodeBuilder setSocketHandlers(Supplier<ChannelHandler> udp, Supplier<ChannelHandler> tcp) {
    udpHandlers = Objects.requireNonNull(udp, "udp");
    tcpHandlers = Objects.requireNonNull(tcp, "tcp");
    return this;
  }

  /**
   * For testbeds: replaces the machine's interfaces. With {@code prefixBits} 0, the node is on no
   * LAN.
   */
  public NodeBuilder setInterfaceAddress(InetAddress address, int prefixBits) {
    emulatedInterface =
        new SocketSettings.EmulatedInterface(
            Objects.requireNonNull(address, "address"), prefixBits);
    return this;
  }

  /** Replaces mDNS as the way to find nodes on the local network. */
  public NodeBuilder setLanDiscovery(LanDiscovery discovery) {
    lanDiscovery = Objects.requireNonNull(discovery, "discovery");
    return this;
  }

  /** For testbeds: wraps the transport that the protocol uses, such as to audit its tickets. */
  public NodeBuilder setTransportDecorator(UnaryOperator<Transport> decorator) {
    transportDecorator = Objects.requireNonNull(decorator, "decorator");
    return this;
  }

  /** For testbeds: replaces {@link System#nanoTime}, such as to stop it during a suspension. */
  public NodeBuilder setMonotonicClock(LongSupplier nanosSupplier) {
    monotonicClock = Objects.requireNonNull(nanosSupplier, "nanosSupplier");
    return this;
  }

  /**
   * Opens the data directory and binds the socket. The node then joins in the background.
   *
   * @throws IOException if another node uses the data directory, or the address cannot be bound
   * @throws IllegalArgumentException if the identity or a configuration file is invalid
   */
  public BalticNode start() throws IOException {
    return new BalticNode(NodeEngine.startNode(this));
  }
}
