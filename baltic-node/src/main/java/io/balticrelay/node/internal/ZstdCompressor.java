package io.balticrelay.node.internal;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses each response as one Zstandard frame. The native library loads on first use, so a node
 * whose payloads are incompressible never loads it.
 */
final class ZstdCompressor implements RangeCompressor {
  /**
   * Level 6 sends 7% fewer bytes than level 3, at 70 to 90 MB/s
   * (journal/decisions/response-compression.md).
   */
  private static final int LEVEL = 6;

  private static final int SAMPLE_RUN_COUNT = 16;
  private static final int SAMPLE_BYTES = 512;

  /** Uniformly random samples have 221 distinct values, with a standard deviation of 4.5. */
  private static final int MAX_COMPRESSIBLE_DISTINCT_COUNT = 190;

  private boolean isAvailable = true;

  @Override
  public boolean isAvailable() {
    return isAvailable;
  }

  @Override
  public @Nullable Block compressRanges(List<MessageRange> ranges) {
    if (!isAvailable || !isCompressible(ranges)) {
      return null;
    }
    byte[] encoded =
        WireWriter.encodeValue(writer -> writer.writeList(ranges, MessageRange::writeTo));
    try {
      ByteBuffer compressed = ByteBuffer.wrap(Zstd.compress(encoded, LEVEL));
      return compressed.remaining() < encoded.length ? () -> compressed : null;
    } catch (LinkageError e) {
      isAvailable = false;
      return null;
    }
  }

  /** Estimates the entropy of the payloads from short runs of bytes at equal distances. */
  private static boolean isCompressible(List<MessageRange> ranges) {
    int payloadBytes = 0;
    for (MessageRange range : ranges) {
      payloadBytes += range.getPayloadBytes();
    }
    if (payloadBytes < SAMPLE_BYTES) {
      return false;
    }
    int runBytes = SAMPLE_BYTES / SAMPLE_RUN_COUNT;
    // The runs advance by less than an equal share, so they cover different fields of equal
    // records.
    int gapBytes = (payloadBytes - SAMPLE_BYTES) / (SAMPLE_RUN_COUNT + 1);
    BitSet values = new BitSet(1 << Byte.SIZE);
    int sampledBytes = 0;
    int offset = gapBytes;
    for (MessageRange range : ranges) {
      for (Post post : range.posts()) {
        ByteBuffer payload = post.payload();
        while (offset < payload.remaining() && sampledBytes < SAMPLE_BYTES) {
          values.set(payload.get(payload.position() + offset) & 0xFF);
          offset += ++sampledBytes % runBytes == 0 ? 1 + gapBytes : 1;
        }
        offset -= payload.remaining();
      }
    }
    return values.cardinality() <= MAX_COMPRESSIBLE_DISTINCT_COUNT;
  }

  @Override
  public @Nullable List<MessageRange> decompressRanges(Block block) {
    byte[] compressed = new byte[block.getBytes().remaining()];
    block.getBytes().duplicate().get(compressed);
    WireReader.requireRange("compressedBytes", compressed.length, 1, Frame.MAX_BYTES);
    try {
      int byteCount =
          WireReader.requireCount(
              "decompressedBytes", Zstd.getFrameContentSize(compressed), Frame.MAX_BYTES);
      return WireReader.decodeValue(
          ByteBuffer.wrap(Zstd.decompress(compressed, byteCount)),
          reader -> reader.readList(ResponseFrame.MAX_RANGE_COUNT, MessageRange::readFrom));
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid Zstandard frame: " + e.getMessage());
    } catch (LinkageError e) {
      isAvailable = false;
      return null;
    }
  }
}
