package io.balticrelay.protocol.membership;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.LinkedHashMap;
import java.util.Map;

/** A contact's stable roots, sent on a signaling connection. Different roots reveal a partition. */
public record RootList(Map<ChannelId, MemberId> rootsByScope) implements ControlFrame {
  public static RootList readFrom(WireReader reader) {
    Map<ChannelId, MemberId> rootsByScope = new LinkedHashMap<>();
    WireReader.decodePacked(
        reader.readProto(MembershipSchema.RootList.parser()).getRoots(),
        2 * PeerDescriptor.MAX_CHANNEL_COUNT,
        pair -> {
          ChannelId scope = ChannelId.readFrom(pair);
          rootsByScope.put(scope, MemberId.readFrom(pair));
          return scope;
        });
    return new RootList(rootsByScope);
  }

  @Override
  public int getType() {
    return FrameTypes.ROOT_LIST;
  }

  @Override
  public void writeTo(WireWriter writer) {
    ByteString roots =
        WireWriter.encodePacked(
            rootsByScope.entrySet(),
            (pair, target) -> {
              pair.getKey().writeTo(target);
              pair.getValue().writeTo(target);
            });
    writer.writeProto(MembershipSchema.RootList.newBuilder().setRoots(roots).build());
  }
}
