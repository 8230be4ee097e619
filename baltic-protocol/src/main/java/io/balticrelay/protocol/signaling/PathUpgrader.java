package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tries to move each relayed link to a direct path, with backoff. One end leads: the one behind a
 * symmetric NAT, or else the lower id. Both ends send only to the addresses in the link's ticket.
 */
final class PathUpgrader implements SessionTable.Listener {
  /** The first delay lets the NAT mappings of a failed attempt approach their expiry. */
  private static final Backoff BACKOFF = new Backoff(15_000, 600_000);

  private static final class Upgrade {
    final Endpoint remote;
    long nextAttemptMillis;
    long nextResponseMillis;
    int attemptCount;
    boolean hasOpenedSockets;

    Upgrade(Endpoint remote) {
      this.remote = remote;
    }
  }

  private final LocalMember self;
  private final PathSelector paths;
  private final Map<Session, Upgrade> upgrades = new LinkedHashMap<>();

  PathUpgrader(LocalMember self, PathSelector paths) {
    this.self = self;
    this.paths = paths;
  }

  void onLinkOpened(Session link, Endpoint remote) {
    if (link.getConnection().getPath().isRelayed()) {
      Upgrade upgrade = new Upgrade(remote);
      upgrades.put(link, upgrade);
      // The ticket has just raced the ordinary punch.
      upgrade.nextAttemptMillis =
          self.getTimeMillis() + BACKOFF.getDelayMillis(0, self.getRandom());
      startIfDue(link, upgrade);
    }
  }

  @Override
  public void onSessionClosed(Session session) {
    upgrades.remove(session);
  }

  void onTick() {
    for (Session link : new ArrayList<>(upgrades.keySet())) {
      if (!link.getConnection().getPath().isRelayed()) {
        self.incrementCounter(MembershipCounter.LINKS_UPGRADED);
        upgrades.remove(link);
      }
    }
    upgrades.forEach(this::startIfDue);
  }

  private void startIfDue(Session link, Upgrade upgrade) {
    PeerDescriptor own = self.getDescriptor();
    PeerDescriptor peer = link.requireDescriptor();
    Connection connection = link.getConnection();
    boolean isDue = self.getTimeMillis() >= upgrade.nextAttemptMillis;
    if (own.isSymmetric() && peer.natType() == NatType.CONE) {
      InetSocketAddress conePeer = findNatAddress(upgrade.remote);
      if (conePeer == null
          || connection.getPath().isTcp()
          || (upgrade.hasOpenedSockets && !isDue)) {
        return;
      }
      upgrade.hasOpenedSockets = true;
      connection.openPunchSockets(conePeer);
    } else if (isDue
        && !own.isSymmetric()
        && !peer.isSymmetric()
        && own.id().compareTo(peer.id()) < 0) {
      connection.addCandidates(paths.getDirectCandidates(upgrade.remote));
    } else {
      return;
    }
    self.incrementCounter(MembershipCounter.UPGRADES_STARTED);
    link.sendFrame(new PunchRequest(own.isSymmetric()));
    upgrade.nextAttemptMillis =
        self.getTimeMillis() + BACKOFF.getDelayMillis(++upgrade.attemptCount, self.getRandom());
  }

  void onPunchRequest(Session link, PunchRequest request) {
    Upgrade upgrade = upgrades.get(link);
    if (upgrade == null || self.getTimeMillis() < upgrade.nextResponseMillis) {
      return;
    }
    upgrade.nextResponseMillis = self.getTimeMillis() + BACKOFF.initialMillis() / 2;
    InetSocketAddress symmetricPeer = findNatAddress(upgrade.remote);
    if (!request.needsPortProbes()) {
      link.getConnection().addCandidates(paths.getDirectCandidates(upgrade.remote));
    } else if (symmetricPeer != null) {
      link.getConnection().probePorts(symmetricPeer.getAddress());
    }
  }

  /**
   * Returns the external IPv4 address of {@code remote}, the broker's observation if it has one.
   */
  private @Nullable InetSocketAddress findNatAddress(Endpoint remote) {
    for (InetSocketAddress address : remote.mappedAddresses()) {
      // Loopback has no NAT, and its random ports belong to other processes.
      if (PathSelector.isIpv4(address)
          && !address.getAddress().isLoopbackAddress()
          && paths.isDialable(address)) {
        return address;
      }
    }
    return null;
  }
}
