package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The frames of one lane that have not yet been put on the wire completely. */
final class SendLane {
  private record QueuedFrame(Frame frame, int byteCount) {}

  private final ArrayDeque<QueuedFrame> queue = new ArrayDeque<>(2);
  private long queuedBytes;
  private int sentBytesOfFirstFrame;
  private long nextSequence;

  long getQueuedBytes() {
    return queuedBytes;
  }

  void add(Frame frame, int byteCount) {
    queue.add(new QueuedFrame(frame, byteCount));
    queuedBytes += byteCount;
  }

  long takeSequence() {
    return nextSequence++;
  }

  /** Removes {@code byteCount} queued bytes, and returns the frames that end in them. */
  List<Frame> takeBytes(int byteCount) {
    queuedBytes -= byteCount;
    sentBytesOfFirstFrame += byteCount;
    List<Frame> frames = new ArrayList<>(Math.min(queue.size(), 4));
    while (!queue.isEmpty() && queue.element().byteCount() <= sentBytesOfFirstFrame) {
      QueuedFrame completed = queue.remove();
      sentBytesOfFirstFrame -= completed.byteCount();
      frames.add(completed.frame());
    }
    return frames;
  }
}
