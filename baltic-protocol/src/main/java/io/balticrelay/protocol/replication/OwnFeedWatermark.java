package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The part of the own feed that this disk has held and that other members hold too. It is stored
 * soon after a save and at a loss, so that a later process notices if the log lacks some of it.
 */
final class OwnFeedWatermark {
  /** Keeps a burst of saves from adding a file to every sync. */
  private static final int WRITE_INTERVAL_MILLIS = 1_000;

  private final Channel channel;
  private final MessageStore store;
  private final String stateKey;
  private long length;

  /** The last saved post, if any. Its branch need not be the longest. */
  private List<FeedPosition> savedPositions = List.of();

  private boolean isWritePending;
  private long nextWriteMillis;

  OwnFeedWatermark(Channel channel) {
    this.channel = channel;
    store = channel.getContext().getStore();
    stateKey = "own-feed-" + channel.getId();
    byte[] state = store.readState(stateKey);
    if (state != null) {
      WireReader reader = new WireReader(ByteBuffer.wrap(state));
      length = reader.readVarint();
      savedPositions = Positions.readList(reader);
    }
  }

  void raiseLength(long sequence) {
    length = Math.max(length, sequence);
  }

  void recordSaved(FeedPosition position) {
    savedPositions = List.of(position);
    isWritePending = true;
    raiseLength(position.sequence());
  }

  /** Returns whether the log reaches the watermark. Also runs a pending write. */
  boolean checkLog() {
    boolean isComplete = channel.getFeedLength(channel.getContext().getSelf()) >= length;
    for (FeedPosition position : savedPositions) {
      isComplete &= channel.getLog().contains(position);
    }
    long nowMillis = channel.getContext().getTimeMillis();
    if (!channel.isOwnFeedIncomplete() && !isComplete) {
      channel.getContext().incrementCounter(Counter.OWN_FEED_LOSSES);
      isWritePending = true;
      nextWriteMillis = nowMillis;
    }
    channel.setOwnFeedIncomplete(!isComplete);
    if (isWritePending && nowMillis >= nextWriteMillis) {
      nextWriteMillis = nowMillis + WRITE_INTERVAL_MILLIS;
      writeState();
    }
    return isComplete;
  }

  private void writeState() {
    try {
      store.writeState(
          stateKey,
          WireWriter.encodeValue(
              writer -> {
                writer.writeVarint(length);
                writer.writeList(savedPositions, FeedPosition::writeTo);
              }));
      isWritePending = false;
      store.syncWrites(failure -> isWritePending |= failure != null);
    } catch (StoreException e) {
      channel.getContext().incrementCounter(Counter.STORE_FAILURES);
    }
  }
}
