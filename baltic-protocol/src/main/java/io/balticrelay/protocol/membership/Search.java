package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.ControlFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Floods the membership for carriers of {@code channel} that are outside the origin's component.
 *
 * @param leader the leader of the origin's component, or null if the origin has no link in it
 * @param path the members that have sent the frame, from the origin on
 */
record Search(
    long id, ChannelId channel, @Nullable MemberId leader, int maxHopCount, List<MemberId> path)
    implements ControlFrame {
  static final int TYPE = 23;

  static Search readFrom(WireReader reader) {
    return new Search(
        reader.readLong(),
        ChannelId.readFrom(reader),
        reader.readOptional(MemberId::readFrom),
        reader.readCount(Route.MAX_LENGTH),
        Route.readPath(reader));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(id);
    channel.writeTo(writer);
    writer.writeOptional(leader, MemberId::writeTo);
    writer.writeVarint(maxHopCount);
    writer.writeList(path, MemberId::writeTo);
  }
}
