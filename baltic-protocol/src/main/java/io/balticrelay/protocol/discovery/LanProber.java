package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.SessionTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Compares roots with the LAN contacts, whatever their channels. The LAN may be the only route
 * between two components whose roots are not on it, and only two of their members may be in range.
 *
 * <p>Every member probes a contact until it reports the same roots, or stays silent. A {@link
 * LanLinks#isProber prober} continues after that, since a LAN may lack multicast.
 */
final class LanProber {
  private static final int ROUND_MILLIS = 2000;

  /** Longer in all than the absence after which an announcement is reported again. */
  private static final int MAX_FAILURE_COUNT = 4;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private final ContactClient client;
  private long nextRoundMillis;

  LanProber(
      LocalMember self, SessionTable sessions, ContactDirectory directory, ContactClient client) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
    this.client = client;
  }

  void probeContacts(Supplier<Component> componentSupplier) {
    long nowMillis = self.getTimeMillis();
    if (nowMillis < nextRoundMillis) {
      return;
    }
    nextRoundMillis = nowMillis + ROUND_MILLIS;
    List<Contact> contacts = directory.getLanContacts();
    if (contacts.isEmpty()) {
      return;
    }
    Component component = componentSupplier.get();
    LanLinks links = new LanLinks(self, sessions);
    List<Contact> repeated = new ArrayList<>();
    List<Contact> uncompared = new ArrayList<>();
    int distantCount = 0;
    for (Contact contact : contacts) {
      if (contact.member != null && component.nearMembers().contains(contact.member)) {
        // It is probed once it is no longer near.
        contact.roots = Set.of();
        continue;
      }
      distantCount++;
      if (contact.dialMillis >= 0
          && nowMillis - contact.dialMillis < ContactClient.SILENT_LAN_REDIAL_MILLIS) {
        continue;
      }
      if (links.isProber(contact.addresses.get(0))) {
        repeated.add(contact);
      } else if (!component.roots().isEmpty()
          && !component.includesContact(contact)
          && contact.failureCount < MAX_FAILURE_COUNT
          // A device that has just announced itself is busy with its own links.
          && nowMillis - contact.announceMillis >= ROUND_MILLIS) {
        uncompared.add(contact);
      }
    }
    client.dialLeastRecent(
        repeated, 1 + distantCount * ROUND_MILLIS / ContactClient.SILENT_LAN_REDIAL_MILLIS);
    client.dialInOrder(
        uncompared,
        Comparator.comparingLong((Contact contact) -> contact.dialMillis)
            .thenComparingLong(contact -> -contact.announceMillis),
        1);
  }
}
