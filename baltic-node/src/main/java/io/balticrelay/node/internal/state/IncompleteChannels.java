package io.balticrelay.node.internal.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The channels that have not been current since a log got a floor, and so may lack messages that
 * precede those above that floor. They survive restarts. The protocol thread changes them.
 */
public final class IncompleteChannels {
  private static final String STATE_KEY = "incomplete-channels";

  private final StateStore state;
  private final Set<ChannelId> channels = new ConcurrentSkipListSet<>();
  private final Set<ChannelId> caughtUpChannels = new ConcurrentSkipListSet<>();

  public IncompleteChannels(StateStore state) {
    this.state = state;
    byte[] bytes = state.readValue(STATE_KEY);
    if (bytes != null) {
      channels.addAll(
          new WireReader(ByteBuffer.wrap(bytes)).readList(bytes.length, ChannelId::readFrom));
    }
  }

  /** Returns a copy. Thread-safe. */
  public Set<ChannelId> getChannels() {
    // TreeSet's constructor and addAll fail if a sorted source shrinks during the copy.
    Set<ChannelId> copy = new TreeSet<>();
    channels.forEach(copy::add);
    return copy;
  }

  public void onFloorAdded(Set<ChannelId> followedChannels) {
    boolean isChanged = channels.retainAll(followedChannels);
    for (ChannelId channel : followedChannels) {
      isChanged |= !caughtUpChannels.contains(channel) && channels.add(channel);
    }
    if (isChanged) {
      writeChannels();
    }
  }

  /** Thread-safe. */
  public boolean isCaughtUp(ChannelId channel) {
    return caughtUpChannels.contains(channel);
  }

  public void setCaughtUp(ChannelId channel, boolean isCaughtUp) {
    if (!isCaughtUp) {
      caughtUpChannels.remove(channel);
      return;
    }
    caughtUpChannels.add(channel);
    if (channels.remove(channel)) {
      writeChannels();
    }
  }

  private void writeChannels() {
    try {
      state.writeValue(
          STATE_KEY,
          WireWriter.encodeValue(writer -> writer.writeList(channels, ChannelId::writeTo)));
    } catch (StoreException expected) {
      // The store has reported it, and the next change writes the whole set.
    }
  }
}
