package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Counter;
import io.balticrelay.protocol.handshake.LocalMember;
import io.balticrelay.protocol.handshake.Session;
import io.balticrelay.protocol.handshake.SessionTable;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens signaling connections to contacts: to enter, to stand by for joiners, and to probe. */
final class ContactDialer {
  private static final int DIAL_TIMEOUT_MILLIS = 6000;
  private static final int MAX_DIAL_COUNT = 48;

  // A member with many channels would otherwise fill a slow link with handshakes and replies.
  private static final int MAX_CARRIER_DIAL_COUNT = 14;
  private static final int CONGESTED_CARRIER_DIAL_COUNT = 4;

  /**
   * With its jitter it stays below the dial timeout, so a silent contact is dialed without gaps.
   */
  private static final int REDIAL_MILLIS = DIAL_TIMEOUT_MILLIS / 2;

  /** A dial that takes longer continues, but another contact is tried as well. */
  private static final int DIAL_DUE_MILLIS = 1000;

  private static final int ENTRY_RACE_COUNT = 4;
  private static final int ENTRY_INTERVAL_MILLIS = 750;

  /**
   * After this long without a link the network is probably down, and only one round runs at a time.
   */
  private static final int EAGER_ENTRY_MILLIS = 30_000;

  private static final int STANDBY_MILLIS = 90_000;
  private static final int STANDBY_RETRY_MILLIS = 5000;
  private static final int STANDBY_FREE_SLOT_COUNT = 6;
  private static final int LEADER_PROBE_MILLIS = 2000;
  private static final int ISLAND_PROBE_COUNT = 6;
  private static final int CONTACT_PROBE_MILLIS = 6000;

  private record Dial(
      InetSocketAddress address,
      ContactDirectory.@Nullable Entry entry,
      Join.Purpose purpose,
      long startMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final ContactDirectory directory;
  private final Map<Connection, Dial> dials = new LinkedHashMap<>();

  /** The dials that have connected and await their {@link JoinReply}. */
  private final Map<Session, Dial> joins = new LinkedHashMap<>();

  private @Nullable Session standby;
  private long isolationStartMillis;
  private long nextEntryMillis;
  private long nextStandbyMillis;
  private long nextProbeMillis;
  private long replyMillis;
  private int seniority;

  ContactDialer(
      LocalMember self, SessionTable sessions, ActiveView activeView, ContactDirectory directory) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.directory = directory;
  }

  /** Abandons all dials and forgets their failures, because the network has changed. */
  void reset() {
    dials.keySet().forEach(Connection::close);
    dials.clear();
    for (ContactDirectory.Entry entry : directory.getEntries()) {
      if (entry.isSuspected) {
        entry.isSuspected = false;
        entry.retryMillis = 0;
      }
    }
    isolationStartMillis = self.getTimeMillis();
    nextEntryMillis = 0;
  }

  /** Races contacts while no link responds. Returns whether to call again before the next tick. */
  boolean enterIfIsolated(boolean isLinkExpected) {
    long nowMillis = self.getTimeMillis();
    if (!activeView.select(link -> sessions.isResponsive(link.session)).isEmpty()) {
      isolationStartMillis = nowMillis;
      return false;
    }
    boolean isEager = nowMillis - isolationStartMillis < EAGER_ENTRY_MILLIS;
    if (nowMillis >= nextEntryMillis && !isLinkExpected) {
      nextEntryMillis = nowMillis + ENTRY_INTERVAL_MILLIS;
      List<ContactDirectory.Entry> entries = getDialableEntries();
      PeerDescriptor own = self.getDescriptor();
      entries.sort(
          (first, second) ->
              first.isSuspected && second.isSuspected
                  ? Long.compare(first.dialMillis, second.dialMillis)
                  : ContactDirectory.getUsefulness(second, own)
                      - ContactDirectory.getUsefulness(first, own));
      coverChannelsFirst(entries);
      dialFirst(entries, ENTRY_RACE_COUNT - (isEager ? 0 : dials.size()), Join.Purpose.ENTER);
    }
    return isEager && !dials.isEmpty();
  }

  /** Moves one carrier of each own channel to the front: its neighbors carry the channel too. */
  private void coverChannelsFirst(List<ContactDirectory.Entry> entries) {
    int frontCount = 0;
    for (ChannelId channel : self.getDescriptor().channels()) {
      for (int index = 0; index < entries.size() && frontCount < ENTRY_RACE_COUNT; index++) {
        if (entries.get(index).carries(channel) && !entries.get(index).isSuspected) {
          if (index >= frontCount) {
            entries.add(frontCount++, entries.remove(index));
          }
          break;
        }
      }
    }
  }

  /**
   * Dials contacts that carry {@code scope} until {@code limit} such dials are under way.
   *
   * @return the number under way
   */
  int dialCarriers(ChannelId scope, int limit, Predicate<MemberId> isEligible) {
    int dialCount = 0;
    for (Map<?, Dial> table : List.of(dials, joins)) {
      for (Dial dial : table.values()) {
        if (dial.entry() != null
            && dial.entry().carries(scope)
            && self.getTimeMillis() - dial.startMillis() < DIAL_DUE_MILLIS) {
          dialCount++;
        }
      }
    }
    if (dialCount >= limit) {
      return dialCount;
    }
    List<ContactDirectory.Entry> entries = getDialableEntries();
    entries.removeIf(
        entry ->
            entry.descriptor == null
                || !entry.carries(scope)
                || !isEligible.test(entry.descriptor.id())
                || (entry.isSuspected
                    && self.getTimeMillis() - entry.dialMillis < EAGER_ENTRY_MILLIS));
    int freeCount =
        (sessions.isCongested() ? CONGESTED_CARRIER_DIAL_COUNT : MAX_CARRIER_DIAL_COUNT)
            - countRecentDials();
    int startedCount =
        dialFirst(entries, Math.min(limit - dialCount, freeCount), Join.Purpose.ENTER);
    // A dial that only waits for its turn counts too, so that no relayed link is opened instead.
    return dialCount + Math.max(startedCount, Math.min(limit - dialCount, entries.size()));
  }

  /** Counts the joins that await their reply, and the dials that are not yet overdue. */
  private int countRecentDials() {
    return joins.size()
        + (int)
            dials.values().stream()
                .filter(dial -> self.getTimeMillis() - dial.startMillis() < DIAL_DUE_MILLIS)
                .count();
  }

  /** Returns whether a contact is known that does not carry {@code channel}. */
  boolean knowsRelay(ChannelId channel) {
    return directory.getEntries().stream().anyMatch(entry -> isRelayFor(entry, channel));
  }

  /** Returns whether a contact that is not a neighbor is connected, and dials one otherwise. */
  boolean prepareRelay(ChannelId channel) {
    if (sessions.getPublicSessions().stream()
        .anyMatch(session -> session.getRole() != Session.Role.LINK)) {
      return true;
    }
    if (dials.values().stream()
            .noneMatch(dial -> self.getTimeMillis() - dial.startMillis() < DIAL_DUE_MILLIS)
        && joins.isEmpty()) {
      List<ContactDirectory.Entry> entries = getDialableEntries();
      entries.removeIf(entry -> !isRelayFor(entry, channel));
      return dialFirst(entries, 1, Join.Purpose.ENTER) == 0;
    }
    return false;
  }

  private static boolean isRelayFor(ContactDirectory.Entry entry, ChannelId channel) {
    return entry.descriptor != null && !entry.isSuspected && !entry.carries(channel);
  }

  /**
   * Expires dials, and starts the periodic ones of a member that has links.
   *
   * @param isPunchingFailing whether new links probably need a relay
   */
  void onTick(boolean isMembershipLeader, boolean isPunchingFailing) {
    long nowMillis = self.getTimeMillis();
    for (Connection connection : new ArrayList<>(dials.keySet())) {
      if (nowMillis - Objects.requireNonNull(dials.get(connection)).startMillis()
          > DIAL_TIMEOUT_MILLIS) {
        connection.close();
        onClosed(connection);
      }
    }
    if (activeView.isEmpty()) {
      return;
    }
    PeerDescriptor own = self.getDescriptor();
    if (isMembershipLeader && nowMillis - replyMillis > DIAL_TIMEOUT_MILLIS) {
      // Most contacts are dead or unreachable, and this island has 30 s to find one that is not.
      dialLeastRecent(ISLAND_PROBE_COUNT);
    } else if ((isMembershipLeader || own.isPublic()) && nowMillis >= nextProbeMillis) {
      nextProbeMillis =
          nowMillis
              + self.addJitter(isMembershipLeader ? LEADER_PROBE_MILLIS : CONTACT_PROBE_MILLIS);
      dialLeastRecent(isMembershipLeader ? 2 : 1);
    }
    if (own.isLaptop() && own.natType() == NatType.CONE) {
      maintainStandby(own);
    }
    if (!own.isPublic()
        && (own.isSymmetric()
            || isPunchingFailing
            || activeView.select(link -> !link.isRelayed()).isEmpty())) {
      keepPublicPeer();
    }
  }

  /** Stays connected to one public member, which can relay and sees this member's address. */
  private void keepPublicPeer() {
    List<Session> peers = sessions.getPublicSessions();
    if (peers.isEmpty()) {
      dialLeastRecent(2);
    } else if (!peers.contains(standby)
        && peers.stream().noneMatch(peer -> peer.getRole() == Session.Role.LINK)) {
      sessions.keepOpen(peers.get(0));
    }
  }

  private void dialLeastRecent(int limit) {
    List<ContactDirectory.Entry> entries = getDialableEntries();
    entries.sort(Comparator.comparingLong(entry -> entry.dialMillis));
    dialFirst(entries, limit, Join.Purpose.PROBE);
  }

  private void maintainStandby(PeerDescriptor own) {
    boolean hasRoom = activeView.countFreeSlots(own) >= STANDBY_FREE_SLOT_COUNT;
    if (standby != null && (standby.getRole() != Session.Role.SIGNALING || standby.isClosed())) {
      standby = null;
    }
    if (standby != null && !hasRoom) {
      sessions.close(standby);
    } else if (standby == null && hasRoom && self.getTimeMillis() >= nextStandbyMillis) {
      nextStandbyMillis = self.getTimeMillis() + self.addJitter(STANDBY_RETRY_MILLIS);
      dialFirst(getDialableEntries(), 1, Join.Purpose.STANDBY);
    }
  }

  /** Dials a member that asks whether unsolicited packets reach it. */
  void probeAddress(InetSocketAddress address) {
    if (dials.isEmpty()) {
      startDial(new Dial(address, null, Join.Purpose.PROBE, self.getTimeMillis()));
    }
  }

  /** Returns, in random order, the contacts that are not connected, being dialed or backed off. */
  private List<ContactDirectory.Entry> getDialableEntries() {
    Set<InetSocketAddress> busyAddresses = new HashSet<>();
    for (Dial dial : dials.values()) {
      busyAddresses.add(dial.address());
    }
    for (Session session : sessions.getAll()) {
      if (sessions.isResponsive(session) && !session.isRelayed()) {
        busyAddresses.add(session.getPeerAddress());
      }
    }
    List<ContactDirectory.Entry> entries = new ArrayList<>(directory.getEntries());
    entries.removeIf(
        entry -> busyAddresses.contains(entry.address) || entry.retryMillis > self.getTimeMillis());
    Collections.shuffle(entries, self.getRandom());
    return entries;
  }

  private int dialFirst(List<ContactDirectory.Entry> entries, int limit, Join.Purpose purpose) {
    int dialCount =
        Math.max(0, Math.min(Math.min(limit, entries.size()), MAX_DIAL_COUNT - dials.size()));
    for (ContactDirectory.Entry entry : entries.subList(0, dialCount)) {
      entry.dialMillis = self.getTimeMillis();
      entry.retryMillis = entry.dialMillis + self.addJitter(REDIAL_MILLIS);
      entry.isSuspected = true;
      startDial(new Dial(entry.address, entry, purpose, self.getTimeMillis()));
    }
    return dialCount;
  }

  private void startDial(Dial dial) {
    self.incrementCounter(Counter.CONTACT_DIALS);
    dials.put(self.getPorts().transport().dialContact(dial.address()), dial);
  }

  /** Sends the join if {@code connection} is one of this dialer's. Returns false if it is not. */
  boolean onConnected(Connection connection) {
    Dial dial = dials.remove(connection);
    if (dial == null) {
      return false;
    }
    Session existing = sessions.findAuxiliary(connection.getPeer());
    if (connection.getPeer().equals(self.getId())) {
      directory.remove(dial.address());
      connection.close();
    } else if (existing != null && existing.isInitiator() && sessions.isResponsive(existing)) {
      connection.close();
    } else {
      Session session =
          sessions.open(connection, Session.Role.SIGNALING, true, false, dial.startMillis());
      joins.put(session, dial);
      session.send(new Join(dial.purpose(), seniority));
    }
    if (dial.entry() != null) {
      dial.entry().isSuspected = false;
    }
    return true;
  }

  void onClosed(Connection connection) {
    dials.remove(connection);
  }

  void onSessionClosed(Session session) {
    Dial dial = joins.remove(session);
    if (dial != null && dial.entry() != null) {
      dial.entry().isSuspected = true;
    }
  }

  boolean isAwaitingReply(Session session) {
    Dial dial = joins.get(session);
    return dial != null && self.getTimeMillis() - dial.startMillis() < 2 * DIAL_TIMEOUT_MILLIS;
  }

  void onJoinReply(Session session, JoinReply reply) {
    Dial dial = joins.remove(session);
    if (dial == null) {
      return;
    }
    replyMillis = self.getTimeMillis();
    if (dial.entry() != null) {
      dial.entry().retryMillis = 0;
    }
    reply.contacts().forEach(directory::add);
    directory.trimEntries();
    if (reply.retryAfterMillis() == 0) {
      seniority = 0;
      session.updateView(reply.candidates(), List.of());
      sessions.keepOpen(session);
      if (dial.purpose() == Join.Purpose.STANDBY && standby == null) {
        standby = session;
        session.keepOpenUntil(self.getTimeMillis() + self.addJitter(STANDBY_MILLIS));
      }
      return;
    }
    long retryMillis = self.getTimeMillis() + reply.retryAfterMillis();
    if (dial.purpose() == Join.Purpose.STANDBY) {
      nextStandbyMillis = retryMillis;
    } else if (dial.entry() != null) {
      seniority = Math.min(Join.MAX_SENIORITY, seniority + 1);
      dial.entry().retryMillis = retryMillis;
    }
    if (session.getRole() == Session.Role.SIGNALING) {
      sessions.close(session);
    }
  }
}
