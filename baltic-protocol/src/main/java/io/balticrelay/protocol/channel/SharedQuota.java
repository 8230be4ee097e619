package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap that each member's rosters and epochs take beyond their quota in one channel. All of a
 * device's channels share it, so a faulty member cannot multiply it, and exhausts only its own.
 */
public final class SharedQuota {
  public static final int MAX_BYTES_PER_SIGNER = 16 << 20;

  private final Map<MemberId, Map<ChannelId, Integer>> usedBytes = new HashMap<>();

  /** Returns whether {@code signer} may use {@code byteCount} in {@code channel}. */
  public boolean hasCapacity(MemberId signer, ChannelId channel, int byteCount) {
    long totalBytes = byteCount;
    for (Map.Entry<ChannelId, Integer> use : usedBytes.getOrDefault(signer, Map.of()).entrySet()) {
      totalBytes += use.getKey().equals(channel) ? 0 : use.getValue();
    }
    return byteCount <= 0 || totalBytes <= MAX_BYTES_PER_SIGNER;
  }

  /** Records that {@code signer} uses {@code byteCount} in {@code channel}, if that is positive. */
  public void recordUse(MemberId signer, ChannelId channel, int byteCount) {
    if (byteCount > 0) {
      usedBytes.computeIfAbsent(signer, unused -> new HashMap<>()).put(channel, byteCount);
    }
  }
}
