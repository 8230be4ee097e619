package io.balticrelay.transport.packet;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Cuts the bytes of one lane into frames, each in an array of its own. */
public final class FrameReader {
  private static final int MAX_LENGTH_SHIFT = 14;

  private final Function<ByteBuffer, Frame> decoder;
  private final Consumer<Frame> consumer;
  private int length;
  private int lengthShift;
  private byte @Nullable [] frame;
  private int filledBytes;

  public FrameReader(Function<ByteBuffer, Frame> decoder, Consumer<Frame> consumer) {
    this.decoder = decoder;
    this.consumer = consumer;
  }

  void deliverFrame(Frame decoded) {
    consumer.accept(decoded);
  }

  void readBytes(byte[] source, int startIndex, int endIndex) {
    int index = startIndex;
    while (index < endIndex) {
      byte[] current = frame;
      if (current == null) {
        readLengthByte(source[index++] & 0xFF);
        continue;
      }
      int byteCount = Math.min(endIndex - index, current.length - filledBytes);
      System.arraycopy(source, index, current, filledBytes, byteCount);
      index += byteCount;
      filledBytes += byteCount;
      if (filledBytes == current.length) {
        frame = null;
        deliverFrame(decoder.apply(ByteBuffer.wrap(current)));
      }
    }
  }

  private void readLengthByte(int value) {
    length |= (value & 0x7F) << lengthShift;
    boolean isLast = value < 0x80;
    if (!isLast && lengthShift < MAX_LENGTH_SHIFT) {
      lengthShift += 7;
      return;
    }
    if (!isLast || length == 0 || length > Frame.MAX_BYTES) {
      throw new MalformedDataException(
          "a frame must have 1 to "
              + Frame.MAX_BYTES
              + " bytes, got "
              + (isLast ? length : "more"));
    }
    frame = new byte[length];
    filledBytes = 0;
    length = 0;
    lengthShift = 0;
  }
}
