package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Since when a device has held each prefix of one log. It is stored beside that log, which can lose
 * records and reuse their positions, so a checkpoint counts only for the messages that it hashes.
 * The clock is stored in another file, so a confirmed time counts only if the clock has its epoch.
 */
public final class HoldingTimes {
  private static final String STATE_KEY = "holding-times";

  /** Checkpoints are thinned until a holding time is understated by up to 1 part in this many. */
  private static final int RESOLUTION = 16;

  private final ChannelId channel;
  private final MessageStore store;
  private final HoldingClock clock;

  /** Oldest first. */
  private final List<Checkpoint> checkpoints = new ArrayList<>();

  private boolean wasConfirmed;

  /** States that the log had reached {@code position} no later than {@code time}. */
  private record Checkpoint(long position, HoldingClock.Reading time, int messageHash) {
    /** Leaves {@code messageHash} 0. The hashes follow the list, where earlier releases end. */
    static Checkpoint readFrom(WireReader reader) {
      return new Checkpoint(
          reader.readVarint(),
          new HoldingClock.Reading(reader.readVarint(), reader.readVarint()),
          0);
    }

    void writeTo(WireWriter writer) {
      writer.writeVarint(position);
      writer.writeVarint(time.uptimeMillis());
      writer.writeVarint(time.confirmedMillis());
    }
  }

  /** Reads the checkpoints of a log that ends at {@code position}. */
  HoldingTimes(ChannelId channel, long position, MessageStore store, HoldingClock clock) {
    this.channel = channel;
    this.store = store;
    this.clock = clock;
    byte[] bytes = getState().readValue(STATE_KEY);
    if (bytes != null) {
      readCheckpoints(bytes, position);
    }
    limitCheckpoints(position, clock.getReading());
    recordPosition(position);
  }

  private void readCheckpoints(byte[] bytes, long endPosition) {
    WireReader reader = new WireReader(ByteBuffer.wrap(bytes));
    List<Checkpoint> stored = reader.readList(bytes.length, Checkpoint::readFrom);
    boolean hasHashes = reader.hasRemaining();
    int[] hashes = new int[hasHashes ? stored.size() : 0];
    Arrays.setAll(hashes, unused -> reader.readInt());
    // An earlier release stored no epoch, and its backup may pair these times with an older clock.
    boolean isComparable = reader.hasRemaining() && clock.hasEpoch(reader.readLong());
    try {
      for (int index = 0; index < stored.size(); index++) {
        long position = stored.get(index).position();
        HoldingClock.Reading time = stored.get(index).time();
        if (position <= endPosition) {
          checkpoints.add(
              new Checkpoint(
                  position,
                  isComparable ? time : new HoldingClock.Reading(time.uptimeMillis(), 0),
                  hasHashes ? hashes[index] : hashMessagesBefore(position)));
        }
      }
      if (!hasHashes && checkpoints.size() < stored.size()) {
        // Once the log has grown again, nothing would show that it was shorter.
        getState().writeValue(STATE_KEY, encodeCheckpoints());
      }
    } catch (StoreException expected) {
      // The store has reported it. Fewer checkpoints only delay a pruning.
    }
  }

  private int hashMessagesBefore(long position) {
    return store.openLog(channel).hashMessagesBefore(position);
  }

  /** Returns the append position before which all has been held for {@code durationMillis}. */
  long findPositionHeldFor(long durationMillis) {
    HoldingClock.Reading now = clock.getReading();
    try {
      for (int index = checkpoints.size() - 1; index >= 0; index--) {
        Checkpoint checkpoint = checkpoints.get(index);
        if (now.getMillisSince(checkpoint.time()) >= durationMillis) {
          if (checkpoint.messageHash() == hashMessagesBefore(checkpoint.position())) {
            return checkpoint.position();
          }
          checkpoints.remove(index);
        }
      }
    } catch (StoreException expected) {
      // The store has reported it, and the age of every message is unknown.
    }
    return 0;
  }

  /**
   * Returns how long the newest message has been held. It counts downtime that no neighbor has
   * confirmed yet, and so must not cause a deletion.
   *
   * @throws StoreException if the log is unreadable
   */
  public long estimateNewestHoldingMillis() {
    int messageHash = hashMessagesBefore(store.openLog(channel).getAppendPosition());
    for (Checkpoint checkpoint : checkpoints) {
      if (checkpoint.messageHash() == messageHash) {
        return clock.estimateReading().getMillisSince(checkpoint.time());
      }
    }
    return 0;
  }

  long getLastPosition() {
    return checkpoints.isEmpty() ? 0 : checkpoints.get(checkpoints.size() - 1).position();
  }

  /** Records that the log now ends at {@code position}. Costs little if that has not changed. */
  void recordPosition(long position) {
    HoldingClock.Reading now = clock.getReading();
    long lastPosition = getLastPosition();
    if (position < lastPosition || wasConfirmed != (now.confirmedMillis() > 0)) {
      limitCheckpoints(position, now);
    }
    if (position <= lastPosition) {
      return;
    }
    checkpoints.add(new Checkpoint(position, now, hashMessagesBefore(position)));
    for (int index = checkpoints.size() - 2; index > 0; index--) {
      HoldingClock.Reading next = checkpoints.get(index + 1).time();
      if (next.getMillisSince(checkpoints.get(index - 1).time())
          <= now.getMillisSince(next) / RESOLUTION) {
        checkpoints.remove(index);
      }
    }
  }

  /**
   * The log is shorter after the loss of its end, and the clocks are earlier after the loss of the
   * device's state. A checkpoint without a confirmed time gets the latest that it can have had.
   */
  private void limitCheckpoints(long position, HoldingClock.Reading now) {
    wasConfirmed = now.confirmedMillis() > 0;
    checkpoints.removeIf(checkpoint -> checkpoint.position() > position);
    checkpoints.replaceAll(
        checkpoint ->
            new Checkpoint(
                checkpoint.position(),
                now.limitReading(checkpoint.time()),
                checkpoint.messageHash()));
  }

  /**
   * Returns the write of the current checkpoints, which must run only after a sync of the log.
   *
   * @return an action that throws {@code StoreException} if it fails
   */
  Runnable prepareWrite() {
    if (checkpoints.isEmpty()) {
      return () -> {};
    }
    byte[] bytes = encodeCheckpoints();
    return () -> getState().writeValue(STATE_KEY, bytes);
  }

  private byte[] encodeCheckpoints() {
    long epoch = clock.getEpoch();
    return WireWriter.encodeValue(
        writer -> {
          writer.writeList(checkpoints, Checkpoint::writeTo);
          checkpoints.forEach(checkpoint -> writer.writeInt(checkpoint.messageHash()));
          writer.writeLong(epoch);
        });
  }

  HoldingClock getClock() {
    return clock;
  }

  private StateStore getState() {
    return store.getChannelState(channel);
  }
}
