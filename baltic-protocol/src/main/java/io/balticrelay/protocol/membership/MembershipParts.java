package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Answerer;
import io.balticrelay.protocol.handshake.Broker;
import io.balticrelay.protocol.handshake.Invites;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Offerer;
import io.balticrelay.protocol.handshake.PendingHandshakes;
import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.handshake.RelaySelector;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.port.Ports;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the parts of one member's membership and connects them. */
final class MembershipParts {
  final LinkEvents linkEvents;
  final Maintenance maintenance;
  final Heartbeats heartbeats;
  final DescriptorPublisher descriptors;
  final LocalMember self;
  final NatDiscovery natDiscovery;
  final SessionTable sessions;
  final RelaySelector relays;
  final PendingHandshakes pending;
  final Offerer offerer;
  final Answerer answerer;
  final Broker broker;
  final Invites invites;
  final Blocklist blocklist;
  final ActiveView activeView;
  final PassiveView passiveView;
  final ContactDirectory directory;
  final ContactDialer dialer;
  final EntryDialer entryDialer;
  final BackgroundDialer backgroundDialer;
  final ContactService contactService;
  final Walker walker;
  final LinkPlanner planner;
  final RandomWalks randomWalks;
  final LeaderElection election;
  final ChannelSearch search;

  MembershipParts(MembershipConfig config, Ports ports, Membership.Listener listener) {
    linkEvents = new LinkEvents(this, listener);
    maintenance = new Maintenance(this, ports.scheduler());
    heartbeats = new Heartbeats(this);
    descriptors = new DescriptorPublisher(this);
    self = new LocalMember(ports, config.deviceClass());
    sessions = new SessionTable(self, linkEvents::onSessionClosed);
    natDiscovery = new NatDiscovery(self, sessions, config.reachability());
    self.setDescriptor(natDiscovery.getNatType(), List.of());

    activeView = new ActiveView(self, sessions);
    blocklist = new Blocklist(self, sessions, activeView);
    passiveView = new PassiveView(self, sessions);
    relays = new RelaySelector(self, sessions);
    pending = new PendingHandshakes(self, sessions, relays, linkEvents::onLinkOpened);
    offerer = new Offerer(self, sessions, pending, relays);
    answerer = new Answerer(self, sessions, pending, relays, this::checkOffer);
    broker = new Broker(self, sessions);
    invites = new Invites(self, pending, blocklist::isBlocked);
    directory = new ContactDirectory(self, activeView, config.contacts());
    dialer = new ContactDialer(self, sessions, pending, directory);
    entryDialer = new EntryDialer(self, sessions, activeView, dialer);
    backgroundDialer = new BackgroundDialer(self, sessions, activeView, dialer);
    contactService = new ContactService(self, sessions, directory);
    walker =
        new Walker(
            self,
            sessions,
            activeView,
            passiveView,
            pending,
            offerer,
            blocklist,
            maintenance::requestMaintenance);
    planner =
        new LinkPlanner(
            self,
            sessions,
            activeView,
            passiveView,
            walker,
            new CarrierDialer(self, sessions, directory, dialer));
    randomWalks = new RandomWalks(self, activeView, passiveView, walker, dialer, natDiscovery);
    election = new LeaderElection(self, sessions, this::onLeaderChanged);
    search = new ChannelSearch(self, activeView, walker, dialer, election);
  }

  private void onLeaderChanged(ChannelId scope) {
    if (scope.equals(Scopes.MEMBERSHIP)) {
      search.restartSearches();
      maintenance.requestMaintenance();
    }
    heartbeats.triggerHeartbeat();
    self.getPorts()
        .scheduler()
        .schedule(0, () -> linkEvents.getNeighborListener().onRootChanged(scope));
  }

  private @Nullable Refusal checkOffer(Offer offer) {
    return blocklist.isBlocked(offer.offerer().id())
        ? Answerer.createRejection(offer)
        : activeView.checkCapacity(offer, pending);
  }
}
