package io.balticrelay.node.internal.lan;

import io.balticrelay.node.LanDiscovery;
import io.balticrelay.transport.socket.LocalAddresses;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * DNS-SD over mDNS. An announcement has an address, a port and a random name that lasts until the
 * node goes offline. It names no member, channel, deployment or host.
 *
 * <p>A node queries once on each network, and then only repeats its own announcement, so the
 * traffic is linear in the number of nodes. It opens its socket anew each time, because the kernel
 * drops the group membership of an interface that is recreated.
 *
 * <p>An interface with IPv4 uses the groups of both families (RFC 6762, section 20).
 */
final class MdnsDiscovery implements LanDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(MdnsDiscovery.class);
  private static final int MDNS_PORT = 5353;
  private static final int MDNS_HOP_LIMIT = 255;
  private static final int MAX_MESSAGE_BYTES = 9000;
  private static final int TTL_SECONDS = 120;
  private static final int MIN_ANSWER_INTERVAL_MILLIS = 2000;

  private final int mdnsPort;
  private final BooleanSupplier isIsolated;
  private final Map<InetSocketAddress, List<Responder>> responders = new HashMap<>();

  /** While {@code isIsolated} holds, repeats are reported too: the node may have evicted them. */
  MdnsDiscovery(BooleanSupplier isIsolated) {
    this(MDNS_PORT, isIsolated);
  }

  MdnsDiscovery(int mdnsPort, BooleanSupplier isIsolated) {
    this.isIsolated = isIsolated;
    this.mdnsPort = mdnsPort;
  }

  @Override
  public void announceAddresses(
      List<InetSocketAddress> ownAddresses, Consumer<InetSocketAddress> onFound) {
    announceOnInterfaces(selectAddresses(ownAddresses), onFound);
  }

  /** Each of {@code addresses} must be on another interface. */
  void announceOnInterfaces(
      Collection<InetSocketAddress> addresses, Consumer<InetSocketAddress> onFound) {
    for (InetSocketAddress address : new ArrayList<>(responders.keySet())) {
      if (!addresses.contains(address)) {
        Objects.requireNonNull(responders.remove(address)).forEach(Responder::withdrawAnnouncement);
      }
    }
    for (InetSocketAddress address : addresses) {
      for (Responder responder :
          responders.computeIfAbsent(address, key -> createResponders(key, onFound))) {
        try {
          responder.renewAnnouncement();
        } catch (IOException | UnsupportedOperationException e) {
          LOGGER.debug("cannot use the mDNS group {} at {}", responder.group, address, e);
        }
      }
    }
  }

  private List<Responder> createResponders(
      InetSocketAddress address, Consumer<InetSocketAddress> onFound) {
    String label = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    List<Responder> created = new ArrayList<>();
    if (address.getAddress() instanceof Inet4Address) {
      created.add(new Responder(address, label, "224.0.0.251", onFound));
    }
    created.add(new Responder(address, label, "ff02::fb", onFound));
    return created;
  }

  /**
   * Returns the host of an announcement. For an IPv6 {@code source}, that is an address record
   * within {@code prefixes} if there is one, so that a node in both groups has one address.
   */
  private static InetAddress selectHost(
      InetAddress source, MdnsMessage message, List<InterfaceAddress> prefixes)
      throws UnknownHostException {
    if (source instanceof Inet6Address) {
      for (byte[] address : message.hostAddresses()) {
        for (InterfaceAddress prefix : prefixes) {
          InetAddress own = prefix.getAddress();
          // The source, unlike an address record, has the scope of a link-local address.
          if (!(own instanceof Inet6Address && own.isLinkLocalAddress())
              && LocalAddresses.sharesPrefix(
                  own.getAddress(), address, prefix.getNetworkPrefixLength())) {
            return InetAddress.getByAddress(address);
          }
        }
      }
    }
    return source;
  }

  /** Returns one address, IPv4 if possible, of each multicast interface other than loopback. */
  static Collection<InetSocketAddress> selectAddresses(List<InetSocketAddress> addresses) {
    Map<String, InetSocketAddress> addressesByInterface = new LinkedHashMap<>();
    for (InetSocketAddress address : addresses) {
      try {
        NetworkInterface device =
            address.getAddress().isLoopbackAddress()
                ? null
                : NetworkInterface.getByInetAddress(address.getAddress());
        if (device != null
            && !device.isLoopback()
            && !device.isPointToPoint()
            && device.supportsMulticast()) {
          addressesByInterface.merge(
              device.getName(),
              address,
              (first, second) -> first.getAddress() instanceof Inet4Address ? first : second);
        }
      } catch (SocketException e) {
        LOGGER.debug("the interface of {} has vanished", address, e);
      }
    }
    return addressesByInterface.values();
  }

  /** The announcement and the search in one group on one interface. */
  private final class Responder {
    private final InetSocketAddress ownAddress;
    private final Consumer<InetSocketAddress> onFound;
    private final String label;
    private final InetSocketAddress group;

    private final RepeatFilter repeats = new RepeatFilter();

    private @Nullable DatagramChannel channel;
    private int interfaceIndex = -1;

    Responder(
        InetSocketAddress ownAddress,
        String label,
        String groupHost,
        Consumer<InetSocketAddress> onFound) {
      this.label = label;
      this.ownAddress = ownAddress;
      this.onFound = onFound;
      group = new InetSocketAddress(groupHost, mdnsPort);
    }

    private boolean isIpv4() {
      return group.getAddress() instanceof Inet4Address;
    }

    void renewAnnouncement() throws IOException {
      NetworkInterface device = NetworkInterface.getByInetAddress(ownAddress.getAddress());
      if (channel != null) {
        channel.close();
      }
      if (device == null) {
        return;
      }
      DatagramChannel opened =
          DatagramChannel.open(
              isIpv4() ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6);
      channel = opened;
      opened.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      opened.setOption(StandardSocketOptions.IP_MULTICAST_IF, device);
      opened.setOption(StandardSocketOptions.IP_MULTICAST_TTL, MDNS_HOP_LIMIT);
      opened.bind(getBindAddress(device));
      opened.join(group.getAddress(), device);
      boolean isNewNetwork = device.getIndex() != interfaceIndex;
      interfaceIndex = device.getIndex();
      if (isNewNetwork) {
        opened.send(ByteBuffer.wrap(MdnsMessage.encodeQuery()), group);
      }
      sendAnnouncement(opened, TTL_SECONDS);
      Thread thread = new Thread(() -> receiveMessages(opened, device), "baltic-mdns");
      thread.setDaemon(true);
      thread.start();
    }

    /**
     * On Linux, a socket at the wildcard would take the unicast queries to the host's responder.
     */
    private InetSocketAddress getBindAddress(NetworkInterface device) throws IOException {
      if (!"Linux".equals(System.getProperty("os.name"))) {
        return new InetSocketAddress(mdnsPort);
      }
      return isIpv4()
          ? group
          : new InetSocketAddress(
              Inet6Address.getByAddress(null, group.getAddress().getAddress(), device.getIndex()),
              mdnsPort);
    }

    void withdrawAnnouncement() {
      try (DatagramChannel closed = channel) {
        if (closed != null) {
          sendAnnouncement(closed, 0);
        }
      } catch (IOException e) {
        LOGGER.debug("cannot withdraw the announcement of {}", ownAddress, e);
      }
    }

    private void sendAnnouncement(DatagramChannel target, int ttlSeconds) throws IOException {
      target.send(
          ByteBuffer.wrap(MdnsMessage.encodeAnnouncement(label, ownAddress, ttlSeconds)), group);
    }

    /**
     * Runs until {@code source} is closed. One answer serves all queries of an interval. The node's
     * own query is among them, and so repeats its first announcement, which Wi-Fi may have lost.
     */
    private void receiveMessages(DatagramChannel source, NetworkInterface device) {
      DatagramPacket packet = new DatagramPacket(new byte[MAX_MESSAGE_BYTES], MAX_MESSAGE_BYTES);
      long answerNanos = System.nanoTime();
      boolean isAnswerDue = false;
      try {
        while (true) {
          long waitMillis =
              MIN_ANSWER_INTERVAL_MILLIS - (System.nanoTime() - answerNanos) / 1_000_000;
          if (isAnswerDue && waitMillis <= 0) {
            sendAnnouncement(source, TTL_SECONDS);
            answerNanos = System.nanoTime();
            isAnswerDue = false;
          }
          source.socket().setSoTimeout(isAnswerDue ? (int) waitMillis : 0);
          isAnswerDue |= receiveMessage(source, device, packet);
        }
      } catch (IOException e) {
        LOGGER.trace("the mDNS socket of {} has ended", ownAddress, e);
      }
    }

    /** Returns whether the next message asks for this node. */
    private boolean receiveMessage(
        DatagramChannel source, NetworkInterface device, DatagramPacket packet) throws IOException {
      try {
        packet.setLength(MAX_MESSAGE_BYTES);
        source.socket().receive(packet);
      } catch (SocketTimeoutException e) {
        return false;
      }
      MdnsMessage message =
          MdnsMessage.decodeMessage(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()));
      if (message == null) {
        return false;
      }
      InetAddress host = selectHost(packet.getAddress(), message, device.getInterfaceAddresses());
      message
          .portsByInstance()
          .forEach(
              (instance, port) -> {
                if (port != 0
                    && !instance.startsWith(label)
                    && (repeats.recordAnnouncement(instance + host + port, System.nanoTime())
                        || isIsolated.getAsBoolean())) {
                  onFound.accept(new InetSocketAddress(host, port));
                }
              });
      return message.questions().stream()
          .anyMatch(name -> name.equals(MdnsMessage.SERVICE_NAME) || name.startsWith(label));
    }
  }
}
