package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the silent contacts that a member with links dials. Any member may be the only one of its
 * component with a route to a contact, and nothing tells it when that route appears.
 *
 * <p>A member dials the contacts that its component's roots report as silent, and those of its
 * configured contacts that are new or did not reply to its last dial. While all contacts reply, no
 * member dials any.
 */
public final class ContactSearch {
  /** The most addresses that a root reports. */
  public static final int MAX_REPORTED_COUNT = 16;

  /** After this time without a reply from any contact, a root also reports the learned ones. */
  private static final int SILENCE_MILLIS = 9000;

  private static final int ROUND_MILLIS = 5000;
  private static final int DIALS_PER_ROUND = 12;
  private static final int CONGESTED_DIALS_PER_ROUND = 2;

  /** With the wait for a round, the dials of one contact are at most 16 s apart. */
  private static final int REDIAL_MILLIS = 10_000;

  /**
   * Applies to a reported contact that replies to this member. A root that is faulty, or that alone
   * has no route, must not make its whole component dial a live contact at the full rate.
   */
  private static final Backoff REPLY_BACKOFF = new Backoff(REDIAL_MILLIS, 600_000);

  private final LocalMember self;
  private final ContactDirectory directory;
  private final ContactClient client;
  private long nextRoundMillis;

  ContactSearch(LocalMember self, ContactDirectory directory, ContactClient client) {
    this.self = self;
    this.directory = directory;
    this.client = client;
    nextRoundMillis = self.getTimeMillis() + Math.abs(self.getId().value() % ROUND_MILLIS);
  }

  /**
   * Returns the addresses that this member reports as a root: configured contacts first, then those
   * that replied last.
   */
  public List<InetSocketAddress> listSilentAddresses() {
    boolean includesLearned = client.getSilenceMillis() > SILENCE_MILLIS;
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
  public void dialSilentContacts(Collection<InetSocketAddress> reportedAddresses) {
    long nowMillis = self.getTimeMillis();
    if (nowMillis < nextRoundMillis) {
      return;
    }
    nextRoundMillis = nowMillis + ROUND_MILLIS;
    List<Contact> contacts = directory.getContacts();
    contacts.removeIf(contact -> !isDue(contact, reportedAddresses));
    int limit = self.getCongestion().isCongested() ? CONGESTED_DIALS_PER_ROUND : DIALS_PER_ROUND;
    for (Contact contact : client.dialLeastRecent(contacts, limit)) {
      contact.searchCount = contact.isSilent() ? 0 : contact.searchCount + 1;
      contact.nextSearchMillis =
          nowMillis + REPLY_BACKOFF.getDelayMillis(contact.searchCount, self.getRandom());
    }
  }

  private boolean isDue(Contact contact, Collection<InetSocketAddress> reportedAddresses) {
    long nowMillis = self.getTimeMillis();
    boolean isReported = !Collections.disjoint(contact.addresses, reportedAddresses);
    if (contact.isSilent()) {
      return nowMillis - contact.dialMillis >= REDIAL_MILLIS
          && (isReported || directory.isConfigured(contact));
    }
    return (contact.isAddedLater && contact.dialMillis < 0)
        || (isReported && nowMillis >= contact.nextSearchMillis);
  }
}
