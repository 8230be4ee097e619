package io.balticrelay.transport.recovery;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.FrameChunk;
import io.balticrelay.transport.packet.QueuedFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** The bytes of one lane that wait for their first transmission or for a retransmission. */
final class LaneSender {
  private static final Comparator<FrameChunk> BY_OFFSET =
      (first, second) -> Long.compare(first.offset, second.offset);

  private final int laneIndex;
  private final PriorityQueue<FrameChunk> lostChunks = new PriorityQueue<>(1, BY_OFFSET);
  private final Queue<QueuedFrame> unsentFrames = new ArrayDeque<>(1);
  private long sentOffset;
  private long endOffset;

  /** From this offset on, every frame is redundant. */
  private long redundantOffset;

  /** The end of the last periodic frame. */
  private long periodicOffset;

  LaneSender(int laneIndex) {
    this.laneIndex = laneIndex;
  }

  void addFrame(Frame frame, int frameBytes) {
    QueuedFrame queued = new QueuedFrame(frame, frameBytes, endOffset);
    unsentFrames.add(queued);
    endOffset = queued.endOffset;
    if (!frame.isRedundant()) {
      redundantOffset = endOffset;
    }
    if (frame.isPeriodic()) {
      periodicOffset = endOffset;
    }
  }

  void addLostChunk(FrameChunk chunk) {
    lostChunks.add(chunk);
  }

  /** Returns when the first chunk to retransmit was first sent, or {@link Long#MAX_VALUE}. */
  long getLostSinceMicros() {
    return lostChunks.isEmpty() ? Long.MAX_VALUE : lostChunks.element().firstSentMicros;
  }

  long getQueuedBytes() {
    return endOffset - sentOffset;
  }

  boolean hasData() {
    return sentOffset < endOffset || !lostChunks.isEmpty();
  }

  boolean hasOnlyRedundantFrames() {
    return sentOffset >= redundantOffset && lostChunks.isEmpty();
  }

  boolean hasPeriodicFrame() {
    return sentOffset < periodicOffset && lostChunks.isEmpty();
  }

  /** Adds chunks, the lost ones first, until {@code packet} has {@code packetBytes}. */
  void fillPacket(DataPacket packet, int packetBytes) {
    while (hasData()) {
      FrameChunk lost = lostChunks.peek();
      int freeBytes = packet.getFreeBytes(packetBytes, lost == null ? sentOffset : lost.offset);
      if (freeBytes <= 0) {
        return;
      }
      FrameChunk chunk = lost == null ? takeNewChunk(freeBytes) : takeLostChunk(freeBytes);
      packet.chunks.add(chunk);
      if (chunk.length == freeBytes) {
        return;
      }
    }
  }

  private FrameChunk takeLostChunk(int maxBytes) {
    FrameChunk lost = lostChunks.remove();
    if (lost.length <= maxBytes) {
      return lost;
    }
    lostChunks.add(lost.sliceChunk(maxBytes, lost.length - maxBytes));
    return lost.sliceChunk(0, maxBytes);
  }

  private FrameChunk takeNewChunk(int maxBytes) {
    long offset = sentOffset;
    sentOffset = Math.min(endOffset, offset + maxBytes);
    int length = (int) (sentOffset - offset);
    if (unsentFrames.element().endOffset > sentOffset) {
      return new FrameChunk(laneIndex, offset, length, unsentFrames.element());
    }
    List<QueuedFrame> frames = new ArrayList<>();
    for (long position = offset; position < sentOffset; ) {
      position = unsentFrames.element().endOffset;
      frames.add(position <= sentOffset ? unsentFrames.remove() : unsentFrames.element());
    }
    return new FrameChunk(laneIndex, offset, length, frames.toArray(new QueuedFrame[0]));
  }
}
