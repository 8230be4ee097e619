package io.balticrelay.protocol.message;

import java.util.List;

/** A range whose signature is valid, with the hash of each of its messages. */
public record VerifiedRange(MessageRange range, List<Hash> hashes) {
  public Hash getLastHash() {
    return hashes.get(hashes.size() - 1);
  }

  /** Returns the position of the last message. */
  public FeedPosition getEnd() {
    return new FeedPosition(range.author(), range.getLastSequence(), getLastHash());
  }

  /** Returns the messages after the first {@code prefixCount}, of which there must be one. */
  public VerifiedRange removePrefix(int prefixCount) {
    if (prefixCount == 0) {
      return this;
    }
    return new VerifiedRange(
        new MessageRange(
            range.author(),
            range.firstSequence() + prefixCount,
            hashes.get(prefixCount - 1),
            null,
            range.posts().subList(prefixCount, hashes.size()),
            range.signature()),
        hashes.subList(prefixCount, hashes.size()));
  }
}
