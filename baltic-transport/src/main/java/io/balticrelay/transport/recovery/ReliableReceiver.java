package io.balticrelay.transport.recovery;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.transport.packet.Acknowledgement;
import io.balticrelay.transport.packet.Chunk;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.FrameReader;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of a connection. Frames are delivered as soon as they are in order, so only
 * chunks behind a gap occupy memory. A packet that would exceed their budget is not acknowledged,
 * which slows the sender down as any loss does.
 */
public final class ReliableReceiver {
  private static final int GUARANTEED_BYTES = 32 << 10;
  private static final int MAX_CONNECTION_BYTES = 16 << 20;
  private static final int MAX_DEVICE_BYTES = 48 << 20;

  /** The memory of a buffered chunk beyond its content. */
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  private static final class LaneState {
    final FrameReader reader;
    final TreeMap<Long, Chunk> earlyChunks = new TreeMap<>();
    long nextOffset;

    /** The end of the chunk that has completed the last frame. */
    long frameOffset;

    long earlyBytes;

    LaneState(Function<ByteBuffer, Frame> decoder, Consumer<Frame> consumer) {
      reader =
          new FrameReader(
              decoder,
              frame -> {
                frameOffset = nextOffset;
                consumer.accept(frame);
              });
    }
  }

  private final ReceivedNumbers numbers = new ReceivedNumbers();
  private final LaneState[] lanes = new LaneState[Chunk.LANE_COUNT];
  private final Downlink downlink;
  private long countedPeriod = -1;
  private long bufferedBytes;
  private boolean isAcknowledgementPending;
  private long ackDeadlineMicros = Long.MAX_VALUE;
  private long largestElicitingNumber = -1;
  private long arrivalMicros;

  public ReliableReceiver(
      Downlink downlink, Function<ByteBuffer, Frame> decoder, Consumer<Frame> consumer) {
    this.downlink = downlink;
    for (int index = 0; index < lanes.length; index++) {
      lanes[index] = new LaneState(decoder, consumer);
    }
  }

  /** Returns the number after the highest that has arrived. */
  public long getNextNumber() {
    return numbers.getNextNumber();
  }

  /**
   * Records an authentic packet. Returns false for a duplicate, or if memory is short. In that case
   * the chunks that are in order are delivered nevertheless, since they free memory.
   */
  public boolean acceptPacket(DataPacket packet, long nowMicros) {
    if (numbers.containsNumber(packet.number)) {
      return false;
    }
    boolean isBehindGap = false;
    for (int index = 0; index < packet.chunks.size(); index++) {
      Chunk chunk = packet.chunks.get(index);
      isBehindGap |= chunk.offset > lanes[chunk.laneIndex].nextOffset;
    }
    if (isBehindGap && isFull()) {
      packet.chunks.forEach(this::deliverIfInOrder);
      return false;
    }
    boolean revealsLoss =
        (isBehindGap || packet.ackMode == DataPacket.AckMode.PIGGYBACKED)
            && packet.number > numbers.getNextNumber();
    numbers.addNumber(packet.number);
    if (packet.isBulk()) {
      countedPeriod = downlink.countSource(countedPeriod, nowMicros);
    }
    if (packet.ackMode == DataPacket.AckMode.NONE) {
      return true;
    }
    isAcknowledgementPending = true;
    if (packet.number > largestElicitingNumber) {
      largestElicitingNumber = packet.number;
      arrivalMicros = nowMicros;
    }
    if (packet.ackMode == DataPacket.AckMode.IMMEDIATE || revealsLoss) {
      ackDeadlineMicros = nowMicros;
    } else if (packet.ackMode == DataPacket.AckMode.DELAYED || isBehindGap) {
      ackDeadlineMicros =
          Math.min(ackDeadlineMicros, nowMicros + RoundTripEstimator.MAX_ACK_DELAY_MICROS);
    }
    return true;
  }

  private boolean isFull() {
    return bufferedBytes > MAX_CONNECTION_BYTES
        || (bufferedBytes > GUARANTEED_BYTES && downlink.bufferedBytes > MAX_DEVICE_BYTES);
  }

  /**
   * Delivers the frames that an accepted packet completes.
   *
   * @throws MalformedDataException if one of them is invalid
   */
  public void deliverChunks(DataPacket packet) {
    for (int index = 0; index < packet.chunks.size(); index++) {
      Chunk chunk = packet.chunks.get(index);
      if (!deliverIfInOrder(chunk)) {
        bufferChunk(lanes[chunk.laneIndex], chunk);
      }
    }
  }

  private boolean deliverIfInOrder(Chunk chunk) {
    LaneState lane = lanes[chunk.laneIndex];
    if (chunk.offset > lane.nextOffset) {
      return false;
    }
    deliverChunk(lane, chunk);
    while (!lane.earlyChunks.isEmpty() && lane.earlyChunks.firstKey() <= lane.nextOffset) {
      Chunk early = lane.earlyChunks.pollFirstEntry().getValue();
      lane.earlyBytes -= early.length;
      addBufferedBytes(-early.length - CHUNK_OVERHEAD_BYTES);
      deliverChunk(lane, early);
    }
    return true;
  }

  private void bufferChunk(LaneState lane, Chunk chunk) {
    Chunk known = lane.earlyChunks.get(chunk.offset);
    if (known == null || known.length < chunk.length) {
      lane.earlyChunks.put(chunk.offset, chunk.retainChunk());
      lane.earlyBytes += chunk.length - (known == null ? 0 : known.length);
      addBufferedBytes(
          known == null ? chunk.length + CHUNK_OVERHEAD_BYTES : chunk.length - known.length);
    }
  }

  private static void deliverChunk(LaneState lane, Chunk chunk) {
    long startOffset = lane.nextOffset;
    if (chunk.getEndOffset() > startOffset) {
      lane.nextOffset = chunk.getEndOffset();
      chunk.deliverContent(startOffset, lane.reader);
    }
  }

  private void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    downlink.bufferedBytes += byteCount;
  }

  /** Returns the bytes of the bulk lane that have arrived and are in no delivered frame. */
  public long getPendingBulkBytes() {
    LaneState lane = lanes[Chunk.BULK_LANE];
    return lane.nextOffset - lane.frameOffset + lane.earlyBytes;
  }

  /** Returns when an acknowledgement must leave, or {@link Long#MAX_VALUE}. */
  public long getAckDeadlineMicros() {
    return ackDeadlineMicros;
  }

  /** Returns the acknowledgement for the next packet, or null if the peer expects none. */
  public @Nullable Acknowledgement takeAcknowledgement(int queueMillis, long nowMicros) {
    if (!isAcknowledgementPending) {
      return null;
    }
    isAcknowledgementPending = false;
    ackDeadlineMicros = Long.MAX_VALUE;
    return new Acknowledgement(
        nowMicros - arrivalMicros,
        (short) (arrivalMicros / 1000),
        downlink.getSourceCount(),
        queueMillis,
        numbers.reportRanges());
  }

  /** Returns the buffered chunks' memory to the device's budget. */
  public void releaseBuffers() {
    for (LaneState lane : lanes) {
      lane.earlyChunks.clear();
    }
    addBufferedBytes(-bufferedBytes);
  }
}
