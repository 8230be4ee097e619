package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;

/**
 * A step in finding the way to a copy, among the laptops of its channel.
 *
 * @param distance the sender's number of links from a copy, or {@link HolderRoutes#NO_ROUTE}
 */
public record HolderRoute(AttachmentId id, Kind kind, int distance) implements AttachmentFrame {
  /** The wire numbers are the ordinals. */
  public enum Kind {
    /** Reports the distance. */
    ADVERTISEMENT,
    /** Asks for the receiver's distance, and for its changes. */
    QUERY,
    /** Asks the receiver to fetch the attachment from nearer members, and serve it. */
    FETCH
  }

  public static HolderRoute readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.HolderRoute fields = reader.readProto(AttachmentSchema.HolderRoute.parser());
    return new HolderRoute(
        id,
        WireReader.decodeEnum(fields.getKindValue(), Kind.values()),
        WireReader.requireCount("distance", fields.getDistance(), HolderRoutes.NO_ROUTE));
  }

  @Override
  public int getType() {
    return FrameTypes.HOLDER_ROUTE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.HolderRoute.newBuilder()
            .setKindValue(WireWriter.encodeEnum(kind))
            .setDistance(distance)
            .build());
  }
}
