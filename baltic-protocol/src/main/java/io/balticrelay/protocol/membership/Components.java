package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Answerer;
import io.balticrelay.protocol.handshake.Broker;
import io.balticrelay.protocol.handshake.Handshake;
import io.balticrelay.protocol.handshake.Invites;
import io.balticrelay.protocol.handshake.LocalMember;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Offerer;
import io.balticrelay.protocol.handshake.PendingHandshakes;
import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.handshake.RelaySelector;
import io.balticrelay.protocol.handshake.Session;
import io.balticrelay.protocol.handshake.SessionTable;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.Ports;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the parts of one member's membership and connects them. */
final class Components {
  /** Receives the events that concern several parts. */
  interface Events {
    void onLinkOpened(Session session, Handshake handshake);

    void onSessionClosed(Session session);

    void onLeaderChanged(ChannelId scope);

    /** Asks for the active view to be compared with its targets, after the current event. */
    void requestMaintenance();
  }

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
  final ContactService contactService;
  final Walker walker;
  final LinkPlanner planner;
  final RandomWalks randomWalks;
  final LeaderElection election;
  final ChannelSearch search;

  Components(MembershipConfig config, Ports ports, Events events) {
    self = new LocalMember(ports, config.deviceClass());
    sessions = new SessionTable(self, events::onSessionClosed);
    natDiscovery = new NatDiscovery(self, sessions, config.reachability());
    self.setDescriptor(natDiscovery.getNatType(), List.of());

    blocklist = new Blocklist(self);
    activeView = new ActiveView(self, sessions);
    passiveView = new PassiveView(self, sessions);
    relays = new RelaySelector(self, sessions);
    pending = new PendingHandshakes(self, sessions, relays, events::onLinkOpened);
    offerer = new Offerer(self, sessions, pending, relays);
    answerer = new Answerer(self, sessions, pending, relays, this::checkOffer);
    broker = new Broker(self, sessions);
    invites = new Invites(self, pending, blocklist::isBlocked);
    directory = new ContactDirectory(self, activeView, config.contacts());
    dialer = new ContactDialer(self, sessions, activeView, directory);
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
            events::requestMaintenance);
    planner = new LinkPlanner(self, sessions, activeView, passiveView, walker, dialer);
    randomWalks = new RandomWalks(self, activeView, passiveView, walker, dialer, natDiscovery);
    election = new LeaderElection(self, events::onLeaderChanged);
    search = new ChannelSearch(self, activeView, walker, election);
  }

  private @Nullable Refusal checkOffer(Offer offer) {
    return blocklist.isBlocked(offer.offerer().id())
        ? Answerer.createRejection(offer)
        : activeView.checkCapacity(offer, pending);
  }
}
