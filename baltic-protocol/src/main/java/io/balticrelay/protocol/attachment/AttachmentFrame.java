package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.UnknownFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** A frame about one attachment. It needs no open channel on its link. */
public interface AttachmentFrame extends Frame {
  /** The longest retry delay that a peer may ask for. */
  int MAX_RETRY_MILLIS = 600_000;

  /** Decodes a frame of {@code type}, or returns an {@link UnknownFrame} for another type. */
  static Frame readFrom(int type, WireReader reader) {
    return switch (type) {
      case FrameTypes.ATTACHMENT_QUERY ->
          AvailabilityQuery.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.ATTACHMENT_AVAILABILITY ->
          Availability.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.BLOCK_REQUEST -> BlockRequest.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.BLOCK_RESPONSE ->
          BlockResponse.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.HOLDER_LIST ->
          HolderListFrame.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.PIN_REQUEST -> PinRequest.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.PIN_RESPONSE -> PinResponse.readFrom(AttachmentId.readFrom(reader), reader);
      case FrameTypes.HOLDER_ROUTE -> HolderRoute.readFrom(AttachmentId.readFrom(reader), reader);
      default -> UnknownFrame.readFrom(type, reader);
    };
  }

  AttachmentId id();

  /** Writes the fields after the id. */
  void writeFields(WireWriter writer);

  @Override
  default void writeTo(WireWriter writer) {
    id().writeTo(writer);
    writeFields(writer);
  }

  @Override
  default Lane getLane() {
    return Lane.LIVE;
  }
}
