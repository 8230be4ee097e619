package io.balticrelay.protocol.overlay;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * Identifies the messages in one member's archive of {@code channel}.
 *
 * @param hash equal for archives with the same messages, and never {@link #UNKNOWN_HASH}
 * @param isCopied whether a laptop has fetched all of these messages from this member
 */
public record ArchiveVersion(ChannelId channel, long hash, long messageCount, boolean isCopied) {
  public static final long UNKNOWN_HASH = 0;

  public static ArchiveVersion readFrom(WireReader reader) {
    return new ArchiveVersion(
        ChannelId.readFrom(reader), reader.readLong(), reader.readVarint(), reader.readBoolean());
  }

  public void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeLong(hash);
    writer.writeVarint(messageCount);
    writer.writeBoolean(isCopied);
  }
}
