package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.ContactClient;
import io.balticrelay.protocol.link.LocalMember;

/**
 * Tells a member that is about to enter the fleet from one whose LAN is cut off. Members that
 * return together link on their LAN first, and the directories that they elect know only them.
 */
final class LanIsland {
  private static final int ENTRY_TIMEOUT_MILLIS = ContactClient.DIAL_TIMEOUT_MILLIS;

  private final LocalMember self;
  private final ActiveView activeView;
  private final ContactClient contacts;
  private boolean hadDistantLink;
  private long entryStartMillis;

  LanIsland(LocalMember self, ActiveView activeView, ContactClient contacts) {
    this.self = self;
    this.activeView = activeView;
    this.contacts = contacts;
  }

  /** Starts over, because this member has gained its first link or lost its last. */
  void restartEntry() {
    hadDistantLink = false;
    entryStartMillis = self.getTimeMillis();
  }

  /**
   * Returns whether this member has had only links on its LAN, and a contact beyond it may yet
   * provide one.
   */
  boolean checkEntryPending() {
    hadDistantLink =
        hadDistantLink
            || activeView.getLinks().stream().anyMatch(link -> link.isAnnounced && !link.isOnLan());
    return !hadDistantLink && Math.min(self.getTimeMillis() - entryStartMillis, contacts.getSilenceMillis())
            < ENTRY_TIMEOUT_MILLIS
        && contacts.hasDistantContact();
  }
}
