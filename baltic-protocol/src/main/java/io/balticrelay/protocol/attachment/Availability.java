package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.BitSet;

/**
 * Says that the sender serves the first {@code chunkCount} chunks.
 *
 * @param chunkMask a bit for each further one among the first 64 chunks that it has
 * @param isPinning whether the sender is downloading the rest as a holder
 * @param isFallback whether to ask the sender only if there is no other source, because it is
 *     metered or the author
 */
public record Availability(
    AttachmentId id, int chunkCount, long chunkMask, boolean isPinning, boolean isFallback)
    implements AttachmentFrame {
  public static Availability readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.Availability fields = reader.readProto(AttachmentSchema.Availability.parser());
    return new Availability(
        id,
        WireReader.requireCount("chunk_count", fields.getChunkCount(), id.getChunkCount()),
        fields.getChunkMask(),
        fields.getIsPinning(),
        fields.getIsFallback());
  }

  BitSet getChunks() {
    BitSet chunks = BitSet.valueOf(new long[] {chunkMask});
    chunks.set(0, chunkCount);
    return chunks.get(0, id.getChunkCount());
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
            .setChunkMask(chunkMask)
            .setIsPinning(isPinning)
            .setIsFallback(isFallback)
            .build());
  }
}
