package io.balticrelay.testbed.nat;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;

/** IPv4 addresses as numbers, and the private addresses that every emulated LAN uses. */
public final class Ipv4Addresses {
  public static final int LAN_PREFIX_BITS = 16;

  /** 192.168.0.2. */
  private static final int FIRST_LAN_ADDRESS = 0xC0A80002;

  private static final int LAN_ADDRESS_COUNT = 65_533;

  private Ipv4Addresses() {}

  /** Returns 0 for an IPv6 address. The hash code of an IPv4 address is the address itself. */
  public static int toInt(InetAddress address) {
    return address instanceof Inet4Address ? address.hashCode() : 0;
  }

  public static InetAddress fromInt(int bits) {
    try {
      return InetAddress.getByAddress(
          new byte[] {(byte) (bits >> 24), (byte) (bits >> 16), (byte) (bits >> 8), (byte) bits});
    } catch (UnknownHostException e) {
      throw new IllegalStateException("4 bytes are a valid IPv4 address", e);
    }
  }

  public static InetAddress createLanAddress(int lanIndex) {
    return fromInt(FIRST_LAN_ADDRESS + lanIndex);
  }

  /** Returns the index of {@code address} in a LAN, or -1. */
  public static int findLanIndex(InetAddress address) {
    int index = toInt(address) - FIRST_LAN_ADDRESS;
    return index >= 0 && index < LAN_ADDRESS_COUNT ? index : -1;
  }
}
