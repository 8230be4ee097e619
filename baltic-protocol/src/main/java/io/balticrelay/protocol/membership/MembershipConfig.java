package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.DeviceClass;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What a device knows before it first connects.
 *
 * @param contacts addresses of public members; more are learned and persisted
 */
public record MembershipConfig(
    DeviceClass deviceClass, Reachability reachability, List<InetSocketAddress> contacts) {
  /** What the operator has declared about unsolicited packets. */
  public enum Reachability {
    /** They arrive: the device is a contact. */
    PUBLIC,
    /** The device never becomes a contact. It discovers the type of its NAT. */
    FIREWALLED,
    /** Nothing is declared: the device becomes a contact once an unsolicited connection arrives. */
    UNKNOWN
  }
}
