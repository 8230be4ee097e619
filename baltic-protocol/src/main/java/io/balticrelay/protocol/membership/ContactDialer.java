package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.PendingHandshakes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.port.Connection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens signaling connections to contacts, sends the joins, and records which contacts reply. */
final class ContactDialer {
  static final int DIAL_TIMEOUT_MILLIS = 6000;
  private static final int MAX_DIAL_COUNT = 48;

  /**
   * With its jitter it stays below the dial timeout, so a silent contact is dialed without gaps.
   */
  private static final int REDIAL_MILLIS = DIAL_TIMEOUT_MILLIS / 2;

  /** A dial that takes longer continues, but another contact is tried as well. */
  private static final int DIAL_DUE_MILLIS = 1000;

  private record Dial(
      InetSocketAddress address,
      ContactDirectory.@Nullable Entry entry,
      Join.Purpose purpose,
      long startMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final PendingHandshakes pending;
  private final ContactDirectory directory;
  private final Map<Connection, Dial> dials = new LinkedHashMap<>();

  /** The dials that have connected and await their {@link JoinReply}. */
  private final Map<Session, Dial> joins = new LinkedHashMap<>();

  private int seniority;

  ContactDialer(
      LocalMember self,
      SessionTable sessions,
      PendingHandshakes pending,
      ContactDirectory directory) {
    this.pending = pending;
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
  }

  /** Abandons all dials and forgets their failures, because the network has changed. */
  void abandonDials() {
    dials.keySet().forEach(Connection::close);
    dials.clear();
    for (ContactDirectory.Entry entry : directory.getEntries()) {
      if (entry.isSuspected) {
        entry.isSuspected = false;
        entry.retryMillis = 0;
      }
    }
  }

  void expireDials() {
    for (Connection connection : new ArrayList<>(dials.keySet())) {
      if (getAgeMillis(Objects.requireNonNull(dials.get(connection))) > DIAL_TIMEOUT_MILLIS) {
        connection.close();
        onClosed(connection);
      }
    }
  }

  /** Returns the number of dials that have not connected yet. */
  int getDialCount() {
    return dials.size();
  }

  /** Counts the joins that await their reply, and the dials that are not yet overdue. */
  int countRecentDials() {
    return joins.size()
        + (int) dials.values().stream().filter(dial -> getAgeMillis(dial) < getDueMillis()).count();
  }

  /** Counts the dials and joins to carriers of {@code scope} that are not yet overdue. */
  int countCarrierDials(ChannelId scope) {
    int dialCount = 0;
    for (Map<?, Dial> table : List.of(dials, joins)) {
      for (Dial dial : table.values()) {
        if (dial.entry() != null
            && dial.entry().carries(scope)
            && getAgeMillis(dial) < getDueMillis()) {
          dialCount++;
        }
      }
    }
    return dialCount;
  }

  private long getDueMillis() {
    return Math.max(DIAL_DUE_MILLIS, 2 * pending.getUsualMillis());
  }

  private long getAgeMillis(Dial dial) {
    return self.getTimeMillis() - dial.startMillis();
  }

  /** Dials a member that asks whether unsolicited packets reach it. */
  void probeAddress(InetSocketAddress address) {
    if (dials.isEmpty()) {
      startDial(new Dial(address, null, Join.Purpose.PROBE, self.getTimeMillis()));
    }
  }

  /** Returns, in random order, the contacts that are not connected, being dialed or backed off. */
  List<ContactDirectory.Entry> getDialableEntries() {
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

  /** Dials up to {@code limit} of {@code entries}, from the front, and returns how many. */
  int dialFirst(List<ContactDirectory.Entry> entries, int limit, Join.Purpose purpose) {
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
    self.incrementCounter(MembershipCounter.CONTACT_DIALS);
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
      directory.removeContact(dial.address());
      connection.close();
    } else if (existing != null && existing.isInitiator() && sessions.isResponsive(existing)) {
      connection.close();
    } else {
      Session session = sessions.openSession(connection, Session.Role.SIGNALING, true, false);
      joins.put(session, dial);
      session.sendFrame(new Join(dial.purpose(), seniority));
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
    return dial != null && getAgeMillis(dial) < 2 * DIAL_TIMEOUT_MILLIS;
  }

  /** Returns the purpose of the join that {@code reply} answers, or null if none is pending. */
  Join.@Nullable Purpose onJoinReply(Session session, JoinReply reply) {
    Dial dial = joins.remove(session);
    if (dial == null) {
      return null;
    }
    if (dial.entry() != null) {
      dial.entry().retryMillis = 0;
    }
    reply.contacts().forEach(directory::addContact);
    directory.trimEntries();
    if (reply.retryAfterMillis() == 0) {
      seniority = 0;
      session.addProposals(reply.candidates());
      sessions.keepOpen(session);
      return dial.purpose();
    }
    if (dial.purpose() != Join.Purpose.STANDBY && dial.entry() != null) {
      seniority = Math.min(Join.MAX_SENIORITY, seniority + 1);
      dial.entry().retryMillis = self.getTimeMillis() + reply.retryAfterMillis();
    }
    if (session.getRole() == Session.Role.SIGNALING) {
      sessions.closeSession(session);
    }
    return dial.purpose();
  }
}
