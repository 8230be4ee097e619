package io.balticrelay.transport;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one inbound stream into frames, each in a heap array of its own. The stream is read once per
 * batch of packets instead of once per packet (journal/transport-cpu.md).
 */
final class LaneReader extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_LENGTH_SHIFT = 14;

  private static final ReusedReadBuffer READ_BUFFER = new ReusedReadBuffer();

  private final Channel stream;
  private final Consumer<ByteBuffer> frameConsumer;
  private boolean isReadPending;
  private int length;
  private int lengthShift;
  private byte @Nullable [] frame;
  private int filledBytes;

  LaneReader(Channel stream, Consumer<ByteBuffer> frameConsumer) {
    super(ByteBuf.class);
    this.stream = stream;
    this.frameConsumer = frameConsumer;
    stream.config().setAutoRead(false).setRecvByteBufAllocator(READ_BUFFER);
  }

  /** Reads all that has arrived. The last read stays pending, and takes the next packet's bytes. */
  void readAvailable() {
    while (!isReadPending) {
      isReadPending = true;
      stream.read();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    isReadPending = false;
    while (bytes.isReadable()) {
      byte[] current = frame;
      if (current == null) {
        readLengthByte(bytes.readUnsignedByte());
        continue;
      }
      int byteCount = Math.min(bytes.readableBytes(), current.length - filledBytes);
      bytes.readBytes(current, filledBytes, byteCount);
      filledBytes += byteCount;
      if (filledBytes == current.length) {
        frame = null;
        frameConsumer.accept(ByteBuffer.wrap(current));
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.channel().parent().pipeline().fireExceptionCaught(cause);
  }

  private void readLengthByte(int value) {
    length |= (value & 0x7F) << lengthShift;
    boolean isLast = value < 0x80;
    if (!isLast && lengthShift < MAX_LENGTH_SHIFT) {
      lengthShift += 7;
      return;
    }
    if (!isLast || length == 0 || length > Frame.MAX_BYTES) {
      throw new MalformedDataException(
          "a frame must have 1 to "
              + Frame.MAX_BYTES
              + " bytes, got "
              + (isLast ? length : "more"));
    }
    frame = new byte[length];
    filledBytes = 0;
    length = 0;
    lengthShift = 0;
  }
}
