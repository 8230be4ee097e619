package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.signaling.NatDiscovery;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Spreads contact records: signs this member's own, answers and sends queries, and floods changes
 * of address.
 *
 * <p>An address is dialed only if its contact has signed it and another member has confirmed it, so
 * no single member can direct dials to an address of its choice.
 */
final class ContactExchange implements SessionTable.Listener {
  private static final Backoff QUERY_BACKOFF = new Backoff(15_000, 240_000);

  /** The records that are verified at once, and that a full directory or a refused joiner gets. */
  static final int BATCH_SIZE = 8;

  /** With {@link #BATCH_SIZE}, bounds the protocol thread's time in signature checks. */
  private static final int BATCH_INTERVAL_MILLIS = 50;

  private record Received(Session sender, ContactList.Entry entry) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private final Predicate<MemberId> isBlocked;
  private final Deque<Received> unverifiedEntries = new ArrayDeque<>();

  /** The sessions that have not yet been sent this member's record. */
  private final Set<Session> newSessions = new LinkedHashSet<>();

  /** The contacts whose change has not yet been flooded, which happens at the next tick. */
  private final Set<MemberId> changedContacts = new LinkedHashSet<>();

  private @Nullable ContactRecord ownRecord;

  /** The highest sequence number that this member is known to have signed. */
  private long ownSequence;

  private boolean isVerificationScheduled;
  private int queryCount;
  private long nextQueryMillis;

  ContactExchange(
      LocalMember self,
      SessionTable sessions,
      FrameDispatcher dispatcher,
      ContactDirectory directory,
      Predicate<MemberId> isBlocked) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
    this.isBlocked = isBlocked;
    sessions.addListener(this);
    dispatcher.registerHandler(ContactQuery.class, this::onContactQuery);
    dispatcher.registerHandler(ContactList.class, this::onContactList);
  }

  /** Schedules a query for when a returning device's first seconds have passed. */
  void onNetworkChanged() {
    queryCount = 0;
    nextQueryMillis = self.getTimeMillis() + FailureDetector.MIN_INTERVAL_MILLIS;
  }

  boolean isQueryDue() {
    return self.getTimeMillis() >= nextQueryMillis;
  }

  boolean hasUnsentChanges() {
    return !changedContacts.isEmpty();
  }

  /** Takes the addresses at which this member is a contact, which may be none. */
  void onTick(List<InetSocketAddress> publicAddresses) {
    updateOwnRecord(publicAddresses);
    if (ownRecord != null) {
      ContactList list = new ContactList(List.of(new ContactList.Entry(ownRecord, 0)));
      newSessions.forEach(session -> session.sendFrame(list));
    }
    newSessions.clear();
    floodChanges();
    if (isQueryDue()) {
      List<Session> peers = new ArrayList<>(sessions.getAll());
      peers.removeIf(session -> !session.isAlive() || session.getDescriptor() == null);
      if (peers.stream().anyMatch(session -> session.requireDescriptor().isLaptop())) {
        peers.removeIf(session -> !session.requireDescriptor().isLaptop());
      }
      self.pickSample(peers, 1).forEach(this::sendQuery);
    }
  }

  @Override
  public void onSessionOpened(Session session) {
    newSessions.add(session);
  }

  @Override
  public void onDescriptorReceived(Session session, @Nullable PeerDescriptor previous) {
    PeerDescriptor peer = session.requireDescriptor();
    InetSocketAddress address = getListeningAddress(session);
    if (address != null && (peer.isPublic() || session.isOnLan())) {
      directory.addVerified(peer, address);
    }
    Contact contact = directory.findContact(peer.id());
    if (!peer.isPublic() && contact != null && !contact.addresses.isEmpty()) {
      // An earlier process of the peer was public, and this one must withdraw that record.
      sendEntry(session, contact);
    }
  }

  @Override
  public void onSessionClosed(Session session) {
    newSessions.remove(session);
  }

  /** Returns the address at which the peer of {@code session} listens, if the path shows it. */
  private static @Nullable InetSocketAddress getListeningAddress(Session session) {
    Candidate path = session.getConnection().getPath();
    boolean isDialed = session.isInitiator() && session.getRole() == Session.Role.SIGNALING;
    return isDialed ? path.address() : NatDiscovery.getUdpAddress(session);
  }

  /**
   * Signs a new record if the last one is outdated. The wall clock only suggests its sequence
   * number: a peer that has a higher one returns that record, and the next exceeds it.
   */
  private void updateOwnRecord(List<InetSocketAddress> addresses) {
    List<ChannelId> channels =
        addresses.isEmpty() ? List.of() : ContactRecord.selectChannels(self.getDescriptor());
    boolean isCurrent =
        ownRecord == null
            ? addresses.isEmpty() && ownSequence == 0
            : ownRecord.sequence() == ownSequence
                && ownRecord.addresses().equals(addresses)
                && ownRecord.channels().equals(channels);
    if (!isCurrent) {
      Ports ports = self.getPorts();
      ownSequence = Math.max(ownSequence + 1, ports.scheduler().getWallTimeMillis() / 1000);
      ownRecord =
          ContactRecord.signRecord(
              ports.authenticator(),
              ownSequence,
              addresses,
              channels,
              ports.transport().getExtraTcpPort());
      newSessions.addAll(sessions.getAll());
    }
  }

  private void floodChanges() {
    List<ContactList.Entry> entries = new ArrayList<>();
    Iterator<MemberId> members = changedContacts.iterator();
    while (members.hasNext() && entries.size() < BATCH_SIZE) {
      Contact contact = directory.findContact(members.next());
      members.remove();
      if (contact != null) {
        addEntry(contact, entries);
      }
    }
    if (!entries.isEmpty()) {
      for (Session session : sessions.getAll()) {
        if (session.getRole() == Session.Role.LINK) {
          session.sendFrame(new ContactList(entries));
        }
      }
    }
  }

  void sendQuery(Session session) {
    List<ContactList.Entry> entries = new ArrayList<>();
    directory.getPublicContacts().forEach(contact -> addEntry(contact, entries));
    List<Integer> fingerprints = new ArrayList<>();
    entries.forEach(entry -> fingerprints.add(entry.getFingerprint()));
    int maxCount =
        Math.max(BATCH_SIZE, Math.min(ContactList.MAX_ENTRY_COUNT, directory.countFreeEntries()));
    session.sendFrame(new ContactQuery(fingerprints, maxCount));
    sessions.keepOpen(session);
    nextQueryMillis =
        self.getTimeMillis() + QUERY_BACKOFF.getDelayMillis(++queryCount, self.getRandom());
  }

  /** Replies with contacts that the peer lacks, those of its channels first. */
  void onContactQuery(Session session, ContactQuery query) {
    if (!session.tryAcquireRequest(self.getTimeMillis())
        || session.getConnection().getQueuedBytes(Lane.CONTROL) > ContactService.MAX_REPLY_BYTES) {
      return;
    }
    Set<Integer> fingerprints = new HashSet<>(query.fingerprints());
    List<ContactList.Entry> entries = new ArrayList<>();
    for (Contact contact : directory.getPublicContacts()) {
      if (contact.failureCount == 0 && !session.getPeer().equals(contact.member)) {
        addEntry(contact, entries);
      }
    }
    entries.removeIf(entry -> fingerprints.contains(entry.getFingerprint()));
    Collections.shuffle(entries, self.getRandom());
    PeerDescriptor peer = session.requireDescriptor();
    entries.sort(
        Comparator.comparing(
            entry -> entry.record().channels().stream().noneMatch(peer::carriesChannel)));
    if (!entries.isEmpty()) {
      session.sendFrame(
          new ContactList(
              List.copyOf(entries.subList(0, Math.min(entries.size(), query.maxCount())))));
    }
  }

  private void onContactList(Session session, ContactList list) {
    for (ContactList.Entry received : list.entries()) {
      ContactRecord record = received.record();
      ContactList.Entry entry = received;
      if (record.member().equals(session.getPeer())) {
        // A contact cannot confirm its own addresses; this connection confirms one.
        Candidate path = session.getConnection().getPath();
        entry =
            ContactList.Entry.of(record, path.isRelayed() ? List.of() : List.of(path.address()));
        returnLaterRecord(session, record);
      }
      if (changesDirectory(entry) && unverifiedEntries.size() < ContactDirectory.CONTACT_CAPACITY) {
        unverifiedEntries.add(new Received(session, entry));
      }
    }
    scheduleVerification(0);
  }

  /** Shows a contact that has lost its sequence number the record that it must exceed. */
  private void returnLaterRecord(Session session, ContactRecord record) {
    Contact contact = directory.findContact(record.member());
    if (contact != null
        && contact.record != null
        && contact.record.sequence() >= record.sequence()
        && !contact.record.encoded().equals(record.encoded())) {
      sendEntry(session, contact);
    }
  }

  private boolean changesDirectory(ContactList.Entry entry) {
    ContactRecord record = entry.record();
    if (record.member().equals(self.getId())) {
      return record.sequence() >= ownSequence
          && (ownRecord == null || !ownRecord.encoded().equals(record.encoded()));
    }
    return !isBlocked.test(record.member()) && directory.changesDirectory(entry);
  }

  private void scheduleVerification(long delayMillis) {
    if (!isVerificationScheduled && (delayMillis > 0 || !unverifiedEntries.isEmpty())) {
      isVerificationScheduled = true;
      self.getScheduler().schedule(delayMillis, this::verifyBatch);
    }
  }

  private void verifyBatch() {
    isVerificationScheduled = false;
    int verifiedCount = 0;
    while (verifiedCount < BATCH_SIZE && !unverifiedEntries.isEmpty()) {
      Received received = unverifiedEntries.remove();
      ContactRecord record = received.entry().record();
      if (!changesDirectory(received.entry())) {
        continue;
      }
      verifiedCount++;
      if (!record.isAuthentic(self.getAuthenticator())) {
        unverifiedEntries.removeIf(other -> other.sender().equals(received.sender()));
        sessions.closeSession(received.sender());
      } else if (record.member().equals(self.getId())) {
        ownSequence = record.sequence() + 1;
      } else if (directory.addRecord(received.entry())) {
        changedContacts.add(record.member());
      }
    }
    if (verifiedCount > 0) {
      scheduleVerification(BATCH_INTERVAL_MILLIS);
    }
  }

  private static void sendEntry(Session session, Contact contact) {
    List<ContactList.Entry> entries = new ArrayList<>();
    addEntry(contact, entries);
    session.sendFrame(new ContactList(entries));
  }

  /** Adds the entry that passes {@code contact} on to {@code entries}, if it has a record. */
  private static void addEntry(Contact contact, List<ContactList.Entry> entries) {
    if (contact.record != null) {
      entries.add(ContactList.Entry.of(contact.record, contact.addresses));
    }
  }
}
