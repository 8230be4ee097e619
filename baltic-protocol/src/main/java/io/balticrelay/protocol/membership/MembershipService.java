package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.Connectivity;
import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.ProcessClock;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RevocationStore;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.signaling.LinkPriority;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.protocol.signaling.TicketExchange;
import io.balticrelay.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's membership, as the application and the data plane use it. It connects the parts, and
 * runs their timers.
 */
public final class MembershipService implements Membership, Overlay {
  private static final int RETAIN_MILLIS = 10_000;

  private static final int MAX_REJECTED_COUNT = 1024;

  /** A contact proposes a member to several joiners at once. */
  private static final int JOINER_SLOT_COUNT = 5;

  /** The period of repairs while attempts are under way. */
  private static final int FOLLOW_UP_MILLIS = 100;

  private final Membership.Listener listener;
  private final Scheduler scheduler;
  private final LocalMember self;
  private final SessionTable sessions;
  private final FrameDispatcher dispatcher;
  private final Connectivity connectivity;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final HyParView hyParView;
  private final RootElection election;
  private final PartitionRepair partitionRepair;
  private final HeartbeatExchange heartbeats;
  private final RevocationSet revocations;
  private final RevocationExchange revocationExchange;
  private final DuplicateIdentityDetector duplicateDetector;
  private final ExpiringSet<MemberId> rejectedMembers;
  private Neighbor.@Nullable Listener dataPlane;
  private Scheduler.@Nullable Timer repairTimer;
  private boolean isRepairImminent;
  private State state = State.OFFLINE;

  /** Creates an offline member. {@link #start} must follow. */
  public MembershipService(
      MembershipConfig config,
      Ports ports,
      RevocationStore revocationStore,
      Membership.Listener listener) {
    this.listener = listener;
    scheduler = ports.scheduler();
    self = new LocalMember(ports, config.deviceClass());
    sessions = new SessionTable(self);
    dispatcher = new FrameDispatcher(self, sessions);
    rejectedMembers = new ExpiringSet<>(scheduler, MAX_REJECTED_COUNT);
    revocations = new RevocationSet(ports, revocationStore);
    revocationExchange =
        new RevocationExchange(self, sessions, revocations, new RevocationEvents());
    duplicateDetector = new DuplicateIdentityDetector(self, listener);
    activeView = new ActiveView(self);
    passiveView = new PassiveView(self, sessions);
    connectivity =
        new Connectivity(
            self,
            sessions,
            dispatcher,
            Connectivity.Reachability.valueOf(config.reachability().name()),
            config.contacts(),
            new ConnectivityEvents());
    hyParView =
        new HyParView(
            self, sessions, activeView, passiveView, connectivity.getDialer(), this::requestRepair);
    election = new RootElection(self, activeView, this::isRevoked, this::onRootChanged);
    partitionRepair =
        new PartitionRepair(
            self, activeView, passiveView, election, connectivity, this::onDiscoveryComplete);
    heartbeats =
        new HeartbeatExchange(
            self, sessions, activeView, election, partitionRepair::isDiscoveryComplete);
    publishDescriptor(connectivity.getNatType(), List.of());
  }

  /** Sets the receiver of the active view's events, and registers with the transport. */
  public void start(Neighbor.Listener receiver) {
    dataPlane = receiver;
    sessions.addListener(new SessionEvents());
    dispatcher.setConnectionObserver(this::notifyIfRevoked);
    dispatcher.setDataHandler(revocationExchange::onDataFrame);
    dispatcher.registerHandler(Heartbeat.class, this::onHeartbeat);
    dispatcher.registerHandler(RootList.class, partitionRepair::onRootList);
    dispatcher.registerHandler(
        RevocationNotice.class,
        (session, notice) -> onRevocations(session, List.of(notice.revocation())));
    dispatcher.registerHandler(
        DuplicateIdentityNotice.class, (session, notice) -> duplicateDetector.onNotice(session));
    registerLinkHandler(ViewUpdate.class, hyParView::onViewUpdate);
    registerLinkHandler(Disconnect.class, hyParView::onDisconnect);
    registerLinkHandler(Walk.class, hyParView::onWalk);
    registerLinkHandler(Search.class, partitionRepair::onSearch);
    registerLinkHandler(SearchReply.class, partitionRepair::onSearchReply);
    registerLinkHandler(RevocationStep.class, revocationExchange::onStep);
    self.getPorts().transport().setListener(dispatcher);
  }

  private <F extends Frame> void registerLinkHandler(
      Class<F> type, BiConsumer<Session, F> handler) {
    dispatcher.registerHandler(
        type,
        (session, frame) -> {
          if (session.getRole() == Session.Role.LINK) {
            handler.accept(session, frame);
          }
        });
  }

  @Override
  public void connect() {
    if (state == State.OFFLINE) {
      setState(State.JOINING);
      self.getClock()
          .startTicks(self.addJitter(ProcessClock.TICK_MILLIS / 2), this::onTick, this::onResumed);
    }
    self.getClock().detectResumption();
    connectivity.connect();
    requestRepair();
  }

  @Override
  public void disconnect() {
    if (state == State.OFFLINE) {
      return;
    }
    setState(State.OFFLINE);
    self.getClock().stopTicks();
    connectivity.disconnect();
    activeView
        .selectLinks(link -> true)
        .forEach(link -> hyParView.sendDisconnect(link, ProcessClock.TICK_MILLIS));
    new ArrayList<>(sessions.getAll()).forEach(sessions::closeSession);
  }

  /** The data plane runs last, so that its failure cannot keep heartbeats from being sent. */
  private void onTick() {
    sessions.onTick();
    updateState();
    election.onTick(heartbeats.getMonitoredIntervalMillis());
    boolean isRound = heartbeats.onTick();
    if (isRound) {
      finishHeartbeatRound();
    }
    connectivity.onTick();
    revocationExchange.onTick();
    if (!revocations.saveRevocations()) {
      self.incrementCounter(MembershipCounter.REVOCATION_WRITE_FAILURES);
    }
    partitionRepair.onTick();
    hyParView.onTick(heartbeats.isResting());
    repairOverlay();
    getDataPlane().onTick();
    if (isRound) {
      activeView.getLinks().forEach(link -> link.isInHeartbeatRound = true);
      try {
        getDataPlane().onHeartbeat();
      } finally {
        activeView.getLinks().forEach(link -> link.isInHeartbeatRound = false);
      }
    }
  }

  private void finishHeartbeatRound() {

    if (self.getCongestion().getLevel() != CongestionLevel.OVERLOADED) {
      activeView.publishChanges();
    }
    for (Session session : sessions.getAuxiliaries()) {
      if (session.getRole() == Session.Role.SIGNALING
          && !session.isInitiator()
          && session.getDescriptor() != null) {
        partitionRepair.sendRoots(session);
      }
    }
  }

  private void onResumed() {
    if (state != State.OFFLINE) {
      self.incrementCounter(MembershipCounter.RESUMPTIONS);
      heartbeats.reconfirmPeers();
      updateState();
      connectivity.onNetworkChanged();
      requestRepair();
    }
    getDataPlane().onResumed();
  }

  /** Asks for the active view to be compared with its targets, after the current event. */
  private void requestRepair() {
    if (!isRepairImminent) {
      isRepairImminent = true;
      scheduleRepair(0);
    }
  }

  private void scheduleRepair(long delayMillis) {
    if (repairTimer != null) {
      repairTimer.cancel();
    }
    repairTimer =
        scheduler.schedule(
            delayMillis,
            () -> {
              repairTimer = null;
              isRepairImminent = false;
              repairOverlay();
            });
  }

  private void repairOverlay() {
    if (state == State.OFFLINE) {
      return;
    }
    connectivity.advancePunches();
    boolean needsFollowUp = connectivity.isNatTypePending() || hyParView.repairActiveView();
    needsFollowUp |= partitionRepair.sendSearches();
    if (needsFollowUp && repairTimer == null) {
      scheduleRepair(FOLLOW_UP_MILLIS);
    }
  }

  private void updateState() {
    if (state != State.OFFLINE) {
      setState(activeView.hasAliveLink(Scopes.MEMBERSHIP) ? State.CONNECTED : State.JOINING);
    }
  }

  private void setState(State next) {
    if (next == state) {
      return;
    }
    state = next;
    partitionRepair.restartDiscovery();
    if (next == State.CONNECTED) {
      hyParView.onJoined();
      election.onJoined();
    }
    listener.onStateChanged(next);
  }

  private void onHeartbeat(Session session, Heartbeat heartbeat) {
    duplicateDetector.recordActivity(session);
    if (!heartbeats.onHeartbeat(session, heartbeat)) {
      rejectSession(session, "a root's beacon is forged");
      return;
    }
    ActiveLink link = activeView.findLink(session);
    if (link != null) {
      updateState();
      adoptDiscovery(link);
    }
  }

  /** Only a neighbor that the data plane can compare with vouches for a channel. */
  private void adoptDiscovery(ActiveLink link) {
    if (link.isAnnounced && !link.isSuspected()) {
      link.peerRoots.forEach(
          (scope, peerRoot) -> {
            if (peerRoot.isDiscoveryComplete()) {
              partitionRepair.completeDiscovery(scope);
            }
          });
    }
  }

  private void onDiscoveryComplete(ChannelId channel) {
    heartbeats.announceChange(channel);
    scheduler.schedule(0, () -> getDataPlane().onSettled(channel));
  }

  private void onRootChanged(ChannelId scope) {
    heartbeats.announceChange(scope);
    partitionRepair.onRootChanged(scope);
    if (Scopes.isDirectory(scope)) {
      requestRepair();
    } else {
      scheduler.schedule(0, () -> getDataPlane().onRootChanged(scope));
    }
  }

  private void publishDescriptor(NatType natType, List<ChannelId> channels) {
    sessions.publishDescriptor(
        new PeerDescriptor(
            self.getId(),
            getDescriptor().deviceClass(),
            natType,
            channels,
            revocations.getSummary()));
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
    List<ChannelId> sorted = Collections.unmodifiableList(new ArrayList<>(new TreeSet<>(channels)));
    PeerDescriptor previous = getDescriptor();
    if (sorted.equals(previous.channels())) {
      return;
    }
    publishDescriptor(previous.natType(), sorted);
    election.onChannelsChanged();
    partitionRepair.onChannelsChanged();
    for (ActiveLink link : activeView.getLinks()) {
      LinkStatus status = getStatus(link);
      if (!status.channels().equals(getVisibleChannels(previous, link))) {
        listener.onLinkUp(status);
      }
    }
    requestRepair();
  }

  @Override
  public void setArchivedChannels(Collection<ChannelId> channels) {
    partitionRepair.setArchivedChannels(channels);
  }

  @Override
  public PeerDescriptor getDescriptor() {
    return self.getDescriptor();
  }

  @Override
  public boolean isSettled(ChannelId channel) {
    return state == State.CONNECTED && partitionRepair.isDiscoveryComplete(channel);
  }

  @Override
  public boolean hasUnlinkedCarrier(ChannelId channel) {
    return passiveView.listEntries(channel).stream()
        .anyMatch(entry -> entry.origin() == LinkOrigin.NEIGHBOR_VIEW);
  }

  @Override
  public MemberId getRoot(ChannelId channel) {
    return election.getRoot(channel);
  }

  @Override
  public long getResumeCount() {
    return self.getClock().detectResumption();
  }

  @Override
  public CongestionLevel getCongestionLevel() {
    return self.getCongestion().getLevel();
  }

  @Override
  public UplinkStatus getUplinkStatus() {
    return self.getPorts().transport().getUplinkStatus();
  }

  @Override
  public void requestLink(ChannelId channel) {
    hyParView.requestLink(channel);
  }

  @Override
  public void requestNonCarrier(ChannelId channel) {
    hyParView.requestNonCarrier(channel);
  }

  @Override
  public void requestSources(ChannelId channel, int linkCount) {
    hyParView.requestSources(channel, linkCount);
  }

  @Override
  public void retainLink(Neighbor neighbor) {
    ((ActiveLink) neighbor).retainedUntilMillis = scheduler.getTimeMillis() + RETAIN_MILLIS;
  }

  @Override
  public void closeLink(Neighbor neighbor) {
    self.getPorts()
        .scheduler()
        .schedule(0, () -> sessions.closeSession(((ActiveLink) neighbor).session));
  }

  @Override
  public void rejectPeer(Neighbor neighbor, String reason) {
    scheduler.schedule(0, () -> rejectSession(((ActiveLink) neighbor).session, reason));
  }

  private void rejectSession(Session session, String reason) {
    self.incrementCounter(MembershipCounter.PEERS_REJECTED);
    rejectedMembers.add(session.getPeer(), TicketExchange.REJECTION_MILLIS);
    listener.onPeerRejected(session.getPeer(), reason);
    sessions.closeSession(session);
  }

  @Override
  public boolean isRevoked(MemberId member) {
    return revocations.findRevocation(member) != null;
  }

  @Override
  public void applyRevocation(Revocation revocation) {
    onMembersRevoked(revocations.addRevocations(List.of(revocation)));
  }

  private void onRevocations(Session sender, List<Revocation> received) {
    List<MemberId> members;
    try {
      members = revocations.addRevocations(received);
    } catch (IllegalArgumentException e) {
      rejectSession(sender, String.valueOf(e.getMessage()));
      return;
    }
    onMembersRevoked(members);
  }

  private void onMembersRevoked(List<MemberId> members) {
    if (members.isEmpty()) {
      return;
    }
    for (Session session : new ArrayList<>(sessions.getAll())) {
      if (isRevoked(session.getPeer())) {
        notifyIfRevoked(session.getConnection());
        sessions.closeSession(session);
      }
    }
    publishDescriptor(getNatType(), getDescriptor().channels());
    for (MemberId member : members) {
      listener.onMemberRevoked(member);
    }
    revocationExchange.onSetChanged();
  }

  /** Sends a revoked peer the proof of its revocation, before its connection is closed. */
  private void notifyIfRevoked(Connection connection) {
    Revocation revocation = revocations.findRevocation(connection.getPeer());
    if (revocation != null) {
      connection.sendFrame(
          new Hello(getDescriptor().withChannels(List.of()), self.getIncarnation()));
      connection.sendFrame(new RevocationNotice(revocation));
    }
  }

  @Override
  public @Nullable MemberId getDuplicateIdentityReporter() {
    return duplicateDetector.getReporter();
  }

  @Override
  public String createInvite() {
    requireOnline();
    return connectivity.createInvite();
  }

  @Override
  public String acceptInvite(String offerText) {
    requireOnline();
    return connectivity.acceptInvite(offerText);
  }

  @Override
  public void completeInvite(String answerText) {
    completeInvite(answerText, failure -> {});
  }

  @Override
  public void completeInvite(String answerText, Consumer<@Nullable String> onResult) {
    requireOnline();
    connectivity.completeInvite(answerText, onResult);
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

  @Override
  public List<LinkStatus> getLinks() {
    List<LinkStatus> statuses = new ArrayList<>();
    activeView.getLinks().forEach(link -> statuses.add(getStatus(link)));
    return statuses;
  }

  private static List<ChannelId> getVisibleChannels(PeerDescriptor own, ActiveLink link) {
    List<ChannelId> channels = Scopes.getSharedChannels(own, link.getDescriptor());
    channels.removeIf(ChannelId::isDerivedScope);
    return channels;
  }

  private LinkStatus getStatus(ActiveLink link) {
    return new LinkStatus(
        link.getPeer(),
        link.brokerName,
        link.isRelayed(),
        getVisibleChannels(getDescriptor(), link),
        link.getRoundTripMillis());
  }

  @Override
  public int getPendingHandshakeCount() {
    return connectivity.getPendingHandshakeCount();
  }

  @Override
  public NatType getNatType() {
    return getDescriptor().natType();
  }

  @Override
  public void addContact(InetSocketAddress address) {
    connectivity.addContact(address);
  }

  @Override
  public void addLanContact(InetSocketAddress address) {
    connectivity.addLanContact(address);
  }

  @Override
  public List<InetSocketAddress> getKnownContacts() {
    return connectivity.getKnownContacts();
  }

  @Override
  public List<NetworkProblem> getNetworkProblems() {
    return connectivity.getProblems();
  }

  @Override
  public Map<String, Long> getCounters() {
    return self.getCounters();
  }

  private Neighbor.Listener getDataPlane() {
    return Objects.requireNonNull(dataPlane, "start has not been called");
  }

  private final class ConnectivityEvents implements Connectivity.Listener {
    @Override
    public boolean isBlocked(MemberId member) {
      return isRevoked(member) || rejectedMembers.contains(member);
    }

    @Override
    public @Nullable Refusal checkOffer(Offer offer) {
      return hyParView.onNeighborRequest(offer, connectivity.countReservedSlots(peer -> true));
    }

    @Override
    public LinkPriority getLinkPriority(PeerDescriptor peer) {
      return hyParView.getLinkPriority(peer);
    }

    @Override
    public @Nullable Session findBroker(MemberId target) {
      return passiveView.findBroker(target);
    }

    @Override
    public void onCandidates(Session contact, List<PeerDescriptor> proposals) {
      hyParView.onJoinReply(contact, proposals);
    }

    @Override
    public boolean hasCapacityForJoiners() {
      return hyParView.hasFreeSlot(JOINER_SLOT_COUNT);
    }

    @Override
    public void onJoinAccepted(Session joiner) {
      partitionRepair.sendRoots(joiner);
    }

    @Override
    public void onNatTypeChanged(NatType natType) {
      publishDescriptor(natType, getDescriptor().channels());
      requestRepair();
    }

    @Override
    public void onLinkOpened(Session session, Offer.Purpose purpose, String brokerName) {
      ActiveLink link = new ActiveLink(session, brokerName, self.getTimeMillis());
      activeView.addLink(link);
      updateState();
      heartbeats.sendHeartbeat(session, Heartbeat.Kind.UNSOLICITED);
      listener.onLinkUp(getStatus(link));
      revocationExchange.compareLink(link);
      hyParView.onLinkOpened(link, purpose);
      requestRepair();
    }
  }

  private final class SessionEvents implements SessionTable.Listener {
    @Override
    public void onDescriptorReceived(Session session, @Nullable PeerDescriptor previous) {
      duplicateDetector.recordActivity(session);
      ActiveLink link = activeView.findLink(session);
      if (link == null) {
        return;
      }
      PeerDescriptor peer = link.getDescriptor();
      if (previous != null
          && (previous.natType() != peer.natType()
              || !previous.channels().equals(peer.channels()))) {
        link.peerRoots.keySet().removeIf(scope -> !link.isInScope(scope));
        activeView.recordChange(link);
        heartbeats.sendHeartbeat(session, Heartbeat.Kind.UNSOLICITED);
        listener.onLinkUp(getStatus(link));
        if (link.isAnnounced) {
          getDataPlane().onNeighborChanged(link);
        }
        requestRepair();
      }
      revocationExchange.compareLink(link);
    }

    @Override
    public void onWritable(Session session) {
      revocationExchange.onWritable(session);
      ActiveLink link = activeView.findLink(session);
      if (link != null && link.isAnnounced) {
        getDataPlane().onWritable(link);
      }
    }

    @Override
    public void onSessionClosed(Session session) {
      passiveView.removeSession(session);
      ActiveLink link = activeView.findLink(session);
      if (link == null) {
        return;
      }
      activeView.removeLink(link);
      revocationExchange.removeLink(link);
      listener.onLinkDown(link.getPeer());
      updateState();
      if (!session.getFailureDetector().isUnconfirmed()) {
        // Other neighbors may list a dead peer until their next heartbeat.
        connectivity
            .getDialer()
            .avoidMember(
                link.getPeer(), FailureDetector.MIN_INTERVAL_MILLIS + ProcessClock.TICK_MILLIS);
      }
      if (link.isAnnounced) {
        getDataPlane().onNeighborDown(link);
      }
      requestRepair();
    }
  }

  private final class RevocationEvents implements RevocationExchange.Listener {
    @Override
    public void onLinkReady(ActiveLink link) {
      getDataPlane().onNeighborUp(link);
      adoptDiscovery(link);
    }

    @Override
    public void onDataFrame(ActiveLink link, Frame frame) {
      if (frame.getPayloadCount() > 0 && !getDescriptor().isLaptop()) {
        heartbeats.recordPayload();
      }
      getDataPlane().onFrame(link, frame);
    }

    @Override
    public void onRevocations(Session sender, List<Revocation> received) {
      MembershipService.this.onRevocations(sender, received);
    }

    @Override
    public void onViolation(Session sender, String reason) {
      rejectSession(sender, reason);
    }
  }
}
