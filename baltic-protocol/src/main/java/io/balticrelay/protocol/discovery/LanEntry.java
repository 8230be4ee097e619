package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;

/**
 * The period in which a member with links on its LAN may be on an island with them. Members that
 * return together link on their LAN first, and the directories that they elect know only them.
 *
 * <p>The period starts with the first link. Only its timeout distinguishes a slow entry from a LAN
 * without an uplink, so the timeout restarts while something else explains the delay: a shortage of
 * CPU time, or a contact that replies although no link beyond the LAN exists.
 */
final class LanEntry {
  /** Together with the wait for a seed, below the 30 s in which a complete member must say so. */
  private static final int TIMEOUT_MILLIS = 12_000;

  /** Ends the period of a process whose timers are always late. */
  private static final int MAX_DURATION_MILLIS = 300_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private long startMillis;
  private long deadlineMillis;

  LanEntry(LocalMember self, SessionTable sessions, ContactDirectory directory) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
  }

  /** Starts the period anew, because this member has no link or another network. */
  void restartPeriod() {
    startMillis = self.getTimeMillis();
    deadlineMillis = startMillis + TIMEOUT_MILLIS;
  }

  void onTick() {
    if (self.getClock().getLoadDelayMillis() > 0) {
      restartTimeout();
    }
  }

  void onDistantContactReplied() {
    if (!hasLink(false)) {
      restartTimeout();
    }
  }

  /** Returns false without a link on the LAN, or without a known contact beyond it. */
  boolean isPending() {
    return self.getTimeMillis() < deadlineMillis
        && hasLink(true)
        && directory.getContacts().stream().anyMatch(this::isDistant);
  }

  private void restartTimeout() {
    long nowMillis = self.getTimeMillis();
    if (nowMillis < deadlineMillis) {
      deadlineMillis = Math.min(nowMillis + TIMEOUT_MILLIS, startMillis + MAX_DURATION_MILLIS);
    }
  }

  private boolean isDistant(Contact contact) {
    return contact.addresses.stream()
        .allMatch(address -> self.getTransport().isDistant(address.getAddress()));
  }

  private boolean hasLink(boolean isOnLan) {
    for (Session session : sessions.getAll()) {
      if (session.getRole() == Session.Role.LINK
          && session.isAlive()
          && session.isOnLan() == isOnLan) {
        return true;
      }
    }
    return false;
  }
}
