package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import java.util.function.IntConsumer;

/**
 * Rejects a directory's root whose counter advances although it answers nobody. A token shows only
 * that the root was alive once, so a faulty member can replay a dead root's beacons.
 *
 * <p>A member whose searches are unanswered sends probes towards the root. The first member that is
 * linked to it replies, so an overloaded root does no work. If that fails too, the member's beacons
 * say so, and its neighbors probe. Each reply ends that for all members on its path. A member
 * rejects the root only if at most one neighbor, the replaying one, is answered or congested.
 */
final class RootMonitor {
  /** No probe starts this soon after a reply. */
  private static final int REPLY_LIFETIME_MILLIS = 4000;

  private static final int UNANSWERED_MILLIS = 1500;
  private static final int REJECTION_MILLIS = 6000;
  private static final Backoff PROBE_BACKOFF = new Backoff(500, 3000);

  private final ChannelId scope;
  private final LocalMember self;
  private final ActiveView activeView;
  private final RootElection election;
  private final IntConsumer probeSender;
  private long replyMillis;
  private long firstProbeMillis;
  private long nextProbeMillis;

  /** The probes since the last reply. */
  private int probeCount;

  /** Creates a monitor that passes the number of earlier attempts to {@code probeSender}. */
  RootMonitor(
      ChannelId scope,
      LocalMember self,
      ActiveView activeView,
      RootElection election,
      IntConsumer probeSender) {
    this.scope = scope;
    this.self = self;
    this.activeView = activeView;
    this.election = election;
    this.probeSender = probeSender;
  }

  /** Ends the probes, because the root has replied to any member, or is new. */
  void recordReply() {
    replyMillis = getTimeMillis();
    probeCount = 0;
    election.setUnanswered(scope, false);
  }

  /** Starts to probe, unless there is other evidence that the root is alive. */
  void requestProbe() {
    if (probeCount == 0
        && getTimeMillis() - replyMillis >= REPLY_LIFETIME_MILLIS
        && isRootDistant()) {
      firstProbeMillis = getTimeMillis();
      sendProbe();
    }
  }

  void onTick() {
    int answeredCount = 0;
    int unansweredCount = 0;
    for (ActiveLink link : activeView.getLinks()) {
      ActiveLink.PeerRoot peerRoot = link.peerRoots.get(scope);
      if (peerRoot == null || link.isSuspected()) {
        continue;
      }
      boolean hasSameRoot = election.hasSameRoot(scope, link);
      if (hasSameRoot
          ? peerRoot.beacon().isUnanswered() && !link.isCongested()
          : peerRoot.beacon().hasRejectedRoot()) {
        unansweredCount++;
      } else if (hasSameRoot) {
        answeredCount++;
      }
    }
    long elapsedMillis = getTimeMillis() - firstProbeMillis;
    if (probeCount == 0) {
      if (unansweredCount > 0) {
        requestProbe();
      }
    } else if (!isRootDistant()) {
      recordReply();
    } else if (elapsedMillis >= REJECTION_MILLIS
        && answeredCount <= 1
        && unansweredCount > 1
        && !self.getCongestion().isCongested()) {
      election.rejectRoot(scope);
    } else {
      election.setUnanswered(scope, elapsedMillis >= UNANSWERED_MILLIS);
      if (getTimeMillis() >= nextProbeMillis) {
        sendProbe();
      }
    }
  }

  private boolean isRootDistant() {
    return !election.isRoot(scope) && activeView.findLink(election.getRoot(scope)) == null;
  }

  private void sendProbe() {
    nextProbeMillis = getTimeMillis() + PROBE_BACKOFF.getDelayMillis(probeCount, self.getRandom());
    probeSender.accept(++probeCount);
  }

  private long getTimeMillis() {
    return self.getClock().getRunningMillis();
  }
}
