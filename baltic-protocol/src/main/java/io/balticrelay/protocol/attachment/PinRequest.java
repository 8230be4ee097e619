package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.List;

/**
 * Asks the receiver to fetch an attachment from the sender and pin it, and to find the remaining
 * holders. The sender repeats it while it waits.
 *
 * @param holderCount the number of holders that are needed, the receiver included
 * @param excludedMembers the sender, those before it in the chain, and the known holders
 */
public record PinRequest(AttachmentId id, int holderCount, List<MemberId> excludedMembers)
    implements AttachmentFrame {
  /** The limit on {@code holderCount} plus the excluded members, a sum that a chain keeps. */
  private static final int MAX_MEMBER_COUNT = 16;

  public static PinRequest readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.PinRequest fields = reader.readProto(AttachmentSchema.PinRequest.parser());
    int holderCount =
        (int)
            WireReader.requireRange(
                "holder_count", fields.getHolderCount(), 1, Placement.HOLDER_COUNT);
    return new PinRequest(
        id,
        holderCount,
        WireReader.decodePacked(
            fields.getExcludedMembers(), MAX_MEMBER_COUNT - holderCount, MemberId::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.PIN_REQUEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.PinRequest.newBuilder()
            .setHolderCount(holderCount)
            .setExcludedMembers(WireWriter.encodePacked(excludedMembers, MemberId::writeTo))
            .build());
  }
}
