package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.reconciliation.ChannelCatchUp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares a channel's version vector with each peer's, at a cost in proportion to the difference.
 * Both ends send bucket hashes. The end with more messages answers with its heads in the buckets
 * that differ, and the other end returns only those of its own heads that these do not cover.
 */
public final class VectorExchange {
  private static final int HEADS_PER_BUCKET = 16;
  private static final int RETRY_MILLIS = 5_000;

  /** On a congested hub the answer is late, not lost, and each repetition adds a whole vector. */
  private static final int CONGESTED_RETRY_MILLIS = 60_000;

  /** Small enough that requests can start before a large vector has arrived in full. */
  private static final int HEADS_PER_FRAME = 512;

  /** The limit on a peer's frames that each cost a pass over the vector, between two resets. */
  private static final int MAX_SCAN_COUNT = 512;

  private final Channel channel;
  private final ChannelCatchUp missingFeeds;
  private final Map<ChannelPeer, Long> openSinceMillis = new HashMap<>();
  private final Map<ChannelPeer, Integer> scanCounts = new HashMap<>();

  public VectorExchange(Channel channel, ChannelCatchUp missingFeeds) {
    this.channel = channel;
    this.missingFeeds = missingFeeds;
  }

  public void sendSummary(ChannelPeer peer) {
    List<FeedPosition> heads = channel.getLog().getHeads();
    int bucketCount = Math.min(1 + heads.size() / HEADS_PER_BUCKET, SummaryFrame.MAX_BUCKET_COUNT);
    List<Integer> hashes = new ArrayList<>(bucketCount);
    for (List<FeedPosition> bucket : splitIntoBuckets(heads, bucketCount)) {
      hashes.add(hashBucket(bucket));
    }
    openSinceMillis.put(peer, channel.getContext().getTimeMillis());
    peer.sendFrame(new SummaryFrame(channel.getId(), channel.getLog().getMessageCount(), hashes));
  }

  public void onSummary(ChannelPeer peer, SummaryFrame summary) {
    if (!admitScan(peer)) {
      return;
    }
    // Counts only grow, so the two ends cannot both find themselves behind.
    if (channel.getLog().getMessageCount() >= summary.messageCount()) {
      sendDifferingBuckets(peer, summary.bucketHashes());
    } else if (!openSinceMillis.containsKey(peer)) {
      sendSummary(peer);
    }
  }

  private void sendDifferingBuckets(ChannelPeer peer, List<Integer> remoteHashes) {
    int bucketCount = remoteHashes.size();
    List<List<FeedPosition>> buckets = splitIntoBuckets(channel.getLog().getHeads(), bucketCount);
    List<Integer> indexes = new ArrayList<>();
    List<FeedPosition> heads = new ArrayList<>();
    for (int index = 0; index < bucketCount; index++) {
      List<FeedPosition> bucket = buckets.get(index);
      if (hashBucket(bucket) != remoteHashes.get(index)) {
        if (heads.size() >= HEADS_PER_FRAME) {
          sendHeads(peer, bucketCount, indexes, heads, false);
          indexes = new ArrayList<>();
          heads = new ArrayList<>();
        }
        indexes.add(index);
        heads.addAll(bucket);
      }
    }
    sendHeads(peer, bucketCount, indexes, heads, true);
  }

  public void onHeads(ChannelPeer peer, HeadsFrame frame) {
    missingFeeds.addOffers(peer, frame.heads(), true);
    if (frame.bucketCount() > 0) {
      List<FeedPosition> uncovered =
          frame.bucketIndexes().isEmpty() || !admitScan(peer)
              ? List.of()
              : findUncoveredHeads(frame);
      if (frame.isLast() || !uncovered.isEmpty()) {
        sendHeads(peer, 0, List.of(), uncovered, frame.isLast());
      }
    }
    if (frame.isLast()) {
      openSinceMillis.remove(peer);
      peer.setCompared(true);
    }
  }

  /**
   * Returns the own heads that the sender of {@code frame} may lack. A single head below the
   * sender's counts as covered: if it is on another branch, the fetch reveals and announces that.
   */
  private List<FeedPosition> findUncoveredHeads(HeadsFrame frame) {
    BitSet isListed = new BitSet();
    frame.bucketIndexes().forEach(isListed::set);
    Map<MemberId, FeedPosition> remoteHeads = new HashMap<>();
    frame.heads().forEach(head -> remoteHeads.put(head.author(), head));
    List<FeedPosition> uncovered = new ArrayList<>();
    for (FeedPosition head : channel.getLog().getHeads()) {
      if (isListed.get(getBucketIndex(head, frame.bucketCount()))) {
        FeedPosition remote = remoteHeads.get(head.author());
        if (remote == null
            || (remote.sequence() <= head.sequence() && !remote.equals(head))
            || channel.getLog().getHeads(head.author()).size() > 1) {
          uncovered.add(head);
        }
      }
    }
    return uncovered;
  }

  private void sendHeads(
      ChannelPeer peer,
      int bucketCount,
      List<Integer> indexes,
      List<FeedPosition> heads,
      boolean isLast) {
    channel.getContext().addToCounter(Counter.DIGEST_HEADS_SENT, heads.size());
    heads = new ArrayList<>(heads);
    heads.sort((left, right) -> left.author().compareTo(right.author()));
    List<List<FeedPosition>> chunks = Positions.splitList(heads);
    List<FeedPosition> lastChunk = chunks.isEmpty() ? heads : chunks.remove(chunks.size() - 1);
    for (List<FeedPosition> chunk : chunks) {
      peer.sendFrame(new HeadsFrame(channel.getId(), 0, List.of(), chunk, false));
    }
    peer.sendFrame(new HeadsFrame(channel.getId(), bucketCount, indexes, lastChunk, isLast));
  }

  /**
   * Repeats the comparison if {@code status} proves that the peer has a message which it has not
   * announced. The caller ensures that none of the peer's pushes is still being verified.
   */
  public void checkStatus(ChannelPeer peer, StatusFrame status) {
    long surplusCount = channel.getLog().getMessageCount() - status.messageCount();
    boolean isMissingMessages =
        surplusCount < 0
            || (surplusCount == 0 && channel.getLog().getVectorHash() != status.vectorHash());
    if (isMissingMessages
        && peer.isCompared()
        && !openSinceMillis.containsKey(peer)
        && !missingFeeds.hasOffers(peer)) {
      channel.getContext().incrementCounter(Counter.DIGEST_MISMATCHES);
      sendSummary(peer);
    }
  }

  /** Resets the rate limits, and restarts comparisons that are open. Called every few seconds. */
  public void retryComparisons() {
    scanCounts.clear();
    for (ChannelPeer peer : channel.getPeers()) {
      long nowMillis = channel.getContext().getTimeMillis();
      if (nowMillis - openSinceMillis.getOrDefault(peer, nowMillis) > getRetryMillis(peer)
          && !peer.getLink().isLiveLaneFull()) {
        sendSummary(peer);
      }
    }
  }

  private int getRetryMillis(ChannelPeer peer) {
    return channel.getContext().getAccessLink().isThrottled() || peer.getLink().isCongestedHub()
        ? CONGESTED_RETRY_MILLIS
        : RETRY_MILLIS;
  }

  public void removePeer(ChannelPeer peer) {
    openSinceMillis.remove(peer);
    scanCounts.remove(peer);
  }

  private boolean admitScan(ChannelPeer peer) {
    if (scanCounts.merge(peer, 1, Integer::sum) <= MAX_SCAN_COUNT) {
      return true;
    }
    channel.getContext().rejectPeer(peer.getLink(), "more than " + MAX_SCAN_COUNT + " digests");
    return false;
  }

  private static List<List<FeedPosition>> splitIntoBuckets(
      List<FeedPosition> heads, int bucketCount) {
    List<List<FeedPosition>> buckets = new ArrayList<>(bucketCount);
    for (int index = 0; index < bucketCount; index++) {
      buckets.add(new ArrayList<>());
    }
    for (FeedPosition head : heads) {
      buckets.get(getBucketIndex(head, bucketCount)).add(head);
    }
    return buckets;
  }

  private static int getBucketIndex(FeedPosition head, int bucketCount) {
    return (int) ((head.author().value() >>> 1) % bucketCount);
  }

  private static int hashBucket(List<FeedPosition> bucket) {
    long sum = 0;
    for (FeedPosition head : bucket) {
      sum += head.getFingerprint();
    }
    return Long.hashCode(sum);
  }
}
