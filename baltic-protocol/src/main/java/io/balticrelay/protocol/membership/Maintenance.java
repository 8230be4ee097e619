package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.port.Scheduler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The membership's two timers: the tick, and the follow-up while the active view is being filled.
 */
final class Maintenance {
  static final int TICK_MILLIS = 1000;

  /** The period of maintenance while attempts are under way. */
  private static final int FOLLOW_UP_MILLIS = 100;

  private static final int TICKS_PER_RELEASE = 3;

  private final MembershipParts parts;
  private final Scheduler scheduler;
  private Scheduler.@Nullable Timer tickTimer;
  private Scheduler.@Nullable Timer maintenanceTimer;
  private boolean isMaintenanceImminent;
  private long tickDueMillis;
  private long nextHeartbeatMillis;
  private long tickCount;

  Maintenance(MembershipParts parts, Scheduler scheduler) {
    this.parts = parts;
    this.scheduler = scheduler;
  }

  void startTicks() {
    scheduleTick(parts.self.addJitter(TICK_MILLIS / 2));
  }

  void stopTicks() {
    Objects.requireNonNull(tickTimer).cancel();
  }

  private void scheduleTick(long delayMillis) {
    tickDueMillis = scheduler.getTimeMillis() + delayMillis;
    parts.sessions.setTickDueMillis(tickDueMillis);
    tickTimer = scheduler.schedule(delayMillis, this::onTick);
  }

  private void onTick() {
    long stallMillis = Math.max(0, scheduler.getTimeMillis() - tickDueMillis);
    scheduleTick(TICK_MILLIS);
    if (stallMillis >= SessionTable.LEASE_MILLIS) {
      parts.entryDialer.restartEntry();
    }
    parts.sessions.expireSessions(
        stallMillis,
        session -> parts.pending.isInUse(session) || parts.dialer.isAwaitingReply(session));
    parts.sessions.getPublicSessions().forEach(parts.directory::addPeer);
    parts.natDiscovery.compareObservations();
    parts.descriptors.applyNatType();
    parts.election.onTick(stallMillis);
    if (parts.sessions.isCongested()) {
      parts.activeView.shedLinks();
    }
    parts.linkEvents.getNeighborListener().onTick();
    if (scheduler.getTimeMillis() >= nextHeartbeatMillis) {
      nextHeartbeatMillis =
          scheduler.getTimeMillis() + SessionTable.HEARTBEAT_MILLIS - TICK_MILLIS / 2;
      parts.activeView.publishChanges();
      parts.heartbeats.sendToAll();
      parts.linkEvents.getNeighborListener().onHeartbeat();
    }
    parts.dialer.expireDials();
    parts.backgroundDialer.onTick(
        parts.election.isLeader(Scopes.MEMBERSHIP),
        parts.election.getLedChannels(Heartbeats.STABLE_LEADER_MILLIS),
        parts.relays.isPunchingFailing());
    if (!parts.activeView.isEmpty()) {
      if (!parts.sessions.isCongested()) {
        parts.randomWalks.onTick(parts.pending.getUsualMillis());
      }
      if (++tickCount % TICKS_PER_RELEASE == 0) {
        parts.planner.releaseSurplus();
        parts.directory.saveIfDue();
        parts.blocklist.saveIfDirty();
      }
    }
    maintainView();
  }

  /** Asks for the active view to be compared with its targets, after the current event. */
  void requestMaintenance() {
    if (!isMaintenanceImminent) {
      isMaintenanceImminent = true;
      scheduleMaintenance(0);
    }
  }

  /** Lets a member that is still filling its view use a neighbor's view at once. */
  void onCandidatesChanged() {
    if (maintenanceTimer != null) {
      requestMaintenance();
    }
  }

  private void scheduleMaintenance(long delayMillis) {
    if (maintenanceTimer != null) {
      maintenanceTimer.cancel();
    }
    maintenanceTimer =
        scheduler.schedule(
            delayMillis,
            () -> {
              maintenanceTimer = null;
              isMaintenanceImminent = false;
              maintainView();
            });
  }

  private void maintainView() {
    if (parts.linkEvents.getState() == Membership.State.OFFLINE) {
      return;
    }
    if (parts.natDiscovery.isAwaitingSecondObserver() && parts.dialer.countRecentDials() > 0) {
      // Behind a symmetric NAT, every direct offer would make its target punch in vain.
      scheduleMaintenance(FOLLOW_UP_MILLIS);
      return;
    }
    boolean isFilling = parts.planner.fillView();
    boolean isEntering =
        parts.entryDialer.enterIfIsolated(!parts.walker.getExpectedPeers().isEmpty());
    boolean isSearching = parts.search.sendDueSearches();
    if ((isFilling || isEntering || isSearching) && maintenanceTimer == null) {
      scheduleMaintenance(FOLLOW_UP_MILLIS);
    }
  }
}
