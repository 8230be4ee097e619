package io.balticrelay.transport;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The send queue of one lane. Frames are encoded, each after a varint of its length, only when the
 * stream can take them, so that a frame queued for many peers is held in memory once.
 */
final class LaneWriter implements ChannelFutureListener {
  private static final int BATCH_BYTES = 64 << 10;

  private final ArrayDeque<QueuedFrame> queue = new ArrayDeque<>();
  private final int maxQueuedBytes;
  private long unencodedBytes;
  private @Nullable Channel stream;

  /** The batch that QUIC, which takes no more than its congestion window, is still reading. */
  private @Nullable ByteBuf pendingBatch;

  LaneWriter(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Returns false, and queues nothing, if the lane's bound would be exceeded. */
  boolean offerFrame(Frame frame) {
    int frameBytes = FrameCodec.getEncodedSize(frame);
    if (frameBytes > Frame.MAX_BYTES) {
      throw new IllegalArgumentException(
          "a frame must have at most "
              + Frame.MAX_BYTES
              + " bytes, got "
              + frameBytes
              + " for type "
              + frame.getType());
    }
    QueuedFrame queued = new QueuedFrame(frame, frameBytes);
    if (getQueuedBytes() + queued.getWireBytes() > maxQueuedBytes) {
      return false;
    }
    queue.add(queued);
    unencodedBytes += queued.getWireBytes();
    return true;
  }

  long getQueuedBytes() {
    return unencodedBytes + (pendingBatch == null ? 0 : pendingBatch.readableBytes());
  }

  void setStream(Channel stream) {
    this.stream = stream;
  }

  void clear() {
    queue.clear();
    unencodedBytes = 0;
  }

  /** Hands batches to the stream until it is full. Continues by itself once there is room. */
  void writeFrames() {
    while (stream != null && pendingBatch == null && !queue.isEmpty()) {
      ByteBuf batch = stream.alloc().directBuffer(getBatchBytes());
      ChannelFuture result = writeBatch(stream, batch);
      if (!result.isDone()) {
        pendingBatch = batch;
        result.addListener(this);
      } else if (!result.isSuccess()) {
        operationComplete(result);
      }
    }
  }

  @Override
  public void operationComplete(ChannelFuture result) {
    pendingBatch = null;
    if (result.isSuccess()) {
      writeFrames();
    } else {
      // The lane has a gap now, so the connection must end.
      stream = null;
      result.channel().parent().pipeline().fireExceptionCaught(result.cause());
    }
  }

  private int getBatchBytes() {
    int batchBytes = 0;
    for (QueuedFrame queued : queue) {
      batchBytes += queued.getWireBytes();
      if (batchBytes >= BATCH_BYTES) {
        break;
      }
    }
    return batchBytes;
  }

  /** Fills the whole capacity of {@code batch} with frames, and writes it. */
  private ChannelFuture writeBatch(Channel target, ByteBuf batch) {
    int batchBytes = batch.capacity();
    ByteBuffer view = batch.nioBuffer(0, batchBytes);
    WireWriter writer = WireWriter.wrap(view);
    try {
      while (view.hasRemaining()) {
        QueuedFrame queued = queue.remove();
        writer.writeVarint(queued.frameBytes());
        FrameCodec.encodeFrame(queued.frame(), view);
      }
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(LaneWriter.class).error("A frame changed after it was queued", e);
      batch.release();
      return target.newFailedFuture(e);
    }
    unencodedBytes -= batchBytes;
    return target.write(batch.writerIndex(batchBytes));
  }

  private record QueuedFrame(Frame frame, int frameBytes) {
    int getWireBytes() {
      int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(frameBytes);
      return (bitCount + 6) / 7 + frameBytes;
    }
  }
}
