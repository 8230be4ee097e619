package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;

/**
 * Says that the sender serves the first {@code chunkCount} chunks.
 *
 * @param isPinning whether the sender is downloading the rest as a holder
 * @param isFallback whether to ask the sender only if there is no other source, because it is
 *     metered or the author
 */
public record Availability(AttachmentId id, int chunkCount, boolean isPinning, boolean isFallback)
    implements AttachmentFrame {
  public static Availability readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.Availability fields = reader.readProto(AttachmentSchema.Availability.parser());
    return new Availability(
        id,
        WireReader.requireCount("chunk_count", fields.getChunkCount(), id.getChunkCount()),
        fields.getIsPinning(),
        fields.getIsFallback());
  }

  @Override
  public int getType() {
    return FrameTypes.ATTACHMENT_AVAILABILITY;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.Availability.newBuilder()
            .setChunkCount(chunkCount)
            .setIsPinning(isPinning)
            .setIsFallback(isFallback)
            .build());
  }
}
