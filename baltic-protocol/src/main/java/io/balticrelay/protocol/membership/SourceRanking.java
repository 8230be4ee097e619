package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.PunchPolicy;
import io.balticrelay.protocol.signaling.RouteDialer;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Ranks the sources of a catch-up for punching. A small symmetric NAT affords one punch in half a
 * minute and a cone NAT two or three, so the first must be that of a fast source of the largest
 * backlog. journal/decisions/punch-order.md has the measurements.
 */
final class SourceRanking implements PunchPolicy {
  /** How long a source waits for each class that it lacks. */
  private static final int DELAY_MILLIS_PER_CLASS = 1500;

  /** How long a source that is slow for the backlog waits for the first attempts to better ones. */
  private static final int SEARCH_MILLIS = 900;

  /** One source that replaces several should have this uplink for each of them. */
  private static final long BYTES_PER_SECOND_PER_SOURCE = 500_000;

  private final LocalMember self;
  private final ActiveView activeView;
  private final RouteDialer dialer;

  /** The requested number of sources of each channel that is catching up. */
  private final Supplier<Map<ChannelId, Integer>> sourceCounts;

  SourceRanking(
      LocalMember self,
      ActiveView activeView,
      RouteDialer dialer,
      Supplier<Map<ChannelId, Integer>> sourceCounts) {
    this.self = self;
    this.activeView = activeView;
    this.dialer = dialer;
    this.sourceCounts = sourceCounts;
  }

  @Override
  public boolean isMajorSource(PeerDescriptor peer) {
    Map<ChannelId, Integer> counts = sourceCounts.get();
    int maxCount = counts.values().stream().max(Integer::compare).orElse(0);
    // A symmetric phone needs its mappings for its own sources.
    boolean isLastResort = peer.isSymmetric() && !peer.isLaptop();
    return counts.entrySet().stream()
        .anyMatch(
            entry ->
                peer.carriesChannel(entry.getKey())
                    && 2 * entry.getValue() >= maxCount
                    && !(isLastResort && hasDirectSource(entry.getKey(), source -> true)));
  }

  @Override
  public long getDelayMillis(PeerDescriptor peer) {
    int maxCount = sourceCounts.get().values().stream().max(Integer::compare).orElse(0);
    int rank = rankSource(peer);
    int maxRank = rank;
    List<PeerDescriptor> candidates = dialer.getExpectedPeers();
    activeView
        .selectLinks(ActiveLink::isRelayed)
        .forEach(link -> candidates.add(link.getDescriptor()));
    for (PeerDescriptor candidate : candidates) {
      maxRank = Math.max(maxRank, rankSource(candidate));
    }
    boolean isSlow =
        maxCount > 0
            && rank < PeerDescriptor.classifyUplink(maxCount * BYTES_PER_SECOND_PER_SOURCE);
    return Math.max(isSlow ? SEARCH_MILLIS : 0, (long) DELAY_MILLIS_PER_CLASS * (maxRank - rank));
  }

  /** The largest backlog may not be known yet, so a source of several channels ranks higher. */
  private int rankSource(PeerDescriptor peer) {
    if (peer.natType() != NatType.CONE || !isMajorSource(peer)) {
      return 0;
    }
    return peer.estimateUplinkClass()
        + (self.getDescriptor().getSharedChannels(peer).size() > 1 ? 1 : 0);
  }

  @Override
  public boolean isRedundantSource(PeerDescriptor peer) {
    return peer.hasFastUplink()
        && isMajorSource(peer)
        && sourceCounts.get().keySet().stream()
            .filter(peer::carriesChannel)
            .allMatch(channel -> hasDirectSource(channel, PeerDescriptor::hasFastUplink));
  }

  private boolean hasDirectSource(ChannelId channel, Predicate<PeerDescriptor> filter) {
    return activeView.getLinks(channel).stream()
        .anyMatch(
            link ->
                !link.isRelayed()
                    && !link.isSuspected()
                    && link.getDescriptor().natType() == NatType.CONE
                    && filter.test(link.getDescriptor()));
  }
}
