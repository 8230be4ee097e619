package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * Names one message of a channel, and with it all its predecessors. A version vector is the list of
 * the positions that have no successor: one for each author, and one more for each fork.
 */
public record FeedPosition(MemberId author, long sequence, int shortHash) {
  public static FeedPosition readFrom(WireReader reader) {
    FeedPosition position =
        new FeedPosition(MemberId.readFrom(reader), reader.readVarint(), reader.readInt());
    if (position.sequence == 0) {
      throw new MalformedDataException("sequence must be positive, got 0");
    }
    return position;
  }

  public void writeTo(WireWriter writer) {
    author.writeTo(writer);
    writer.writeVarint(sequence);
    writer.writeInt(shortHash);
  }

  /** Returns a well-mixed value; a vector's hash is the sum of these over its positions. */
  public long getFingerprint() {
    long mixed =
        (author.value() + sequence * 0x9E3779B97F4A7C15L + shortHash) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 31);
  }

  // The generated methods bootstrap method handles, which costs start-up time.
  @Override
  public boolean equals(Object other) {
    return other instanceof FeedPosition position
        && position.sequence == sequence
        && position.shortHash == shortHash
        && position.author.equals(author);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getFingerprint());
  }
}
