package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.LanState;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Tells whether the members on this member's LAN are linked to the fleet. Members that return
 * together link on their LAN first, and the directories that they elect know only them.
 *
 * <p>Heartbeats on the LAN carry an <i>exit distance</i>, as in distance-vector routing:
 *
 * <pre>
 * 0 to 7    links to a member that has a link beyond the LAN, or whose contacts are all on it
 * 8 to 15   8 + links to a member that has lately had another connection beyond the LAN
 * 16        neither
 * </pre>
 *
 * Only with 16 does a timeout distinguish a slow entry from a LAN without an uplink.
 */
public final class LanEntry implements LanState, SessionTable.Listener {
  private static final int UNLINKED_DISTANCE = 8;
  public static final int MAX_EXIT_DISTANCE = 2 * UNLINKED_DISTANCE;

  /** Together with the wait for a seed, below the 30 s in which a complete member must say so. */
  private static final int TIMEOUT_MILLIS = 12_000;

  /** How long a connection proves a path beyond the LAN. Covers the interval between two dials. */
  private static final int PATH_LIFETIME_MILLIS = 20_000;

  /** Ends the waits of a process whose timers are always late, or whose dials yield no link. */
  private static final int MAX_DURATION_MILLIS = 300_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private Runnable distanceListener = () -> {};
  private int exitDistance = MAX_EXIT_DISTANCE;
  private boolean hasLink;
  private boolean hasLanLink;
  private boolean hasLanReport;
  private boolean hasUnresolvedContact;

  // Valid while hasLanLink.
  private boolean hasDistantContact;
  private boolean hasOnlyLanContacts;

  /** When this member last had no link. */
  private long isolatedMillis;

  private long startMillis;
  private long deadlineMillis;

  /** Whether the present timeout has started because a LAN-only member has found an exit. */
  private boolean hasFoundExit;

  private long pathStartMillis;
  private long pathEndMillis = Long.MIN_VALUE;

  LanEntry(LocalMember self, SessionTable sessions, ContactDirectory directory) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
    sessions.addListener(this);
  }

  /** Sets the receiver of the changes of {@link #getExitDistance}. */
  public void setDistanceListener(Runnable distanceListener) {
    this.distanceListener = distanceListener;
  }

  public void setHasUnresolvedContact(boolean hasUnresolvedContact) {
    this.hasUnresolvedContact = hasUnresolvedContact;
  }

  public int getExitDistance() {
    return exitDistance;
  }

  @Override
  public boolean isLanOnly() {
    return hasLanReport && exitDistance >= UNLINKED_DISTANCE;
  }

  @Override
  public boolean mayReachFleet() {
    return !isLanOnly()
        || exitDistance < MAX_EXIT_DISTANCE
        || (hasDistantContact
            && self.getTimeMillis() - isolatedMillis < ContactClient.DIAL_TIMEOUT_MILLIS);
  }

  @Override
  public boolean isEntryPending() {
    return hasLanLink
        && self.getTimeMillis() < deadlineMillis
        && (hasDistantContact || hasFoundExit);
  }

  /** Takes the {@code peerDistance} in a heartbeat on {@code link}. */
  public void onHeartbeat(Session link, int peerDistance) {
    link.setExitDistance(peerDistance);
    if (hasLanLink || link.isOnLan()) {
      updateDistance();
    }
  }

  @Override
  public void onSessionOpened(Session session) {
    if (exitDistance >= UNLINKED_DISTANCE && !session.isOnLan()) {
      long nowMillis = self.getTimeMillis();
      pathStartMillis = nowMillis < pathEndMillis ? pathStartMillis : nowMillis;
      pathEndMillis = nowMillis + PATH_LIFETIME_MILLIS;
      updateDistance();
    }
  }

  void onTick() {
    if (hasLanLink) {
      classifyContacts();
    }
    updateDistance();
    long nowMillis = self.getTimeMillis();
    if (self.getClock().getLoadDelayMillis() > 0 && nowMillis < deadlineMillis) {
      deadlineMillis = Math.min(nowMillis + TIMEOUT_MILLIS, startMillis + MAX_DURATION_MILLIS);
    }
  }

  /** Reads the links, after one has opened, closed or become suspected. */
  public void updateDistance() {
    boolean hadLanLink = hasLanLink;
    boolean wasLanOnly = isLanOnly();
    int previousDistance = exitDistance;
    readLinks();
    if (hasLanLink && !hadLanLink) {
      classifyContacts();
    }
    long nowMillis = self.getTimeMillis();
    if (exitDistance < UNLINKED_DISTANCE) {
      pathEndMillis = Long.MIN_VALUE;
    } else if (nowMillis < Math.min(pathEndMillis, pathStartMillis + MAX_DURATION_MILLIS)) {
      exitDistance = UNLINKED_DISTANCE;
    }
    if (hasLanLink && hasOnlyLanContacts) {
      exitDistance = 0;
    }
    if (!hasLink) {
      isolatedMillis = nowMillis;
    }
    // The components then merge, and the fleet's directories name the other carriers.
    boolean isNewExit = wasLanOnly && exitDistance < UNLINKED_DISTANCE;
    if (!hasLink || isNewExit) {
      hasFoundExit = isNewExit;
      startMillis = nowMillis;
      deadlineMillis = nowMillis + TIMEOUT_MILLIS;
    }
    if (exitDistance != previousDistance) {
      distanceListener.run();
    }
  }

  private void readLinks() {
    hasLink = false;
    hasLanLink = false;
    hasLanReport = false;
    exitDistance = MAX_EXIT_DISTANCE;
    for (Session session : sessions.getAll()) {
      if (session.getRole() != Session.Role.LINK || !session.isAlive()) {
        continue;
      }
      hasLink = true;
      boolean isOnLan = session.isOnLan();
      hasLanLink |= isOnLan;
      if (!isOnLan) {
        exitDistance = 0;
      } else if (session.getExitDistance() >= 0) {
        hasLanReport = true;
        int distance = session.getExitDistance() + 1;
        exitDistance =
            distance == UNLINKED_DISTANCE ? exitDistance : Math.min(exitDistance, distance);
      }
    }
  }

  /**
   * Another LAN may have this one's prefix, so one distant address makes a contact distant. A
   * public member is itself the fleet's entry, unless it knows a contact that is certainly
   * elsewhere.
   */
  private void classifyContacts() {
    List<Contact> contacts = directory.getContacts();
    boolean isPublic = self.getDescriptor().isPublic();
    hasDistantContact =
        hasUnresolvedContact
            || contacts.stream()
                .anyMatch(
                    contact ->
                        isPublic
                            ? contact.addresses.stream().allMatch(this::isDistant)
                            : contact.addresses.stream().anyMatch(this::isDistant));
    hasOnlyLanContacts = !hasDistantContact && (isPublic || !contacts.isEmpty());
  }

  private boolean isDistant(InetSocketAddress address) {
    return self.getTransport().isDistant(address.getAddress());
  }
}
