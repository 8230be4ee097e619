package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StateStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The updates of channel states that the store has refused, as on a full disk. They are retried in
 * order every second, also after their channel has closed.
 */
public final class PendingStateWrites {
  private static final int RETRY_MILLIS = 1_000;

  private final NodeContext context;
  private final Timer retryTimer;

  /** A null value removes its key. */
  private final Map<ChannelId, Map<String, byte @Nullable []>> updatesByChannel =
      new LinkedHashMap<>();

  PendingStateWrites(NodeContext context) {
    this.context = context;
    this.retryTimer = context.createTimer(this::retryWrites);
  }

  /** Returns the unwritten values of {@code channel} by key; null stands for a removal. */
  public Map<String, byte @Nullable []> getUpdates(ChannelId channel) {
    return Collections.unmodifiableMap(
        updatesByChannel.getOrDefault(channel, Collections.emptyMap()));
  }

  /** Writes {@code value}, or removes {@code key} if it is null, now or once the store accepts. */
  public void submitUpdate(ChannelId channel, String key, byte @Nullable [] value) {
    boolean isFirst = !updatesByChannel.containsKey(channel);
    updatesByChannel.computeIfAbsent(channel, unused -> new LinkedHashMap<>()).put(key, value);
    if (isFirst) {
      tryWrites(channel);
    }
  }

  /**
   * Writes the pending updates of {@code channel}.
   *
   * @throws io.balticrelay.protocol.port.StoreException if a write fails
   */
  public void writeUpdates(ChannelId channel) {
    Map<String, byte @Nullable []> updates = updatesByChannel.get(channel);
    if (updates == null) {
      return;
    }
    StateStore state = context.getStore().getChannelState(channel);
    Iterator<Map.Entry<String, byte @Nullable []>> entries = updates.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<String, byte @Nullable []> update = entries.next();
      byte[] value = update.getValue();
      if (value == null) {
        state.removeValue(update.getKey());
      } else {
        state.writeValue(update.getKey(), value);
      }
      entries.remove();
    }
    updatesByChannel.remove(channel);
  }

  private void retryWrites() {
    for (ChannelId channel : new ArrayList<>(updatesByChannel.keySet())) {
      if (tryWrites(channel)) {
        context.requestSync();
      }
    }
  }

  private boolean tryWrites(ChannelId channel) {
    boolean isWritten = context.tryStoreOperation(() -> writeUpdates(channel));
    if (!isWritten) {
      retryTimer.scheduleWithin(RETRY_MILLIS);
    }
    return isWritten;
  }
}
