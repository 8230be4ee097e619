package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One author's messages that peers have and the log lacks, and which of them are under way. */
final class MissingFeed {

  private static final int SPLIT_OVERRUN_FACTOR = 4;

  final MemberId author;

  /** The heads that peers have announced and the log lacks. */
  final List<Offer> offers = new ArrayList<>(4);

  final List<Piece> pieces = new ArrayList<>(1);

  /** Ranges beyond a gap, by first sequence number. */
  final TreeMap<Long, IncomingRange> heldRanges = new TreeMap<>();

  /** The length of the longest branch in the log. */
  long storedSequence;

  /** The sequence number that must be stored by {@link #dueMillis}, or else is requested. */
  long targetSequence;

  long dueMillis;
  boolean isDue;

  /** Whether the channel cannot be caught up before {@link #targetSequence} is stored. */
  boolean isBacklog;

  /** Whether a post waits for this feed. */
  boolean isUrgent;

  /** Whether a range has failed to attach to the longest branch. */
  boolean isForked;

  /** The sort key among ready feeds, and this feed's share of the channel's missing messages. */
  long missingCount;

  /** The search that each peer serves. Peers that offer the same head share one. */
  final Map<ChannelPeer, BranchSearch> branchSearches = new LinkedHashMap<>(0);

  /** The most messages by which an answer has passed its span, to reach a stored signature. */
  private long maxOverrunCount;

  /** A head that {@code peer} has announced. Compared by identity. */
  static final class Offer {
    final ChannelPeer peer;
    final FeedPosition head;

    Offer(ChannelPeer peer, FeedPosition head) {
      this.peer = peer;
      this.head = head;
    }
  }

  MissingFeed(MemberId author) {
    this.author = author;
  }

  void recordOverrun(long messageCount) {
    maxOverrunCount = Math.max(maxOverrunCount, messageCount);
  }

  /** Returns the length of a span after which the overlap with the next one is a small share. */
  long getMinSplitCount() {
    return SPLIT_OVERRUN_FACTOR * maxOverrunCount;
  }

  long countClaimedMessages() {
    long messageCount = 0;
    for (Piece piece : pieces) {
      messageCount += piece.span.getMessageCount();
    }
    return messageCount;
  }

  long getOfferedSequence() {
    long sequence = 0;
    for (Offer offer : offers) {
      sequence = Math.max(sequence, offer.head.sequence());
    }
    return sequence;
  }

  /** Returns whether a peer has a branch that is no longer than the log's longest. */
  boolean hasShortBranch() {
    for (Offer offer : offers) {
      if (offer.head.sequence() <= storedSequence) {
        return true;
      }
    }
    return false;
  }

  int countOffers(ChannelPeer peer) {
    int offerCount = 0;
    for (Offer offer : offers) {
      offerCount += offer.peer == peer ? 1 : 0;
    }
    return offerCount;
  }

  @Nullable Offer findOffer(ChannelPeer peer) {
    for (Offer offer : offers) {
      if (offer.peer == peer) {
        return offer;
      }
    }
    return null;
  }

  /** Returns the first unclaimed span that {@code peer} can supply, or null. */
  @Nullable Piece findPiece(ChannelPeer peer, long maxMessageCount) {
    Offer offer = findOffer(peer);
    if (offer == null) {
      return null;
    }
    if (isForked || offer.head.sequence() <= storedSequence) {
      if (!pieces.isEmpty()) {
        return null;
      }
      BranchSearch search = findBranchSearch(offer);
      return new Piece(this, search.getNextSpan(maxMessageCount), search);
    }
    long first = storedSequence + 1;
    long last = offer.head.sequence();
    for (long previous = 0; previous != first; ) {
      previous = first;
      for (Piece piece : pieces) {
        if (piece.span.firstSequence() <= first) {
          first = Math.max(first, Math.max(piece.span.lastSequence() + 1, piece.nextSequence));
        }
      }
      for (IncomingRange held : heldRanges.values()) {
        if (held.range.firstSequence() > first) {
          break;
        }
        first = Math.max(first, held.range.getLastSequence() + 1);
      }
    }
    for (Piece piece : pieces) {
      if (piece.span.firstSequence() > first) {
        last = Math.min(last, piece.span.firstSequence() - 1);
      }
    }
    Long nextHeld = heldRanges.higherKey(first);
    last = Math.min(last, nextHeld == null ? last : nextHeld - 1);
    last = Math.min(last, first + maxMessageCount - 1);
    return first <= last ? new Piece(this, new FeedSpan(offer.head, first, last), null) : null;
  }

  private BranchSearch findBranchSearch(Offer offer) {
    BranchSearch search = branchSearches.get(offer.peer);
    for (BranchSearch other : branchSearches.values()) {
      search = search == null && other.head.equals(offer.head) ? other : search;
    }
    search = search != null ? search : new BranchSearch(offer.head, storedSequence);
    branchSearches.put(offer.peer, search);
    return search;
  }
}
