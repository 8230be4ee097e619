package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A sample of a log that the sender has handed over. A carrier that is caught up and lacks part of
 * it answers by recruiting the sender.
 */
public record ProbeFrame(ChannelId channel, long messageCount, List<FeedPosition> heads)
    implements ChannelFrame {
  private static final int MAX_HEAD_COUNT = 8;

  static ProbeFrame sampleLog(Channel channel) {
    List<FeedPosition> heads = channel.getLog().getHeads();
    int sampleCount = Math.min(MAX_HEAD_COUNT, heads.size());
    List<FeedPosition> sample = new ArrayList<>();
    for (int index = 0; index < sampleCount; index++) {
      sample.add(heads.get(index * heads.size() / sampleCount));
    }
    return new ProbeFrame(channel.getId(), channel.getLog().getMessageCount(), sample);
  }

  public static ProbeFrame readFrom(ChannelId channel, WireReader reader) {
    return new ProbeFrame(
        channel, reader.readVarint(), reader.readList(MAX_HEAD_COUNT, FeedPosition::readFrom));
  }

  public boolean isCoveredBy(ChannelLog log) {
    return log.getMessageCount() >= messageCount && heads.stream().allMatch(log::contains);
  }

  @Override
  public int getType() {
    return FrameTypes.PROBE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeVarint(messageCount);
    writer.writeList(heads, FeedPosition::writeTo);
  }
}
