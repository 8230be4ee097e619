package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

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
 */
public record Dependency(ChannelId channel, long sequence, int tag, long draftTimestampMillis) {
  public Dependency(ChannelId channel, long sequence, int tag) {
    this(channel, sequence, tag, 0);
  }

  /** Returns whether the message, if a log lacks it, is at or below {@code floor}. */
  public boolean isBelow(FeedFloor floor) {
    return sequence <= floor.sequence() && draftTimestampMillis <= floor.timestampMillis();
  }

  public static Dependency readFrom(WireReader reader) {
    return new Dependency(ChannelId.readFrom(reader), reader.readVarint(), reader.readInt());
  }

  public Dependency withChannel(ChannelId newChannel) {
    return new Dependency(newChannel, sequence, tag, draftTimestampMillis);
  }

  public void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeVarint(sequence);
    writer.writeInt(tag);
  }
}
