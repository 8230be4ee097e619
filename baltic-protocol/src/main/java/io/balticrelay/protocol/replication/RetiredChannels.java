package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The channels that a device has handed over. It may become their last holder, so after connecting,
 * and then every few minutes, it carries each again, without fetching, to check that three others
 * still hold its log.
 */
public final class RetiredChannels {
  /** Leaves the first seconds online to the catch-up of the followed channels. */
  private static final int CONNECT_DELAY_MILLIS = 10_000;

  private static final int CHECK_INTERVAL_MILLIS = 240_000;

  private final NodeContext context;
  private final Map<ChannelId, Long> dueMillis = new TreeMap<>();

  RetiredChannels(NodeContext context) {
    this.context = context;
  }

  Set<ChannelId> getIds() {
    return dueMillis.keySet();
  }

  void addChannel(ChannelId id) {
    dueMillis.put(id, context.getTimeMillis() + context.addJitter(CHECK_INTERVAL_MILLIS));
  }

  void removeChannel(ChannelId id) {
    dueMillis.remove(id);
  }

  /** Reports the first link after a time without any. */
  public void onConnected() {
    dueMillis.replaceAll((id, millis) -> context.getTimeMillis() + CONNECT_DELAY_MILLIS);
  }

  /** Returns one channel whose check is due, or null. */
  public @Nullable ChannelId findDueChannel() {
    for (Map.Entry<ChannelId, Long> entry : dueMillis.entrySet()) {
      if (entry.getValue() <= context.getTimeMillis()) {
        return entry.getKey();
      }
    }
    return null;
  }
}
