package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * HyParView's FORWARDJOIN: a random walk within {@code scope}. Its last member cannot dial the
 * joiner, so it replies along {@code path}, and the joiner links to it hop by hop.
 *
 * @param path the members that have sent the frame, from the joiner on
 */
record ForwardJoin(ChannelId scope, PeerDescriptor joiner, List<MemberId> path)
    implements ControlFrame {
  static final int TYPE = 21;

  static ForwardJoin readFrom(WireReader reader) {
    return new ForwardJoin(
        ChannelId.readFrom(reader), PeerDescriptor.readFrom(reader), Route.readPath(reader));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    scope.writeTo(writer);
    joiner.writeTo(writer);
    writer.writeList(path, MemberId::writeTo);
  }
}
