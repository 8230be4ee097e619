package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the own feed that this disk has held and that other members hold too. It is stored
 * within a second of a save, so that a later process notices if the log lacks some of it.
 */
final class Watermark {
  private final Channel channel;
  private final StoredValue storedValue;
  private long length;

  /** The last saved post. Its branch need not be the longest. */
  private @Nullable FeedPosition position;

  private List<MemberId> holders = List.of();

  /** Whether this process has set {@link #position}. */
  private boolean hasSaved;

  Watermark(Channel channel) {
    this.channel = channel;
    // The value of release 0.1.0 also starts with the length. Its position has a shorter hash.
    byte[] previousFormat =
        channel.getContext().getStore().readState("own-feed-" + channel.getId());
    if (previousFormat != null) {
      length = new WireReader(ByteBuffer.wrap(previousFormat)).readVarint();
    }
    storedValue =
        new StoredValue(channel.getContext(), "watermark-" + channel.getId(), this::writeTo);
    storedValue.readEntries(this::readFields);
    channel.setSavedSequence(length);
  }

  long getLength() {
    return length;
  }

  @Nullable FeedPosition getPosition() {
    return position;
  }

  /** Returns whether later own messages were saved, as before a crash or a restore. */
  boolean isPositionStale() {
    return !hasSaved && length > (position == null ? 0 : position.sequence());
  }

  /** Returns members that hold every saved own message, or none if they are unknown. */
  List<MemberId> getHolders() {
    return isPositionStale() ? List.of() : holders;
  }

  void raiseLength(long sequence) {
    if (sequence > length) {
      length = sequence;
      channel.setSavedSequence(length);
      storedValue.markDirty();
    }
  }

  void recordSaved(FeedPosition savedPosition, List<MemberId> savedHolders) {
    if (position == null
        || savedPosition.sequence() >= position.sequence()
        || channel.getLog().getHeads(savedPosition.author()).size() > 1) {
      position = savedPosition;
      holders = savedHolders;
      hasSaved = true;
      raiseLength(savedPosition.sequence());
      storedValue.markDirty();
    }
  }

  void flush() {
    storedValue.flush();
  }

  private void readFields(WireReader reader) {
    length = reader.readVarint();
    position = reader.readOptional(FeedPosition::readFrom);
    holders = reader.readList(Publisher.HOLDER_COUNT, MemberId::readFrom);
  }

  private void writeTo(WireWriter writer) {
    writer.writeVarint(length);
    writer.writeOptional(position, FeedPosition::writeTo);
    writer.writeList(holders, MemberId::writeTo);
  }
}
