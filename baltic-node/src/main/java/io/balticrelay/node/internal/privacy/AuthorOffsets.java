package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A stored offset of one channel for each author. A higher value is visible only once it is
 * durable. Any thread may read; changes run on the protocol thread.
 */
final class AuthorOffsets {
  private final NodeServices services;
  private final ChannelId channel;
  private final StateStore state;
  private final String keyPrefix;
  private final Map<MemberId, Long> offsets = new ConcurrentHashMap<>();

  AuthorOffsets(NodeServices services, ChannelId channel, String keyPrefix) {
    this.services = services;
    this.channel = channel;
    this.state = services.store().getChannelState(channel);
    this.keyPrefix = keyPrefix;
    for (String stateKey : state.listKeys(keyPrefix)) {
      byte[] value = state.readValue(stateKey);
      if (value != null) {
        offsets.put(
            MemberId.parse(stateKey.substring(keyPrefix.length())),
            WireReader.decodeValue(ByteBuffer.wrap(value), WireReader::readVarint));
      }
    }
  }

  Set<MemberId> getAuthors() {
    return offsets.keySet();
  }

  /** Returns whether {@code offset} is positive and at most that of {@code author}. */
  boolean coversOffset(MemberId author, long offset) {
    return offset > 0 && offset <= offsets.getOrDefault(author, 0L);
  }

  void raiseOffset(MemberId author, long minOffset, SyncCallback callback) {
    long offset = Math.max(minOffset, offsets.getOrDefault(author, 0L));
    state.writeValue(
        keyPrefix + author, WireWriter.encodeValue(writer -> writer.writeVarint(offset)));
    services
        .store()
        .syncWrites(
            channel,
            failure -> {
              if (failure == null) {
                offsets.merge(author, offset, Math::max);
              }
              callback.onResult(failure);
            });
  }
}
