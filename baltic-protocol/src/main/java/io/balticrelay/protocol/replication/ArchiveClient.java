package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.link.Backoff;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Compares a carried channel with the neighbors that hold a log of it without carrying it. Each is
 * a peer until this log has everything that it has, and again after damage.
 */
final class ArchiveClient {
  /** A holder ignores a request if it cannot open the log, or has pruned all of it. */
  private static final Backoff REQUEST_BACKOFF = new Backoff(1_000, 20_000);

  private final Channel channel;
  private final ChannelReplication.Host host;
  private final Set<Link> archives = new LinkedHashSet<>();

  /** The archives that may have messages which the log lacks. */
  private final Set<Link> openArchives = new LinkedHashSet<>();

  private final Set<ChannelPeer> recomparedPeers = new HashSet<>();

  private final Map<Link, Attempt> attempts = new HashMap<>();

  private record Attempt(int count, long retryMillis) {}

  ArchiveClient(Channel channel, ChannelReplication.Host host) {
    this.channel = channel;
    this.host = host;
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

  void onAdvertisement(Link link) {
    archives.add(link);
    openArchives.add(link);
    requestArchive(link);
  }

  void onLogDamaged() {
    openArchives.addAll(archives);
    openArchives.forEach(this::requestArchive);
  }

  void removeLink(Link link) {
    attempts.remove(link);
    archives.remove(link);
    openArchives.remove(link);
  }

  /** Called once a second. The last peer stays, since losing it would void the comparison. */
  void runMaintenance() {
    recomparedPeers.removeIf(peer -> !peer.isOpen());
    for (Link link : new ArrayList<>(openArchives)) {
      ChannelPeer peer = channel.findPeer(link);
      if (peer == null) {
        requestArchive(link);
        continue;
      }
      attempts.remove(link);
      if (!channel.isCaughtUp() || !peer.isCompared() || host.hasOffers(peer)) {
        channel.getContext().getOverlay().retainLink(link.getNeighbor());
      } else if (recomparedPeers.add(peer)) {
        // Only a comparison that this end starts alone reveals a shorter branch of a forked feed.
        peer.setCompared(false);
        host.startComparison(peer);
      } else if (channel.countPeers(ChannelPeer::isCompared) > 1) {
        openArchives.remove(link);
        if (isArchive(link)) {
          host.leavePeer(peer);
        }
      }
    }
  }

  private void requestArchive(Link link) {
    NodeContext context = channel.getContext();
    Attempt last = attempts.getOrDefault(link, new Attempt(0, 0));
    if (context.getTimeMillis() >= last.retryMillis() && !link.isLiveLaneFull()) {
      int delayMillis = REQUEST_BACKOFF.getDelayMillis(last.count() + 1, context.getRandom());
      attempts.put(link, new Attempt(last.count() + 1, context.getTimeMillis() + delayMillis));
      link.sendFrame(new ArchiveFrame(channel.getId(), true));
    }
  }
}
