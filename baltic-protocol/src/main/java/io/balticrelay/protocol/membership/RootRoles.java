package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.overlay.PeerDescriptor;

/**
 * Tells whether a scope's root is old enough to act on, and whether this member is the root or its
 * backup.
 */
final class RootRoles {
  /** A younger root may be about to learn of a better one. A neighbor of all learns that sooner. */
  static final int STABLE_ROOT_MILLIS = 1000;

  /** Two members whose roots are both this old and differ are in different components. */
  private static final int COMPARABLE_ROOT_MILLIS = 2500;

  static final int BACKUP_DELAY_MILLIS = 8000;

  private final LocalMember self;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final RootElection election;

  RootRoles(
      LocalMember self, ActiveView activeView, PassiveView passiveView, RootElection election) {
    this.self = self;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.election = election;
  }

  /** Returns whether another root in {@code scope} would show another component. */
  boolean isComparable(ChannelId scope) {
    return election.isStable(scope, COMPARABLE_ROOT_MILLIS);
  }

  boolean isStableRoot(ChannelId scope) {
    return election.isRoot(scope) && isElectionFinished(scope);
  }

  boolean isElectionFinished(ChannelId scope) {
    return election.isStable(scope, STABLE_ROOT_MILLIS)
        || (election.isStable(scope, STABLE_ROOT_MILLIS / 5) && passiveView.isEmpty());
  }

  /**
   * Returns whether this member is the first of the root's neighbors in {@code channel}: laptops
   * first, then by id.
   */
  boolean isBackupRoot(ChannelId channel) {
    ActiveLink root = activeView.findLink(election.getRoot(channel));
    if (root == null || !election.isStable(channel, BACKUP_DELAY_MILLIS)) {
      return false;
    }
    PeerDescriptor own = self.getDescriptor();
    for (PeerDescriptor other : passiveView.getNeighborView(root.session)) {
      if ((Scopes.isDirectory(channel) || other.carriesChannel(channel))
          && (other.isLaptop() == own.isLaptop()
              ? other.id().compareTo(own.id()) < 0
              : other.isLaptop())) {
        return false;
      }
    }
    return true;
  }
}
