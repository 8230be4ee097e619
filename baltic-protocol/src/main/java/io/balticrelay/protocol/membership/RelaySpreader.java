package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.ContactClient;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.PeerRanking;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.PathSelector;
import io.balticrelay.protocol.signaling.Route;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Gives a catch-up that has only public uplinks the use of further ones. A link keeps the relay of
 * its ticket, which was chosen among the few contacts that were connected at that time.
 */
final class RelaySpreader {
  /** Leaves the first seconds of a link to its punch. */
  private static final int MIN_LINK_AGE_MILLIS = 4000;

  private static final int MIN_BUSY_COUNT = 3;
  private static final int LINKS_PER_RELAY = 3;
  private static final int MAX_LINK_COUNT = 20;
  private static final int LINK_INTERVAL_MILLIS = 1000;
  private static final int DIAL_INTERVAL_MILLIS = 3000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final DegreeController degrees;
  private final ContactClient contacts;
  private long nextMillis;
  private long nextDialMillis;

  RelaySpreader(
      LocalMember self,
      SessionTable sessions,
      ActiveView activeView,
      PassiveView passiveView,
      DegreeController degrees,
      ContactClient contacts) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.degrees = degrees;
    this.contacts = contacts;
  }

  void onTick() {
    long nowMillis = self.getTimeMillis();
    if (!self.getDescriptor().isSymmetric() || nowMillis < nextMillis) {
      return;
    }
    nextMillis = nowMillis + LINK_INTERVAL_MILLIS;
    if (!degrees.isCatchingUp() || degrees.isOverloaded()) {
      return;
    }
    List<InetSocketAddress> usedAddresses = new ArrayList<>();
    int busyCount = 0;
    for (ActiveLink link : activeView.getLinks(Scopes.MEMBERSHIP)) {
      boolean isBusy = link.getPathStatistics().pendingBulkBytes() > 0;
      if (link.isRelayed() || link.getDescriptor().isPublic()) {
        usedAddresses.add(link.session.getConnection().getPath().address());
        busyCount += isBusy && nowMillis - link.openMillis >= MIN_LINK_AGE_MILLIS ? 1 : 0;
      } else if (isBusy) {
        return;
      }
    }
    if (busyCount < MIN_BUSY_COUNT || usedAddresses.size() >= MAX_LINK_COUNT) {
      return;
    }
    for (Session session : sessions.getAll()) {
      if (PathSelector.isPublicSession(session)
          && !session.isPeerCongested()
          && !PathSelector.isWeakRelay(session)
          && Collections.frequency(usedAddresses, session.getConnection().getPath().address())
              < LINKS_PER_RELAY
          && linkToSource(session.requireDescriptor())) {
        return;
      }
    }
    if (nowMillis >= nextDialMillis) {
      nextDialMillis = nowMillis + DIAL_INTERVAL_MILLIS;
      contacts.probeUnusedContact(usedAddresses);
    }
  }

  /** Links to {@code relay} itself, or else to a member whose ticket takes the least used relay. */
  private boolean linkToSource(PeerDescriptor relay) {
    List<PassiveView.Entry> entries = passiveView.listEntries(Scopes.MEMBERSHIP);
    entries.removeIf(entry -> entry.getMember().isSymmetric());
    Collections.shuffle(entries, self.getRandom());
    entries.sort(
        Comparator.comparing(
            entry -> PeerRanking.rankPeer(self.getDescriptor(), entry.getMember())));
    entries.add(0, new PassiveView.Entry(new Route(relay, List.of()), LinkOrigin.CONTACT));
    for (PassiveView.Entry entry : entries) {
      if (degrees.sources.isMajorSource(entry.getMember())
          && degrees.sendNeighborRequest(entry, Offer.Purpose.LOW_PRIORITY)) {
        return true;
      }
    }
    return false;
  }
}
