package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Some heads of a log that the sender has handed over. A carrier that is caught up and lacks part
 * of it answers by recruiting the sender.
 */
public record ProbeFrame(ChannelId channel, long messageCount, List<FeedPosition> heads)
    implements ChannelFrame {
  private static final int MIN_PAGE_SIZE = 8;

  /**
   * Divides the heads of the log into {@code frameCount} frames, as far as the page sizes allow.
   */
  static List<ProbeFrame> describeLog(Channel channel, int frameCount) {
    List<FeedPosition> heads = channel.getLog().getHeads();
    long messageCount = channel.getLog().getMessageCount();
    int pageSize =
        Math.min(Positions.MAX_COUNT, Math.max(MIN_PAGE_SIZE, 1 + heads.size() / frameCount));
    List<ProbeFrame> frames = new ArrayList<>();
    for (int start = 0; start < heads.size(); start += pageSize) {
      List<FeedPosition> page = heads.subList(start, Math.min(heads.size(), start + pageSize));
      frames.add(new ProbeFrame(channel.getId(), messageCount, page));
    }
    return frames;
  }

  public static ProbeFrame readFrom(ChannelId channel, WireReader reader) {
    return new ProbeFrame(channel, reader.readVarint(), Positions.readList(reader));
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
