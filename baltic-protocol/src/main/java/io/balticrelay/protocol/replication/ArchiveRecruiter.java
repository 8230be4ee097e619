package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.HashMap;
import java.util.Map;

/**
 * Recruits a replica for an archived channel that nobody carries and that fewer than three online
 * laptops hold. That replica recruits the others.
 */
final class ArchiveRecruiter {
  private final NodeContext context;
  private final ChannelTable table;

  /** Each link is asked once for each version and policy of a channel. */
  private final Map<Link, Map<ChannelId, Request>> requestedChannels = new HashMap<>();

  private record Request(long archiveHash, long periodMillis) {}

  ArchiveRecruiter(NodeContext context, ChannelTable table) {
    this.context = context;
    this.table = table;
  }

  /** Asks one more laptop, unless the archive's newest message has expired. */
  void recruitReplica(ChannelId channel, long logBytes, long archiveHash) {
    if (context.getLinks().stream()
        .anyMatch(link -> link.getNeighbor().getDescriptor().carriesChannel(channel))) {
      return; // The directory has missed the carriers' registrations, as it can under overload.
    }
    RetentionPolicy policy = RetentionPolicy.findPolicy(new StatementSet(channel, context));
    Request request = new Request(archiveHash, policy == null ? 0 : policy.getPeriodMillis());
    RecruitFrame frame =
        new RecruitFrame(channel, logBytes, RecruitFrame.Kind.ARCHIVE, archiveHash, 0);
    for (Link link : context.getLinks()) {
      if (link.isLaptop()
          && !link.getNeighbor().isSuspected()
          && !link.isLiveLaneFull()
          && !request.equals(
              requestedChannels
                  .computeIfAbsent(link, unused -> new HashMap<>())
                  .put(channel, request))) {
        if (request.periodMillis() == 0) {
          link.sendFrame(frame);
        } else {
          context.getStore().prepareLog(channel, () -> sendUnlessExpired(link, frame));
        }
        return;
      }
    }
  }

  private void sendUnlessExpired(Link link, RecruitFrame frame) {
    Map<ChannelId, Request> requests = requestedChannels.get(link);
    if (requests == null) {
      return; // The link has closed.
    }
    LogAge age = table.openLogAge(frame.channel());
    if (age == null) {
      requests.remove(frame.channel());
    } else if (!age.isExpired()) {
      link.sendFrame(frame);
    }
  }

  void removeLink(Link link) {
    requestedChannels.remove(link);
  }
}
