package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;

/** Asks for the blocks of {@code chunkCount} consecutive chunks. */
public record BlockRequest(AttachmentId id, long requestId, int firstIndex, int chunkCount)
    implements AttachmentFrame {
  public static BlockRequest readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.BlockRequest fields = reader.readProto(AttachmentSchema.BlockRequest.parser());
    int firstIndex =
        WireReader.requireCount("first_index", fields.getFirstIndex(), id.getChunkCount() - 1);
    return new BlockRequest(
        id,
        fields.getRequestId(),
        firstIndex,
        (int)
            WireReader.requireRange(
                "chunk_count", fields.getChunkCount(), 1, id.getChunkCount() - firstIndex));
  }

  int getEndIndex() {
    return firstIndex + chunkCount;
  }

  @Override
  public int getType() {
    return FrameTypes.BLOCK_REQUEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.BlockRequest.newBuilder()
            .setRequestId(requestId)
            .setFirstIndex(firstIndex)
            .setChunkCount(chunkCount)
            .build());
  }
}
