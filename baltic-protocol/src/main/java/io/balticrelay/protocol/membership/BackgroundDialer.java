package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The dials of a member that has links: probes that detect islands, the standby connection of a
 * laptop, and one connection to a possible relay.
 */
final class BackgroundDialer {
  private static final int STANDBY_MILLIS = 90_000;
  private static final int STANDBY_RETRY_MILLIS = 5000;
  private static final int STANDBY_FREE_SLOT_COUNT = 6;
  private static final int LEADER_PROBE_MILLIS = 2000;
  private static final int ISLAND_PROBE_COUNT = 6;
  private static final int CONTACT_PROBE_MILLIS = 6000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final ContactDialer dialer;
  private @Nullable Session standby;
  private long nextStandbyMillis;
  private long nextProbeMillis;
  private long nextChannelProbeMillis;
  private long replyMillis;

  BackgroundDialer(
      LocalMember self, SessionTable sessions, ActiveView activeView, ContactDialer dialer) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.dialer = dialer;
  }

  /**
   * Starts the dials that are due, if this member has links.
   *
   * @param ledChannels the channels in which this member speaks for a component
   * @param isPunchingFailing whether new links probably need a relay
   */
  void onTick(boolean isMembershipLeader, List<ChannelId> ledChannels, boolean isPunchingFailing) {
    long nowMillis = self.getTimeMillis();
    if (activeView.isEmpty()) {
      return;
    }
    PeerDescriptor own = self.getDescriptor();
    if (isMembershipLeader && nowMillis - replyMillis > ContactDialer.DIAL_TIMEOUT_MILLIS) {
      // Most contacts are dead or unreachable, and this island has 30 s to find one that is not.
      dialLeastRecent(ISLAND_PROBE_COUNT);
    } else if ((isMembershipLeader || own.isPublic()) && nowMillis >= nextProbeMillis) {
      nextProbeMillis =
          nowMillis
              + self.addJitter(isMembershipLeader ? LEADER_PROBE_MILLIS : CONTACT_PROBE_MILLIS);
      dialLeastRecent(isMembershipLeader ? 2 : 1);
    }
    if (!ledChannels.isEmpty() && nowMillis >= nextChannelProbeMillis) {
      // After a partition, a contact in the channel is nearer than a walk through the rendezvous.
      nextChannelProbeMillis = nowMillis + self.addJitter(LEADER_PROBE_MILLIS);
      dialLeastRecent(1, entry -> ledChannels.stream().anyMatch(entry::carries));
    }
    if (own.isLaptop() && own.natType() == NatType.CONE) {
      maintainStandby(own);
    }
    if (!own.isPublic()
        && (own.isSymmetric()
            || isPunchingFailing
            || activeView.selectLinks(link -> !link.isRelayed()).isEmpty())) {
      keepPublicPeer();
    }
  }

  /** Stays connected to one public member, which can relay and sees this member's address. */
  private void keepPublicPeer() {
    List<Session> peers = sessions.getPublicSessions();
    if (peers.isEmpty()) {
      dialLeastRecent(2);
    } else if (!peers.contains(standby)
        && peers.stream().noneMatch(peer -> peer.getRole() == Session.Role.LINK)) {
      sessions.keepOpen(peers.get(0));
    }
  }

  private void dialLeastRecent(int limit) {
    dialLeastRecent(limit, entry -> true);
  }

  private void dialLeastRecent(int limit, Predicate<ContactDirectory.Entry> filter) {
    List<ContactDirectory.Entry> entries = dialer.getDialableEntries();
    entries.removeIf(filter.negate());
    entries.sort(Comparator.comparingLong(entry -> entry.dialMillis));
    dialer.dialFirst(entries, limit, Join.Purpose.PROBE);
  }

  private void maintainStandby(PeerDescriptor own) {
    boolean hasRoom = activeView.countFreeSlots(own) >= STANDBY_FREE_SLOT_COUNT;
    if (standby != null && (standby.getRole() != Session.Role.SIGNALING || standby.isClosed())) {
      standby = null;
    }
    if (standby != null && !hasRoom) {
      sessions.closeSession(standby);
    } else if (standby == null && hasRoom && self.getTimeMillis() >= nextStandbyMillis) {
      nextStandbyMillis = self.getTimeMillis() + self.addJitter(STANDBY_RETRY_MILLIS);
      dialer.dialFirst(dialer.getDialableEntries(), 1, Join.Purpose.STANDBY);
    }
  }

  /** Takes the reply to a join of {@code purpose} that this member has sent. */
  void onJoinReply(Session session, Join.Purpose purpose, JoinReply reply) {
    replyMillis = self.getTimeMillis();
    if (purpose != Join.Purpose.STANDBY) {
      return;
    }
    if (reply.retryAfterMillis() > 0) {
      nextStandbyMillis = replyMillis + reply.retryAfterMillis();
    } else if (standby == null) {
      standby = session;
      session.keepOpenUntil(replyMillis + self.addJitter(STANDBY_MILLIS));
    }
  }
}
