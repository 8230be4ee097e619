package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the other components of a channel's overlay, without any contact. The leader of each
 * component, and each member that has no link in the channel, keeps searching at the {@link
 * Rendezvous}, and walks to whomever it is introduced to.
 */
final class ChannelSearch {
  /** A leader that is younger may be about to learn of a better one. */
  private static final int STABLE_LEADER_MILLIS = 1000;

  /** Bounds the time for which a stale route at the rendezvous can keep two components apart. */
  private static final int MAX_REFRESH_MILLIS = 12_000;

  private static final int RETRY_MILLIS = 500;
  private static final int MAX_RETRY_DOUBLING_COUNT = 3;
  private static final int WALK_MILLIS = 2000;

  private static final class Progress {
    final Search.Purpose purpose;
    long nextMillis;
    int unansweredCount;
    boolean isRegistered;
    boolean isExhausted;

    Progress(Search.Purpose purpose) {
      this.purpose = purpose;
    }
  }

  private final LocalMember self;
  private final ActiveView activeView;
  private final Walker walker;
  private final ContactDialer dialer;
  private final LeaderElection election;
  private final Rendezvous rendezvous;
  private final Map<ChannelId, Progress> progressByChannel = new HashMap<>();

  ChannelSearch(
      LocalMember self,
      ActiveView activeView,
      Walker walker,
      ContactDialer dialer,
      LeaderElection election) {
    this.self = self;
    this.activeView = activeView;
    this.walker = walker;
    this.dialer = dialer;
    this.election = election;
    this.rendezvous = new Rendezvous(self, activeView, election);
  }

  /** Starts over, because there is a new rendezvous. */
  void restartSearches() {
    progressByChannel.clear();
  }

  /** Returns whether the rendezvous knows no other carrier of {@code channel} that is reachable. */
  boolean isExhausted(ChannelId channel) {
    Progress progress = progressByChannel.get(channel);
    return progress != null && progress.isExhausted;
  }

  /** Withdraws from {@code channel}, which this member no longer leads or carries. */
  void withdrawSearch(ChannelId channel) {
    Progress progress = progressByChannel.remove(channel);
    if (progress != null && progress.isRegistered) {
      sendSearch(channel, Search.Purpose.WITHDRAW);
    }
  }

  /** Sends the searches that are due. Returns whether to call again before the next tick. */
  boolean sendDueSearches() {
    if (activeView.isEmpty()) {
      return false;
    }
    boolean isEntering = false;
    for (ChannelId channel : self.getDescriptor().channels()) {
      boolean hasLink = activeView.hasLink(channel);
      if (hasLink && !election.isLeader(channel)) {
        withdrawSearch(channel);
        continue;
      }
      Search.Purpose purpose = hasLink ? Search.Purpose.LEAD : Search.Purpose.ENTER;
      Progress progress = progressByChannel.get(channel);
      if (progress == null || progress.purpose != purpose) {
        Progress previous = progress;
        progress = new Progress(purpose);
        progress.isRegistered = previous != null && previous.isRegistered;
        progressByChannel.put(channel, progress);
      }
      if (self.getTimeMillis() >= progress.nextMillis
          && (hasLink
              ? isStable(channel) && isStable(Scopes.MEMBERSHIP)
              : !isLinkExpected(channel))) {
        progress.nextMillis =
            self.getTimeMillis()
                + self.addJitter(
                    RETRY_MILLIS << Math.min(MAX_RETRY_DOUBLING_COUNT, progress.unansweredCount++));
        progress.isRegistered = true;
        sendSearch(channel, purpose);
      }
      isEntering |= !hasLink && !progress.isRegistered;
    }
    return isEntering;
  }

  private boolean isStable(ChannelId scope) {
    return election.getStableBeacon(scope, STABLE_LEADER_MILLIS) != null;
  }

  private boolean isLinkExpected(ChannelId channel) {
    return LinkTargets.Coverage.countLinks(self.getDescriptor(), channel, walker.getExpectedPeers())
                .totalCount()
            > 0
        || (self.getDescriptor().isSymmetric() && dialer.countCarrierDials(channel) > 0);
  }

  private void sendSearch(ChannelId channel, Search.Purpose purpose) {
    self.incrementCounter(MembershipCounter.SEARCHES_SENT);
    onSearch(
        new Search(
            channel, purpose, self.getDescriptor().withChannels(List.of(channel)), List.of()));
  }

  void onSearch(Search search) {
    PathReply reply = rendezvous.handleSearch(search);
    if (reply != null && search.path().isEmpty()) {
      onReply(reply);
    } else if (reply != null) {
      activeView.sendTowardsOrigin(reply);
    }
  }

  void onReply(PathReply reply) {
    Progress progress = progressByChannel.get(reply.scope());
    if (progress == null || progress.unansweredCount == 0) {
      return;
    }
    progress.unansweredCount = 0;
    boolean isLeader = progress.purpose == Search.Purpose.LEAD;
    boolean isWalking = false;
    for (Route route : reply.getRoutesFromOrigin()) {
      if (walker.startLink(
              route,
              isLeader ? Offer.Purpose.MERGE : Offer.Purpose.HIGH_PRIORITY,
              ActiveLink.Origin.DISTANT)
          && isLeader) {
        self.incrementCounter(MembershipCounter.MERGES_STARTED);
      }
      isWalking |= walker.isLinking(route.member().id());
    }
    progress.isExhausted = reply.isConclusive() && !isWalking;
    // An entry that could not be reached is tried again soon: its route may have been stale.
    int delayMillis =
        reply.isConclusive() && reply.entries().isEmpty()
            ? MAX_REFRESH_MILLIS - self.getRandom().nextInt(WALK_MILLIS)
            : self.addJitter(reply.entries().isEmpty() ? RETRY_MILLIS : WALK_MILLIS);
    progress.nextMillis = self.getTimeMillis() + delayMillis;
  }
}
