package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.MessageRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request whose response has not yet been received and processed in full. */
final class RangeRequest {
  final Download download;
  final ChannelPeer peer;
  final RequestFrame frame;
  final List<MissingFeed.Claim> claims;
  final int estimatedBytes;
  final long sentMillis;

  // The bytes that the source, and all sources together, had delivered when the request was sent.
  long sourceBytesAtStart;
  long deviceBytesAtStart;

  int unprocessedRangeCount;

  /** The last frame of the response, without its ranges. */
  @Nullable ResponseFrame lastFrame;

  /** Whether other peers may claim the spans again. */
  boolean isOverdue;

  private int claimIndex;
  private long receivedBytes;

  RangeRequest(
      Download download,
      ChannelPeer peer,
      RequestFrame frame,
      List<MissingFeed.Claim> claims,
      int estimatedBytes) {
    this.download = download;
    this.peer = peer;
    this.frame = frame;
    this.claims = claims;
    this.estimatedBytes = estimatedBytes;
    this.sentMillis = download.channel.getContext().getTimeMillis();
  }

  boolean isAnswered() {
    return lastFrame != null;
  }

  /** Returns the claim that {@code range} continues, or null if it was not requested. */
  MissingFeed.@Nullable Claim acceptRange(MessageRange range) {
    while (claimIndex < claims.size()
        && !claims.get(claimIndex).span.head().author().equals(range.author())) {
      claimIndex++;
    }
    if (claimIndex == claims.size() || receivedBytes > frame.maxBytes()) {
      return null;
    }
    MissingFeed.Claim claim = claims.get(claimIndex);
    if (range.firstSequence() != claim.nextSequence
        || range.firstSequence() > claim.span.lastSequence()) {
      return null;
    }
    MissingFeed feed = claim.offer.getFeed();
    claim.nextSequence = range.getLastSequence() + 1;
    feed.maxOverrunCount =
        Math.max(feed.maxOverrunCount, range.getLastSequence() - claim.span.lastSequence());
    receivedBytes += range.getPayloadBytes();
    return claim;
  }

  /** Returns whether {@code other} offers a message that this request has not yet received. */
  boolean canBeServedBy(ChannelPeer other) {
    for (MissingFeed.Claim claim : claims.subList(claimIndex, claims.size())) {
      for (MissingFeed.Offer offer : claim.offer.getFeed().offers) {
        if (offer.peer == other
            && !offer.isExpired
            && (claim.forkResolver != null || offer.head.sequence() >= claim.nextSequence)) {
          return true;
        }
      }
    }
    return false;
  }

  void releaseClaims() {
    claims.forEach(download.missingFeeds::releaseClaim);
  }
}
