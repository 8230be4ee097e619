package io.balticrelay.transport.recovery;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.FrameChunk;
import io.balticrelay.transport.packet.QueuedFrame;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The bytes of one lane that wait for their first transmission or for a retransmission. */
final class LaneSender {
  private static final Comparator<FrameChunk> BY_OFFSET =
      (first, second) -> Long.compare(first.offset, second.offset);

  private final int laneIndex;
  private final PriorityQueue<FrameChunk> lostChunks = new PriorityQueue<>(1, BY_OFFSET);
  private @Nullable QueuedFrame firstFrame;
  private @Nullable QueuedFrame lastFrame;
  private long sentOffset;
  private long endOffset;

  /** From this offset on, every frame is periodic. */
  private long periodicOffset;

  LaneSender(int laneIndex) {
    this.laneIndex = laneIndex;
  }

  void addFrame(Frame frame, int frameBytes) {
    QueuedFrame queued = new QueuedFrame(frame, frameBytes, endOffset);
    if (lastFrame == null) {
      firstFrame = queued;
    } else {
      lastFrame.setNext(queued);
    }
    lastFrame = queued;
    endOffset = queued.endOffset;
    if (!frame.isPeriodic()) {
      periodicOffset = endOffset;
    }
  }

  void addLostChunk(FrameChunk chunk) {
    lostChunks.add(chunk);
  }

  long getQueuedBytes() {
    return endOffset - sentOffset;
  }

  boolean hasData() {
    return sentOffset < endOffset || !lostChunks.isEmpty();
  }

  boolean hasOnlyPeriodicFrames() {
    return sentOffset >= periodicOffset && lostChunks.isEmpty();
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
    QueuedFrame frame = Objects.requireNonNull(firstFrame);
    FrameChunk chunk =
        new FrameChunk(laneIndex, sentOffset, (int) Math.min(maxBytes, getQueuedBytes()), frame);
    sentOffset += chunk.length;
    if (sentOffset == endOffset) {
      firstFrame = null;
      lastFrame = null;
    } else {
      firstFrame = frame.findFrame(sentOffset);
    }
    return chunk;
  }
}
