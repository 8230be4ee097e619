package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.List;

/**
 * The progress of the sender and of the holders that it has found.
 *
 * @param storedChunkCount the sum over those members
 * @param retryMillis positive if the sender refuses, or has its receipt and can find no further
 *     holder
 */
public record PinResponse(
    AttachmentId id, int storedChunkCount, int retryMillis, List<Receipt> receipts)
    implements AttachmentFrame {
  public static PinResponse readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.PinResponse fields = reader.readProto(AttachmentSchema.PinResponse.parser());
    return new PinResponse(
        id,
        WireReader.requireCount(
            "stored_chunk_count", fields.getStoredChunkCount(), Integer.MAX_VALUE),
        WireReader.requireCount("retry_millis", fields.getRetryMillis(), MAX_RETRY_MILLIS),
        WireReader.decodePacked(fields.getReceipts(), Placement.HOLDER_COUNT, Receipt::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.PIN_RESPONSE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.PinResponse.newBuilder()
            .setStoredChunkCount(storedChunkCount)
            .setRetryMillis(retryMillis)
            .setReceipts(WireWriter.encodePacked(receipts, Receipt::writeTo))
            .build());
  }
}
