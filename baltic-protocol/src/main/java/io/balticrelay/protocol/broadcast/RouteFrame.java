package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * The sender's route to the root of its tree.
 *
 * @param rootRank identifies the root; the lowest rank wins
 * @param cost the delay to the root in milliseconds, plus penalties for poor forwarders
 * @param path the short ids of the members from the root to the sender
 */
public record RouteFrame(ChannelId channel, long rootRank, int cost, List<Integer> path)
    implements ChannelFrame {
  static final int MAX_PATH_LENGTH = 24;
  static final int MAX_COST = 1_000_000;

  public static RouteFrame readFrom(ChannelId channel, WireReader reader) {
    return new RouteFrame(
        channel,
        reader.readLong(),
        reader.readCount(MAX_COST),
        reader.readList(MAX_PATH_LENGTH, WireReader::readInt));
  }

  @Override
  public int getType() {
    return FrameTypes.ROUTE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeLong(rootRank);
    writer.writeVarint(cost);
    writer.writeList(path, (shortId, target) -> target.writeInt(shortId));
  }
}
