package io.balticrelay.protocol.port;

import io.balticrelay.protocol.message.MessageRange;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compresses the ranges of one response, which all belong to one channel. */
public interface RangeCompressor {
  /** Neither sends nor accepts compressed ranges. */
  RangeCompressor NONE =
      new RangeCompressor() {
        @Override
        public boolean isAvailable() {
          return false;
        }

        @Override
        public @Nullable Block compressRanges(List<MessageRange> ranges) {
          return null;
        }

        @Override
        public @Nullable List<MessageRange> decompressRanges(Block block) {
          return null;
        }
      };

  /** Returns false once the compression library is known not to load on this device. */
  boolean isAvailable();

  /** Returns null if the ranges are to be sent uncompressed. */
  @Nullable Block compressRanges(List<MessageRange> ranges);

  /**
   * Returns null if the compression library is unavailable.
   *
   * @throws io.balticrelay.protocol.wire.MalformedDataException if {@code block} is invalid, or
   *     expands beyond the size of a frame
   */
  @Nullable List<MessageRange> decompressRanges(Block block);

  /** A compressed list of ranges. */
  interface Block {
    ByteBuffer getBytes();
  }
}
