package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shortens the heartbeats of one link whose ends share many channels, since those could fill a slow
 * access link. A peer that is no farther from a channel's root has a route without this member. It
 * gets that channel's beacon only after a change other than the counter's, and no certificate.
 */
final class BeaconFilter {
  private record Route(long anchor, int distance, boolean isDiscoveryComplete) {}

  private final Map<ChannelId, Route> sentRoutes = new HashMap<>(0);
  private boolean mayPeerBeSlow;

  /** Returns those of {@code beacons} that the peer of {@code link} needs. */
  List<Beacon> selectBeacons(List<Beacon> beacons, ActiveLink link, RootElection election) {
    mayPeerBeSlow |= !link.getDescriptor().isLaptop() || link.isCongested();
    if (beacons.size() <= Scopes.MANY_SCOPE_COUNT
        || !(election.mayHaveSlowUplink() || mayPeerBeSlow)) {
      sentRoutes.clear();
      return beacons;
    }
    Map<ChannelId, Route> previousRoutes = new HashMap<>(sentRoutes);
    sentRoutes.clear();
    List<Beacon> selected = new ArrayList<>();
    for (Beacon beacon : beacons) {
      ActiveLink.PeerRoot peerRoot = link.peerRoots.get(beacon.scope());
      boolean hasOwnRoute =
          peerRoot != null
              && election.hasSameRoot(beacon.scope(), link)
              && peerRoot.distance() <= beacon.distance()
              && peerRoot.distance() < Beacon.MAX_DISTANCE;
      // The first heartbeat of the peer will show whether it lacks the certificate.
      if (Scopes.isDirectory(beacon.scope()) || (peerRoot != null && !hasOwnRoute)) {
        selected.add(beacon);
        continue;
      }
      Route route = new Route(beacon.anchor(), beacon.distance(), beacon.isDiscoveryComplete());
      if (!route.equals(previousRoutes.get(beacon.scope()))) {
        selected.add(beacon.withoutCertificate());
      }
      // A peer with another anchor cannot attribute the beacon, and needs it again.
      if (peerRoot == null || peerRoot.anchor() == beacon.anchor()) {
        sentRoutes.put(beacon.scope(), route);
      }
    }
    return selected;
  }
}
