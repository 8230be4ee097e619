package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Travels to the membership's leader, which introduces the components of a channel to each other.
 *
 * @param path the members that have sent the frame, from the origin on
 */
record Search(ChannelId channel, Purpose purpose, PeerDescriptor origin, List<MemberId> path)
    implements ControlFrame {
  static final int TYPE = 23;

  /** What the origin is to its channel. */
  enum Purpose {
    /** It has no link in the channel, so any carrier will do. */
    ENTER,
    /** It leads a component, and looks for the others. */
    LEAD,
    /** It is neither any longer. */
    WITHDRAW
  }

  static Search readFrom(WireReader reader) {
    return new Search(
        ChannelId.readFrom(reader),
        reader.readEnum(Purpose.values()),
        PeerDescriptor.readFrom(reader),
        Route.readPath(reader));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeEnum(purpose);
    origin.writeTo(writer);
    writer.writeList(path, MemberId::writeTo);
  }
}
