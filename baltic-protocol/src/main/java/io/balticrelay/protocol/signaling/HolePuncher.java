package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.MappingLease;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens direct paths for relayed links, and for tickets that get no relay. Either end leases
 * mappings and says so; the other does the same, or rejects. Invariant: an end creates mappings
 * only once both hold a lease, and only towards the addresses in the ticket.
 */
final class HolePuncher implements SessionTable.Listener {
  private static final Backoff BACKOFF = new Backoff(15_000, 300_000);
  private static final int TIMEOUT_MILLIS = 8000;

  // The least that is worth the other end's mappings: together they succeed 32 times in 100.
  private static final int LEASED_PROBE_COUNT = 256;
  private static final int LEASED_SOCKET_COUNT = 96;
  private static final int IMPOSSIBLE = Short.MAX_VALUE;

  /** Idle without a lease, proposed with one, and then started. */
  private final class Punch {
    final Handshake handshake;
    final List<InetAddress> ownHosts = paths.getMappedHosts();
    @Nullable Session link;
    @Nullable MappingLease lease;
    boolean isStarted;
    int attemptCount;

    /** The end of the lease or the backoff. A higher priority than the last ends a backoff. */
    long deadlineMillis;

    LinkPriority lastPriority = LinkPriority.UPGRADE;

    Punch(Handshake handshake) {
      this.handshake = handshake;
    }

    void startBackoff() {
      if (lease != null) {
        lease.release();
      }
      lease = null;
      isStarted = false;
      deadlineMillis =
          self.getTimeMillis() + BACKOFF.getDelayMillis(attemptCount, self.getRandom());
    }

    boolean tryLease(LinkPriority priority) {
      lease = budget.tryLease(getCost(), priority);
      if (lease != null) {
        attemptCount++;
        lastPriority = priority;
        deadlineMillis = self.getTimeMillis() + TIMEOUT_MILLIS;
      }
      return lease != null;
    }

    void sendLeaseState() {
      boolean isSymmetric = self.getDescriptor().isSymmetric();
      long nonce = handshake.offer.nonce();
      Objects.requireNonNull(link == null ? handshake.broker : link)
          .sendFrame(
              new PunchFrame(nonce, getPeer().id(), lease != null, lastPriority, isSymmetric));
    }

    /** Returns the mappings that this end leases, which is 0 for an ordinary punch. */
    int getCost() {
      PeerDescriptor own = self.getDescriptor();
      // After a change of this device's address, the peer would send to the former one.
      if (paths.isUdpBlocked() || !paths.getMappedHosts().containsAll(ownHosts)) {
        return IMPOSSIBLE;
      } else if (!PathSelector.needsRelay(own, getPeer())) {
        return link == null ? IMPOSSIBLE : 0;
      } else if (own.isSymmetric() == getPeer().isSymmetric() || findNatAddress() == null) {
        return IMPOSSIBLE;
      }
      return own.isSymmetric() ? LEASED_SOCKET_COUNT : LEASED_PROBE_COUNT;
    }

    /** Returns the higher of the two ends' priorities. The ends of a link are not isolated. */
    LinkPriority getPriority(LinkPriority peerPriority) {
      LinkPriority priority =
          link == null && handshake.offer.purpose() != Offer.Purpose.LOW_PRIORITY
              ? LinkPriority.ISOLATED
              : Collections.max(List.of(peerPriority, priorities.apply(getPeer())));
      return link == null ? priority : Collections.min(List.of(priority, LinkPriority.CATCH_UP));
    }

    PeerDescriptor getPeer() {
      return Objects.requireNonNull(link == null ? handshake.peer : link.getDescriptor());
    }

    @Nullable InetSocketAddress findNatAddress() {
      return paths.findNatAddress(Objects.requireNonNull(handshake.remote));
    }
  }

  private final LocalMember self;
  private final PathSelector paths;
  private final Function<PeerDescriptor, LinkPriority> priorities;
  private final MappingBudget budget;
  private final Map<Long, Punch> punchesByNonce = new LinkedHashMap<>();

  HolePuncher(
      LocalMember self, PathSelector paths, Function<PeerDescriptor, LinkPriority> priorities) {
    this.self = self;
    this.paths = paths;
    this.priorities = priorities;
    budget = new MappingBudget(self.getScheduler(), () -> self.getDescriptor().isSymmetric());
  }

  /** Returns whether a punch can replace the relay of a pending ticket, or is under way. */
  boolean canPunch(Handshake handshake) {
    Punch punch = punchesByNonce.getOrDefault(handshake.offer.nonce(), new Punch(handshake));
    return punch.attemptCount > 0
        ? punch.lease != null
        : budget.canAdd(punch.getCost(), punch.getPriority(LinkPriority.UPGRADE));
  }

  void requestPunch(Handshake handshake) {
    advancePunch(findOrAddPunch(handshake));
  }

  private Punch findOrAddPunch(Handshake handshake) {
    return punchesByNonce.computeIfAbsent(handshake.offer.nonce(), unused -> new Punch(handshake));
  }

  /** Takes the end of {@code handshake}, and the link that it has opened, if any. */
  void onHandshakeEnded(Handshake handshake, @Nullable Session link) {
    if (link == null || !link.isRelayed()) {
      removePunch(punch -> punch.handshake.equals(handshake));
      return;
    }
    Punch punch = findOrAddPunch(handshake);
    punch.link = link;
    if (punch.lease == null) {
      punch.startBackoff(); // Many links are released within seconds.
      advancePunch(punch);
    }
  }

  @Override
  public void onPathChanged(Session session) {
    if (!session.isRelayed() && removePunch(punch -> session.equals(punch.link))) {
      self.incrementCounter(Counter.LINKS_UPGRADED);
    }
  }

  @Override
  public void onSessionClosed(Session session) {
    removePunch(punch -> session.equals(punch.link));
  }

  private boolean removePunch(Predicate<Punch> filter) {
    punchesByNonce.values().stream().filter(filter).forEach(Punch::startBackoff);
    return punchesByNonce.values().removeIf(filter);
  }

  /** Applies the timeouts and the present priorities. */
  void advancePunches() {
    punchesByNonce.values().forEach(this::advancePunch);
  }

  private void advancePunch(Punch punch) {
    LinkPriority priority = punch.getPriority(LinkPriority.UPGRADE);
    boolean isDue = self.getTimeMillis() >= punch.deadlineMillis;
    if (punch.lease != null && isDue) {
      punch.startBackoff();
    } else if (punch.lease == null
        && (isDue || priority.compareTo(punch.lastPriority) > 0)
        && (punch.link == null || punch.link.isAlive())
        && punch.tryLease(priority)) {
      punch.sendLeaseState();
    }
  }

  /** Takes a frame for this member. {@code pending} is the handshake of its nonce, if any. */
  void onFrame(Session source, PunchFrame frame, @Nullable Handshake pending) {
    Punch punch = punchesByNonce.get(frame.nonce());
    if (pending != null && pending.connection != null && source.equals(pending.broker)) {
      punch = findOrAddPunch(pending);
      pending.peer = frame.isSymmetric() ? punch.getPeer().asSymmetric() : pending.peer;
    } else if (punch == null
        || !(source.equals(punch.link) || source.equals(punch.handshake.broker))) {
      return;
    }
    if (frame.hasLease() && punch.lease == null) {
      punch.tryLease(punch.getPriority(frame.priority()));
      punch.sendLeaseState();
    }
    if (punch.lease != null && !punch.isStarted && frame.hasLease()) {
      startPunch(punch, punch.lease);
    } else if (punch.lease != null && !punch.isStarted) {
      punch.startBackoff();
      advancePunches();
    }
  }

  private void startPunch(Punch punch, MappingLease lease) {
    self.incrementCounter(Counter.UPGRADES_STARTED);
    punch.isStarted = true;
    InetSocketAddress address = punch.findNatAddress();
    Connection connection =
        Objects.requireNonNull(
            punch.link == null ? punch.handshake.connection : punch.link.getConnection());
    if (address == null || !PathSelector.needsRelay(self.getDescriptor(), punch.getPeer())) {
      connection.addCandidates(
          paths.getDirectCandidates(Objects.requireNonNull(punch.handshake.remote)));
    } else if (self.getDescriptor().isSymmetric()) {
      connection.openPunchSockets(address, lease);
    } else {
      connection.probePorts(address.getAddress(), lease);
    }
  }
}
