package io.balticrelay.protocol.delivery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue of held messages: all those of one author within a range of one channel's offsets.
 * The range may end with a gap that interrupts the feed. Its size is constant, apart from {@link
 * #buffer}, because the messages can be read again.
 */
final class HeldRun {
  final ChannelId channel;

  /** The first messages of the run; possibly none. */
  final Deque<StreamEntry> buffer = new ArrayDeque<>(1);

  /** The offset before the range. */
  long afterOffset;

  long lastOffset;
  long lastSequence;

  /** Includes messages that were pruned while they were held. */
  long messageCount;

  /** Whether the run ends with the author's last scanned message in the channel. */
  boolean isOpen = true;

  /** Whether the sequence numbers are not consecutive. */
  boolean isMixed;

  /** Messages up to this offset do not wait for absent dependencies. */
  long releasedOffset;

  /** The index of the first message's first unsatisfied dependency. */
  int dependencyIndex;

  /** A hash of the versions of the dependencies' channels when {@link #dependencyIndex} was 0. */
  long versionHash;

  /** The cached lookup of that dependency. */
  @Nullable Lookup lookup;

  /** The offset of {@link #lookup} that was checked last. */
  long awaitedOffset;

  /** The cached result of {@link ChannelStreams#isAfterRemoval} for the first message. */
  @Nullable RemovalCheck removalCheck;

  HeldRun(ChannelId channel, long afterOffset) {
    this.channel = channel;
    this.afterOffset = afterOffset;
  }

  static HeldRun readFrom(WireReader reader) {
    HeldRun run = new HeldRun(ChannelId.readFrom(reader), reader.readVarint());
    run.lastOffset = reader.readVarint();
    run.lastSequence = reader.readVarint();
    run.messageCount = reader.readVarint();
    run.releasedOffset = reader.readVarint();
    run.isOpen = reader.readBoolean();
    run.isMixed = reader.readBoolean();
    return run;
  }

  void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeVarint(afterOffset);
    writer.writeVarint(lastOffset);
    writer.writeVarint(lastSequence);
    writer.writeVarint(messageCount);
    writer.writeVarint(releasedOffset);
    writer.writeBoolean(isOpen);
    writer.writeBoolean(isMixed);
  }

  /** Returns the dependency that the first message waits for. */
  Dependency getAwaitedDependency() {
    return buffer.getFirst().dependencies().get(dependencyIndex);
  }

  boolean containsOffset(ChannelId otherChannel, long offset) {
    return channel.equals(otherChannel) && offset > afterOffset && offset <= lastOffset;
  }

  /** A result of {@link ChannelStreams#findDependency}, and the version for which it is valid. */
  record Lookup(long version, List<Long> offsets) {}

  /** A result of {@link ChannelStreams#isAfterRemoval}, and the version for which it is valid. */
  record RemovalCheck(long version, boolean isAfterRemoval) {}
}
