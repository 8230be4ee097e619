package io.balticrelay.cli.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.charset.StandardCharsets;

/**
 * Tells a client that has closed its connection from one that has closed only its sending side,
 * before a response is ready. Both look the same until a write causes a reset, which fails the next
 * write. So the probe sends the first bytes of every status line early, and removes them from the
 * response. It is the handler next to the socket.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class ClientProbe extends ChannelOutboundHandlerAdapter {
  /** The time in which the reset of a first write arrives. */
  static final int DELAY_MILLIS = 100;

  private static final byte[] STATUS_LINE_PREFIX = "HTTP/1.1".getBytes(StandardCharsets.US_ASCII);

  private int sentByteCount;

  /** Runs on the event loop, before any part of the next response is written. */
  static void sendProbeByte(ChannelHandlerContext context) {
    ClientProbe probe = (ClientProbe) context.handler();
    context
        .writeAndFlush(Unpooled.wrappedBuffer(STATUS_LINE_PREFIX, probe.sentByteCount++, 1))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (sentByteCount > 0) {
      ((ByteBuf) message).skipBytes(sentByteCount);
      sentByteCount = 0;
    }
    context.write(message, promise);
  }
}
