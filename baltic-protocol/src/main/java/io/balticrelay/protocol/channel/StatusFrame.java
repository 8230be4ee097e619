package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * The sender's state in a channel. Every message that the counts include has been pushed or
 * announced earlier on the same lane, so the receiver can check that it has missed nothing.
 *
 * @param laptopPeerCount the laptops among the sender's neighbors in the channel
 */
public record StatusFrame(
    ChannelId channel,
    SyncState state,
    boolean isFollower,
    int laptopPeerCount,
    long messageCount,
    long payloadBytes,
    long vectorHash)
    implements ChannelFrame {
  public static StatusFrame describeChannel(Channel channel) {
    ChannelLog log = channel.getLog();
    return new StatusFrame(
        channel.getId(),
        channel.getSyncState(),
        channel.getRole() == Channel.Role.FOLLOWER,
        channel.countLaptopPeers(),
        log.getMessageCount(),
        log.getPayloadBytes(),
        log.getVectorHash());
  }

  public static StatusFrame readFrom(ChannelId channel, WireReader reader) {
    return new StatusFrame(
        channel,
        reader.readEnum(SyncState.values()),
        reader.readBoolean(),
        reader.readCount(Integer.MAX_VALUE),
        reader.readVarint(),
        reader.readVarint(),
        reader.readLong());
  }

  @Override
  public int getType() {
    return FrameTypes.STATUS;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeEnum(state);
    writer.writeBoolean(isFollower);
    writer.writeVarint(laptopPeerCount);
    writer.writeVarint(messageCount);
    writer.writeVarint(payloadBytes);
    writer.writeLong(vectorHash);
  }
}
