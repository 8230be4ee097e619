package io.balticrelay.store.file;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The framing of all store files. A block is a length word (the content's size in the low 20 bits,
 * a check of that size in the high 12), the content's CRC-32C, and the content.
 */
public final class Blocks {
  public static final int FRAME_BYTES = 2 * Integer.BYTES;
  private static final int LENGTH_BITS = 20;
  public static final int MAX_CONTENT_BYTES = (1 << LENGTH_BITS) - 1;

  private Blocks() {}

  /** Appends one block with the bytes of {@code encoder} to {@code target}. */
  public static void writeBlock(ByteBuffer target, Consumer<WireWriter> encoder) {
    int start = target.position();
    ((Buffer) target).position(start + FRAME_BYTES);
    WireWriter.appendValue(target, encoder);
    ByteBuffer content = target.duplicate();
    ((Buffer) content).flip().position(start + FRAME_BYTES);
    target.putInt(start, encodeLength(content.remaining()));
    target.putInt(start + Integer.BYTES, Crc32c.computeChecksum(content));
  }

  public static byte[] encodeBlock(Consumer<WireWriter> encoder) {
    int contentBytes = WireWriter.countBytes(encoder);
    if (contentBytes > MAX_CONTENT_BYTES) {
      throw new IllegalArgumentException(
          "a stored value must have at most " + MAX_CONTENT_BYTES + " bytes, got " + contentBytes);
    }
    ByteBuffer block = ByteBuffer.allocate(FRAME_BYTES + contentBytes);
    writeBlock(block, encoder);
    return block.array();
  }

  /** Returns the size of the block that starts with {@code lengthWord}, or -1 if it is invalid. */
  public static int decodeBlockBytes(int lengthWord) {
    int contentBytes = lengthWord & MAX_CONTENT_BYTES;
    return encodeLength(contentBytes) == lengthWord ? FRAME_BYTES + contentBytes : -1;
  }

  /** Returns whether the remaining bytes of {@code block} are one block, and skips its frame. */
  static boolean isIntact(ByteBuffer block) {
    int blockBytes = block.remaining();
    return blockBytes >= FRAME_BYTES
        && decodeBlockBytes(block.getInt()) == blockBytes
        && block.getInt() == Crc32c.computeChecksum(block);
  }

  /** Decodes the remaining bytes of {@code block}, or returns null unless they are one block. */
  public static <T> @Nullable T decodeBlock(ByteBuffer block, Function<WireReader, T> decoder) {
    if (!isIntact(block)) {
      return null;
    }
    try {
      return WireReader.decodeValue(block, decoder);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** The increment makes a word of zeros, which a power loss can leave, invalid. */
  private static int encodeLength(int contentBytes) {
    return (((contentBytes + 1) * 0x9E3779B1) & ~MAX_CONTENT_BYTES) | contentBytes;
  }
}
