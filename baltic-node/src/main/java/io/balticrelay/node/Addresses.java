package io.balticrelay.node;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** The text form of socket addresses: {@code HOST:PORT}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final int MAX_PORT = 65_535;

  /** Not Netty's check: this runs while {@code Preloader} initializes Netty on another thread. */
  private static final Pattern HOST =
      Pattern.compile("[\\w.-]+|\\[?[\\p{XDigit}:.]+(%[\\w.-]+)?]?");

  private Addresses() {}

  /**
   * Parses {@code text} and resolves its host.
   *
   * @throws IllegalArgumentException if the text is malformed or the host is unknown
   */
  public static InetSocketAddress parse(String text) {
    return resolveHost(parseUnresolved(text, 0));
  }

  /**
   * Parses the address of a contact, without a name lookup.
   *
   * @throws IllegalArgumentException if the text is malformed or its port is 0
   */
  public static InetSocketAddress parseContact(String text) {
    return parseUnresolved(text, 1);
  }

  private static InetSocketAddress parseUnresolved(String text, int minPort) {
    int colonIndex = text.lastIndexOf(':');
    int port = colonIndex > 0 ? parsePort(text.substring(colonIndex + 1)) : -1;
    if (port < minPort
        || port > MAX_PORT
        || !HOST.matcher(text.substring(0, colonIndex)).matches()) {
      throw new IllegalArgumentException(
          "expected HOST:PORT with a port from " + minPort + " to 65535, got '" + text + "'");
    }
    return InetSocketAddress.createUnresolved(text.substring(0, colonIndex), port);
  }

  static InetSocketAddress resolveHost(InetSocketAddress unresolvedAddress) {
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
