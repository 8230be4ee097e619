package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What an earlier release, which recorded no first opening of a channel, has left to this one.
 *
 * @param timeMillis the wall time of the upgrade, or 0 if this release has created the store
 * @param followedChannels the channels that the device followed before the upgrade
 */
public record StoreUpgrade(long timeMillis, List<ChannelId> followedChannels) {
  /** The only key that a node writes before it starts its protocol. */
  public static final String STATE_KEY = "floor-gaps-upgrade";

  /**
   * Returns the stored value. The first call on a store writes it, and must precede this release's
   * first write to a log.
   *
   * @param followedChannels the channels that the device followed before this start
   */
  public static StoreUpgrade loadUpgrade(
      MessageStore store, Collection<ChannelId> followedChannels, long wallTimeMillis) {
    byte[] stored = store.readState(STATE_KEY);
    if (stored != null) {
      return decodeUpgrade(ByteBuffer.wrap(stored));
    }
    StoreUpgrade upgrade = new StoreUpgrade(wallTimeMillis, new ArrayList<>(followedChannels));
    try {
      if (store.listLogs().isEmpty()) {
        upgrade = new StoreUpgrade(0, List.of());
      }
      store.writeState(STATE_KEY, WireWriter.encodeValue(upgrade::writeTo));
    } catch (StoreException expected) {
      // The store has reported it, and the next call tries again.
    }
    return upgrade;
  }

  private static StoreUpgrade decodeUpgrade(ByteBuffer buffer) {
    WireReader reader = new WireReader(buffer);
    long timeMillis = reader.readLong();
    List<ChannelId> channels = new ArrayList<>();
    while (reader.hasRemaining()) {
      channels.add(ChannelId.readFrom(reader));
    }
    return new StoreUpgrade(timeMillis, channels);
  }

  private void writeTo(WireWriter writer) {
    writer.writeLong(timeMillis);
    followedChannels.forEach(channel -> channel.writeTo(writer));
  }
}
