package io.balticrelay.node;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds other nodes on the local network. The default uses mDNS; an app may substitute its
 * platform's service discovery with {@link NodeBuilder#setLanDiscovery}.
 */
public interface LanDiscovery {
  /**
   * Announces nothing and finds nothing. The node still uses the LAN addresses that it remembers.
   */
  LanDiscovery DISABLED = (ownAddresses, onFound) -> {};

  /**
   * Announces {@code ownAddresses} in place of any earlier ones, and searches for other nodes. The
   * node calls this on one background thread, which may block: when its addresses change, and
   * several times a minute.
   *
   * @param ownAddresses the UDP addresses; empty when the node goes offline or closes
   * @param onFound takes, on any thread, the address of each node that appears
   */
  void announceAddresses(List<InetSocketAddress> ownAddresses, Consumer<InetSocketAddress> onFound);
}
