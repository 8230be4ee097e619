package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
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

/** One member's HyParView, as the application and the messaging use it. */
public final class MembershipService implements Membership, Overlay {

  private static final int RETAIN_MILLIS = 10_000;

  private final MembershipParts parts;
  private final Scheduler scheduler;
  private final Membership.Listener listener;

  /** Creates an offline member. {@link #start} must follow. */
  public MembershipService(MembershipConfig config, Ports ports, Membership.Listener listener) {
    this.scheduler = ports.scheduler();
    this.listener = listener;
    this.parts = new MembershipParts(config, ports, listener);
  }

  /** Sets the receiver of the active view's events, and registers with the transport. */
  public void start(Neighbor.Listener receiver) {
    parts.linkEvents.setNeighborListener(receiver);
    parts.self.getPorts().transport().setListener(new FrameRouter(parts, receiver));
  }

  @Override
  public void connect() {
    if (getState() == State.OFFLINE) {
      parts.linkEvents.setState(State.JOINING);
      parts.maintenance.startTicks();
    }
    parts.entryDialer.restartEntry();
    parts.walker.forgetFailures();
    parts.maintenance.requestMaintenance();
  }

  @Override
  public void disconnect() {
    if (getState() == State.OFFLINE) {
      return;
    }
    parts.linkEvents.setState(State.OFFLINE);
    parts.maintenance.stopTicks();
    for (ActiveLink link : new ArrayList<>(parts.activeView.getLinks())) {
      parts.activeView.disconnectPeer(link, Maintenance.TICK_MILLIS);
    }
    new ArrayList<>(parts.sessions.getAll()).forEach(parts.sessions::closeSession);
    parts.pending.failAll(handshake -> true);
    parts.self.getPorts().transport().closeRelays();
    parts.entryDialer.restartEntry();
  }

  @Override
  public void setCarriedChannels(Collection<ChannelId> channels) {
    parts.descriptors.setCarriedChannels(channels);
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
    parts.maintenance.requestMaintenance();
  }

  @Override
  public void requestPublicSources(ChannelId channel) {
    parts.planner.requestPublicSources(channel);
    parts.maintenance.requestMaintenance();
  }

  @Override
  public void reportCongestion() {
    parts.sessions.recordCongestion();
  }

  @Override
  public void retainLink(Neighbor neighbor) {
    ((ActiveLink) neighbor).retainedUntilMillis = scheduler.getTimeMillis() + RETAIN_MILLIS;
  }

  @Override
  public void rejectPeer(Neighbor neighbor, String reason) {
    ActiveLink link = (ActiveLink) neighbor;
    parts.blocklist.rejectMember(link.getPeer());
    scheduler.schedule(
        0,
        () -> {
          listener.onPeerRejected(link.getPeer(), reason);
          parts.sessions.closeSession(link.session);
        });
  }

  @Override
  public void applyRevocation(Revocation revocation) {
    parts.blocklist.applyRevocations(List.of(revocation));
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
    if (getState() == State.OFFLINE) {
      throw new IllegalStateException("the node is offline: connect it before using an invite");
    }
  }

  @Override
  public State getState() {
    return parts.linkEvents.getState();
  }

  @Override
  public List<LinkStatus> getLinks() {
    List<LinkStatus> statuses = new ArrayList<>();
    for (ActiveLink link : parts.activeView.getLinks()) {
      statuses.add(parts.linkEvents.getStatus(link));
    }
    return statuses;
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

  @Override
  public boolean isRevoked(MemberId member) {
    return parts.blocklist.isRevoked(member);
  }

  @Override
  public MemberId getRoot(ChannelId channel) {
    return getDescriptor().carriesChannel(channel)
        ? parts.election.getLeader(channel)
        : parts.self.getId();
  }
}
