package io.balticrelay.node;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.jmdns.JmDNS;
import javax.jmdns.ServiceEvent;
import javax.jmdns.ServiceInfo;
import javax.jmdns.ServiceListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * DNS-SD over mDNS. An announcement has an address, a port and a random name that lasts until the
 * node goes offline. It names no member, channel, deployment or host.
 */
final class MdnsDiscovery implements LanDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(MdnsDiscovery.class);
  private static final String SERVICE_TYPE = "_baltic._udp.local.";
  private static final int MAX_REPORTED_COUNT = 1024;

  private final Map<InetSocketAddress, Responder> responders = new HashMap<>();

  @Override
  public void announceAddresses(
      List<InetSocketAddress> ownAddresses, Consumer<InetSocketAddress> onFound) {
    Collection<InetSocketAddress> selected = selectAddresses(ownAddresses);
    for (InetSocketAddress address : selected) {
      try {
        Responder responder = responders.get(address);
        if (responder == null) {
          responders.put(address, new Responder(address, onFound));
        } else {
          responder.sendQuery();
        }
      } catch (IOException e) {
        LOGGER.debug("cannot use mDNS at {}", address, e);
      }
    }
    for (InetSocketAddress address : new ArrayList<>(responders.keySet())) {
      if (!selected.contains(address)) {
        // Closing waits seconds for the goodbye packets, which must not delay an announcement.
        Thread thread =
            new Thread(
                Objects.requireNonNull(responders.remove(address))::close, "baltic-mdns-close");
        thread.setDaemon(true);
        thread.start();
      }
    }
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

  /** The announcement and the search on one interface. */
  private static final class Responder implements ServiceListener {
    private final JmDNS mdns;
    private final Consumer<InetSocketAddress> onFound;

    /** The names and addresses that have been reported; each query repeats the cached ones. */
    private final Set<String> reportedKeys = ConcurrentHashMap.newKeySet();

    Responder(InetSocketAddress address, Consumer<InetSocketAddress> onFound) throws IOException {
      this.onFound = onFound;
      String name = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
      // A named address keeps the library from a reverse lookup, which blocks without an uplink.
      mdns = JmDNS.create(InetAddress.getByAddress(name, address.getAddress().getAddress()), name);
      try {
        sendQuery();
        mdns.registerService(ServiceInfo.create(SERVICE_TYPE, name, address.getPort(), ""));
      } catch (IOException e) {
        close();
        throw e;
      }
    }

    void sendQuery() {
      mdns.removeServiceListener(SERVICE_TYPE, this);
      mdns.addServiceListener(SERVICE_TYPE, this);
    }

    void close() {
      try {
        mdns.close();
      } catch (IOException e) {
        LOGGER.debug("cannot close an mDNS responder", e);
      }
    }

    @Override
    public void serviceAdded(ServiceEvent event) {
      serviceResolved(event);
    }

    @Override
    public void serviceRemoved(ServiceEvent event) {}

    @Override
    public void serviceResolved(ServiceEvent event) {
      if (reportedKeys.size() > MAX_REPORTED_COUNT) {
        reportedKeys.clear();
      }
      ServiceInfo service = event.getInfo();
      for (InetAddress host : service.getInetAddresses()) {
        InetSocketAddress address = new InetSocketAddress(host, service.getPort());
        if (service.getPort() != 0 && reportedKeys.add(event.getName() + address)) {
          onFound.accept(address);
        }
      }
    }
  }
}
