package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.wire.WireReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link AddressReport}s with all peers, and infers from them this member's mapped
 * addresses, its NAT type, and whether UDP is blocked.
 */
public final class NatDiscovery implements SessionTable.Listener {
  private static final String STATE_KEY = "nat";

  private static final int SECOND_OBSERVER_MILLIS = 100;

  /** The reports of one session, in both directions. */
  private static final class Reports {
    @Nullable InetSocketAddress sentAddress;
    @Nullable InetSocketAddress receivedAddress;
  }

  private final LocalMember self;
  private final StoredValue storedType;

  private final Map<Session, Reports> reportsBySession = new LinkedHashMap<>();

  /** At most one for each address family, the latest first. */
  private final List<InetSocketAddress> mappedAddresses = new ArrayList<>();

  private final Runnable changeListener;
  private boolean isSymmetric;

  /** Whether two observers have shown {@link #isSymmetric} on the present network. */
  private boolean isConfirmed;

  private boolean hasPunchTimedOut;
  private boolean isUdpBlocked;
  private long secondObserverDeadlineMillis;

  /** Creates a discovery that runs {@code changeListener} when the NAT type may have changed. */
  public NatDiscovery(
      LocalMember self,
      SessionTable sessions,
      FrameDispatcher dispatcher,
      Runnable changeListener) {
    this.self = self;
    this.changeListener = changeListener;
    storedType =
        StoredValue.createVersioned(self, STATE_KEY, writer -> writer.writeBoolean(isSymmetric));
    // The last network is the best estimate for this one.
    isSymmetric =
        Objects.equals(
            StoredValue.readVersioned(self.getStore(), STATE_KEY, WireReader::readBoolean), true);

    sessions.addListener(this);
    dispatcher.registerHandler(AddressReport.class, this::onAddressReport);
  }

  /** Returns the address of the peer's UDP socket, or null if the path is relayed or TCP. */
  public static @Nullable InetSocketAddress getUdpAddress(Session session) {
    Candidate path = session.getConnection().getPath();
    return path.kind() == Candidate.Kind.DIRECT ? path.address() : null;
  }

  /** Returns CONE or SYMMETRIC. Without UDP a member needs relays, like a symmetric one. */
  public NatType getNatType() {
    return isSymmetric || isUdpBlocked ? NatType.SYMMETRIC : NatType.CONE;
  }

  /** Returns whether CONE is an assumption that a second observer may refute within moments. */
  public boolean isAwaitingSecondObserver() {
    return !isSymmetric && !isConfirmed && self.getRunningMillis() < secondObserverDeadlineMillis;
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether all the latest connections beyond the LAN have used TCP. */
  public boolean isUdpBlocked() {
    return isUdpBlocked;
  }

  public List<InetSocketAddress> getMappedAddresses() {
    return List.copyOf(mappedAddresses);
  }

  /** Returns where the peer of {@code session} sees this member, or null. */
  public @Nullable InetSocketAddress getObservedAddress(Session session) {
    Reports reports = reportsBySession.get(session);
    return reports == null ? null : reports.receivedAddress;
  }

  /**
   * Returns the address at which each live peer sees this member. A relayed peer sees none, but
   * reports the ticket's address if it has at first assumed a direct path.
   */
  public Map<MemberId, InetSocketAddress> getObservations() {
    Map<MemberId, InetSocketAddress> addressesByPeer = new LinkedHashMap<>();
    reportsBySession.forEach(
        (session, reports) -> {
          if (reports.receivedAddress != null && session.isAlive() && !session.isRelayed()) {
            addressesByPeer.put(session.getPeer(), reports.receivedAddress);
          }
        });
    return addressesByPeer;
  }

  void onPunchTimedOut() {
    hasPunchTimedOut = true;
  }

  public void onNetworkChanged() {
    isConfirmed = false;
    hasPunchTimedOut = false;
    isUdpBlocked = false;
  }

  /** Tells peers their new addresses, and repeats the inference: a rebind mixes observations. */
  public void onTick() {
    reportsBySession.forEach(
        (session, reports) -> {
          if (!Objects.equals(reports.sentAddress, getUdpAddress(session))) {
            sendReport(session, reports);
          }
        });
    inferNatType();
  }

  @Override
  public void onSessionOpened(Session session) {
    Reports reports = new Reports();
    reportsBySession.put(session, reports);
    sendReport(session, reports);
  }

  @Override
  public void onSessionClosed(Session session) {
    reportsBySession.remove(session);
  }

  private void sendReport(Session session, Reports reports) {
    reports.sentAddress = getUdpAddress(session);
    session.sendFrame(new AddressReport(reports.sentAddress));
  }

  private void onAddressReport(Session session, AddressReport report) {
    Reports reports = Objects.requireNonNull(reportsBySession.get(session));

    InetSocketAddress address = report.observedAddress();
    // A peer on a private or IPv6 LAN sees nothing of the NAT or the firewall.
    boolean isInside =
        address != null
            && (address.getAddress().isSiteLocalAddress() || !PathSelector.isIpv4(address))
            && session.isOnLan()
            && self.getTransport().getLocalAddresses().contains(address);
    isInside |= address != null && address.getAddress().isLinkLocalAddress();
    reports.receivedAddress = isInside ? null : address;
    if (address != null && !isInside) {
      if (mappedAddresses.isEmpty() && !isLocalPort(address.getPort())) {
        secondObserverDeadlineMillis = self.getRunningMillis() + SECOND_OBSERVER_MILLIS;
      }
      mappedAddresses.removeIf(other -> PathSelector.isIpv4(other) == PathSelector.isIpv4(address));
      mappedAddresses.add(0, address);
    }
    inferNatType();
    changeListener.run();
  }

  private void inferNatType() {
    if (self.getDescriptor().isPublic()) {
      return;
    }
    boolean hasUdp = false;
    boolean hasTcp = false;
    boolean hasFailedPunch = hasPunchTimedOut;
    for (Session session : reportsBySession.keySet()) {
      if (session.isAlive() && !session.isOnLan()) {
        Candidate path = session.getConnection().getPath();
        // Until a packet of the peer has arrived, the path may be an assumption.
        PeerDescriptor peer = session.getHello() == null ? null : session.getDescriptor();
        hasTcp |= path.isTcp();
        hasUdp |= !path.isTcp() && path.kind() != Candidate.Kind.TUNNEL;
        hasFailedPunch |= path.isRelayed() && peer != null && peer.natType() == NatType.CONE;
      }
    }
    // A throttled device uses UDP only with the peers that it cannot reach otherwise.
    isUdpBlocked = (!hasUdp || self.getTransport().isUdpThrottled()) && (hasTcp || isUdpBlocked);
    for (InetSocketAddress mapped : mappedAddresses) {
      // NATs are an IPv4 matter, unless the member has no IPv4.
      if (PathSelector.isIpv4(mapped) || mappedAddresses.size() == 1) {
        comparePorts(mapped.getAddress(), hasFailedPunch);
      }
    }
  }

  /** Compares the ports at which the live peers see this member on {@code mappedHost}. */
  private void comparePorts(InetAddress mappedHost, boolean hasFailedPunch) {
    int observerCount = 0;
    Set<Integer> ports = new HashSet<>();
    for (InetSocketAddress address : getObservations().values()) {
      if (address.getAddress().equals(mappedHost)) {
        observerCount++;
        ports.add(address.getPort());
      }
    }
    // Partial agreement proves nothing: a symmetric NAT may map two destinations to the same port.
    if (observerCount > 1 && (ports.size() == 1 || ports.size() == observerCount)) {
      isConfirmed = true;
      setSymmetric(ports.size() > 1);
    } else if (observerCount == 1 && !isConfirmed) {
      setSymmetric(!isLocalPort(ports.iterator().next()) && (isSymmetric || hasFailedPunch));
    }
  }

  /** A NAT that preserves the port is almost never symmetric. */
  private boolean isLocalPort(int port) {
    for (InetSocketAddress local : self.getTransport().getLocalAddresses()) {
      if (local.getPort() == port) {
        return true;
      }
    }
    return false;
  }

  private void setSymmetric(boolean value) {
    if (value != isSymmetric) {
      isSymmetric = value;
      storedType.tryWrite();
    }
  }
}
