package io.balticrelay.protocol.discovery;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * A condition of the network that keeps this device from some peers, or from the best path to them.
 *
 * @param addresses those of the contact that it concerns, if any; unresolved for a name
 * @param detail a further explanation, or empty
 */
public record NetworkProblem(Cause cause, List<InetSocketAddress> addresses, String detail) {
  /** The kinds of problem. Later releases may add others. */
  public enum Cause {
    /** The name of a configured contact has no address. */
    UNRESOLVABLE_NAME,
    /** This device has no route to any address of a contact. */
    NO_ROUTE,
    /** A contact responds neither on UDP nor on TCP. */
    NO_RESPONSE,
    /** A contact runs a release that cannot talk to this one. */
    VERSION_MISMATCH,
    /** A device that runs an incompatible release has lately dialed this one. */
    INCOMPATIBLE_DIALER,
    /** A captive portal, a proxy or another server answers at a contact's TCP address. */
    INTERCEPTED,
    /** A contact has no credential of this device's deployment, or is revoked. */
    UNTRUSTED_CONTACT,
    /** A contact does not accept this device: it is revoked, or of another deployment. */
    REFUSED_BY_CONTACT,
    /** A contact has asked this device to retry later. */
    CONTACT_OVERLOADED,
    /** Only TCP passes. */
    UDP_BLOCKED,
    /** The network slows UDP down, so the device uses TCP. */
    UDP_THROTTLED,
    /** A link needs a relay, and no public member is reachable. */
    NO_RELAY,
    /** Links are relayed although neither end is behind a symmetric NAT. */
    NO_DIRECT_PATH,
    /** The latest invite gave no link. */
    INVITE_FAILED
  }
}
