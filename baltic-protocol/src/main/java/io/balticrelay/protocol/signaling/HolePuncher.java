package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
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
 * Opens direct paths for relayed links, and for tickets that get no relay. Either end may propose,
 * and both send only to the addresses in the ticket.
 *
 * <pre>
 * IDLE       lease; send PROPOSE                                      -> PROPOSED
 * IDLE       on PROPOSE: lease, send ACCEPT and start; or send REJECT -> PUNCHING; or IDLE
 * PROPOSED   on ACCEPT or a crossing PROPOSE: start                   -> PUNCHING
 * any        on REJECT or timeout: release the lease, and back off    -> IDLE
 * </pre>
 *
 * Invariant: an end creates mappings only under a lease, and only after the other end has taken
 * one.
 */
final class HolePuncher implements SessionTable.Listener {
  private static final Backoff BACKOFF = new Backoff(15_000, Refusal.MAX_RETRY_MILLIS);
  private static final int TIMEOUT_MILLIS = 8000;

  // The least that is worth the other end's mappings: together they succeed 32 times in 100.
  private static final int LEASED_PROBE_COUNT = MappingBudget.RESERVED_COUNT;
  private static final int LEASED_SOCKET_COUNT = 96;

  private static final int IMPOSSIBLE = -1;

  private enum State {
    IDLE,
    PROPOSED,
    PUNCHING
  }

  private final class Punch {
    final Handshake handshake;
    final List<InetAddress> ownHosts = paths.getMappedHosts();
    @Nullable Session link;
    State state = State.IDLE;
    MappingBudget.@Nullable Lease lease;

    /** The end of the state. A priority above {@link #triedPriority} ends IDLE at once. */
    long deadlineMillis;

    LinkPriority triedPriority = LinkPriority.UPGRADE;
    int failureCount;

    Punch(Handshake handshake) {
      this.handshake = handshake;
    }

    void setState(State next, long durationMillis) {
      state = next;
      deadlineMillis = self.getTimeMillis() + durationMillis;
      if (next == State.IDLE && lease != null) {
        lease.release();
        lease = null;
      }
    }

    void sendStep(PunchFrame.Step step, long retryAfterMillis) {
      Objects.requireNonNull(link == null ? handshake.broker : link)
          .sendFrame(
              new PunchFrame(
                  handshake.offer.nonce(),
                  handshake.getPeerId(),
                  step,
                  triedPriority,
                  self.getDescriptor().isSymmetric(),
                  (int) retryAfterMillis));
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
    budget = new MappingBudget(self.getPorts().scheduler());
  }

  /** Returns whether a birthday punch can replace the relay of an answered ticket, or has begun. */
  boolean canPunch(Handshake handshake) {
    Punch punch = punchesByNonce.get(handshake.offer.nonce());
    if (punch != null) {
      return punch.state != State.IDLE;
    }
    punch = new Punch(handshake);
    return getCost(punch) > 0 && budget.canAdd(getCost(punch), getPriority(punch));
  }

  /** Proposes a punch for an answered ticket, once. */
  void requestPunch(Handshake handshake) {
    if (canPunch(handshake)) {
      advancePunch(findOrAddPunch(handshake));
    }
  }

  private Punch findOrAddPunch(Handshake handshake) {
    return punchesByNonce.computeIfAbsent(handshake.offer.nonce(), unused -> new Punch(handshake));
  }

  /** Takes the end of {@code handshake}, and the link that it has opened, if any. */
  void onHandshakeEnded(Handshake handshake, @Nullable Session link) {
    if (link == null || !link.isRelayed()) {
      removePunches(punch -> punch.handshake.equals(handshake));
      return;
    }
    Punch punch = findOrAddPunch(handshake);
    punch.link = link;
    if (punch.state == State.IDLE) {
      // The ticket has just raced the ordinary punch, and many links are released within seconds.
      punch.setState(State.IDLE, BACKOFF.getDelayMillis(0, self.getRandom()));
      advancePunch(punch);
    }
  }

  @Override
  public void onPathChanged(Session session) {
    if (!session.isRelayed() && removePunches(punch -> session.equals(punch.link))) {
      self.incrementCounter(MembershipCounter.LINKS_UPGRADED);
    }
  }

  @Override
  public void onSessionClosed(Session session) {
    removePunches(punch -> session.equals(punch.link));
  }

  private boolean removePunches(Predicate<Punch> filter) {
    return punchesByNonce
        .values()
        .removeIf(
            punch -> {
              if (filter.test(punch)) {
                punch.setState(State.IDLE, 0);
                return true;
              }
              return false;
            });
  }

  /** Applies the timeouts and the present priorities. */
  void advancePunches() {
    punchesByNonce.values().forEach(this::advancePunch);
  }

  private void advancePunch(Punch punch) {
    LinkPriority priority = getPriority(punch);
    boolean isDue = self.getTimeMillis() >= punch.deadlineMillis;
    if (punch.link != null && !punch.link.isAlive() && punch.lease == null) {
      return;
    }
    if (punch.lease != null) {
      punch.lease.priority = Collections.max(List.of(priority, punch.lease.priority));
      if (isDue) {
        punch.setState(State.IDLE, BACKOFF.getDelayMillis(++punch.failureCount, self.getRandom()));
      }
    } else if ((isDue || priority.compareTo(punch.triedPriority) > 0)
        && tryLease(punch, priority)) {
      punch.setState(State.PROPOSED, TIMEOUT_MILLIS);
      punch.sendStep(PunchFrame.Step.PROPOSE, 0);
    }
  }

  private boolean tryLease(Punch punch, LinkPriority priority) {
    int cost = getCost(punch);
    punch.lease = cost == IMPOSSIBLE ? null : budget.tryLease(cost, priority);
    punch.triedPriority = punch.lease == null ? punch.triedPriority : priority;
    return punch.lease != null;
  }

  /** Takes a frame for this member. {@code pending} is the handshake of its nonce, if any. */
  void onFrame(Session source, PunchFrame frame, @Nullable Handshake pending) {
    Punch punch =
        pending != null && pending.connection != null && source.equals(pending.broker)
            ? findOrAddPunch(pending)
            : punchesByNonce.get(frame.nonce());
    if (punch == null || !(source.equals(punch.link) || source.equals(punch.handshake.broker))) {
      return;
    }
    PeerDescriptor peer = getPeer(punch);
    if (frame.isSymmetric() && !peer.isSymmetric()) {
      punch.handshake.peer =
          new PeerDescriptor(
              peer.id(),
              peer.deviceClass(),
              NatType.SYMMETRIC,
              peer.channels(),
              peer.revocations());
    }
    if (punch.state == State.PROPOSED && frame.step() == PunchFrame.Step.REJECT) {
      punch.setState(State.IDLE, Math.max(Refusal.MIN_RETRY_MILLIS, frame.retryAfterMillis()));
      advancePunches();
    } else if (punch.state == State.PROPOSED) {
      startPunch(punch);
    } else if (frame.step() == PunchFrame.Step.PROPOSE) {
      onProposal(punch, limitPriority(punch, frame.priority()));
    }
  }

  private void onProposal(Punch punch, LinkPriority peerPriority) {
    LinkPriority priority = Collections.max(List.of(peerPriority, getPriority(punch)));
    if (punch.state == State.IDLE && tryLease(punch, priority)) {
      punch.sendStep(PunchFrame.Step.ACCEPT, 0);
      startPunch(punch);
      return;
    }
    int cost = getCost(punch);
    punch.sendStep(
        PunchFrame.Step.REJECT,
        cost == IMPOSSIBLE
            ? Refusal.MAX_RETRY_MILLIS
            : budget.getWaitMillis(cost, priority) + self.addJitter(TIMEOUT_MILLIS / 4));
  }

  private void startPunch(Punch punch) {
    self.incrementCounter(MembershipCounter.UPGRADES_STARTED);
    punch.setState(State.PUNCHING, TIMEOUT_MILLIS);
    Endpoint remote = Objects.requireNonNull(punch.handshake.remote);
    InetSocketAddress address = paths.findNatAddress(remote);
    MappingLease lease = Objects.requireNonNull(punch.lease);
    Connection connection =
        punch.link == null
            ? Objects.requireNonNull(punch.handshake.connection)
            : punch.link.getConnection();
    if (address == null || !PathSelector.needsRelay(self.getDescriptor(), getPeer(punch))) {
      connection.addCandidates(paths.getDirectCandidates(remote));
    } else if (self.getDescriptor().isSymmetric()) {
      connection.openPunchSockets(address, lease);
    } else {
      connection.probePorts(address.getAddress(), lease);
    }
  }

  /** Returns the mappings that this end leases: 0 for an ordinary punch, or {@link #IMPOSSIBLE}. */
  private int getCost(Punch punch) {
    PeerDescriptor own = self.getDescriptor();
    // After a change of this device's address, the peer would send to the former one.
    if (paths.isUdpBlocked() || !paths.getMappedHosts().containsAll(punch.ownHosts)) {
      return IMPOSSIBLE;
    }
    if (!PathSelector.needsRelay(own, getPeer(punch))) {
      return punch.link == null ? IMPOSSIBLE : 0;
    }
    if (own.isSymmetric() == getPeer(punch).isSymmetric()
        || paths.findNatAddress(Objects.requireNonNull(punch.handshake.remote)) == null) {
      return IMPOSSIBLE;
    }
    return own.isSymmetric() ? LEASED_SOCKET_COUNT : LEASED_PROBE_COUNT;
  }

  private LinkPriority getPriority(Punch punch) {

    return punch.link == null && punch.handshake.offer.purpose() != Offer.Purpose.LOW_PRIORITY
        ? LinkPriority.ISOLATED
        : limitPriority(punch, priorities.apply(getPeer(punch)));
  }

  /** The ends of a link are not isolated from each other. */
  private static LinkPriority limitPriority(Punch punch, LinkPriority priority) {
    return punch.link != null && priority == LinkPriority.ISOLATED
        ? LinkPriority.CATCH_UP
        : priority;
  }

  private static PeerDescriptor getPeer(Punch punch) {
    return punch.link == null
        ? Objects.requireNonNull(punch.handshake.peer)
        : punch.link.requireDescriptor();
  }
}
