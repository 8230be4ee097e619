package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;

/** Asks for an {@link Availability}, and for its updates while the receiver downloads. */
public record AvailabilityQuery(AttachmentId id) implements AttachmentFrame {
  public static AvailabilityQuery readFrom(AttachmentId id, WireReader reader) {
    reader.readProto(AttachmentSchema.Query.parser());
    return new AvailabilityQuery(id);
  }

  @Override
  public int getType() {
    return FrameTypes.ATTACHMENT_QUERY;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(AttachmentSchema.Query.getDefaultInstance());
  }
}
