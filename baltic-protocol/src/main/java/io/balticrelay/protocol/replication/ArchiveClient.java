package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.HolderScopes;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares a carried channel with the neighbors that hold a log of it without carrying it. Each is
 * a peer until this log has everything required that it has. That visit is repeated if it was
 * interrupted, after damage, when more history is required, and when the archive needs a new
 * statement.
 */
final class ArchiveClient {
  /** A holder ignores a request if it cannot open the log, or has pruned all of it. */
  private static final Backoff REQUEST_BACKOFF = new Backoff(1_000, 20_000);

  /** How long archives stay peers after a statement that they need, to receive it. */
  private static final int STATEMENT_LINGER_MILLIS = 30_000;

  /** The longest time for which an archive that does not answer delays {@code current}. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 10_000;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelReplication.Host host;
  private final Set<Link> archives = new LinkedHashSet<>();

  /** The archives that may have messages which the log lacks. */
  private final Set<Link> openArchives = new LinkedHashSet<>();

  /** The archives whose visit was complete at the last maintenance, even if they remain peers. */
  private final Set<Link> visitedArchives = new HashSet<>();

  private final Set<ChannelPeer> recomparedPeers = new HashSet<>();

  /** The archives that had the same statements as this device at the last maintenance. */
  private final Set<ChannelPeer> matchedPeers = new HashSet<>();

  private final Map<Link, Attempt> attempts = new HashMap<>();

  private boolean hasSeenArchive;
  private long historyStartMillis;
  private long lingerEndMillis = Long.MIN_VALUE;
  private long comparisonDeadlineMillis = Long.MIN_VALUE;

  /** Until then, a replica of a private channel leaves no archive whose statements differ. */
  private long matchDeadlineMillis = Long.MIN_VALUE;

  private record Attempt(int count, long retryMillis) {}

  ArchiveClient(Channel channel, ChannelReplication.Host host) {
    this.channel = channel;
    this.context = channel.getContext();
    this.host = host;
    this.historyStartMillis = channel.getHistoryStartMillis();
    host.getStatements().addListener(this::onStatement);
  }

  /** Returns whether the neighbor only serves the channel, and stores no new message of it. */
  boolean isArchive(Link link) {
    return archives.contains(link)
        && !link.getNeighbor().getDescriptor().carriesChannel(channel.getId());
  }

  boolean hasUncomparedArchive() {
    for (Link link : openArchives) {
      ChannelPeer peer = channel.findPeer(link);
      if (peer == null || !peer.isCompared()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the history has been extended, and a linked archive is yet to be compared. */
  boolean isAwaitingArchive() {
    return context.getRunningMillis() < comparisonDeadlineMillis && hasUncomparedArchive();
  }

  /**
   * Returns whether any archive has reported a message since the channel was opened. A replica of
   * empty archives would retire within a minute.
   */
  boolean hasSeenArchive() {
    return hasSeenArchive;
  }

  void onAdvertisement(Link link) {
    archives.add(link);
    openArchives.add(link);
    visitedArchives.remove(link);
    requestArchive(link);
  }

  /** Visits all archives again if the device now fetches history that it has excluded. */
  void checkHistoryStart() {
    long previousMillis = historyStartMillis;
    historyStartMillis = channel.getHistoryStartMillis();
    if (historyStartMillis < previousMillis) {
      revisitAllArchives();
    }
  }

  /**
   * An archive prunes by its last policy, serves a private channel by its last roster, and may be
   * the only member that can grant a key. A replica knows a private channel only by its statements.
   */
  private void onStatement(Statement statement) {
    boolean isPolicy = RetentionPolicy.isRetentionStatement(statement);
    if (isPolicy || context.getPrivacyPolicy().isPrivate(channel.getId())) {
      lingerEndMillis = context.getRunningMillis() + STATEMENT_LINGER_MILLIS;
      revisitLinkedArchives();
    } else if (statement.isPrivate()) {
      matchDeadlineMillis = context.getRunningMillis() + STATEMENT_LINGER_MILLIS;
      matchedPeers.clear();
      revisitLinkedArchives();
    }
    if (isPolicy || statement.isPrivate()) {
      clearVisits(null);
    }
  }

  /**
   * Reports that the log may lack messages which it has had, or was not required, at earlier
   * visits.
   */
  void revisitAllArchives() {
    revisitLinkedArchives();
    clearVisits(null);
    if (!archives.isEmpty()) {
      comparisonDeadlineMillis = context.getRunningMillis() + COMPARISON_TIMEOUT_MILLIS;
    }
  }

  private void revisitLinkedArchives() {
    visitedArchives.clear();
    openArchives.addAll(archives);
    for (Link link : openArchives) {
      if (channel.findPeer(link) == null) {
        requestArchive(link);
      }
    }
  }

  private void clearVisits(@Nullable MemberId holder) {
    for (ChannelId scope : HolderScopes.listScopes(channel.getId())) {
      context.getOverlay().clearArchiveVisits(scope, holder);
    }
  }

  /** The membership counts a link as a visit. A carrier may be an archive of a holder scope. */
  void removeLink(Link link) {
    boolean isCarrier = link.getNeighbor().getDescriptor().carriesChannel(channel.getId());
    if (!visitedArchives.remove(link) && !(isCarrier && channel.isCaughtUp())) {
      clearVisits(link.getId());
    }
    attempts.remove(link);
    archives.remove(link);
    openArchives.remove(link);
  }

  boolean hasOpenArchive() {
    return !openArchives.isEmpty();
  }

  /** Called once a second. The last peer stays, since losing it would void the comparison. */
  void runMaintenance() {
    recomparedPeers.removeIf(peer -> !peer.isOpen());
    matchedPeers.removeIf(peer -> !peer.isOpen() || !hasSameStatements(peer));
    for (Link link : new ArrayList<>(openArchives)) {
      ChannelPeer peer = channel.findPeer(link);
      if (peer == null) {
        requestArchive(link);
        continue;
      }
      attempts.remove(link);
      StatusFrame status = peer.getStatus();
      hasSeenArchive |= status != null && status.messageCount() > 0;
      // The second match in a row shows that the archive has answered with no further grant.
      boolean isMatched = hasSameStatements(peer) && !matchedPeers.add(peer);
      if (!channel.isCaughtUp()
          || !peer.isCompared()
          || host.hasOffers(peer)
          || (!isMatched && context.getRunningMillis() < matchDeadlineMillis)) {
        visitedArchives.remove(link);
        context.getOverlay().retainLink(link.getNeighbor());
      } else if (recomparedPeers.add(peer)) {
        // Only a comparison that this end starts alone reveals a shorter branch of a forked feed.
        peer.setCompared(false);
        host.startComparison(peer);
        context.getOverlay().retainLink(link.getNeighbor());
      } else {
        visitedArchives.add(link);
        if (channel.countPeers(ChannelPeer::isCompared) > 1
            && context.getRunningMillis() >= lingerEndMillis) {
          openArchives.remove(link);
          if (isArchive(link)) {
            host.leavePeer(peer);
          }
        }
      }
    }
  }

  private boolean hasSameStatements(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status != null
        && status.statementHash() == host.getStatements().summarizeItems(0, -1).hash();
  }

  private void requestArchive(Link link) {
    Attempt last = attempts.getOrDefault(link, new Attempt(0, 0));
    if (context.getRunningMillis() >= last.retryMillis() && !link.isLiveLaneFull()) {
      int delayMillis = REQUEST_BACKOFF.getDelayMillis(last.count() + 1, context.getRandom());
      attempts.put(link, new Attempt(last.count() + 1, context.getRunningMillis() + delayMillis));
      link.sendFrame(new ArchiveFrame(channel.getId(), true));
    }
  }
}
