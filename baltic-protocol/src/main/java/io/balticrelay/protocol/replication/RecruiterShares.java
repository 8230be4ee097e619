package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Charges each log in the byte quota to the member that first recruited this device for it, also
 * once it is an archive. No member's logs may take the last sixteenth of what the others leave.
 */
final class RecruiterShares {
  private static final int RESERVE_DIVISOR = 16;

  /** Keeps the stored value below the limit of 1 MiB. */
  private static final int MAX_STORED_CHANNEL_COUNT = 50_000;

  private final StoredValue storedValue;
  private final Map<ChannelId, MemberId> recruiters = new TreeMap<>();

  RecruiterShares(NodeContext context) {
    storedValue = new StoredValue(context, "first-recruiters", this::writeTo);
    storedValue.readEntries(
        reader -> recruiters.put(ChannelId.readFrom(reader), MemberId.readFrom(reader)));
  }

  void addChannel(ChannelId channel, MemberId recruiter) {
    if (recruiters.putIfAbsent(channel, recruiter) == null) {
      storedValue.markDirty();
    }
  }

  void removeChannel(ChannelId channel) {
    if (recruiters.remove(channel) != null) {
      storedValue.markDirty();
    }
  }

  /**
   * Returns the bytes by which {@code channel} may grow.
   *
   * @param requester the member to charge if {@code channel} has no recruiter yet
   * @param logBytes the size of each log that counts towards {@code quotaBytes}
   */
  long getAvailableBytes(
      ChannelId channel, MemberId requester, Map<ChannelId, Long> logBytes, long quotaBytes) {
    MemberId recruiter = recruiters.getOrDefault(channel, requester);
    long usedBytes = 0;
    long freeBytes = quotaBytes;
    for (Map.Entry<ChannelId, Long> log : logBytes.entrySet()) {
      freeBytes -= log.getValue();
      usedBytes += recruiter.equals(recruiters.get(log.getKey())) ? log.getValue() : 0;
    }
    return freeBytes - Math.max(0, usedBytes + freeBytes) / RESERVE_DIVISOR;
  }

  void flush() {
    storedValue.flush();
  }

  private void writeTo(WireWriter writer) {
    recruiters.entrySet().stream()
        .limit(MAX_STORED_CHANNEL_COUNT)
        .forEach(
            entry -> {
              entry.getKey().writeTo(writer);
              entry.getValue().writeTo(writer);
            });
  }
}
