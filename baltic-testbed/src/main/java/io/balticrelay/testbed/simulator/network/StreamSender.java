package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sending half of a connection: lanes by strict priority, the window and retransmission. */
final class StreamSender {
  /** The IPv4, UDP and QUIC headers, the authentication tag and one STREAM frame header. */
  private static final int DATAGRAM_OVERHEAD_BYTES = 74;

  private static final int STREAM_HEADER_BYTES = 8;
  private static final int DATAGRAM_PAYLOAD_BYTES = Packet.MAX_IP_BYTES - DATAGRAM_OVERHEAD_BYTES;
  private static final int MAX_DATAGRAMS_PER_SEGMENT = 8;

  /** On a slow uplink a segment has fewer datagrams, so that it takes no longer than this. */
  private static final int MAX_SEGMENT_MICROS = 5000;

  private static final long IDLE_TIMEOUT_MICROS = 60_000_000;

  final CongestionControl congestion = new CongestionControl();
  private final SimulatedConnection connection;
  private final SendLane[] lanes = {new SendLane(), new SendLane(), new SendLane()};
  private final List<Segment> lostSegments = new ArrayList<>();
  long deliveredBytes;
  private long inFlightBytes;
  private int probeCount;
  private Scheduler.@Nullable Timer probeTimer;

  StreamSender(SimulatedConnection connection) {
    this.connection = connection;
  }

  SendLane getLane(int laneIndex) {
    return lanes[laneIndex];
  }

  /** Sends what the window allows of the first {@code laneCount} lanes. */
  void sendQueuedBytes(int laneCount) {
    int spareBytes = 0;
    for (int laneIndex = 0; laneIndex < laneCount; laneIndex++) {
      SendLane lane = lanes[laneIndex];
      while (lane.getQueuedBytes() > 0 && inFlightBytes < congestion.getWindowBytes()) {
        int byteCount = (int) Math.min(lane.getQueuedBytes(), getMaxSegmentBytes());
        int ipBytes = byteCount + STREAM_HEADER_BYTES;
        if (ipBytes <= spareBytes) {
          spareBytes -= ipBytes; // It shares the previous lane's datagram.
        } else {
          int datagramCount = (byteCount + DATAGRAM_PAYLOAD_BYTES - 1) / DATAGRAM_PAYLOAD_BYTES;
          ipBytes = byteCount + datagramCount * DATAGRAM_OVERHEAD_BYTES;
          spareBytes = datagramCount * Packet.MAX_IP_BYTES - ipBytes;
        }
        inFlightBytes += ipBytes;
        new Segment(connection, laneIndex, lane.takeSequence(), lane.takeBytes(byteCount), ipBytes)
            .transmitSegment(getTimeMicros());
      }
    }
  }

  void onAcknowledged(Segment segment) {
    long nowMicros = getTimeMicros();
    congestion.raiseMinRoundTrip(connection.getBaseRoundTripMicros());
    congestion.onAcknowledged(
        segment.windowBytes, nowMicros - segment.sentTimeMicros, inFlightBytes);
    inFlightBytes -= segment.windowBytes;
    probeCount = 0;
    if (!lostSegments.isEmpty()) {
      // The acknowledgement reveals the loss of the segments that were sent before this one.
      for (Iterator<Segment> iterator = lostSegments.iterator(); iterator.hasNext(); ) {
        Segment lost = iterator.next();
        if (lost.sentTimeMicros <= segment.sentTimeMicros) {
          iterator.remove();
          lost.transmitSegment(nowMicros);
        }
      }
      restartProbeTimer();
    }
    sendQueuedBytes(lanes.length);
    deliveredBytes += segment.windowBytes;
    connection.reportIfWritable();
  }

  void onLost(Segment segment) {
    if (segment.getMissingBytes() > Packet.MAX_IP_BYTES) {
      congestion.onBurstLost(segment.getMissingBytes());
    }
    lostSegments.add(segment);
    if (probeTimer == null) {
      restartProbeTimer();
    }
  }

  private void restartProbeTimer() {
    if (probeTimer != null) {
      probeTimer.cancel();
      probeTimer = null;
    }
    if (!lostSegments.isEmpty() && connection.isEstablished()) {
      long lastSentMicros = lostSegments.get(lostSegments.size() - 1).sentTimeMicros;
      long delayMicros = lastSentMicros + getBackoffMicros() - getTimeMicros();
      probeTimer = connection.transport.process.scheduleMicros(delayMicros, this::sendProbe);
    }
  }

  private void sendProbe() {
    probeTimer = null;
    if (2 * getBackoffMicros() > IDLE_TIMEOUT_MICROS) {
      connection.failConnection();
    } else if (connection.isEstablished()) {
      probeCount++;
      lostSegments.remove(0).transmitSegment(getTimeMicros());
    }
  }

  private long getBackoffMicros() {
    return congestion.getProbeTimeoutMicros() << probeCount;
  }

  private int getMaxSegmentBytes() {
    double datagramMicros =
        connection.transport.host.gateway.uplink.getMicrosPerByte() * Packet.MAX_IP_BYTES;
    double windowDatagrams = (congestion.getWindowBytes() - inFlightBytes) / Packet.MAX_IP_BYTES;
    double datagramCount =
        Math.min(
            Math.min(MAX_DATAGRAMS_PER_SEGMENT, MAX_SEGMENT_MICROS / datagramMicros),
            Math.max(windowDatagrams, congestion.getWindowBytes() / Packet.MAX_IP_BYTES / 8));
    return Math.max(1, (int) datagramCount) * DATAGRAM_PAYLOAD_BYTES;
  }

  private long getTimeMicros() {
    return connection.transport.process.getVirtualTimeMicros();
  }
}
