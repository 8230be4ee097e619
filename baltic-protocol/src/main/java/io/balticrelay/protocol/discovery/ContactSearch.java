package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Selects the contacts that a member with links dials. Any member may be the only one of its
 * component with a route to a contact, and nothing tells it when that route appears.
 *
 * <p>A member dials the contacts that its component's roots report as silent, and each configured
 * contact that is silent or {@link Contact#needsComparison may be in another component}. While all
 * contacts reply with its own roots, it dials none.
 */
public final class ContactSearch implements SessionTable.Listener {
  /** The most addresses that a root reports. */
  public static final int MAX_REPORTED_COUNT = 16;

  /**
   * After this time without a reply from any contact, a large component's root also reports the
   * learned ones.
   */
  private static final int SILENCE_MILLIS = 9000;

  private static final int ROUND_MILLIS = 5000;
  private static final int DIALS_PER_ROUND = 12;
  private static final int CONGESTED_DIALS_PER_ROUND = 2;

  /** With the wait for a round, the dials of one contact are at most 16 s apart. */
  private static final int REDIAL_MILLIS = 10_000;

  /**
   * Replaces that in a large component. One dial in {@link #SHORT_REDIAL_RATIO} comes a round
   * earlier, which spreads the dials that one report has started.
   */
  private static final int LARGE_REDIAL_MILLIS = 20_000;

  private static final int SHORT_REDIAL_RATIO = 4;

  /**
   * Applies to a contact that replies to this member. A root that is faulty, or that alone has no
   * route, must not make its whole component dial a live contact at the full rate.
   */
  private static final Backoff REPLY_BACKOFF = new Backoff(REDIAL_MILLIS, 600_000);

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private final ContactClient client;
  private final LanProber lanProber;
  private long nextRoundMillis;

  // The state at the last round.
  private Set<MemberId> roots = Set.of();
  private boolean isSmall;
  private boolean hadDistantLink = true;
  private boolean hasDistantLinkExpired;

  ContactSearch(
      LocalMember self, SessionTable sessions, ContactDirectory directory, ContactClient client) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
    this.client = client;
    lanProber = new LanProber(self, sessions, directory, client);
    sessions.addListener(this);
    nextRoundMillis = self.getTimeMillis() + Math.abs(self.getId().value() % ROUND_MILLIS);
  }

  /** Starts without a previous state, so that a return alone causes no dial. */
  void onNetworkChanged() {
    roots = Set.of();
    hadDistantLink = true;
    hasDistantLinkExpired = false;
    directory.getContacts().forEach(Contact::restartSearchBackoff);
  }

  @Override
  public void onSessionClosed(Session session) {
    hasDistantLinkExpired |= isDistantLink(session) && !session.isAlive();
  }

  private static boolean isDistantLink(Session session) {
    return session.getRole() == Session.Role.LINK && !session.isOnLan();
  }

  /** Takes the directories' roots that the contact {@code member} has reported. */
  public void recordRoots(MemberId member, Set<MemberId> reportedRoots) {
    for (Contact contact : client.getAllContacts()) {
      if (member.equals(contact.member)) {
        contact.roots = reportedRoots;
      }
    }
  }

  /**
   * Returns the addresses that this member reports as a root: configured contacts first, then those
   * that replied last.
   */
  public List<InetSocketAddress> listSilentAddresses() {
    boolean includesLearned = isSmall || client.getSilenceMillis() > SILENCE_MILLIS;
    List<Contact> contacts = directory.getContacts();
    contacts.removeIf(
        contact -> !contact.isSilent() || !(includesLearned || directory.isConfigured(contact)));
    contacts.sort(
        Comparator.comparing((Contact contact) -> !directory.isConfigured(contact))
            .thenComparingLong(contact -> -contact.replyMillis));
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (Contact contact : contacts.subList(0, Math.min(contacts.size(), MAX_REPORTED_COUNT))) {
      addresses.add(contact.addresses.get(0));
    }
    return addresses;
  }

  /** Dials the contacts that are due. An unknown one of {@code reportedAddresses} is ignored. */
  public void dialContacts(
      Collection<InetSocketAddress> reportedAddresses, Supplier<Component> componentSupplier) {
    lanProber.probeContacts(componentSupplier);
    long nowMillis = self.getTimeMillis();
    if (nowMillis < nextRoundMillis) {
      return;
    }
    nextRoundMillis = nowMillis + ROUND_MILLIS;
    Component component = componentSupplier.get();
    isSmall = component.isSmall();
    // By the second round with roots, the reply to a ContactQuery has identified most addresses.
    boolean canCompare = !roots.isEmpty() && !component.roots().isEmpty();
    boolean isRestart = canCompare && detectPartition(component);
    roots = component.roots().isEmpty() ? roots : component.roots();
    List<Contact> contacts = directory.getContacts();
    for (Contact contact : contacts) {
      contact.isReported = !Collections.disjoint(contact.addresses, reportedAddresses);
      if (isRestart) {
        contact.needsComparison = true;
        contact.roots = Set.of();
        contact.restartSearchBackoff();
      } else if (component.includesContact(contact)) {
        contact.needsComparison = false;
      }
    }
    contacts.removeIf(contact -> !isDue(contact, canCompare));
    int limit = self.getCongestion().isCongested() ? CONGESTED_DIALS_PER_ROUND : DIALS_PER_ROUND;
    for (Contact contact : client.dialLeastRecent(contacts, limit)) {
      contact.searchCount = contact.isSilent() ? 0 : contact.searchCount + 1;
      contact.nextSearchMillis =
          nowMillis + REPLY_BACKOFF.getDelayMillis(contact.searchCount, self.getRandom());
    }
  }

  /**
   * Returns whether a partition may have begun since the last call. In a large component, a new
   * root or an expired link is too common for all who see it to dial.
   */
  private boolean detectPartition(Component component) {
    boolean hasDistantLink =
        sessions.getAll().stream().anyMatch(session -> isDistantLink(session) && session.isAlive());
    boolean isSuspected =
        (hadDistantLink && !hasDistantLink)
            || (isSmall && (hasDistantLinkExpired || !roots.equals(component.roots())));
    hadDistantLink = hasDistantLink;
    hasDistantLinkExpired = false;
    return isSuspected;
  }

  private boolean isDue(Contact contact, boolean canCompare) {
    long nowMillis = self.getTimeMillis();
    if (contact.isSilent()) {
      return (contact.isReported || directory.isConfigured(contact))
          && nowMillis - contact.dialMillis >= drawRedialMillis();
    }
    return nowMillis >= contact.nextSearchMillis
        && (contact.isReported
            || (canCompare && contact.needsComparison && directory.isConfigured(contact)));
  }

  private int drawRedialMillis() {
    if (isSmall) {
      return REDIAL_MILLIS;
    }
    boolean isShort = self.getRandom().nextInt(SHORT_REDIAL_RATIO) == 0;
    return LARGE_REDIAL_MILLIS - (isShort ? ROUND_MILLIS : 0);
  }
}
