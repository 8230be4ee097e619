package io.balticrelay.transport.packet;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** Consecutive bytes of one lane. A lane is a sequence of frames, each after its varint length. */
public abstract class Chunk {
  public static final int CONTROL_LANE = 0;
  public static final int LIVE_LANE = 1;
  public static final int BULK_LANE = 2;
  public static final int LANE_COUNT = 3;

  public final int laneIndex;
  public final long offset;
  public final int length;

  Chunk(int laneIndex, long offset, int length) {
    this.laneIndex = laneIndex;
    this.offset = offset;
    this.length = length;
  }

  public final long getEndOffset() {
    return offset + length;
  }

  /** Passes the content from {@code startOffset}, which lies in this chunk, to {@code reader}. */
  public abstract void deliverContent(long startOffset, FrameReader reader);

  /** Returns an equal chunk that stays valid after its packet has been handled. */
  public abstract Chunk retainChunk();

  abstract void writeTo(CodedOutputStream output) throws IOException;
}
