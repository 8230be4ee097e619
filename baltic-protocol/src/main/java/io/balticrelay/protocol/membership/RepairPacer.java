package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.List;

/**
 * Sets the link targets of a congested hub. A new link costs it a handshake and a digest for each
 * shared channel, so replacing links at the usual rate would overload it and break further links.
 * It needs one link in every scope at once, and adds a second or third to one scope at a time.
 */
final class RepairPacer {
  private static final int TURN_MILLIS = 3000;

  /** The scope with the fewest links among this many random ones gets the turn. */
  private static final int SAMPLE_COUNT = 3;

  /** The inverse of the share of unresponsive links above which no scope gets the turn. */
  private static final int SILENT_SHARE_DIVISOR = 8;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private ChannelId selectedScope = Scopes.MEMBERSHIP;
  private int selectedTarget;
  private long nextTurnMillis;

  RepairPacer(LocalMember self, SessionTable sessions, ActiveView activeView) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
  }

  /** Passes the turn on if it is over. {@code peers} are the linked and expected members. */
  void advanceTurn(List<PeerDescriptor> peers) {
    if (self.getTimeMillis() < nextTurnMillis) {
      return;
    }
    nextTurnMillis = self.getTimeMillis() + TURN_MILLIS;
    int silentCount = activeView.selectLinks(link -> !sessions.isResponsive(link.session)).size();
    if (silentCount > activeView.getLinks().size() / SILENT_SHARE_DIVISOR) {
      selectedTarget = 1;
      return;
    }
    List<ChannelId> scopes = Scopes.listScopes(self.getDescriptor());
    scopes.removeIf(scope -> countLinks(scope, peers) >= LinkTargets.MINIMUM_TARGET);
    selectedTarget = LinkTargets.MINIMUM_TARGET;
    for (ChannelId scope : self.pickSample(scopes, SAMPLE_COUNT)) {
      int target = countLinks(scope, peers) + 1;
      if (target <= selectedTarget) {
        selectedScope = scope;
        selectedTarget = target;
      }
    }
  }

  int getTarget(ChannelId scope) {
    return scope.equals(selectedScope) ? selectedTarget : 1;
  }

  private int countLinks(ChannelId scope, List<PeerDescriptor> peers) {
    return LinkTargets.Coverage.countLinks(self.getDescriptor(), scope, peers).totalCount();
  }
}
