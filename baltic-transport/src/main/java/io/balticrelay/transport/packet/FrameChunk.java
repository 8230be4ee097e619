package io.balticrelay.transport.packet;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** A chunk that refers to the sender's frames. */
public final class FrameChunk extends Chunk {
  /** When these bytes were first transmitted, or {@link Long#MAX_VALUE}. */
  public long firstSentMicros = Long.MAX_VALUE;

  private final QueuedFrame[] frames;

  /** {@code frames} are consecutive, and cover the chunk. */
  public FrameChunk(int laneIndex, long offset, int length, QueuedFrame... frames) {
    super(laneIndex, offset, length);
    this.frames = frames;
  }

  /** Returns {@code byteCount} bytes, after the first {@code skippedBytes}. */
  public FrameChunk sliceChunk(int skippedBytes, int byteCount) {
    FrameChunk slice = new FrameChunk(laneIndex, offset + skippedBytes, byteCount, frames);
    slice.firstSentMicros = firstSentMicros;
    return slice;
  }

  /** Delivers each frame whose last byte is in this chunk. */
  @Override
  public void deliverContent(long startOffset, FrameReader reader) {
    for (QueuedFrame frame : frames) {
      if (frame.endOffset > startOffset && frame.endOffset <= getEndOffset()) {
        reader.deliverFrame(frame.getFrame());
      }
    }
  }

  @Override
  public Chunk retainChunk() {
    return this;
  }

  @Override
  void writeTo(CodedOutputStream output) throws IOException {
    for (QueuedFrame frame : frames) {
      long start = Math.max(offset, frame.startOffset);
      long end = Math.min(getEndOffset(), frame.endOffset);
      if (start < end) {
        output.write(frame.getEncoding(), (int) (start - frame.startOffset), (int) (end - start));
      }
    }
  }
}
