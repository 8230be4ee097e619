package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;

/** A step of the {@link HolderExchange}. */
public record HolderListFrame(AttachmentId id, Kind kind, HolderList list)
    implements AttachmentFrame {
  /** The wire numbers are the ordinals. */
  public enum Kind {
    /** A sample of the sender's lists that name the receiver. The receiver does not store it. */
    PROBE,
    /** Answers a probe that differs from the sender's state, and asks for all those lists. */
    REQUEST,
    /** A list to store. */
    UPDATE,
    /** A list that names the sender, which no longer has the attachment. */
    MISSING
  }

  public static HolderListFrame readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.HolderListFrame fields =
        reader.readProto(AttachmentSchema.HolderListFrame.parser());
    return new HolderListFrame(
        id,
        WireReader.decodeEnum(fields.getKindValue(), Kind.values()),
        HolderList.fromProto(fields.getList()));
  }

  @Override
  public int getType() {
    return FrameTypes.HOLDER_LIST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.HolderListFrame.newBuilder()
            .setKindValue(WireWriter.encodeEnum(kind))
            .setList(list.toProto())
            .build());
  }
}
