package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.signaling.PathSelector;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The contacts that this member knows: configured addresses, public members by id, and members on
 * the LAN. It survives restarts.
 *
 * <p>Invariants: a member occupies one entry; only its own signature removes one of its addresses
 * that works; and a verified entry is evicted only by another verified one.
 */
final class ContactDirectory {
  private static final String STATE_KEY = "contacts-2";

  static final int CONTACT_CAPACITY = 512;
  private static final int MEMBER_CAPACITY = 128;
  private static final int LAN_CAPACITY = 64;
  private static final int SAVE_INTERVAL_MILLIS = 60_000;

  private final LocalMember self;
  private final StoredValue storedContacts;
  private final Map<InetSocketAddress, Contact> configuredContacts = new LinkedHashMap<>();
  private final Map<MemberId, Contact> publicContacts = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Contact> lanContacts = new LinkedHashMap<>();
  private int changeCount;
  private int savedCount;
  private long saveMillis;

  ContactDirectory(LocalMember self, List<InetSocketAddress> configured) {
    this.self = self;
    storedContacts =
        StoredValue.createVersioned(
            self,
            STATE_KEY,
            writer -> writer.writeList(listPersistentContacts(), Contact::writeTo));
    configured.forEach(this::addConfigured);
    List<Contact> stored =
        StoredValue.readVersioned(
            self.getStore(),
            STATE_KEY,
            reader -> reader.readList(CONTACT_CAPACITY + LAN_CAPACITY, Contact::readFrom));
    if (stored == null) {
      stored =
          StoredValue.readVersioned(
              self.getStore(),
              "contacts",
              reader -> reader.readList(CONTACT_CAPACITY, Contact::readFormat1));
    }
    if (stored != null) {
      stored.forEach(this::restoreContact);
      savedCount = stored.size();
    }
    saveMillis = self.getTimeMillis() - SAVE_INTERVAL_MILLIS + ContactClient.DIAL_TIMEOUT_MILLIS;
  }

  private void restoreContact(Contact contact) {
    if (contact.isOnLan) {
      contact.addresses.forEach(address -> lanContacts.put(address, contact));
      return;
    }
    // Release 0.1.0 stored an entry for each address.
    Contact existing = publicContacts.putIfAbsent(Objects.requireNonNull(contact.member), contact);
    if (existing != null) {
      contact.addresses.forEach(existing::addFirstAddress);
    }
  }

  /** Returns the contacts beyond the LAN. A known member stands for its configured addresses. */
  List<Contact> getContacts() {
    List<Contact> contacts = new ArrayList<>();
    Map<InetSocketAddress, Contact> unidentified = new LinkedHashMap<>(configuredContacts);
    for (Contact contact : publicContacts.values()) {
      if (!contact.addresses.isEmpty()) {
        contacts.add(contact);
        for (InetSocketAddress address : contact.addresses) {
          unidentified.remove(address);
        }
      }
    }
    contacts.addAll(unidentified.values());
    contacts.removeIf(this::isSelf);
    return contacts;
  }

  /** Returns the configured addresses at which this member itself has last answered. */
  List<Contact> getOwnContacts() {
    List<Contact> contacts = new ArrayList<>(configuredContacts.values());
    contacts.removeIf(contact -> !isSelf(contact));
    return contacts;
  }

  private boolean isSelf(Contact contact) {
    return self.getId().equals(contact.member);
  }

  boolean hasLanContacts() {
    return !lanContacts.isEmpty();
  }

  /** Returns the contacts on the LANs that this device is on now. */
  List<Contact> getLanContacts() {
    List<Contact> contacts = new ArrayList<>();
    for (Contact contact : lanContacts.values()) {
      if (isOnPresentLan(contact)) {
        contacts.add(contact);
      }
    }
    return contacts;
  }

  private boolean isOnPresentLan(Contact contact) {
    return self.getTransport().isOnLink(contact.addresses.get(0).getAddress());
  }

  /** Returns the entries of public members, with those that have withdrawn their addresses. */
  Collection<Contact> getPublicContacts() {
    return publicContacts.values();
  }

  @Nullable Contact findContact(MemberId member) {
    return publicContacts.get(member);
  }

  boolean isConfigured(Contact contact) {
    return contact.addresses.stream().anyMatch(configuredContacts::containsKey);
  }

  int countFreeEntries() {
    return getCapacity() - publicContacts.size();
  }

  /** Adds a configured address. Returns whether it is new. */
  boolean addConfigured(InetSocketAddress address) {
    return configuredContacts.putIfAbsent(address, createConfigured(address)) == null;
  }

  private static Contact createConfigured(InetSocketAddress address) {
    Contact contact = new Contact(null, false);
    contact.addresses.add(address);
    contact.needsComparison = true;
    return contact;
  }

  /** Takes {@code address} from {@code contact}. If it is configured, it counts as never dialed. */
  private boolean releaseAddress(Contact contact, InetSocketAddress address) {
    configuredContacts.replace(address, createConfigured(address));
    return contact.addresses.remove(address);
  }

  /** Removes a configured address. A public member that is known at it keeps its entry. */
  void removeConfigured(InetSocketAddress address) {
    configuredContacts.remove(address);
  }

  /**
   * Adds an address that has been announced on the LAN. Returns whether it is a LAN contact now.
   */
  boolean addAnnounced(InetSocketAddress address) {
    Transport transport = self.getTransport();
    if (address.getPort() == 0
        || !transport.isOnLink(address.getAddress())
        || transport.getLocalAddresses().contains(address)) {
      return false;
    }
    Contact contact = lanContacts.computeIfAbsent(address, unused -> new Contact(null, true));
    contact.addFirstAddress(address);
    contact.failureCount = 0;
    contact.announceMillis = self.getTimeMillis();
    contact.roots = Set.of();
    contact.restartLanBackoff();
    evictExcess(lanContacts.values(), LAN_CAPACITY, contact);
    return true;
  }

  /** Records that {@code peer} accepts connections at {@code address}, on the LAN or in public. */
  void addVerified(PeerDescriptor peer, InetSocketAddress address) {
    Contact contact =
        peer.isPublic()
            ? publicContacts.computeIfAbsent(peer.id(), id -> new Contact(id, false))
            : lanContacts.computeIfAbsent(address, unused -> new Contact(null, true));
    if (contact.addFirstAddress(address) || !contact.isVerified || contact.failureCount > 0) {
      changeCount++;
    }
    contact.member = peer.id();
    contact.channels = ContactRecord.selectChannels(peer);
    contact.isVerified = true;
    contact.recordSuccess();
    if (peer.isPublic()) {
      lanContacts.remove(address);
      evictExcess(publicContacts.values(), getCapacity(), contact);
    } else {
      evictExcess(lanContacts.values(), LAN_CAPACITY, contact);
    }
  }

  /** Returns whether {@code entry}, if it is authentic, would change the directory. */
  boolean changesDirectory(ContactList.Entry entry) {
    Contact contact = publicContacts.get(entry.record().member());
    if (contact == null) {
      return !getDialableAddresses(entry).isEmpty();
    }
    return contact.record == null
        || entry.record().sequence() > contact.record.sequence()
        || (entry.record().encoded().equals(contact.record.encoded())
            && !contact.addresses.containsAll(getDialableAddresses(entry)));
  }

  /**
   * Applies an authentic entry for which {@link #changesDirectory} holds. Returns whether the
   * addresses of a known contact have changed.
   */
  boolean addRecord(ContactList.Entry entry) {
    ContactRecord record = entry.record();
    boolean isKnown = publicContacts.containsKey(record.member());
    Contact contact = publicContacts.computeIfAbsent(record.member(), id -> new Contact(id, false));
    if (contact.record != null) {
      for (InetSocketAddress address : contact.record.addresses()) {
        // Another member may have the address now, as after the move of a floating IP address.
        if (!record.addresses().contains(address) && configuredContacts.containsKey(address)) {
          releaseAddress(contact, address);
        }
      }
    }
    // This device may reach the contact at an address that the contact does not know, as by NAT64.
    int keptCount =
        contact.isVerified && !record.addresses().isEmpty()
            ? Math.min(1, contact.addresses.size())
            : 0;
    boolean hasChanged =
        contact
            .addresses
            .subList(keptCount, contact.addresses.size())
            .retainAll(record.addresses());
    for (InetSocketAddress address : getDialableAddresses(entry)) {
      if (!contact.addresses.contains(address)
          && contact.addresses.size() < ContactRecord.MAX_ADDRESS_COUNT) {
        contact.addresses.add(address);
        hasChanged = true;
      }
    }
    hasChanged |= contact.record != null && !contact.record.addresses().equals(record.addresses());
    contact.record = record;
    contact.channels = record.channels();
    contact.failureCount = 0;
    changeCount++;
    evictExcess(publicContacts.values(), getCapacity(), contact);
    return isKnown && hasChanged;
  }

  private static List<InetSocketAddress> getDialableAddresses(ContactList.Entry entry) {
    List<InetSocketAddress> addresses = entry.getConfirmedAddresses();
    addresses.removeIf(address -> !PathSelector.isUnicast(address));
    return addresses;
  }

  /** Records that a dial of {@code contact} has failed while other peers were reachable. */
  void recordFailure(Contact contact) {
    changeCount += contact.failureCount == 0 && contact.member != null ? 1 : 0;
    contact.failureCount++;
  }

  /** Records that {@code member} has answered a dial of {@code contact} at {@code address}. */
  void recordIdentity(Contact contact, InetSocketAddress address, MemberId member) {
    boolean isKeyedByMember =
        contact.member != null && contact.equals(publicContacts.get(contact.member));
    if (!isKeyedByMember) {
      contact.member = member;
    } else if (!member.equals(contact.member) && releaseAddress(contact, address)) {
      changeCount++;
    }
    if (member.equals(self.getId())) {
      lanContacts.remove(address);
    }
  }

  /**
   * Evicts the excess entries after {@code added} has been added or verified. Verified entries may
   * fill three quarters of {@code capacity}, so that new contacts can always be learned.
   */
  private void evictExcess(Collection<Contact> contacts, int capacity, Contact added) {
    int maxVerifiedCount = capacity * 3 / 4;
    while (contacts.size() > maxVerifiedCount) {
      List<Contact> pool = new ArrayList<>(contacts);
      pool.removeIf(contact -> !contact.isVerified);
      if (!added.isVerified || pool.size() <= maxVerifiedCount) {
        pool = new ArrayList<>(contacts);
        pool.removeIf(contact -> contact.isVerified);
        if (contacts.size() <= capacity || pool.isEmpty()) {
          return;
        }
        // Among equal records the newest goes, so that replayed ones displace nothing. Among equal
        // announcements the oldest goes, whose member is the likeliest to have left.
        if (!added.isOnLan) {
          Collections.reverse(pool);
        }
      }
      contacts.remove(Collections.max(pool, Comparator.comparingLong(this::getEvictionPriority)));
    }
  }

  private long getEvictionPriority(Contact contact) {
    return contact.addresses.isEmpty() || (contact.isOnLan && !isOnPresentLan(contact))
        ? Long.MAX_VALUE
        : 2L * contact.failureCount + (contact.sharesChannel(self.getDescriptor()) ? 0 : 1);
  }

  private int getCapacity() {
    return self.getDescriptor().isPublic() ? CONTACT_CAPACITY : MEMBER_CAPACITY;
  }

  /** Persists the changes once a minute, or at once if they are a large part of the directory. */
  void saveIfDue() {
    if (4 * changeCount > savedCount || self.getTimeMillis() - saveMillis >= SAVE_INTERVAL_MILLIS) {
      saveChanges();
    }
  }

  void saveChanges() {
    if (changeCount == 0) {
      return;
    }
    saveMillis = self.getTimeMillis();
    boolean isWritten = storedContacts.tryWrite();
    // After a failure, only the interval starts the next attempt.
    savedCount = isWritten ? listPersistentContacts().size() : Integer.MAX_VALUE;
    changeCount = isWritten ? 0 : 1;
  }

  private List<Contact> listPersistentContacts() {
    List<Contact> contacts = new ArrayList<>(lanContacts.values());
    contacts.removeIf(contact -> !contact.isVerified);
    contacts.addAll(publicContacts.values());
    return contacts;
  }
}
