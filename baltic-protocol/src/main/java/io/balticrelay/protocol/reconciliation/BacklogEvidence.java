package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * Positions that the log lacks and that at least two members vouch for: the author by its
 * signature, and another member by having served or acknowledged the message. They survive
 * restarts, and only the messages or an operator erase them.
 */
final class BacklogEvidence {
  private static final String STATE_KEY = "backlog-evidence";
  private static final int MAX_POSITION_COUNT = 64;

  private final Channel channel;
  private final MissingFeeds missingFeeds;
  private final ArrayDeque<FeedPosition> positions = new ArrayDeque<>(0);
  private final Alarm writeAlarm;
  private boolean isDirty;

  BacklogEvidence(Channel channel, MissingFeeds missingFeeds) {
    this.channel = channel;
    this.missingFeeds = missingFeeds;
    writeAlarm = channel.getContext().createAlarm(this::writeState);
    byte[] value =
        channel.getContext().getStore().getChannelState(channel.getId()).readValue(STATE_KEY);
    try {
      if (value != null) {
        positions.addAll(
            WireReader.decodeValue(
                ByteBuffer.wrap(value),
                reader -> reader.readList(MAX_POSITION_COUNT, FeedPosition::readFrom)));
      }
    } catch (MalformedDataException e) {
      channel.getContext().incrementCounter(Counter.STORE_FAILURES);
    }
  }

  boolean hasMissingPosition() {
    for (FeedPosition position : positions) {
      if (missingFeeds.isMissing(position)) {
        return true;
      }
    }
    return false;
  }

  void addPosition(FeedPosition position) {
    if (positions.size() == MAX_POSITION_COUNT) {
      positions.removeIf(other -> !missingFeeds.isMissing(other));
    }
    if (positions.size() < MAX_POSITION_COUNT
        && missingFeeds.isMissing(position)
        && !positions.contains(position)) {
      positions.addFirst(position);
      markDirty();
    }
  }

  void clearPositions() {
    if (!positions.isEmpty()) {
      positions.clear();
      markDirty();
    }
  }

  private void markDirty() {
    isDirty = true;
    writeAlarm.scheduleWithin(0);
  }

  /** Writes the positions if they have changed. Called once a second, to retry a failed write. */
  void writeState() {
    if (!isDirty) {
      return;
    }
    NodeContext context = channel.getContext();
    try {
      context
          .getStore()
          .getChannelState(channel.getId())
          .writeValue(
              STATE_KEY,
              WireWriter.encodeValue(writer -> writer.writeList(positions, FeedPosition::writeTo)));
      context.requestSync();
      isDirty = false;
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }
}
