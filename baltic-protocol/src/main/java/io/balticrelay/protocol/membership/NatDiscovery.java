package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.LocalMember;
import io.balticrelay.protocol.handshake.Session;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.WireReader;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Infers this member's NAT type from the addresses at which its peers see it. */
final class NatDiscovery {
  /**
   * After a rebind, the peers that still reach this member report its new address within a tick.
   */
  private static final int REBIND_WINDOW_MILLIS = 2000;

  /** How long failed punches are taken as a symmetric NAT, before punching is tried again. */
  private static final int SUSPICION_MILLIS = 300_000;

  private record Observation(Session observer, InetSocketAddress address, long timeMillis) {}

  private final LocalMember self;
  private final MembershipConfig.Reachability reachability;
  private final StateFile file;
  private NatType natType;
  private @Nullable Observation last;
  private long suspectedUntilMillis;

  /** Whether {@link #natType} is what two peers have seen, and not the last process's guess. */
  private boolean isConfirmed;

  NatDiscovery(LocalMember self, MembershipConfig.Reachability reachability) {
    this.self = self;
    this.reachability = reachability;
    this.file = new StateFile(self.getPorts().store(), "nat");
    if (reachability == MembershipConfig.Reachability.PUBLIC) {
      natType = NatType.PUBLIC;
    } else {
      // The last network is the best guess for this one.
      natType =
          Objects.equals(file.read(WireReader::readBoolean), true)
              ? NatType.SYMMETRIC
              : NatType.CONE;
    }
  }

  NatType getNatType() {
    return natType == NatType.CONE && self.getTimeMillis() < suspectedUntilMillis
        ? NatType.SYMMETRIC
        : natType;
  }

  /** Compares the port that the peer of {@code observer} sees with the previous observer's. */
  void onObservation(Session observer, InetSocketAddress address) {
    InetSocketAddress earlierAddress = observer.replaceObservedAddress(address);
    // A peer on the same private network sees nothing of the NAT.
    if (address.equals(earlierAddress)
        || (isPrivate(address) && last != null && !isPrivate(last.address()))) {
      return;
    }
    if (natType == NatType.PUBLIC
        && reachability == MembershipConfig.Reachability.UNKNOWN
        && last != null
        && !last.address().equals(address)
        && !isLocal(address)) {
      // The device has moved behind a NAT, or only its private network has reached it.
      natType = NatType.CONE;
    }
    self.setExternalAddress(address);
    Observation previous = last;
    last = new Observation(observer, address, self.getTimeMillis());
    if (natType == NatType.PUBLIC
        || previous == null
        || previous.observer().getPeer().equals(observer.getPeer())
        || !previous.address().getAddress().equals(address.getAddress())) {
      return;
    }
    // The previous observation may be of another network.
    if (earlierAddress == null
        ? previous.observer().getReceiveMillis() < observer.getStartMillis()
        : self.getTimeMillis() - previous.timeMillis() > REBIND_WINDOW_MILLIS) {
      return;
    }
    isConfirmed = true;
    suspectedUntilMillis = 0;
    NatType observed =
        previous.address().getPort() == address.getPort() ? NatType.CONE : NatType.SYMMETRIC;
    if (observed != natType) {
      natType = observed;
      file.write(writer -> writer.writeBoolean(observed == NatType.SYMMETRIC));
    }
  }

  /**
   * Covers the member that only one contact observes: it acts as symmetric while its punches fail,
   * but only as long as there is a public member to relay for it.
   */
  void updateSuspicion(boolean isPunchingFailing, boolean hasRelay) {
    if (isConfirmed || (!isPunchingFailing && suspectedUntilMillis == 0)) {
      return;
    }
    if (!hasRelay) {
      suspectedUntilMillis = 0;
    } else if (isPunchingFailing) {
      suspectedUntilMillis = self.getTimeMillis() + SUSPICION_MILLIS;
    }
  }

  /**
   * Takes an unsolicited connection as proof of being public, unless it comes from a private
   * network while other peers are outside it. Returns whether to accept it.
   */
  boolean onUnsolicitedConnection(InetSocketAddress source) {
    if (natType != NatType.PUBLIC
        && (reachability == MembershipConfig.Reachability.FIREWALLED
            || (isPrivate(source) && last != null && !isPrivate(last.address())))) {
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
    return isCandidate && last != null && isLocal(last.address()) ? last.address() : null;
  }

  private boolean isLocal(InetSocketAddress address) {
    return self.getPorts().transport().getLocalAddresses().contains(address);
  }

  private static boolean isPrivate(InetSocketAddress address) {
    return address.getAddress().isSiteLocalAddress() || address.getAddress().isLinkLocalAddress();
  }
}
