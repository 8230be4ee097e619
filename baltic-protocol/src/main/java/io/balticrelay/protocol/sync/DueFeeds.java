package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelPeer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A channel's feeds that are due, in the order in which they are requested: urgent ones, the
 * backlog, and then by the second in which they became due, so that none starves under overload.
 */
final class DueFeeds {
  /** A feed is split until this multiple of its share of the open requests is under way. */
  private static final int SPLIT_SHARE_FACTOR = 2;

  private static final long BACKLOG_SECOND = -1;

  private final TreeSet<MissingFeed> readyFeeds = new TreeSet<>(DueFeeds::comparePriority);
  private final TreeSet<MissingFeed> claimedFeeds = new TreeSet<>(DueFeeds::comparePriority);

  /** Adds {@code feed}, whose sort keys must not change until it is removed. */
  void addFeed(MissingFeed feed) {
    (feed.pieces.isEmpty() ? readyFeeds : claimedFeeds).add(feed);
  }

  void removeFeed(MissingFeed feed) {
    if (!claimedFeeds.remove(feed)) {
      readyFeeds.remove(feed);
    }
  }

  /** Returns when the next feed to request became due. A backlog precedes every such second. */
  long getNextDueSecond() {
    TreeSet<MissingFeed> feeds = readyFeeds.isEmpty() ? claimedFeeds : readyFeeds;
    return feeds.isEmpty() ? Long.MAX_VALUE : getDueSecond(feeds.first());
  }

  /** Returns whether a feed outside the backlog became due before {@code timeMillis}. */
  boolean hasFeedDueBefore(long timeMillis) {
    for (Set<MissingFeed> feeds : List.of(readyFeeds, claimedFeeds)) {
      for (MissingFeed feed : feeds) {
        if (!feed.isBacklog && feed.dueMillis < timeMillis) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Claims up to {@code maxMessageCount} messages that {@code peer} can supply. The longest feeds
   * come first, since one feed is fetched in sequence. The shortest fill the rest, which spreads
   * their signature checks over the whole catch-up. A feed that is under way is split if it would
   * otherwise finish after the others, or if {@code peer} would be idle.
   *
   * @param requestedFraction the fraction of the device's due bytes that is requested
   */
  List<Piece> claimPieces(
      ChannelPeer peer, long maxMessageCount, boolean isSplitAllowed, double requestedFraction) {
    if (isSplitAllowed) {
      List<Piece> split = splitFeed(peer, maxMessageCount, SPLIT_SHARE_FACTOR * requestedFraction);
      if (!split.isEmpty()) {
        return split;
      }
    }
    List<Piece> pieces = new ArrayList<>();
    long remaining = maxMessageCount;
    remaining -= selectPieces(readyFeeds, peer, remaining - remaining / 4, pieces);
    selectPieces(readyFeeds.descendingSet(), peer, remaining, pieces);
    return pieces.isEmpty() && isSplitAllowed
        ? splitFeed(peer, maxMessageCount, Double.POSITIVE_INFINITY)
        : pieces;
  }

  /** Claims a further span of a feed, of which at most {@code maxFraction} is then under way. */
  private List<Piece> splitFeed(ChannelPeer peer, long maxMessageCount, double maxFraction) {
    for (MissingFeed feed : claimedFeeds) {
      double maxClaimedCount = maxFraction * feed.missingCount;
      if (maxClaimedCount < maxMessageCount) {
        break;
      }
      long splitCount = Math.max(maxMessageCount, feed.getMinSplitCount());
      Piece piece =
          feed.countClaimedMessages() + splitCount <= maxClaimedCount
              ? feed.findPiece(peer, splitCount)
              : null;
      if (piece != null) {
        feed.pieces.add(piece);
        return List.of(piece);
      }
    }
    return List.of();
  }

  private long selectPieces(
      Set<MissingFeed> candidates, ChannelPeer peer, long maxMessageCount, List<Piece> pieces) {
    int firstIndex = pieces.size();
    long remaining = maxMessageCount;
    for (MissingFeed feed : candidates) {
      if (remaining == 0 || pieces.size() == RequestFrame.MAX_SPAN_COUNT) {
        break;
      }
      Piece piece = feed.findPiece(peer, maxMessageCount);
      if (piece != null) {
        if (piece.span.getMessageCount() > remaining) {
          break; // Cutting the span would cost a further signature.
        }
        pieces.add(piece);
        remaining -= piece.span.getMessageCount();
      }
    }
    for (Piece piece : pieces.subList(firstIndex, pieces.size())) {
      removeFeed(piece.feed);
      piece.feed.pieces.add(piece);
      addFeed(piece.feed);
    }
    return maxMessageCount - remaining;
  }

  private static long getDueSecond(MissingFeed feed) {
    return feed.isBacklog ? BACKLOG_SECOND : feed.dueMillis / 1000;
  }

  private static int comparePriority(MissingFeed left, MissingFeed right) {
    if (left.isUrgent != right.isUrgent) {
      return left.isUrgent ? -1 : 1;
    }
    int order = Long.compare(getDueSecond(left), getDueSecond(right));
    order = order != 0 ? order : Long.compare(right.missingCount, left.missingCount);
    return order != 0 ? order : left.author.compareTo(right.author);
  }
}
