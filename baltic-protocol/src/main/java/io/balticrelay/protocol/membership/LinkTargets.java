package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.List;

/** How many links a member needs in each scope, and which peers count towards that. */
final class LinkTargets {
  private static final int CHANNEL_TARGET = 4;
  private static final int MEMBERSHIP_TARGET = 5;

  /**
   * The links that a post needs for its holders. It is the target behind a symmetric NAT, where
   * each link loads one of the few public members, and the number below which relays are worth
   * their cost.
   */
  static final int MINIMUM_TARGET = 3;

  private LinkTargets() {}

  static int getTarget(PeerDescriptor self, ChannelId scope) {
    if (self.isSymmetric()) {
      return MINIMUM_TARGET;
    }
    return scope.equals(Scopes.MEMBERSHIP) ? MEMBERSHIP_TARGET : CHANNEL_TARGET;
  }

  /**
   * Returns whether {@code peer} stays online, is reachable directly, and can broker for others.
   */
  static boolean isBackbone(PeerDescriptor self, PeerDescriptor peer) {
    return self.isSymmetric() ? peer.isPublic() : peer.isLaptop() && !peer.isSymmetric();
  }

  /** The links of one scope. */
  record Coverage(int totalCount, int backboneCount) {
    static Coverage countLinks(PeerDescriptor self, ChannelId scope, List<PeerDescriptor> peers) {
      int totalCount = 0;
      int backboneCount = 0;
      for (PeerDescriptor peer : peers) {
        if (Scopes.includesPeer(peer, scope)) {
          totalCount++;
          backboneCount += isBackbone(self, peer) ? 1 : 0;
        }
      }
      return new Coverage(totalCount, backboneCount);
    }
  }
}
