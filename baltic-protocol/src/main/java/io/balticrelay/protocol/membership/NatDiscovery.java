package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.link.StateFile;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.WireReader;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Infers this member's NAT type from the addresses at which its peers see it. */
final class NatDiscovery {
  private static final int SECOND_OBSERVER_MILLIS = 100;

  /** How long failed punches are taken as a symmetric NAT, before punching is tried again. */
  private static final int SUSPICION_MILLIS = 300_000;

  private final LocalMember self;
  private final MembershipConfig.Reachability reachability;
  private final SessionTable sessions;
  private final StateFile file;
  private final StateFile suspicionFile;
  private NatType natType;
  private @Nullable InetSocketAddress lastAddress;
  private long suspectedUntilMillis;
  private long secondObserverDeadlineMillis = Long.MIN_VALUE;
  private boolean isSuspicionStored;

  /** Whether {@link #natType} is what all current observers show, and not an earlier guess. */
  private boolean isConfirmed;

  NatDiscovery(
      LocalMember self, SessionTable sessions, MembershipConfig.Reachability reachability) {
    this.sessions = sessions;
    this.self = self;
    this.reachability = reachability;
    this.file = new StateFile(self.getPorts().store(), "nat");
    this.suspicionFile = new StateFile(self.getPorts().store(), "nat-suspicion");
    isSuspicionStored = Objects.equals(suspicionFile.readState(WireReader::readBoolean), true);
    suspectedUntilMillis = isSuspicionStored ? self.getTimeMillis() + SUSPICION_MILLIS : 0;
    if (reachability == MembershipConfig.Reachability.PUBLIC) {
      natType = NatType.PUBLIC;
    } else {
      // The last network is the best guess for this one.
      natType =
          Objects.equals(file.readState(WireReader::readBoolean), true)
              ? NatType.SYMMETRIC
              : NatType.CONE;
    }
  }

  NatType getNatType() {
    return natType == NatType.CONE
            && self.getTimeMillis() < suspectedUntilMillis
            && !sessions.getPublicSessions().isEmpty()
        ? NatType.SYMMETRIC
        : natType;
  }

  /** Returns whether the type is a guess that one more observer could refute within moments. */
  boolean isAwaitingSecondObserver() {
    return natType == NatType.CONE
        && !isConfirmed
        && self.getTimeMillis() < secondObserverDeadlineMillis;
  }

  /** Records where the peer of {@code observer} sees this member. */
  void onObservation(Session observer, InetSocketAddress address) {
    // A peer on the same private network sees nothing of the NAT.
    if (address.equals(observer.getObservedAddress())
        || (isPrivate(address)
            && isLocal(address)
            && lastAddress != null
            && !isPrivate(lastAddress))) {
      return;
    }
    if (natType == NatType.PUBLIC
        && reachability == MembershipConfig.Reachability.UNKNOWN
        && lastAddress != null
        && !lastAddress.equals(address)
        && !isLocal(address)) {
      // The device has moved behind a NAT, or only its private network has reached it.
      natType = NatType.CONE;
    }
    if (lastAddress == null) {
      secondObserverDeadlineMillis = self.getTimeMillis() + SECOND_OBSERVER_MILLIS;
    }
    observer.setObservedAddress(address);
    self.setExternalAddress(address);
    lastAddress = address;
    compareObservations();
  }

  /**
   * Compares the ports at which the responsive peers see this member. It runs at each tick too, so
   * a conclusion from a mix of observations before and after a rebind does not last.
   */
  void compareObservations() {
    if (natType == NatType.PUBLIC || lastAddress == null) {
      return;
    }
    Map<MemberId, Integer> portsByPeer = new HashMap<>();
    for (Session session : sessions.getAll()) {
      InetSocketAddress address = session.getObservedAddress();
      if (address != null
          && address.getAddress().equals(lastAddress.getAddress())
          && sessions.isResponsive(session)) {
        portsByPeer.put(session.getPeer(), address.getPort());
      }
    }
    if (portsByPeer.size() < 2) {
      return;
    }
    // Partial agreement proves nothing: a symmetric NAT may map two destinations to the same port.
    int distinctPortCount = new HashSet<>(portsByPeer.values()).size();
    isConfirmed = distinctPortCount == 1 || distinctPortCount == portsByPeer.size();
    if (!isConfirmed) {
      return;
    }
    suspectedUntilMillis = 0;
    NatType observed = distinctPortCount == 1 ? NatType.CONE : NatType.SYMMETRIC;
    if (observed != natType) {
      natType = observed;
      file.writeState(writer -> writer.writeBoolean(observed == NatType.SYMMETRIC));
    }
  }

  /**
   * Covers the member that only one contact observes: it acts as symmetric while its punches fail,
   * but only as long as there is a public member to relay for it. The next process starts with the
   * suspicion.
   */
  void updateSuspicion(boolean isPunchingFailing) {
    if (isPunchingFailing && !isConfirmed) {
      suspectedUntilMillis = self.getTimeMillis() + SUSPICION_MILLIS;
    }
    boolean isSuspected = self.getTimeMillis() < suspectedUntilMillis;
    if (isSuspected != isSuspicionStored) {
      isSuspicionStored = isSuspected;
      suspicionFile.writeState(writer -> writer.writeBoolean(isSuspected));
    }
  }

  /**
   * Takes an unsolicited connection as proof of being public, unless it comes from a private
   * network while other peers are outside it. Returns whether to accept it.
   */
  boolean onUnsolicitedConnection(InetSocketAddress source) {
    if (natType != NatType.PUBLIC
        && (reachability == MembershipConfig.Reachability.FIREWALLED
            || (isPrivate(source) && lastAddress != null && !isPrivate(lastAddress)))) {
      return false;
    }
    natType = NatType.PUBLIC;
    return true;
  }

  /** Returns the address that a distant member should dial, if this one may be public unawares. */
  @Nullable InetSocketAddress getProbeAddress() {
    boolean isCandidate =
        reachability == MembershipConfig.Reachability.UNKNOWN
            && natType == NatType.CONE
            && self.getDescriptor().isLaptop();
    return isCandidate && lastAddress != null && isLocal(lastAddress) ? lastAddress : null;
  }

  private boolean isLocal(InetSocketAddress address) {
    return self.getPorts().transport().getLocalAddresses().contains(address);
  }

  private static boolean isPrivate(InetSocketAddress address) {
    return address.getAddress().isSiteLocalAddress() || address.getAddress().isLinkLocalAddress();
  }
}
