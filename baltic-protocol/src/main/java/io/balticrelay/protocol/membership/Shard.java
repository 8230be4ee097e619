package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;

/**
 * One of {@code count} equal ranges of channel ids. A channel and its derived scopes are in the
 * same one.
 */
record Shard(int index, int count) {
  static final int MAX_COUNT = 32;
  static final Shard ALL = new Shard(0, 1);

  static Shard findShard(ChannelId channel, int count) {
    long leadingBits = (channel.getScopeGroup().value() >>> 8) & 0xFFFF_FFFFL;
    return new Shard((int) ((leadingBits * count) >>> Integer.SIZE), count);
  }

  static Shard fromFields(int index, int maxIndex) {
    return new Shard(
        WireReader.requireCount("shard_index", index, maxIndex),
        WireReader.requireCount("max_shard_index", maxIndex, MAX_COUNT - 1) + 1);
  }

  boolean contains(ChannelId channel) {
    return findShard(channel, count).index == index;
  }
}
