package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.signaling.Invites;
import io.balticrelay.protocol.signaling.NatDiscovery;
import io.balticrelay.protocol.signaling.PathSelector;
import io.balticrelay.protocol.signaling.RouteDialer;
import io.balticrelay.protocol.signaling.TicketExchange;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a member does to get connections: contacts, reachability, tickets and paths. The
 * membership decides which links it needs, and calls this class to open them.
 */
public final class Connectivity implements FrameDispatcher.ConnectionHandler {
  /** A member without links reports this many failures of contacts that it has learned. */
  private static final int MAX_REPORTED_CONTACT_COUNT = 8;

  /** What the operator has declared about unsolicited packets from beyond the LAN. */
  public enum Reachability {
    PUBLIC,
    FIREWALLED,
    UNKNOWN
  }

  /** The membership's part. */
  public interface Listener extends TicketExchange.Listener, RouteDialer.Brokers {
    /** Takes the members that {@code contact} can broker. It is itself a candidate too. */
    void onJoinReply(Session contact, JoinReply reply);

    /** Reports, at a contact, that the peer of {@code joiner} has been admitted. */
    void onJoinAccepted(Session joiner);

    /** Asks for {@code natType} to be published in this member's descriptor. */
    void onNatTypeChanged(NatType natType);

    /**
     * Returns whether the active view has enough free slots for contacts to propose this member.
     */
    default boolean hasCapacityForJoiners() {
      return true;
    }
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final Reachability reachability;
  private final Listener listener;
  private final NatDiscovery nat;
  private final ReachabilityProber prober;
  private final ContactDirectory directory;
  private final ContactExchange exchange;
  private final TicketExchange tickets;
  private final RouteDialer dialer;
  private final Invites invites;
  private final ContactClient client;
  private final ContactSearch search;
  private final ContactService service;
  private final LanEntry lanEntry;
  private boolean isOnline;

  /** Creates an offline instance, and registers its handlers with {@code dispatcher}. */
  public Connectivity(
      LocalMember self,
      SessionTable sessions,
      FrameDispatcher dispatcher,
      Reachability reachability,
      List<InetSocketAddress> configuredContacts,
      Listener listener) {
    this.self = self;
    this.sessions = sessions;
    this.reachability = reachability;
    this.listener = listener;
    Predicate<MemberId> isBlocked = listener::isBlocked;
    nat = new NatDiscovery(self, sessions, dispatcher, this::publishNatType);
    prober = new ReachabilityProber(self, sessions, dispatcher, nat, reachability);
    directory = new ContactDirectory(self, configuredContacts);
    exchange = new ContactExchange(self, sessions, dispatcher, directory, isBlocked);
    PathSelector paths = new PathSelector(self, sessions, nat, new RelayContacts());
    tickets = new TicketExchange(self, sessions, dispatcher, paths, listener);
    dialer = new RouteDialer(self, sessions, tickets, listener, isBlocked);
    invites = new Invites(self, sessions, tickets, paths, isBlocked);
    client =
        new ContactClient(self, sessions, dispatcher, directory, exchange, paths, dialer, listener);
    search = new ContactSearch(self, sessions, directory, client);
    service = new ContactService(self, sessions, dispatcher, exchange, tickets, listener);
    lanEntry = new LanEntry(self, sessions, directory);
    dispatcher.setConnectionHandler(this);
  }

  /** Goes online, or starts over if this member already is. */
  public void connect() {
    isOnline = true;
    onNetworkChanged();
  }

  /** Ends all dials, handshakes and relays, and refuses new connections. Sessions stay open. */
  public void disconnect() {
    isOnline = false;
    client.restartEntry(false);
    tickets.abandonHandshakes();
    prober.abandonProbes();
    self.getTransport().closeRelays();
    directory.saveChanges();
  }

  /** Forgets what has failed and what has been proven, as after a wake-up. */
  public void onNetworkChanged() {
    nat.onNetworkChanged();
    prober.onNetworkChanged();
    exchange.onNetworkChanged();
    dialer.clearFailures();
    search.onNetworkChanged();
    client.restartEntry(isOnline);
  }

  /** Returns whether {@link #onTick} must run in each tick. */
  public boolean hasPendingWork() {
    return self.getDescriptor().isPublic()
        || client.hasDials()
        || tickets.getPendingCount() > 0
        || prober.hasPendingProbes()
        || exchange.hasUnsentChanges()
        || directory.hasLanContacts();
  }

  /** Returns whether {@link #onTick} would now query a peer or dial a contact. */
  public boolean isDeadlineDue() {
    return exchange.isQueryDue() || client.isStandbyDue();
  }

  /** Runs the periodic work while online. */
  public void onTick() {
    nat.onTick();
    invites.expireInvites();
    prober.onTick();
    publishNatType();
    exchange.onTick(prober.getPublicAddresses());

    client.onTick();
    lanEntry.onTick();
    directory.saveIfDue();
  }

  public NatType getNatType() {
    return prober.isPublic() ? NatType.PUBLIC : nat.getNatType();
  }

  /**
   * Returns whether offers should wait: behind a symmetric NAT they would lack a relay, and a
   * contact may be about to name the same targets.
   */
  public boolean isAwaitingContacts() {
    return (nat.isAwaitingSecondObserver() && client.hasDials()) || dialer.isAwaitingTargets();
  }

  private void publishNatType() {
    NatType natType = getNatType();
    if (natType != self.getDescriptor().natType()) {
      listener.onNatTypeChanged(natType);
    }
  }

  /** Applies the punches' timeouts, and the links' present urgency. */
  public void advancePunches() {
    tickets.advancePunches();
  }

  public RouteDialer getDialer() {
    return dialer;
  }

  public ContactClient getContacts() {
    return client;
  }

  public ContactSearch getContactSearch() {
    return search;
  }

  public LanEntry getLanEntry() {
    return lanEntry;
  }

  public int getPendingHandshakeCount() {
    return tickets.getPendingCount();
  }

  /** Returns how many slots of the active view are reserved for accepted offers. */
  public int countReservedSlots(Predicate<PeerDescriptor> filter) {
    return tickets.countReservedSlots(filter);
  }

  /** Adds a contact to the configured ones, until the process ends. */
  public void addContact(InetSocketAddress address) {
    if (directory.addConfigured(address)) {
      client.onContactAdded();
    }
  }

  public void removeContact(InetSocketAddress address) {
    directory.removeConfigured(address);
  }

  /** Adds an address that has been announced on the LAN. One beyond the LAN is ignored. */
  public void addLanContact(InetSocketAddress address) {
    if (directory.addAnnounced(address)) {
      client.onContactAdded();
    }
  }

  /** Returns the addresses of the configured and learned contacts beyond the LAN. */
  public List<InetSocketAddress> getKnownContacts() {
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    directory.getContacts().forEach(contact -> addresses.addAll(contact.addresses));
    return new ArrayList<>(addresses);
  }

  public String createInvite() {
    return invites.createOffer();
  }

  public String acceptInvite(String offerText) {
    return invites.acceptOffer(offerText);
  }

  /** Dials the answerer. {@code onResult} takes null once the link is up, or else the cause. */
  public void completeInvite(String answerText, Consumer<@Nullable String> onResult) {
    invites.acceptAnswer(answerText, onResult);
  }

  /** Returns what is known to impair this member's connections; nothing while it is offline. */
  public List<NetworkProblem> getProblems() {
    List<NetworkProblem> problems = new ArrayList<>();
    if (!isOnline) {
      return problems;
    }
    boolean hasLink = client.hasLink();
    for (Contact contact : directory.getContacts()) {
      if (contact.failure != null
          && (directory.isConfigured(contact)
              || (!hasLink && problems.size() < MAX_REPORTED_CONTACT_COUNT))) {
        problems.add(new NetworkProblem(contact.failure, List.copyOf(contact.addresses), ""));
      }
    }
    InetSocketAddress dialer = self.getTransport().findIncompatibleDialer();
    if (dialer != null) {
      problems.add(
          new NetworkProblem(NetworkProblem.Cause.INCOMPATIBLE_DIALER, List.of(dialer), ""));
    }
    boolean isThrottled = self.getTransport().isUdpThrottled();
    addProblemIf(isThrottled, NetworkProblem.Cause.UDP_THROTTLED, problems);
    addProblemIf(nat.isUdpBlocked() && !isThrottled, NetworkProblem.Cause.UDP_BLOCKED, problems);
    addProblemIf(client.lacksRelay(), NetworkProblem.Cause.NO_RELAY, problems);
    addProblemIf(
        sessions.getAll().stream().anyMatch(this::lacksDirectPath),
        NetworkProblem.Cause.NO_DIRECT_PATH,
        problems);

    String inviteFailure = invites.getLastFailure();
    if (inviteFailure != null) {
      problems.add(
          new NetworkProblem(NetworkProblem.Cause.INVITE_FAILED, List.of(), inviteFailure));
    }
    return problems;
  }

  private static void addProblemIf(
      boolean isPresent, NetworkProblem.Cause cause, List<NetworkProblem> problems) {
    if (isPresent) {
      problems.add(new NetworkProblem(cause, List.of(), ""));
    }
  }

  private boolean lacksDirectPath(Session session) {
    return session.getRole() == Session.Role.LINK
        && session.getConnection().getPath().isRelayed()
        && !self.getDescriptor().isSymmetric()
        && !session.requireDescriptor().isSymmetric();
  }

  @Override
  public void onConnected(Connection connection) {
    if (isOnline && (client.onConnected(connection) || prober.isOwnProbe(connection))) {
      return;
    }
    if (!isOnline || listener.isBlocked(connection.getPeer())) {
      connection.close();
      onClosed(connection);
    } else if (!tickets.onConnected(connection)) {
      acceptInbound(connection);
    }
  }

  /** Whoever reaches this member unsolicited may use it as a contact: that path evidently works. */
  private void acceptInbound(Connection connection) {
    MemberId peer = connection.getPeer();
    boolean isAllowed =
        reachability != Reachability.FIREWALLED
            || self.getTransport().isOnLink(connection.getPath().address().getAddress());
    if (!isAllowed || peer.equals(self.getId())) {
      connection.close();
      return;
    }
    boolean isProbe = prober.acceptProbe(connection);
    publishNatType();
    if (isProbe) {
      return;
    }
    if (service.hasCapacity() && !client.losesToCrossedDial(peer, false)) {
      sessions.openSession(connection, Session.Role.SIGNALING, false, null);
    } else {
      connection.close();
    }
  }

  @Override
  public void onClosed(Connection connection) {
    tickets.onClosed(connection);
    client.onClosed(connection);
    prober.onClosed(connection);
  }

  @Override
  public boolean acceptPromotion(Session session) {
    return tickets.acceptPromotion(session, null);
  }

  /** Gives the package signaling, which does not know this one, access to the contacts. */
  private final class RelayContacts implements PathSelector.Contacts {
    @Override
    public List<Candidate> getCandidates(MemberId member) {
      Contact contact = directory.findContact(member);
      return contact == null ? List.of() : contact.getCandidates();
    }

    @Override
    public boolean requestRelay() {
      return client.requestRelay();
    }
  }
}
