package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * Tells a floor that interrupts this device's streams from one at which its history merely starts.
 * The first messages of a feed are part of its streams if they are newer than the log.
 */
final class GapDetector {
  private static final String STATE_KEY = "start-time";

  private final Channel channel;

  /** The wall time at which the log was empty, or 0 if that was before any retention policy. */
  private final long startMillis;

  private boolean isStored;

  GapDetector(Channel channel) {
    this.channel = channel;
    byte[] value = getState().readValue(STATE_KEY);
    boolean isEmpty = channel.getLog().getAppendPosition() == 0;
    isStored = !isEmpty;
    if (isEmpty) {
      startMillis = MessageHeader.clampTimestamp(channel.getContext().getWallTimeMillis());
    } else {
      startMillis = value == null ? 0 : new WireReader(ByteBuffer.wrap(value)).readVarint();
    }
  }

  /** Returns whether the pruned {@code floor} skips messages that a reader would have got. */
  boolean isGap(FeedFloor floor, long sinceMillis) {
    long feedEnd = channel.getFeedEnd(floor.credential().getMemberId());
    return floor.sequence() > feedEnd
        && (feedEnd > 0
            || (floor.clock() >= startMillis && floor.timestampMillis() >= sinceMillis));
  }

  /** Stores the start time, once the log has a record. */
  void writeStartTime() {
    if (!isStored && channel.getLog().getAppendPosition() > 0) {
      byte[] value = WireWriter.encodeValue(writer -> writer.writeVarint(startMillis));
      isStored =
          channel.getContext().tryStoreOperation(() -> getState().writeValue(STATE_KEY, value));
    }
  }

  private StateStore getState() {
    return channel.getContext().getStore().getChannelState(channel.getId());
  }
}
