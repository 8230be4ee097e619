package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.wire.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The receiving half of a connection. A missing segment holds up the rest of its lane only. */
final class StreamReceiver {
  private record SegmentKey(int laneIndex, long sequence) {}

  private final SimulatedConnection connection;
  private final long[] nextSequences = new long[SimulatedConnection.LANE_COUNT];
  private final Map<SegmentKey, List<Frame>> earlySegments = new HashMap<>();

  StreamReceiver(SimulatedConnection connection) {
    this.connection = connection;
  }

  void onSegment(Segment segment) {
    int laneIndex = segment.laneIndex;
    if (segment.sequence > nextSequences[laneIndex]) {
      earlySegments.put(new SegmentKey(laneIndex, segment.sequence), segment.frames);
    } else if (segment.sequence == nextSequences[laneIndex]) {
      List<Frame> frames = segment.frames;
      while (frames != null) {
        frames.forEach(connection::deliverFrame);
        long nextSequence = ++nextSequences[laneIndex];
        frames =
            earlySegments.isEmpty()
                ? null
                : earlySegments.remove(new SegmentKey(laneIndex, nextSequence));
      }
    }
  }
}
