package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import java.util.List;
import java.util.function.Predicate;

/** Dials the contacts that a member behind a symmetric NAT needs, as neighbors or as relays. */
final class CarrierDialer {
  // A member with many channels would otherwise fill a slow link with handshakes and replies.
  private static final int MAX_CARRIER_DIAL_COUNT = 14;
  private static final int CONGESTED_CARRIER_DIAL_COUNT = 4;

  private static final int SUSPECTED_REDIAL_MILLIS = 30_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ContactDirectory directory;
  private final ContactDialer dialer;

  CarrierDialer(
      LocalMember self, SessionTable sessions, ContactDirectory directory, ContactDialer dialer) {
    this.self = self;
    this.sessions = sessions;
    this.directory = directory;
    this.dialer = dialer;
  }

  /**
   * Dials contacts that carry {@code scope} until {@code limit} such dials are under way.
   *
   * @return the number under way
   */
  int dialCarriers(ChannelId scope, int limit, Predicate<MemberId> isEligible) {
    int dialCount = dialer.countCarrierDials(scope);
    if (dialCount >= limit) {
      return dialCount;
    }
    List<ContactDirectory.Entry> entries = dialer.getDialableEntries();
    entries.removeIf(
        entry ->
            entry.descriptor == null
                || !entry.carries(scope)
                || !isEligible.test(entry.descriptor.id())
                || (entry.isSuspected
                    && self.getTimeMillis() - entry.dialMillis < SUSPECTED_REDIAL_MILLIS));
    int freeCount =
        (sessions.isCongested() ? CONGESTED_CARRIER_DIAL_COUNT : MAX_CARRIER_DIAL_COUNT)
            - dialer.countRecentDials();
    int startedCount =
        dialer.dialFirst(
            entries,
            Math.min(limit - dialCount, freeCount),
            sessions.isCongestedHub() ? Join.Purpose.LINK : Join.Purpose.ENTER);
    // A dial that only waits for its turn counts too, so that no relayed link is opened instead.
    return dialCount + Math.max(startedCount, Math.min(limit - dialCount, entries.size()));
  }

  /** Returns whether a contact is known that does not carry {@code channel}. */
  boolean knowsRelay(ChannelId channel) {
    return directory.getEntries().stream().anyMatch(entry -> isRelayFor(entry, channel));
  }

  /** Returns whether a contact that is not a neighbor is connected, and dials one otherwise. */
  boolean prepareRelay(ChannelId channel) {
    if (sessions.getPublicSessions().stream()
        .anyMatch(session -> session.getRole() != Session.Role.LINK)) {
      return true;
    }
    if (dialer.countRecentDials() == 0) {
      List<ContactDirectory.Entry> entries = dialer.getDialableEntries();
      entries.removeIf(entry -> !isRelayFor(entry, channel));
      return dialer.dialFirst(entries, 1, Join.Purpose.ENTER) == 0;
    }
    return false;
  }

  private static boolean isRelayFor(ContactDirectory.Entry entry, ChannelId channel) {
    return entry.descriptor != null && !entry.isSuspected && !entry.carries(channel);
  }
}
