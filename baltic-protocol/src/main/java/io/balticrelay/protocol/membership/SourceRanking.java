package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.overlay.DownloadStatus;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.Neighbor;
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

  /** The class of downlinks below 16 Mbit/s, which a source that is not fast can fill. */
  private static final int MAX_SLOW_DOWNLINK_CLASS = 4;

  private final CatchUpDemand demand = new CatchUpDemand();
  private final LocalMember self;
  private final ActiveView activeView;
  private final RouteDialer dialer;
  private final Supplier<Neighbor.Listener> dataPlane;

  /** The requested number of sources of each channel that is catching up. */
  private final Supplier<Map<ChannelId, Integer>> sourceCounts;

  SourceRanking(
      LocalMember self,
      ActiveView activeView,
      RouteDialer dialer,
      Supplier<Neighbor.Listener> dataPlane,
      Supplier<Map<ChannelId, Integer>> sourceCounts) {
    this.self = self;
    this.activeView = activeView;
    this.dialer = dialer;
    this.dataPlane = dataPlane;
    this.sourceCounts = sourceCounts;
  }

  @Override
  public void updateDemand() {
    DownloadStatus status = dataPlane.get().getDownloadStatus();
    demand.recordStatus(
        status,
        status.dueBytes() > 0 && hasDirectSource(Scopes.MEMBERSHIP, this::isMajorSource),
        self.getRunningMillis());
  }

  @Override
  public int getDownlinkClass() {
    return demand.getDownlinkClass();
  }

  @Override
  public void setDownlinkClass(int downlinkClass) {
    demand.setDownlinkClass(downlinkClass);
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
    for (PeerDescriptor candidate : listCandidates()) {
      maxRank = Math.max(maxRank, rankSource(candidate));
    }
    boolean isSlow =
        maxCount > 0
            && rank < PeerDescriptor.classifyUplink(maxCount * BYTES_PER_SECOND_PER_SOURCE);
    return Math.max(isSlow ? SEARCH_MILLIS : 0, (long) DELAY_MILLIS_PER_CLASS * (maxRank - rank));
  }

  /** Returns the peers of the relayed and of the expected links. */
  private List<PeerDescriptor> listCandidates() {
    List<PeerDescriptor> candidates = dialer.getExpectedPeers();
    activeView
        .selectLinks(link -> link.isRelayed() && !link.isSuspected())
        .forEach(link -> candidates.add(link.getDescriptor()));
    return candidates;
  }

  /** The largest backlog may not be known yet, so a source of several channels ranks higher. */
  private int rankSource(PeerDescriptor peer) {
    if (peer.natType() != NatType.CONE || !isMajorSource(peer)) {
      return 0;
    }
    // A slow downlink leaves the fast sources to the members that need them.
    int uplinkClass =
        hasSlowDownlink() && peer.hasFastUplink()
            ? demand.getDownlinkClass()
            : peer.estimateUplinkClass();
    return uplinkClass + (self.getDescriptor().getSharedChannels(peer).size() > 1 ? 1 : 0);
  }

  private boolean hasSlowDownlink() {
    return demand.getDownlinkClass() > 0 && demand.getDownlinkClass() <= MAX_SLOW_DOWNLINK_CLASS;
  }

  @Override
  public boolean mayLackLargestBacklog(PeerDescriptor peer) {
    PeerDescriptor own = self.getDescriptor();
    if (own.hasManyChannels()) {
      return false; // No peer has them all, and their comparisons take seconds.
    }
    long carriedBytes = 0;
    long lackingBytes = 0;
    for (ChannelId channel : own.channels()) {
      long backlogBytes = dataPlane.get().estimateBacklogBytes(channel);
      if (!peer.carriesChannel(channel)) {
        lackingBytes = Math.max(lackingBytes, backlogBytes);
      } else if (backlogBytes != Long.MAX_VALUE) {
        carriedBytes = Math.max(carriedBytes, backlogBytes);
      }
    }
    return lackingBytes / 2 > carriedBytes;
  }

  @Override
  public boolean isTooSlow(PeerDescriptor peer) {
    int requiredClass = demand.getRequiredClass(self.getRunningMillis());
    Predicate<PeerDescriptor> isSufficient =
        source -> source.hasFastUplink() || source.estimateUplinkClass() >= requiredClass;
    return !isSufficient.test(peer) && hasCandidate(isSufficient);
  }

  private boolean hasCandidate(Predicate<PeerDescriptor> filter) {
    return listCandidates().stream()
        .anyMatch(
            peer -> peer.natType() == NatType.CONE && filter.test(peer) && isMajorSource(peer));
  }

  @Override
  public boolean isRedundantSource(PeerDescriptor peer) {
    if (!isMajorSource(peer) || demand.isSourceLimited()) {
      return false;
    }
    int downlinkClass = demand.getDownlinkClass();
    Predicate<PeerDescriptor> isSubstitute =
        source -> downlinkClass > 0 || (peer.hasFastUplink() && source.hasFastUplink());
    return sourceCounts.get().keySet().stream()
            .filter(peer::carriesChannel)
            .allMatch(channel -> hasDirectSource(channel, isSubstitute))
        || (peer.hasFastUplink()
            && hasSlowDownlink()
            && hasCandidate(
                other -> !other.hasFastUplink() && other.estimateUplinkClass() >= downlinkClass));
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
