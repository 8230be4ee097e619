package io.balticrelay.protocol.sync;

import org.jspecify.annotations.Nullable;

/** The span of one feed that a request has claimed, and what has arrived of it. */
final class Piece {
  final MissingFeed feed;
  final FeedSpan span;

  /** The search that the span is a step of, if the feed has forked. */
  final @Nullable BranchSearch search;

  long nextSequence;

  /** The first sequence number of the last range that attached to the log, or 0. */
  long attachedSequence;

  /** The first sequence number of the first range that lay beyond a fork, or 0. */
  long detachedSequence;

  /** Whether a range could not be written, so that the span must be requested again. */
  boolean isDropped;

  Piece(MissingFeed feed, FeedSpan span, @Nullable BranchSearch search) {
    this.search = search;
    this.feed = feed;
    this.span = span;
    this.nextSequence = span.firstSequence();
  }
}
