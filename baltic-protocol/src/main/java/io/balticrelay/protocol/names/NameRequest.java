package io.balticrelay.protocol.names;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.NamesSchema;
import java.util.List;

/** Asks for the display names of {@code members}. */
public record NameRequest(long requestId, List<MemberId> members) implements Frame {
  static final int MAX_MEMBER_COUNT = 512;

  public static NameRequest readFrom(WireReader reader) {
    NamesSchema.NameRequest fields = reader.readProto(NamesSchema.NameRequest.parser());
    return new NameRequest(
        fields.getRequestId(),
        WireReader.decodePacked(fields.getMembers(), MAX_MEMBER_COUNT, MemberId::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.NAME_REQUEST;
  }

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        NamesSchema.NameRequest.newBuilder()
            .setRequestId(requestId)
            .setMembers(WireWriter.encodePacked(members, MemberId::writeTo))
            .build());
  }
}
