package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.retention.LogAgeCheck;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Recruits a replica for an archived channel that nobody carries and that fewer than three online
 * laptops hold. That replica recruits the others.
 */
final class ArchiveRecruiter {
  private final NodeContext context;
  private final Predicate<ChannelId> isOpen;

  /** Each link is asked once for each version of a channel. The values are the last hashes. */
  private final Map<Link, Map<ChannelId, Long>> requestedChannels = new HashMap<>();

  /** The channels with a running {@link LogAgeCheck}. */
  private final Set<ChannelId> checkedChannels = new HashSet<>();

  /** Takes {@code isOpen}, which tests whether a session uses the log of a channel. */
  ArchiveRecruiter(NodeContext context, Predicate<ChannelId> isOpen) {
    this.context = context;
    this.isOpen = isOpen;
  }

  /** Asks one more laptop, unless its copy would give an expired message another period. */
  void recruitReplica(ChannelId channel, long logBytes, long archiveHash) {
    if (context.getLinks().stream()
        .anyMatch(link -> link.getNeighbor().getDescriptor().carriesChannel(channel))) {
      return; // The directory has missed the carriers' registrations, as it can under overload.
    } else if (checkedChannels.contains(channel)) {
      return;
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
        RecruitFrame request =
            new RecruitFrame(channel, logBytes, RecruitFrame.Kind.ARCHIVE, archiveHash);
        if (policy == null || policy.dayCount() == 0) {
          link.sendFrame(request);
        } else {
          checkedChannels.add(channel);
          new LogAgeCheck(context, channel, policy, result -> finishAgeCheck(link, request, result))
              .startCheck();
        }
        return;
      }
    }
  }

  private void finishAgeCheck(Link link, RecruitFrame request, LogAgeCheck.Result result) {
    ChannelId channel = request.channel();
    checkedChannels.remove(channel);
    if (!isOpen.test(channel)) {
      context.getStore().closeLog(channel);
    }
    Map<ChannelId, Long> requestedHashes = requestedChannels.get(link);
    if (requestedHashes == null) {
      return; // The link has closed.
    }
    if (result == LogAgeCheck.Result.UNEXPIRED) {
      link.sendFrame(request);
    } else if (result == LogAgeCheck.Result.READ_FAILED) {
      requestedHashes.remove(channel);
    }
  }

  void removeLink(Link link) {
    requestedChannels.remove(link);
  }
}
