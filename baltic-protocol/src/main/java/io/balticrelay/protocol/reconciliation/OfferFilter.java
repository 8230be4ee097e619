package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;

/** Withholds offers from the catch-up until it is decided where their feeds start. */
public interface OfferFilter {
  /**
   * Returns whether to fetch {@code head}, which the log lacks. If not, the filter may pass it to
   * {@link ChannelCatchUp#addAdmittedOffer} later.
   */
  boolean admitOffer(ChannelPeer peer, FeedPosition head);

  /** Returns whether to drop a range from {@code first} that {@code peer} sends, for now. */
  boolean isAppendDeferred(ChannelPeer peer, FeedPosition first);

  /** Returns whether a reliable peer's head of {@code author} at {@code sequence} is withheld. */
  boolean isWithheld(MemberId author, long sequence);

  /** Returns where to start fetching an admitted head that is not above the feed's end, or 0. */
  long getStartSequence(FeedPosition head);

  /**
   * Returns whether {@code head} is a floor whose {@link #getStartSequence} follows the appends.
   */
  boolean isResumable(FeedPosition head);

  /**
   * Returns whether {@code position} is a floor whose history a follower fetches only for peers.
   */
  boolean isFetchedForPeers(FeedPosition position);

  /** Returns whether an acknowledgement for {@code author} waits for the history below a floor. */
  boolean isHistoryAwaited(MemberId author);

  /** Reports that {@code peer} has pruned the messages that lead to {@code head}. */
  void onPruned(ChannelPeer peer, FeedPosition head);

  /** Returns whether the log has a message above a floor whose history it must fetch. */
  boolean isBackfillRequired();

  /** Makes {@link #isBackfillRequired} false for the present floors. */
  void clearRequiredBackfill();

  /** Looks for a floor above an awaited message. No peer offers a branch that is wholly pruned. */
  void requestFloor(MemberId author, long sequence);

  /**
   * Returns whether a post in the owed history of {@code author} must wait for the side branch that
   * ends at {@code dependency}. {@link #isBackfillRequired} is true until that wait ends.
   */
  boolean awaitBranch(MemberId author, Dependency dependency);

  /** Reports that a range from {@code sender} was not appended, and names {@code dependency}. */
  void onRangeBlocked(ChannelPeer sender, MemberId author, Dependency dependency);
}
