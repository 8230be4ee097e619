package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the beacons of one link: those that have changed, and those whose counter the peer needs.
 * A channel's certificate is sent once.
 */
final class BeaconFilter {
  /** With more scopes, only probes carry certificates, and each waits for the previous reply. */
  private static final int MAX_CERTIFICATE_COUNT = Scopes.MANY_SCOPE_COUNT;

  private final Map<ChannelId, SentBeacon> sentBeacons = new HashMap<>(8);
  private boolean hasWithheldCertificates;
  private boolean isAwaitingReply;

  private record SentBeacon(Beacon route, boolean hasCertificate) {}

  void retainScopes(PeerDescriptor member) {
    sentBeacons.keySet().removeIf(scope -> !Scopes.includesPeer(member, scope));
  }

  /** Returns whether a probe should carry the next batch of certificates now. */
  boolean isBatchDue() {
    return hasWithheldCertificates && !isAwaitingReply;
  }

  void recordReply() {
    isAwaitingReply = false;
  }

  /**
   * Returns those of {@code beacons}, which all have certificates, that the peer of {@code link}
   * needs.
   *
   * @param includesCounters false on an idle link, whose ends get their counters from others
   * @param isLeaf whether this member saves the counters that only make routes redundant
   */
  List<Beacon> selectBeacons(
      List<Beacon> beacons,
      ActiveLink link,
      Heartbeat.Kind kind,
      boolean includesCounters,
      boolean isLeaf) {
    boolean hasManyScopes = beacons.size() > Scopes.MANY_SCOPE_COUNT;
    if (hasManyScopes) {
      // The peer's other neighbors have other roots near them, and so start with other scopes.
      beacons.sort(Comparator.comparingInt(Beacon::distance));
    }
    List<Beacon> selected = new ArrayList<>();
    boolean isBatch = hasManyScopes && kind == Heartbeat.Kind.PROBE && isBatchDue();
    isAwaitingReply |= isBatch;
    // The peer's first heartbeat shows which certificates it lacks.
    int maxCount = !hasManyScopes || (isBatch && link.hasHeartbeat) ? MAX_CERTIFICATE_COUNT : 0;
    int certificateCount = 0;
    for (Beacon beacon : beacons) {
      ActiveLink.PeerRoot peerRoot = link.peerRoots.get(beacon.scope());
      Beacon peer = peerRoot == null ? null : peerRoot.beacon();
      boolean hasSameAnchor = peer != null && peer.anchor() == beacon.anchor();
      SentBeacon sent = sentBeacons.get(beacon.scope());
      boolean wasCertified =
          sent != null && sent.hasCertificate && sent.route.anchor() == beacon.anchor();
      boolean isDirectory = Scopes.isDirectory(beacon.scope());
      boolean isCertified =
          !hasSameAnchor && (isDirectory || (!wasCertified && ++certificateCount <= maxCount));
      SentBeacon next = new SentBeacon(beacon.toRoute(), wasCertified || isCertified);
      boolean needsCounter =
          peer == null
              ? isDirectory || !hasManyScopes
              : !hasSameAnchor
                  || needsCounter(peer, beacon, isLeaf || (hasManyScopes && !isDirectory));
      if (!next.equals(sent) || (includesCounters && needsCounter)) {
        selected.add(isCertified ? beacon : beacon.withoutCertificate());
        sentBeacons.put(beacon.scope(), next);
      }
    }
    hasWithheldCertificates = certificateCount > maxCount;
    return selected;
  }

  /**
   * If {@code isSelective}, a peer gets no spare counters from members that are not on its route.
   */
  private static boolean needsCounter(Beacon peer, Beacon own, boolean isSelective) {
    return !peer.isCovered()
        && (!isSelective
            || (peer.proximity() == Beacon.Proximity.ADJACENT
                ? own.distance() == 0
                : peer.distance() > own.distance() || peer.distance() == Beacon.MAX_DISTANCE));
  }
}
