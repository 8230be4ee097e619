package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.StateFile;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The contacts that this member knows: configured, met, or gossiped. It survives restarts. */
final class ContactDirectory {
  private static final int CONTACT_CAPACITY = 512;
  private static final int MEMBER_CAPACITY = 128;
  private static final int SHARED_PER_CHANNEL_COUNT = 6;
  private static final int SHARED_RANDOM_COUNT = 8;
  private static final int MOVES_PER_SECOND = 1;
  private static final int SAVE_INTERVAL_MILLIS = 60_000;

  /** The age of what an earlier process knew: the monotonic clock cannot tell the true one. */
  private static final int RESTORED_AGE_SECONDS = 3600;

  /** Contacts that nobody has seen for longer are still tried, but not passed on. */
  private static final int MAX_SHARED_AGE_MILLIS = 1_800_000;

  /** One contact. */
  static final class Entry {
    final InetSocketAddress address;
    final boolean isConfigured;
    @Nullable PeerDescriptor descriptor;
    long seenMillis = -1000L * RESTORED_AGE_SECONDS;
    long dialMillis = -1;
    long retryMillis;

    /** Whether the last dial has not succeeded. */
    boolean isSuspected;

    Entry(InetSocketAddress address, boolean isConfigured) {
      this.address = address;
      this.isConfigured = isConfigured;
    }

    boolean carries(ChannelId scope) {
      return descriptor != null && Scopes.includesPeer(descriptor, scope);
    }
  }

  private final LocalMember self;
  private final ActiveView activeView;
  private final RateLimiter moveBudget = new RateLimiter(MOVES_PER_SECOND, 5 * MOVES_PER_SECOND);
  private final StateFile file;
  private final Map<InetSocketAddress, Entry> entries = new LinkedHashMap<>();
  private boolean isDirty;
  private long nextSaveMillis;

  ContactDirectory(LocalMember self, ActiveView activeView, List<InetSocketAddress> configured) {
    this.self = self;
    this.activeView = activeView;
    this.file = new StateFile(self.getPorts().store(), "contacts");
    configured.forEach(this::addConfigured);
    List<ContactRecord> stored =
        file.readState(reader -> reader.readList(CONTACT_CAPACITY, ContactRecord::readFrom));
    if (stored != null) {
      stored.forEach(this::addContact);
    }
    isDirty = false;
  }

  Collection<Entry> getEntries() {
    return entries.values();
  }

  void removeContact(InetSocketAddress address) {
    entries.remove(address);
  }

  /** Adds or refreshes the peer of {@code session} at its present address, if it is a contact. */
  void addPeer(Session session) {
    InetSocketAddress address = session.getPeerAddress();
    PeerDescriptor peer = session.getDescriptor();
    if (address != null && peer != null) {
      addAndAnnounce(new ContactRecord(address, peer, 0));
    }
  }

  /** Adds a contact, and tells the neighbors if it is a known one at a new address. */
  void addAndAnnounce(ContactRecord contact) {
    boolean hasMoved =
        contact.descriptor().isPublic()
            && !entries.containsKey(contact.address())
            && entries.values().stream()
                .anyMatch(
                    entry ->
                        entry.descriptor != null
                            && entry.descriptor.id().equals(contact.descriptor().id()));
    addContact(contact);
    if (hasMoved && moveBudget.tryAcquire(self.getTimeMillis(), true)) {
      activeView.sendToAll(new ContactMove(contact));
    }
  }

  /** Adds a configured contact, unless its address is known. */
  void addConfigured(InetSocketAddress address) {
    entries.computeIfAbsent(address, unused -> new Entry(address, true));
  }

  /** Adds or refreshes a contact, unless the directory knows something newer about its address. */
  void addContact(ContactRecord contact) {
    if (contact.descriptor().id().equals(self.getId()) || !contact.descriptor().isPublic()) {
      return;
    }
    Entry entry = entries.computeIfAbsent(contact.address(), address -> new Entry(address, false));
    long seenMillis = self.getTimeMillis() - 1000 * contact.ageSeconds();
    if (entry.descriptor == null || seenMillis >= entry.seenMillis) {
      isDirty |= entry.descriptor == null;
      entry.descriptor = contact.descriptor();
      entry.seenMillis = seenMillis;
    }
  }

  /**
   * Returns contacts for {@code peer}: those of its channels first. A joiner gets few, to keep its
   * first reply short; a laptop on standby fills its directory, and a contact gets all.
   */
  List<ContactRecord> selectFor(PeerDescriptor peer, Join.Purpose purpose) {
    List<Entry> fresh = new ArrayList<>(entries.values());
    fresh.removeIf(
        entry ->
            entry.descriptor == null
                || entry.isSuspected
                || self.getTimeMillis() - entry.seenMillis > MAX_SHARED_AGE_MILLIS);
    Set<Entry> selected = new LinkedHashSet<>();
    for (ChannelId channel : peer.channels()) {
      List<Entry> carriers = new ArrayList<>(fresh);
      carriers.removeIf(entry -> !entry.carries(channel));
      selected.addAll(
          self.pickSample(carriers, JoinReply.getShare(SHARED_PER_CHANNEL_COUNT, peer)));
    }
    int randomCount = purpose == Join.Purpose.STANDBY ? MEMBER_CAPACITY : SHARED_RANDOM_COUNT;
    selected.addAll(
        self.pickSample(fresh, peer.isPublic() ? JoinReply.MAX_ENTRY_COUNT : randomCount));
    List<ContactRecord> records = new ArrayList<>();
    for (Entry entry : selected) {
      records.add(
          new ContactRecord(
              entry.address,
              Objects.requireNonNull(entry.descriptor),
              (self.getTimeMillis() - entry.seenMillis) / 1000));
    }
    return JoinReply.truncateList(records, ContactRecord::writeTo);
  }

  /** Drops the least useful contacts above the capacity: suspected, of other channels, or old. */
  void trimEntries() {
    PeerDescriptor own = self.getDescriptor();
    int excessCount = entries.size() - (own.isPublic() ? CONTACT_CAPACITY : MEMBER_CAPACITY);
    if (excessCount <= 0) {
      return;
    }
    List<Entry> learned = new ArrayList<>(entries.values());
    learned.removeIf(entry -> entry.isConfigured);
    learned.sort(
        Comparator.<Entry>comparingInt(entry -> getUsefulness(entry, own))
            .thenComparingLong(entry -> entry.seenMillis));
    for (Entry entry : learned.subList(0, Math.min(excessCount, learned.size()))) {
      entries.remove(entry.address);
    }
  }

  /**
   * Returns 0 for a suspected contact, 2 for one that shares a channel with {@code own}, else 1.
   */
  static int getUsefulness(Entry entry, PeerDescriptor own) {
    if (entry.isSuspected) {
      return 0;
    }
    return entry.descriptor == null
            || own.isPublic()
            || Scopes.getSharedChannels(own, entry.descriptor).isEmpty()
        ? 1
        : 2;
  }

  /**
   * Persists the directory if it has new contacts, at most once a minute unless it is small and
   * each one counts.
   */
  void saveIfDue() {
    if (!isDirty
        || (self.getTimeMillis() < nextSaveMillis && entries.size() > SHARED_RANDOM_COUNT)) {
      return;
    }
    trimEntries();
    nextSaveMillis = self.getTimeMillis() + SAVE_INTERVAL_MILLIS;
    List<ContactRecord> records = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (entry.descriptor != null) {
        records.add(new ContactRecord(entry.address, entry.descriptor, RESTORED_AGE_SECONDS));
      }
    }
    isDirty =
        !file.writeState(
            writer ->
                writer.writeList(
                    JoinReply.truncateList(records, ContactRecord::writeTo),
                    ContactRecord::writeTo));
  }
}
