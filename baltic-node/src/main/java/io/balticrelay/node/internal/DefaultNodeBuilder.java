package io.balticrelay.node.internal;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.LanDiscovery;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.NodeListener;
import io.balticrelay.node.internal.execution.NodeEnvironment;
import io.balticrelay.node.internal.runtime.NodeThreads;
import io.balticrelay.node.internal.runtime.Preloader;
import io.balticrelay.protocol.attachment.AttachmentQuota;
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

/** Collects the settings from which a {@link NodeEngine} starts. */
public final class DefaultNodeBuilder extends NodeBuilder {
  final CompletableFuture<?> preloading = Preloader.startLoading();
  final Path dataDirectory;
  final Set<InetSocketAddress> contacts = new LinkedHashSet<>();
  final Map<String, ChannelOptions> channels = new LinkedHashMap<>();
  final List<NodeListener> listeners = new ArrayList<>();
  InetSocketAddress listenAddress = new InetSocketAddress(0);
  Reachability reachability = Reachability.UNKNOWN;
  boolean isOffline;
  boolean isMetered;
  @Nullable AttachmentQuota attachmentQuota;
  LongSupplier monotonicClock = System::nanoTime;
  public NodeEnvironment environment = new NodeEnvironment();
  @Nullable NodeThreads threads;
  @Nullable LanDiscovery lanDiscovery;
  SocketSettings.@Nullable EmulatedInterface emulatedInterface;
  @Nullable InetSocketAddress extraTcpAddress;
  Supplier<? extends @Nullable ChannelHandler> udpHandlers = () -> null;
  Supplier<? extends @Nullable ChannelHandler> tcpHandlers = () -> null;
  UnaryOperator<Transport> transportDecorator = UnaryOperator.identity();

  /** The provider that {@code META-INF/services} names. */
  public static final class Provider implements NodeBuilder.Factory {
    @Override
    public NodeBuilder createBuilder(Path dataDirectory) {
      return new DefaultNodeBuilder(dataDirectory);
    }
  }

  DefaultNodeBuilder(Path dataDirectory) {
    this.dataDirectory = Objects.requireNonNull(dataDirectory, "dataDirectory");
  }

  @Override
  public NodeBuilder setExtraTcpAddress(InetSocketAddress address) {
    extraTcpAddress = Objects.requireNonNull(address, "address");
    return this;
  }

  @Override
  public NodeBuilder setListenAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the listen address must be resolved, got " + address);
    }
    listenAddress = address;
    return this;
  }

  @Override
  public NodeBuilder addContact(InetSocketAddress address) {
    if (address.getPort() == 0) {
      throw new IllegalArgumentException("a contact must have a non-zero port, got " + address);
    }
    contacts.add(address);
    return this;
  }

  @Override
  public NodeBuilder addChannel(String name) {
    channels.putIfAbsent(ChannelNames.checkExactName(name), ChannelOptions.DEFAULT);
    return this;
  }

  @Override
  public NodeBuilder addChannel(String name, ChannelOptions options) {
    channels.put(ChannelNames.checkExactName(name), Objects.requireNonNull(options, "options"));
    return this;
  }

  @Override
  public NodeBuilder setReachability(Reachability reachability) {
    this.reachability = Objects.requireNonNull(reachability, "reachability");
    return this;
  }

  @Override
  public NodeBuilder setOffline(boolean isOffline) {
    this.isOffline = isOffline;
    return this;
  }

  @Override
  public NodeBuilder setAttachmentQuota(long pinnedBytes, long cacheBytes) {
    attachmentQuota = new AttachmentQuota(pinnedBytes, cacheBytes);
    return this;
  }

  @Override
  public NodeBuilder setMetered(boolean isMetered) {
    this.isMetered = isMetered;
    return this;
  }

  @Override
  public NodeBuilder addListener(NodeListener listener) {
    listeners.add(Objects.requireNonNull(listener, "listener"));
    return this;
  }

  @Override
  public NodeBuilder setThreads(NodeThreads threads) {
    this.threads = threads;
    return this;
  }

  @Override
  public NodeBuilder setPacketHandler(ChannelHandler handler) {
    udpHandlers = new ArrayDeque<>(List.of(handler))::poll;
    return this;
  }

  @Override
  public NodeBuilder setSocketHandlers(Supplier<ChannelHandler> udp, Supplier<ChannelHandler> tcp) {
    udpHandlers = Objects.requireNonNull(udp, "udp");
    tcpHandlers = Objects.requireNonNull(tcp, "tcp");
    return this;
  }

  @Override
  public NodeBuilder setInterfaceAddress(InetAddress address, int prefixBits) {
    emulatedInterface =
        new SocketSettings.EmulatedInterface(
            Objects.requireNonNull(address, "address"), prefixBits);
    return this;
  }

  @Override
  public NodeBuilder setLanDiscovery(LanDiscovery discovery) {
    lanDiscovery = Objects.requireNonNull(discovery, "discovery");
    return this;
  }

  @Override
  public NodeBuilder setTransportDecorator(UnaryOperator<Transport> decorator) {
    transportDecorator = Objects.requireNonNull(decorator, "decorator");
    return this;
  }

  @Override
  public NodeBuilder setMonotonicClock(LongSupplier nanosSupplier) {
    monotonicClock = Objects.requireNonNull(nanosSupplier, "nanosSupplier");
    return this;
  }

  @Override
  public BalticNode start() throws IOException {
    return new DefaultBalticNode(NodeEngine.startNode(this));
  }
}
