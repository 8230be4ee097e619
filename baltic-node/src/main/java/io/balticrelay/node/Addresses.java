package io.balticrelay.node;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** The text form of socket addresses: {@code HOST:PORT}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /**
   * Parses {@code text} and resolves its host.
   *
   * @throws IllegalArgumentException if the text is malformed or the host is unknown
   */
  public static InetSocketAddress parse(String text) {
    return resolve(parseUnresolved(text));
  }

  /**
   * Parses {@code text} without a name lookup.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static InetSocketAddress parseUnresolved(String text) {
    int colonIndex = text.lastIndexOf(':');
    int port = colonIndex > 0 ? parsePort(text.substring(colonIndex + 1)) : -1;
    if (port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected HOST:PORT with a port from 0 to 65535, got '" + text + "'");
    }
    return InetSocketAddress.createUnresolved(text.substring(0, colonIndex), port);
  }

  static InetSocketAddress resolve(InetSocketAddress unresolvedAddress) {
    String host = unresolvedAddress.getHostString();
    InetSocketAddress address = new InetSocketAddress(host, unresolvedAddress.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve host '" + host + "'");
    }
    return address;
  }

  /** Returns the numeric form of {@code address}. */
  public static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address);
  }

  private static int parsePort(String text) {
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
