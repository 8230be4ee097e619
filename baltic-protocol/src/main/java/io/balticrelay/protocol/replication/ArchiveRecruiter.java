package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.HashMap;
import java.util.Map;

/**
 * Recruits a replica for an archived channel that nobody carries and that fewer than three online
 * laptops hold. That replica recruits the others.
 */
final class ArchiveRecruiter {
  private final NodeContext context;

  /** Each link is asked once for each version of a channel. The values are the last hashes. */
  private final Map<Link, Map<ChannelId, Long>> requestedChannels = new HashMap<>();

  ArchiveRecruiter(NodeContext context) {
    this.context = context;
  }

  /** Asks one more laptop, unless each new copy would restart a retention period. */
  void recruitReplica(ChannelId channel, long logBytes, long archiveHash) {
    if (context.getLinks().stream()
        .anyMatch(link -> link.getNeighbor().getDescriptor().carriesChannel(channel))) {
      return; // The directory has missed the carriers' registrations, as it can under overload.
    }
    for (Link link : context.getLinks()) {
      if (link.isLaptop()
          && !link.getNeighbor().isSuspected()
          && !link.isLiveLaneFull()
          && !Long.valueOf(archiveHash)
              .equals(
                  requestedChannels
                      .computeIfAbsent(link, unused -> new HashMap<>())
                      .put(channel, archiveHash))) {
        RetentionPolicy policy = RetentionPolicy.findPolicy(new StatementSet(channel, context));
        if (policy == null || policy.dayCount() == 0) {
          link.sendFrame(
              new RecruitFrame(channel, logBytes, RecruitFrame.Kind.ARCHIVE, archiveHash));
        }
        return;
      }
    }
  }

  void removeLink(Link link) {
    requestedChannels.remove(link);
  }
}
