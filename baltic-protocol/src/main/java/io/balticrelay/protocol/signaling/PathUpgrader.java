package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tries to move each relayed link to a direct path, with backoff. One end leads: the one behind a
 * symmetric NAT, or else the lower id. Both ends send only to the addresses in the link's ticket.
 *
 * <p>A birthday punch occupies hundreds of NAT mappings at each end, so neither spends any before
 * both have agreed that they can (journal/symmetric-nats.md).
 */
final class PathUpgrader implements SessionTable.Listener {
  /** After a punch that has failed. */
  private static final Backoff PUNCH_BACKOFF = new Backoff(15_000, 600_000);

  /** After a proposal that the peer has not accepted. */
  private static final Backoff PROPOSAL_BACKOFF = new Backoff(1000, 30_000);

  /** A younger link probably serves a catch-up, and may use the mappings in reserve. */
  private static final int URGENT_MILLIS = 10_000;

  /** How often an urgent link checks whether the device's other punches have ended. */
  private static final int POLL_MILLIS = 100;

  private static final class Upgrade {
    final Endpoint remote;
    final List<InetAddress> ownHosts;
    final long urgentUntilMillis;
    long nextAttemptMillis;
    long nextResponseMillis;
    long acceptedUntilMillis;
    int proposalCount;
    int punchCount;

    Upgrade(Endpoint remote, List<InetAddress> ownHosts, long urgentUntilMillis) {
      this.ownHosts = ownHosts;
      this.remote = remote;
      this.urgentUntilMillis = urgentUntilMillis;
    }
  }

  private final LocalMember self;
  private final Transport transport;
  private final PathSelector paths;
  private final Map<Session, Upgrade> upgrades = new LinkedHashMap<>();
  private boolean isPollScheduled;

  PathUpgrader(LocalMember self, PathSelector paths) {
    this.self = self;
    this.paths = paths;
    transport = self.getPorts().transport();
  }

  /**
   * Returns whether a birthday punch can stand in for the relay of an answered ticket. An optional
   * link leaves the reserve of mappings to members that lack a link.
   */
  boolean canPunch(Handshake handshake) {
    return self.getDescriptor().isSymmetric()
            != Objects.requireNonNull(handshake.peer).isSymmetric()
        && !paths.isUdpBlocked()
        && findNatAddress(Objects.requireNonNull(handshake.remote)) != null
        && transport.canPunch(handshake.offer.purpose() != Offer.Purpose.LOW_PRIORITY);
  }

  /**
   * Starts this end's half of a birthday punch for a pending ticket, once. Returns false if it
   * cannot.
   */
  boolean startPunch(Handshake handshake) {
    Connection connection = handshake.connection;
    if (!handshake.isPunching && connection != null && canPunch(handshake)) {
      InetSocketAddress address =
          Objects.requireNonNull(findNatAddress(Objects.requireNonNull(handshake.remote)));
      handshake.isPunching = true;
      if (self.getDescriptor().isSymmetric()) {
        connection.openPunchSockets(address);
      } else {
        connection.probePorts(address.getAddress());
      }
    }
    return handshake.isPunching;
  }

  void onLinkOpened(Session link, Endpoint remote) {
    if (link.isRelayed()) {
      Upgrade upgrade =
          new Upgrade(remote, paths.getMappedHosts(), self.getTimeMillis() + URGENT_MILLIS);
      upgrades.put(link, upgrade);
      advanceUpgrade(link, upgrade);
    }
  }

  @Override
  public void onSessionClosed(Session session) {
    upgrades.remove(session);
  }

  void onTick() {
    for (Session link : new ArrayList<>(upgrades.keySet())) {
      if (!link.isRelayed()) {
        self.incrementCounter(MembershipCounter.LINKS_UPGRADED);
        upgrades.remove(link);
      }
    }
    // The peer would probe an address that this device has left.
    upgrades.values().removeIf(upgrade -> !paths.getMappedHosts().containsAll(upgrade.ownHosts));
    upgrades.forEach(this::advanceUpgrade);
  }

  private void advanceUpgrade(Session link, Upgrade upgrade) {
    PeerDescriptor own = self.getDescriptor();
    PeerDescriptor peer = link.requireDescriptor();
    if (own.isSymmetric() && peer.natType() == NatType.CONE) {
      advanceBirthdayPunch(link, upgrade);
    } else if (!own.isSymmetric()
        && !peer.isSymmetric()
        && own.id().compareTo(peer.id()) < 0
        // The ticket of a new link has just raced the ordinary punch.
        && self.getTimeMillis() >= Math.max(upgrade.urgentUntilMillis, upgrade.nextAttemptMillis)) {
      link.getConnection().addCandidates(paths.getDirectCandidates(upgrade.remote));
      announcePunch(link, upgrade, PunchRequest.Step.ORDINARY);
    }
  }

  private void advanceBirthdayPunch(Session link, Upgrade upgrade) {
    long nowMillis = self.getTimeMillis();
    boolean isAccepted = nowMillis < upgrade.acceptedUntilMillis;
    if ((!isAccepted && nowMillis < upgrade.nextAttemptMillis)
        || link.getConnection().getPath().isTcp()) {
      return;
    }
    InetSocketAddress conePeer = findNatAddress(upgrade.remote);
    if (conePeer == null) {
      return;
    }
    if (!transport.canPunch(true)) {
      if (nowMillis < upgrade.urgentUntilMillis) {
        schedulePoll();
      }
    } else if (isAccepted) {
      link.getConnection().openPunchSockets(conePeer);
      announcePunch(link, upgrade, PunchRequest.Step.PROBE);
    } else {
      link.sendFrame(new PunchRequest(PunchRequest.Step.PROPOSE));
      upgrade.nextAttemptMillis =
          nowMillis + PROPOSAL_BACKOFF.getDelayMillis(++upgrade.proposalCount, self.getRandom());
    }
  }

  private void announcePunch(Session link, Upgrade upgrade, PunchRequest.Step step) {
    self.incrementCounter(MembershipCounter.UPGRADES_STARTED);
    link.sendFrame(new PunchRequest(step));
    upgrade.proposalCount = 0;
    upgrade.acceptedUntilMillis = 0;
    upgrade.nextAttemptMillis =
        self.getTimeMillis() + PUNCH_BACKOFF.getDelayMillis(++upgrade.punchCount, self.getRandom());
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      self.getPorts()
          .scheduler()
          .schedule(
              POLL_MILLIS,
              () -> {
                isPollScheduled = false;
                onTick();
              });
    }
  }

  void onPunchRequest(Session link, PunchRequest request) {
    Upgrade upgrade = upgrades.get(link);
    long nowMillis = self.getTimeMillis();
    if (upgrade == null || nowMillis < upgrade.nextResponseMillis) {
      return;
    }
    InetSocketAddress peerAddress = findNatAddress(upgrade.remote);
    switch (request.step()) {
      case PROPOSE -> {
        if (peerAddress != null && transport.canPunch(nowMillis < upgrade.urgentUntilMillis)) {
          link.sendFrame(new PunchRequest(PunchRequest.Step.ACCEPT));
        }
      }
      case ACCEPT -> {
        if (upgrade.proposalCount > 0) {
          upgrade.acceptedUntilMillis = nowMillis + PROPOSAL_BACKOFF.initialMillis();
          advanceUpgrade(link, upgrade);
        }
      }
      case PROBE -> {
        upgrade.nextResponseMillis = nowMillis + PUNCH_BACKOFF.initialMillis() / 2;
        if (peerAddress != null) {
          link.getConnection().probePorts(peerAddress.getAddress());
        }
      }
      case ORDINARY -> {
        upgrade.nextResponseMillis = nowMillis + PUNCH_BACKOFF.initialMillis() / 2;
        link.getConnection().addCandidates(paths.getDirectCandidates(upgrade.remote));
      }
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
