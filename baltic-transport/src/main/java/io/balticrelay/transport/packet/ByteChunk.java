package io.balticrelay.transport.packet;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** A chunk that was decoded from a packet. */
final class ByteChunk extends Chunk {
  private final byte[] bytes;
  private final int startIndex;

  ByteChunk(int laneIndex, long offset, int length, byte[] bytes, int startIndex) {
    super(laneIndex, offset, length);
    this.bytes = bytes;
    this.startIndex = startIndex;
  }

  @Override
  public void deliverContent(long startOffset, FrameReader reader) {
    reader.readBytes(bytes, startIndex + (int) (startOffset - offset), startIndex + length);
  }

  @Override
  public Chunk retainChunk() {
    return new ByteChunk(
        laneIndex, offset, length, Arrays.copyOfRange(bytes, startIndex, startIndex + length), 0);
  }

  @Override
  void writeTo(CodedOutputStream output) throws IOException {
    output.write(bytes, startIndex, length);
  }
}
