package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.List;

/**
 * Names one message of a channel, and with it all its predecessors, by the first 128 bits of its
 * hash. A version vector is the list of the positions that have no successor: one for each author,
 * and one more for each fork.
 */
public record FeedPosition(MemberId author, long sequence, long hashHigh, long hashLow) {
  public FeedPosition(MemberId author, long sequence, Hash hash) {
    this(author, sequence, hash.word0(), hash.word1());
  }

  public static FeedPosition readFrom(WireReader reader) {
    FeedPosition position =
        new FeedPosition(
            MemberId.readFrom(reader), reader.readVarint(), reader.readLong(), reader.readLong());
    if (position.sequence == 0) {
      throw new MalformedDataException("sequence must be positive, got 0");
    }
    return position;
  }

  public void writeTo(WireWriter writer) {
    author.writeTo(writer);
    writer.writeVarint(sequence);
    writer.writeLong(hashHigh);
    writer.writeLong(hashLow);
  }

  /** Encodes {@code positions} for a protobuf field of type bytes. */
  public static ByteString encodeList(Collection<FeedPosition> positions) {
    return WireWriter.encodePacked(positions, FeedPosition::writeTo);
  }

  public static List<FeedPosition> decodeList(ByteString field, int maxSize) {
    return WireReader.decodePacked(field, maxSize, FeedPosition::readFrom);
  }

  /** Returns a well-mixed value; a vector's hash is the sum of these over its positions. */
  public long getFingerprint() {
    return Identifiers.mixBits(Identifiers.mixBits(author.value() + sequence) + hashHigh);
  }

  // The generated methods bootstrap method handles, which costs start-up time.
  @Override
  public boolean equals(Object other) {
    return other instanceof FeedPosition position
        && position.sequence == sequence
        && position.hashHigh == hashHigh
        && position.hashLow == hashLow
        && position.author.equals(author);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getFingerprint());
  }
}
