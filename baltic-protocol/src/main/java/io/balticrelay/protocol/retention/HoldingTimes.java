package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Since when a device has held each prefix of one log. It is stored with that log. */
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
  private record Checkpoint(long position, HoldingClock.Reading time) {
    static Checkpoint readFrom(WireReader reader) {
      return new Checkpoint(
          reader.readVarint(), new HoldingClock.Reading(reader.readVarint(), reader.readVarint()));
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
      checkpoints.addAll(
          new WireReader(ByteBuffer.wrap(bytes)).readList(bytes.length, Checkpoint::readFrom));
    }
    limitCheckpoints(position, clock.getReading());
    recordPosition(position);
  }

  /** Returns the append position before which all has been held for {@code durationMillis}. */
  long findPositionHeldFor(long durationMillis) {
    HoldingClock.Reading now = clock.getReading();
    long position = 0;
    for (Checkpoint checkpoint : checkpoints) {
      if (now.getMillisSince(checkpoint.time()) >= durationMillis) {
        position = checkpoint.position();
      }
    }
    return position;
  }

  /** Records that the log now ends at {@code position}. Costs little if that has not changed. */
  void recordPosition(long position) {
    HoldingClock.Reading now = clock.getReading();
    long lastPosition =
        checkpoints.isEmpty() ? 0 : checkpoints.get(checkpoints.size() - 1).position();
    if (position < lastPosition || wasConfirmed != (now.confirmedMillis() > 0)) {
      limitCheckpoints(position, now);
    }
    if (position <= lastPosition) {
      return;
    }
    checkpoints.add(new Checkpoint(position, now));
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
    checkpoints.replaceAll(
        checkpoint -> {
          long uptimeMillis = Math.min(checkpoint.time().uptimeMillis(), now.uptimeMillis());
          long confirmedMillis = checkpoint.time().confirmedMillis();
          long maxMillis = now.confirmedMillis() - (now.uptimeMillis() - uptimeMillis);
          if (wasConfirmed && (confirmedMillis == 0 || confirmedMillis > maxMillis)) {
            confirmedMillis = maxMillis;
          }
          return new Checkpoint(
              Math.min(checkpoint.position(), position),
              new HoldingClock.Reading(uptimeMillis, confirmedMillis));
        });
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
    byte[] bytes =
        WireWriter.encodeValue(writer -> writer.writeList(checkpoints, Checkpoint::writeTo));
    return () -> getState().writeValue(STATE_KEY, bytes);
  }

  private StateStore getState() {
    return store.getChannelState(channel);
  }
}
