package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.ArrayList;
import java.util.List;

/** Changes to the sender's active view, which tell the receiver whom the sender can broker. */
public record ViewUpdate(List<PeerDescriptor> added, List<MemberId> removed)
    implements ControlFrame {
  static final int MAX_REMOVED_COUNT = 8192;

  /** Keeps a frame of the largest descriptors below {@link Frame#MAX_BYTES}. */
  private static final int MAX_ADDED_COUNT = 22;

  public static ViewUpdate readFrom(WireReader reader) {
    MembershipSchema.ViewUpdate fields = reader.readProto(MembershipSchema.ViewUpdate.parser());
    return new ViewUpdate(
        PeerDescriptor.fromProtos(fields.getAddedList(), MAX_ADDED_COUNT),
        WireReader.decodePacked(fields.getRemoved(), MAX_REMOVED_COUNT, MemberId::readFrom));
  }

  /** Returns at least one frame, and as many as the changes need. */
  static List<ViewUpdate> splitUpdate(List<PeerDescriptor> added, List<MemberId> removed) {
    List<ViewUpdate> frames = new ArrayList<>();
    for (int start = 0; start == 0 || start < added.size(); start += MAX_ADDED_COUNT) {
      frames.add(
          new ViewUpdate(
              added.subList(start, Math.min(added.size(), start + MAX_ADDED_COUNT)),
              start == 0 ? removed : List.of()));
    }
    return frames;
  }

  @Override
  public int getType() {
    return FrameTypes.VIEW_UPDATE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.ViewUpdate.Builder fields =
        MembershipSchema.ViewUpdate.newBuilder()
            .setRemoved(WireWriter.encodePacked(removed, MemberId::writeTo));
    added.forEach(member -> fields.addAdded(member.toProto()));
    writer.writeProto(fields.build());
  }
}
