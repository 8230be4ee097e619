package io.balticrelay.testbed.simulator.network;

import java.net.InetSocketAddress;

/** An external address: a host and a UDP port. */
record Endpoint(Host host, int port) {
  InetSocketAddress toAddress() {
    return Network.createExternalAddress(host.index, port);
  }

  boolean matches(Host otherHost, int otherPort) {
    return host == otherHost && port == otherPort;
  }
}
