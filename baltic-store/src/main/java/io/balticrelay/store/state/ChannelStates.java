package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.store.context.StoreContext;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The channels' state files. Loading one evicts those that are durable and whose log is closed, so
 * memory does not grow with the channels that the device has ever held.
 */
public final class ChannelStates implements Closeable {
  private final StoreContext context;
  private final Predicate<ChannelId> isLogOpen;
  private final Map<ChannelId, StateMap> loadedStates = new HashMap<>();
  private final UnreadableStates unreadableStates;

  public ChannelStates(StoreContext context, Predicate<ChannelId> isLogOpen) {
    this.context = context;
    this.isLogOpen = isLogOpen;
    unreadableStates = new UnreadableStates(context);
  }

  /** Returns a view that stays valid across evictions. */
  public StateStore getState(ChannelId channel) {
    return new StateStore() {
      @Override
      public byte @Nullable [] readValue(String key) {
        return loadState(channel).readValue(key);
      }

      @Override
      public void writeValue(String key, byte[] value) {
        loadState(channel).writeValue(key, value);
      }

      @Override
      public void removeValue(String key) {
        loadState(channel).removeValue(key);
      }

      @Override
      public List<String> listKeys(String prefix) {
        return loadState(channel).listKeys(prefix);
      }
    };
  }

  public int getLoadedCount() {
    return loadedStates.size();
  }

  @Override
  public void close() {
    loadedStates.values().forEach(StateMap::close);
  }

  private StateMap loadState(ChannelId channel) {
    StateMap state = loadedStates.get(channel);
    if (state == null) {
      evictUnusedStates();
      try {
        state = unreadableStates.openState(channel, isLogOpen.test(channel));
      } catch (IOException e) {
        throw context.reportFailure(
            "read the state of channel " + channel, context.getDirectory(), e);
      }
      loadedStates.put(channel, state);
    }
    return state;
  }

  private void evictUnusedStates() {
    Iterator<Map.Entry<ChannelId, StateMap>> entries = loadedStates.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<ChannelId, StateMap> entry = entries.next();
      if (!isLogOpen.test(entry.getKey()) && entry.getValue().isDurable()) {
        entry.getValue().close();
        entries.remove();
      }
    }
  }
}
