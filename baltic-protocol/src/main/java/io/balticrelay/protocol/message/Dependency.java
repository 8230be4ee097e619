package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * An earlier message of the same author: in another channel, or on another branch of the same feed.
 *
 * @param sequence exact within one feed. For another channel it is a lower bound, since that post
 *     may not have been sequenced yet: the dependency is the first message from there on with the
 *     tag.
 * @param tag the {@link Post#getTag} of that message. It selects among the author's own branches,
 *     and is no identity: a collision can misorder only that author's messages.
 * @param draftTimestampMillis that message's timestamp if {@code sequence} may be far too low, or
 *     0. It is encoded in the header's extension; see {@link HeaderExtension}.
 * @param timestampMillis that message's timestamp, or 0 if it is unknown. It is encoded in the
 *     extension too.
 */
public record Dependency(
    ChannelId channel, long sequence, int tag, long draftTimestampMillis, long timestampMillis) {
  public Dependency(ChannelId channel, long sequence, int tag, long draftTimestampMillis) {
    this(channel, sequence, tag, draftTimestampMillis, 0);
  }

  public Dependency(ChannelId channel, long sequence, int tag) {
    this(channel, sequence, tag, 0);
  }

  /**
   * Returns a dependency on the first {@code length} messages of a feed whose tags are unknown. Its
   * tag is derived from {@code length}, so that each length can be released by itself.
   */
  public static Dependency fromLength(ChannelId channel, long length) {
    return new Dependency(channel, length, computeLengthTag(length));
  }

  private static int computeLengthTag(long length) {
    return (int) Identifiers.mixBits(~length);
  }

  /** Returns whether only the sequence number counts. Stored evidence has the tag 0 for that. */
  public boolean isLength() {
    return tag == 0 || tag == computeLengthTag(sequence);
  }

  /** Returns whether the message, if a log lacks it, is at or below {@code floor}. */
  public boolean isBelow(FeedFloor floor) {
    return sequence <= floor.sequence() && draftTimestampMillis <= floor.timestampMillis();
  }

  /**
   * Returns whether the message has a sequence number that one of {@code floors} covers, and is too
   * recent for each such floor. It is then on another branch.
   */
  public boolean isBesideFloors(List<FeedFloor> floors) {
    return floors.stream().anyMatch(floor -> sequence <= floor.sequence())
        && floors.stream()
            .noneMatch(
                floor ->
                    sequence <= floor.sequence() && timestampMillis <= floor.timestampMillis());
  }

  public static Dependency readFrom(WireReader reader) {
    return new Dependency(ChannelId.readFrom(reader), reader.readVarint(), reader.readInt());
  }

  public Dependency withChannel(ChannelId newChannel) {
    return new Dependency(newChannel, sequence, tag, draftTimestampMillis, timestampMillis);
  }

  public Dependency withTimestamp(long newTimestampMillis) {
    return new Dependency(channel, sequence, tag, draftTimestampMillis, newTimestampMillis);
  }

  /** Returns the fields that {@link MessageHeader#dependencies} encodes. */
  public Dependency removeTimestamps() {
    return draftTimestampMillis == 0 && timestampMillis == 0
        ? this
        : new Dependency(channel, sequence, tag);
  }

  public void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeVarint(sequence);
    writer.writeInt(tag);
  }
}
