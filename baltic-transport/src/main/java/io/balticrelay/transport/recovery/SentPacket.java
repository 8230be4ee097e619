package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Chunk;
import io.balticrelay.transport.packet.DataPacket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the sender remembers of an ack-eliciting packet. */
final class SentPacket {
  final long number;
  final long sentMicros;
  final int byteCount;

  /** The most urgent lane in the packet. */
  final int laneIndex;

  /** The content to retransmit. A probe timeout empties it. */
  List<Chunk> chunks;

  /** False for MTU probes and redundant frames, which occupy no window and start no timer. */
  boolean isInFlight;

  boolean isMtuProbe;

  /** Counts the outcome if this is a loss probe. */
  @Nullable LossSample lossSample;

  /** The queueing delay that the packet which overtook this one met, or -1. */
  long queueMicros = -1;

  // The connection's state at the transmission, for delivery rate samples.
  long deliveredBytes;
  long deliveredMicros;
  long intervalStartMicros;
  long inFlightBytes;
  long lostBytes;
  boolean isApplicationLimited;

  SentPacket(DataPacket packet, long nowMicros) {
    number = packet.number;
    sentMicros = nowMicros;
    byteCount = packet.getByteCount();
    chunks = packet.chunks;
    laneIndex = chunks.isEmpty() ? Chunk.CONTROL_LANE : chunks.get(0).laneIndex;
  }
}
