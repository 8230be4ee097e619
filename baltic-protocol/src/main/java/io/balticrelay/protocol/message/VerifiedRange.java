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
}
