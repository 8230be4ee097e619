package io.balticrelay.transport;

import java.net.InetSocketAddress;

/** A local socket and a remote address. */
record Route(Network.Socket socket, InetSocketAddress address) {}
