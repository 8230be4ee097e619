package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.SegmentedDatagramPacket;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins consecutive packets of one size and recipient into one system call (Linux's generic
 * segmentation offload), and drops packets while the socket's queue is full.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write is a lost packet.
final class SegmentCoalescer extends ChannelOutboundHandlerAdapter {
  private static final int MAX_SEGMENT_COUNT = 40;
  private static final int MAX_SEGMENT_BYTES = 1500;
  private static final int ERROR_IO = -5;
  private static final int ERROR_INVALID_ARGUMENT = -22;

  private final List<DatagramPacket> batch = new ArrayList<>();
  private boolean isOffloadEnabled;

  SegmentCoalescer(boolean isOffloadSupported) {
    isOffloadEnabled = isOffloadSupported;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    DatagramPacket packet = (DatagramPacket) message;
    if (!batch.isEmpty() && !canAppend(packet)) {
      writeBatch(context);
    }
    if (context.channel().isWritable()) {
      batch.add(packet);
    } else {
      packet.release();
    }
    promise.trySuccess();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!batch.isEmpty()) {
      writeBatch(context);
    }
    context.flush();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    batch.forEach(DatagramPacket::release);
    batch.clear();
  }

  /** Only the last segment may be shorter. A lone packet may be an MTU probe, which fails alone. */
  private boolean canAppend(DatagramPacket packet) {
    DatagramPacket last = batch.get(batch.size() - 1);
    int segmentBytes = batch.get(0).content().readableBytes();
    return isOffloadEnabled
        && batch.size() < MAX_SEGMENT_COUNT
        && segmentBytes <= MAX_SEGMENT_BYTES
        && last.content().readableBytes() == segmentBytes
        && packet.content().readableBytes() <= segmentBytes
        && (batch.size() > 1 || packet.content().readableBytes() == segmentBytes)
        && packet.recipient().equals(last.recipient());
  }

  private void writeBatch(ChannelHandlerContext context) {
    DatagramPacket first = batch.get(0);
    if (batch.size() == 1) {
      batch.clear();
      context.write(first, context.voidPromise());
      return;
    }
    int segmentBytes = first.content().readableBytes();
    ByteBuf segments = context.alloc().directBuffer(segmentBytes * batch.size());
    for (DatagramPacket packet : batch) {
      segments.writeBytes(packet.content());
      packet.release();
    }
    batch.clear();
    context
        .write(new SegmentedDatagramPacket(segments, segmentBytes, first.recipient()))
        .addListener(this::checkOffloadResult);
  }

  /** A device without checksum offload, or with a small MTU, refuses segmented packets. */
  private void checkOffloadResult(Future<?> result) {
    if (result.cause() instanceof Errors.NativeIoException error
        && (error.expectedErr() == ERROR_IO || error.expectedErr() == ERROR_INVALID_ARGUMENT)) {
      isOffloadEnabled = false;
    }
  }
}
