package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Since when a device has held each prefix of one log. It is stored with that log. */
final class HoldingTimes {
  private static final String STATE_KEY = "holding-times";

  /** Checkpoints are thinned until a holding time is understated by up to 1 part in this many. */
  private static final int RESOLUTION = 16;

  private final StateStore state;

  /** Oldest first. */
  private final List<Checkpoint> checkpoints = new ArrayList<>();

  /** States that the log had reached {@code position} no later than {@code time}. */
  private record Checkpoint(long position, HoldingClock.Reading time) {
    static Checkpoint readFrom(WireReader reader) {
      return new Checkpoint(
          reader.readVarint(), new HoldingClock.Reading(reader.readVarint(), reader.readVarint()));
    }

    void writeTo(WireWriter writer) {
      writer.writeVarint(position);
      writer.writeVarint(time.uptimeMillis());
      writer.writeVarint(time.wallTimeMillis());
    }
  }

  HoldingTimes(StateStore state) {
    this.state = state;
    byte[] bytes = state.readValue(STATE_KEY);
    if (bytes != null) {
      checkpoints.addAll(
          new WireReader(ByteBuffer.wrap(bytes)).readList(bytes.length, Checkpoint::readFrom));
    }
  }

  /** Returns the append position before which all has been held for {@code periodMillis}, or 0. */
  long findExpiredPosition(HoldingClock.Reading now, long periodMillis) {
    long position = 0;
    for (Checkpoint checkpoint : checkpoints) {
      if (now.getMillisSince(checkpoint.time()) >= periodMillis) {
        position = checkpoint.position();
      }
    }
    return position;
  }

  /** Records that the log has reached {@code position}, which must be synced. */
  void addCheckpoint(long position, HoldingClock.Reading now) {
    // The log is shorter after the loss of its end, and the uptime after the loss of the state.
    checkpoints.replaceAll(
        checkpoint ->
            new Checkpoint(
                Math.min(checkpoint.position(), position),
                new HoldingClock.Reading(
                    Math.min(checkpoint.time().uptimeMillis(), now.uptimeMillis()),
                    (checkpoint.time().wallTimeMillis() > 0 ? checkpoint.time() : now)
                        .wallTimeMillis())));
    if (position
        > (checkpoints.isEmpty() ? 0 : checkpoints.get(checkpoints.size() - 1).position())) {
      checkpoints.add(new Checkpoint(position, now));
    }
    for (int index = checkpoints.size() - 2; index > 0; index--) {
      HoldingClock.Reading next = checkpoints.get(index + 1).time();
      if (next.getMillisSince(checkpoints.get(index - 1).time())
          <= now.getMillisSince(next) / RESOLUTION) {
        checkpoints.remove(index);
      }
    }
  }

  /**
   * Stores the checkpoints, if they have changed.
   *
   * @throws StoreException if the write fails
   */
  void flush() {
    byte[] bytes =
        WireWriter.encodeValue(writer -> writer.writeList(checkpoints, Checkpoint::writeTo));
    if (!checkpoints.isEmpty() && !Arrays.equals(bytes, state.readValue(STATE_KEY))) {
      state.writeValue(STATE_KEY, bytes);
    }
  }
}
