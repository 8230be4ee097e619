package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The channels that a device has handed over. It may become their last holder, so after connecting,
 * and then every few minutes, it carries each again, without fetching, to check that three others
 * still hold its log. In between it sends the log's heads to neighbors that carry the channel.
 */
public final class RetiredChannels {
  /** Leaves the first seconds online to the catch-up of the followed channels. */
  private static final int CONNECT_DELAY_MILLIS = 10_000;

  private static final int CHECK_INTERVAL_MILLIS = 240_000;

  /** Without a neighbor to probe, only a check can notice in time that the log is needed. */
  private static final int UNPROBED_INTERVAL_MILLIS = 25_000;

  /** The calls of {@link #sendProbes} that cover a log's heads: 24 s, well within promise 2. */
  private static final int PROBE_ROUND_COUNT = 4;

  private final NodeContext context;
  private final Map<ChannelId, Long> dueMillis = new TreeMap<>();

  private final Map<ChannelId, List<ProbeFrame>> probes = new HashMap<>();

  private final Map<ChannelId, Long> probedMillis = new HashMap<>();
  private int probeRound;

  RetiredChannels(NodeContext context) {
    this.context = context;
  }

  Set<ChannelId> getIds() {
    return dueMillis.keySet();
  }

  void addChannel(ChannelId id) {
    dueMillis.put(id, context.getTimeMillis() + context.addJitter(CHECK_INTERVAL_MILLIS));
  }

  void retireChannel(Channel channel) {
    addChannel(channel.getId());
    probes.put(channel.getId(), ProbeFrame.describeLog(channel, PROBE_ROUND_COUNT));
    probedMillis.put(channel.getId(), context.getTimeMillis());
  }

  void removeChannel(ChannelId id) {
    dueMillis.remove(id);
    probes.remove(id);
    probedMillis.remove(id);
  }

  /** Makes the check of {@code id} due, if it is retired. */
  public void requestCheck(ChannelId id) {
    dueMillis.replace(id, context.getTimeMillis());
  }

  /** Sends the next part of each log's heads. Called every few seconds. */
  public void sendProbes() {
    probeRound = (probeRound + 1) % PROBE_ROUND_COUNT;
    for (Link link : context.getLinks()) {
      for (ChannelId id : link.getNeighbor().getDescriptor().channels()) {
        List<ProbeFrame> frames = probes.get(id);
        if (frames != null && !link.isLiveLaneFull()) {
          for (int index = probeRound % frames.size();
              index < frames.size();
              index += PROBE_ROUND_COUNT) {
            link.sendFrame(frames.get(index));
          }
          probedMillis.put(id, context.getTimeMillis());
        }
      }
    }
  }

  /** Reports the first link after a time without any. */
  public void onConnected() {
    dueMillis.replaceAll((id, millis) -> context.getTimeMillis() + CONNECT_DELAY_MILLIS);
    probedMillis.clear();
  }

  /** Returns one channel whose check is due, or null. */
  public @Nullable ChannelId findDueChannel() {
    for (Map.Entry<ChannelId, Long> entry : dueMillis.entrySet()) {
      long nowMillis = context.getTimeMillis();
      if (entry.getValue() <= nowMillis
          || nowMillis - probedMillis.getOrDefault(entry.getKey(), nowMillis)
              > UNPROBED_INTERVAL_MILLIS) {
        return entry.getKey();
      }
    }
    return null;
  }
}
