package io.balticrelay.transport.packet;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** A chunk that refers to the sender's frames. */
public final class FrameChunk extends Chunk {
  private final QueuedFrame firstFrame;

  /** {@code frame} contains {@code offset}, or precedes the frame that does. */
  public FrameChunk(int laneIndex, long offset, int length, QueuedFrame frame) {
    super(laneIndex, offset, length);
    firstFrame = frame.findFrame(offset);
  }

  /** Returns {@code byteCount} bytes, after the first {@code skippedBytes}. */
  public FrameChunk sliceChunk(int skippedBytes, int byteCount) {
    return new FrameChunk(laneIndex, offset + skippedBytes, byteCount, firstFrame);
  }

  /** Delivers each frame whose last byte is in this chunk. */
  @Override
  public void deliverContent(long startOffset, FrameReader reader) {
    QueuedFrame current = firstFrame;
    for (long position = startOffset; position < getEndOffset(); position = current.endOffset) {
      current = current.findFrame(position);
      if (current.endOffset <= getEndOffset()) {
        reader.deliverFrame(current.frame);
      }
    }
  }

  @Override
  public Chunk retainChunk() {
    return this;
  }

  @Override
  void writeTo(CodedOutputStream output) throws IOException {
    QueuedFrame current = firstFrame;
    for (long position = offset; position < getEndOffset(); position = current.endOffset) {
      current = current.findFrame(position);
      output.write(
          current.getEncoding(),
          (int) (position - current.startOffset),
          (int) (Math.min(current.endOffset, getEndOffset()) - position));
    }
  }
}
