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
  private final LocalMember self;
  private final MembershipConfig.Reachability reachability;
  private final StateFile file;
  private NatType natType;
  private @Nullable Session lastObserver;
  private @Nullable InetSocketAddress lastAddress;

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
    return natType;
  }

  /** Compares the port that the peer of {@code observer} sees with the previous observer's. */
  void onObservation(Session observer, InetSocketAddress address) {
    self.setExternalAddress(address);
    // An observer that has been silent since this connection began may have seen another network.
    if (natType != NatType.PUBLIC
        && lastObserver != null
        && lastAddress != null
        && !lastObserver.getPeer().equals(observer.getPeer())
        && lastObserver.getReceiveMillis() >= observer.getStartMillis()
        && lastAddress.getAddress().equals(address.getAddress())) {
      NatType observed =
          lastAddress.getPort() == address.getPort() ? NatType.CONE : NatType.SYMMETRIC;
      if (observed != natType) {
        natType = observed;
        file.write(writer -> writer.writeBoolean(observed == NatType.SYMMETRIC));
      }
    }
    lastObserver = observer;
    lastAddress = address;
  }

  /** Takes an unsolicited connection as proof of being public. Returns whether to accept it. */
  boolean onUnsolicitedConnection() {
    if (reachability == MembershipConfig.Reachability.FIREWALLED) {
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
    return isCandidate
            && lastAddress != null
            && self.getPorts().transport().getLocalAddresses().contains(lastAddress)
        ? lastAddress
        : null;
  }
}
