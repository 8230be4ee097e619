package io.balticrelay.protocol.message;

/** A version vector in memory, keyed by author. */
public final class HeadIndex extends PrefixIndex<FeedPosition> {
  public HeadIndex() {
    super(head -> head.author().value(), FeedPosition::getFingerprint);
  }
}
