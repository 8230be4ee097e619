package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The next blocks of a request. If the last frame ends before the request does, the sender lacks
 * the next block.
 *
 * @param retryMillis positive in a refusal, which has no blocks
 */
public record BlockResponse(
    AttachmentId id,
    long requestId,
    int firstIndex,
    List<ByteBuffer> blocks,
    boolean isLast,
    int retryMillis)
    implements AttachmentFrame {
  /** So many blocks fit in {@link Frame#MAX_BYTES}. */
  static final int MAX_BLOCK_COUNT = 7;

  public static BlockResponse readFrom(AttachmentId id, WireReader reader) {
    AttachmentSchema.BlockResponse fields =
        reader.readProto(AttachmentSchema.BlockResponse.parser());
    List<ByteBuffer> blocks =
        reader.readList(MAX_BLOCK_COUNT, item -> item.readBuffer(id.getBlockBytes(0)));
    return new BlockResponse(
        id,
        fields.getRequestId(),
        WireReader.requireCount(
            "first_index", fields.getFirstIndex(), id.getChunkCount() - blocks.size()),
        blocks,
        fields.getIsLast(),
        WireReader.requireCount("retry_millis", fields.getRetryMillis(), MAX_RETRY_MILLIS));
  }

  int countBlockBytes() {
    return blocks.stream().mapToInt(ByteBuffer::remaining).sum();
  }

  @Override
  public int getType() {
    return FrameTypes.BLOCK_RESPONSE;
  }

  @Override
  public Lane getLane() {
    return retryMillis > 0 ? Lane.LIVE : Lane.BULK;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AttachmentSchema.BlockResponse.newBuilder()
            .setRequestId(requestId)
            .setFirstIndex(firstIndex)
            .setIsLast(isLast)
            .setRetryMillis(retryMillis)
            .build());
    writer.writeList(blocks, (block, target) -> target.writeBuffer(block));
  }
}
