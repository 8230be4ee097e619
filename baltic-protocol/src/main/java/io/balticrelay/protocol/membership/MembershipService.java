package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Handshake;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Session;
import io.balticrelay.protocol.handshake.SessionTable;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.Scheduler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One member's HyParView: its lifecycle, its timers, and the events that it reports. */
public final class MembershipService implements Membership, Overlay, Components.Events {
  private static final int TICK_MILLIS = 1000;

  /** The period of maintenance while attempts are under way. */
  private static final int FOLLOW_UP_MILLIS = 100;

  private static final int TICKS_PER_RELEASE = 3;
  private static final int RETAIN_MILLIS = 10_000;
  private static final int PIN_MILLIS = 300_000;

  private final Components parts;
  private final Scheduler scheduler;
  private final Heartbeats heartbeats;
  private final Membership.Listener listener;
  private Neighbor.@Nullable Listener neighborListener;
  private State state = State.OFFLINE;
  private Scheduler.@Nullable Timer tickTimer;
  private Scheduler.@Nullable Timer maintenanceTimer;
  private boolean isMaintenanceImminent;
  private long tickDueMillis;
  private long nextHeartbeatMillis;
  private long tickCount;

  /** Creates an offline member. {@link #start} must follow. */
  public MembershipService(MembershipConfig config, Ports ports, Membership.Listener listener) {
    this.scheduler = ports.scheduler();
    this.listener = listener;
    this.parts = new Components(config, ports, this);
    this.heartbeats = new Heartbeats(parts);
  }

  /** Sets the receiver of the active view's events, and registers with the transport. */
  public void start(Neighbor.Listener receiver) {
    neighborListener = receiver;
    parts
        .self
        .getPorts()
        .transport()
        .setListener(new FrameRouter(this, parts, heartbeats, receiver));
  }

  @Override
  public void connect() {
    if (state == State.OFFLINE) {
      setState(State.JOINING);
      scheduleTick(parts.self.addJitter(TICK_MILLIS / 2));
    }
    parts.dialer.reset();
    parts.walker.forgetFailures();
    requestMaintenance();
  }

  @Override
  public void disconnect() {
    if (state == State.OFFLINE) {
      return;
    }
    setState(State.OFFLINE);
    Objects.requireNonNull(tickTimer).cancel();
    for (Link link : new ArrayList<>(parts.activeView.getLinks())) {
      parts.activeView.disconnect(link, TICK_MILLIS);
    }
    new ArrayList<>(parts.sessions.getAll()).forEach(parts.sessions::close);
    parts.pending.failAll(handshake -> true);
    parts.dialer.reset();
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
      parts.dialer.reset();
    }
    parts.sessions.expireSessions(
        stallMillis,
        session -> parts.pending.isInUse(session) || parts.dialer.isAwaitingReply(session));
    parts.sessions.getPublicSessions().forEach(parts.directory::addPeer);
    parts.natDiscovery.compareObservations();
    applyNatType();
    parts.election.onTick(stallMillis);
    if (parts.sessions.isCongested()) {
      parts.activeView.shedLinks();
    }
    getNeighborListener().onTick();
    if (scheduler.getTimeMillis() >= nextHeartbeatMillis) {
      nextHeartbeatMillis =
          scheduler.getTimeMillis() + SessionTable.HEARTBEAT_MILLIS - TICK_MILLIS / 2;
      parts.activeView.publishChanges();
      heartbeats.sendToAll();
      getNeighborListener().onHeartbeat();
    }
    parts.dialer.onTick(
        parts.election.isLeader(Scopes.MEMBERSHIP), parts.relays.isPunchingFailing());
    if (!parts.activeView.isEmpty()) {
      if (!parts.sessions.isCongested()) {
        parts.randomWalks.onTick();
      }
      if (++tickCount % TICKS_PER_RELEASE == 0) {
        parts.planner.releaseSurplus();
        parts.directory.saveIfDue();
        parts.blocklist.saveIfDirty();
      }
    }
    maintainView();
  }

  @Override
  public void requestMaintenance() {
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
    if (state == State.OFFLINE) {
      return;
    }
    boolean isFilling = parts.planner.fillView();
    boolean isEntering = parts.dialer.enterIfIsolated(!parts.walker.getExpectedPeers().isEmpty());
    boolean isSearching = parts.search.sendDueSearches();
    if ((isFilling || isEntering || isSearching) && maintenanceTimer == null) {
      scheduleMaintenance(FOLLOW_UP_MILLIS);
    }
  }

  @Override
  public void onLinkOpened(Session session, Handshake handshake) {
    Link link =
        new Link(parts.sessions, session, handshake.getBrokerName(), scheduler.getTimeMillis());
    if (parts.activeView.isEmpty()) {
      parts.randomWalks.onJoined();
      parts.search.restartSearches();
    }

    parts.activeView.add(link);
    heartbeats.send(session);
    parts.blocklist.sendSetHash(session, false);
    setState(State.CONNECTED);
    listener.onLinkUp(getStatus(link));
    getNeighborListener().onNeighborUp(link);
    if (handshake.getPurpose() == Offer.Purpose.MERGE) {
      link.pinnedUntilMillis = scheduler.getTimeMillis() + PIN_MILLIS;
      if (!parts.sessions.isCongested()) {
        parts.randomWalks.onMerged(link);
      }
    }
    parts.activeView.evictForLink(link);
    requestMaintenance();
  }

  void onLinkChanged(Link link) {
    parts.activeView.markChanged(link);
    heartbeats.send(link.session);
    listener.onLinkUp(getStatus(link));
    getNeighborListener().onNeighborChanged(link);
    requestMaintenance();
  }

  @Override
  public void onSessionClosed(Session session) {
    parts.pending.onSessionClosed(session);
    parts.dialer.onSessionClosed(session);
    parts.contactService.onSessionClosed(session);
    Link link = parts.activeView.remove(session);
    if (link == null) {
      return;
    }
    // Other neighbors may list a dead peer until their next heartbeat.
    parts.walker.avoidMember(link.getPeer(), SessionTable.HEARTBEAT_MILLIS + TICK_MILLIS);
    listener.onLinkDown(link.getPeer());
    getNeighborListener().onNeighborDown(link);
    if (parts.activeView.isEmpty() && state == State.CONNECTED) {
      setState(State.JOINING);
    }
    requestMaintenance();
  }

  @Override
  public void onLeaderChanged(ChannelId scope) {
    if (scope.equals(Scopes.MEMBERSHIP)) {
      parts.search.restartSearches();
      requestMaintenance();
    }
    heartbeats.triggerHeartbeat();
  }

  /** Publishes the discovered NAT type, if it has changed. */
  void applyNatType() {
    parts.natDiscovery.updateSuspicion(parts.relays.isPunchingFailing());
    if (parts.natDiscovery.getNatType() != getNatType()) {
      updateDescriptor(getDescriptor().channels());
      if (getDescriptor().isSymmetric()) {
        parts.offerer.abandonDirectOffers();
        parts.walker.forgetFailures();
      }
    }
  }

  private void updateDescriptor(List<ChannelId> channels) {
    parts.self.setDescriptor(parts.natDiscovery.getNatType(), channels);
    parts.election.onDescriptorChanged();
    parts.sessions.getAll().forEach(session -> session.sendHello(getDescriptor()));
    requestMaintenance();
  }

  @Override
  public void setCarriedChannels(Collection<ChannelId> channels) {
    if (channels.size() > PeerDescriptor.MAX_CHANNEL_COUNT) {
      throw new IllegalArgumentException(
          "a device carries at most "
              + PeerDescriptor.MAX_CHANNEL_COUNT
              + " channels, got "
              + channels.size());
    }
    List<ChannelId> sorted = List.copyOf(new TreeSet<>(channels));
    PeerDescriptor previous = getDescriptor();
    if (sorted.equals(previous.channels())) {
      return;
    }
    updateDescriptor(sorted);
    for (ChannelId channel : previous.channels()) {
      if (!getDescriptor().carries(channel)) {
        parts.search.withdrawSearch(channel);
      }
    }
    for (Link link : parts.activeView.getLinks()) {
      LinkStatus status = getStatus(link);
      if (!status.channels().equals(Scopes.getSharedChannels(previous, link.getDescriptor()))) {
        listener.onLinkUp(status);
      }
    }
  }

  @Override
  public PeerDescriptor getDescriptor() {
    return parts.self.getDescriptor();
  }

  @Override
  public boolean isSettled(ChannelId channel) {
    return parts.activeView.hasLink(channel)
        || (!parts.activeView.isEmpty() && parts.search.isExhausted(channel));
  }

  @Override
  public void requestLink(ChannelId channel) {
    parts.planner.requestLink(channel);
    requestMaintenance();
  }

  @Override
  public void requestPublicSources(ChannelId channel) {
    parts.planner.requestPublicSources(channel);
    requestMaintenance();
  }

  @Override
  public void retainLink(Neighbor neighbor) {
    ((Link) neighbor).retainedUntilMillis = scheduler.getTimeMillis() + RETAIN_MILLIS;
  }

  @Override
  public void rejectPeer(Neighbor neighbor, String reason) {
    Link link = (Link) neighbor;
    parts.blocklist.rejectMember(link.getPeer());
    scheduler.schedule(
        0,
        () -> {
          listener.onPeerRejected(link.getPeer(), reason);
          parts.sessions.close(link.session);
        });
  }

  @Override
  public void revoke(Revocation revocation) {
    applyRevocations(List.of(revocation));
  }

  void applyRevocations(List<Revocation> revocations) {
    List<Revocation> added = parts.blocklist.addRevocations(revocations);
    if (added.isEmpty()) {
      return;
    }
    for (Session session : new ArrayList<>(parts.sessions.getAll())) {
      if (parts.blocklist.isBlocked(session.getPeer())) {
        parts.sessions.close(session);
      }
    }
    parts.activeView.sendToAll(parts.blocklist.createFrame(added));
  }

  @Override
  public String createInvite() {
    requireOnline();
    return parts.invites.createOffer();
  }

  @Override
  public String acceptInvite(String offerText) {
    requireOnline();
    return parts.invites.acceptOffer(offerText);
  }

  @Override
  public void completeInvite(String answerText) {
    requireOnline();
    parts.invites.acceptAnswer(answerText);
  }

  private void requireOnline() {
    if (state == State.OFFLINE) {
      throw new IllegalStateException("the node is offline: connect it before using an invite");
    }
  }

  @Override
  public State getState() {
    return state;
  }

  private void setState(State next) {
    if (next != state) {
      state = next;
      listener.onStateChanged(next);
    }
  }

  @Override
  public List<LinkStatus> getLinks() {
    List<LinkStatus> statuses = new ArrayList<>();
    for (Link link : parts.activeView.getLinks()) {
      statuses.add(getStatus(link));
    }
    return statuses;
  }

  private LinkStatus getStatus(Link link) {
    return new LinkStatus(
        link.getPeer(),
        link.brokerName,
        link.isRelayed(),
        Scopes.getSharedChannels(getDescriptor(), link.getDescriptor()),
        link.getRoundTripMillis());
  }

  @Override
  public int getPendingHandshakeCount() {
    return parts.pending.size();
  }

  @Override
  public NatType getNatType() {
    return getDescriptor().natType();
  }

  @Override
  public void addContact(InetSocketAddress address) {
    parts.directory.addConfigured(address);
  }

  @Override
  public List<InetSocketAddress> getKnownContacts() {
    List<InetSocketAddress> addresses = new ArrayList<>();
    parts.directory.getEntries().forEach(entry -> addresses.add(entry.address));
    return addresses;
  }

  @Override
  public Map<String, Long> getCounters() {
    return parts.self.getCounters();
  }

  private Neighbor.Listener getNeighborListener() {
    return Objects.requireNonNull(neighborListener, "start has not been called");
  }
}
