package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Models the compression of text payloads, since simulated payloads have a size but no content. The
 * ratios are those of the product's compressor on generated messages of 1,024 bytes. Ids, headers
 * and signatures count as incompressible.
 */
final class SimulatedCompressor implements RangeCompressor {
  private static final int SMALLEST_BLOCK_BYTES = 1024;

  /** The ratio for the smallest block, and for each doubling of its size. */
  private static final double[] RATIOS = {1.28, 1.42, 1.57, 1.76, 2.05, 2.48, 3.0, 3.45, 3.72};

  private static final ByteBuffer ZEROS = ByteBuffer.allocate(Frame.MAX_BYTES);

  private record ModelBlock(List<MessageRange> ranges, int byteCount) implements Block {
    @Override
    public ByteBuffer getBytes() {
      return ZEROS.slice(0, byteCount);
    }
  }

  @Override
  public boolean isAvailable() {
    return true;
  }

  @Override
  public @Nullable Block compressRanges(List<MessageRange> ranges) {
    int payloadBytes = ranges.stream().mapToInt(MessageRange::getPayloadBytes).sum();
    if (payloadBytes < SMALLEST_BLOCK_BYTES) {
      return null;
    }
    double doublingCount =
        StrictMath.log((double) payloadBytes / SMALLEST_BLOCK_BYTES) / StrictMath.log(2);
    int index = (int) doublingCount;
    double ratio = RATIOS[index] + (doublingCount - index) * (RATIOS[index + 1] - RATIOS[index]);
    int encodedBytes =
        WireWriter.countBytes(writer -> writer.writeList(ranges, MessageRange::writeTo));
    return new ModelBlock(ranges, encodedBytes - payloadBytes + (int) (payloadBytes / ratio));
  }

  @Override
  public List<MessageRange> decompressRanges(Block block) {
    return ((ModelBlock) block).ranges();
  }
}
