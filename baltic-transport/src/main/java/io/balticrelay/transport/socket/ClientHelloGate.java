package io.balticrelay.transport.socket;

import io.balticrelay.transport.tls.TlsSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.MessageDigest;
import java.util.List;

/**
 * Keeps a TCP acceptor's credential from devices outside the deployment. TLS shows a server's
 * certificate to any client, so a ClientHello reaches TLS only if the next record is its tag. That
 * record has the form of early data. Both handlers lie below TLS.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ClientHelloGate {
  private static final int RECORD_HEADER_BYTES = 5;
  private static final int RECORD_LENGTH_OFFSET = 3;
  private static final byte HANDSHAKE_RECORD_TYPE = 22;

  /** Application data of 32 bytes. */
  private static final byte[] TAG_HEADER = {23, 3, 3, 0, 32};

  private static final int TAG_RECORD_BYTES = RECORD_HEADER_BYTES + 32;

  /** The fatal alert access_denied. */
  private static final byte[] DENIAL = {21, 3, 3, 0, 2, 2, 49};

  private ClientHelloGate() {}

  private static ByteBuf createTagRecord(TlsSecurity security, ByteBuf hello) {
    return Unpooled.copiedBuffer(TAG_HEADER, security.computeTcpHelloTag(hello.nioBuffer()));
  }

  /** Sends the tag, and notes how the acceptor answers. */
  static final class Client extends ChannelDuplexHandler {
    private final TlsSecurity security;
    private boolean isTagSent;
    boolean hasAnswer;
    boolean isDenied;

    Client(TlsSecurity security) {
      this.security = security;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ByteBuf bytes = (ByteBuf) message;
      ByteBuf tag = isTagSent || !bytes.isReadable() ? null : createTagRecord(security, bytes);
      context.write(bytes, promise);
      if (tag != null) {
        isTagSent = true;
        context.write(tag);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!hasAnswer) {
        hasAnswer = true;
        isDenied = Unpooled.wrappedBuffer(DENIAL).equals(message);
      }
      context.fireChannelRead(message);
    }
  }

  /** Holds the ClientHello back until its tag has arrived, and then leaves the pipeline. */
  static final class Server extends ByteToMessageDecoder {
    private final TlsSecurity security;

    Server(TlsSecurity security) {
      this.security = security;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < RECORD_HEADER_BYTES) {
        return;
      }
      if (input.getByte(input.readerIndex()) != HANDSHAKE_RECORD_TYPE) {
        denyAccess(context, input);
        return;
      }
      int helloBytes =
          RECORD_HEADER_BYTES + input.getUnsignedShort(input.readerIndex() + RECORD_LENGTH_OFFSET);
      if (input.readableBytes() < helloBytes + TAG_RECORD_BYTES) {
        return;
      }
      ByteBuf hello = input.readSlice(helloBytes);
      if (MessageDigest.isEqual(
          ByteBufUtil.getBytes(input.readSlice(TAG_RECORD_BYTES)),
          ByteBufUtil.getBytes(createTagRecord(security, hello)))) {
        output.add(hello.retain());
        context.pipeline().remove(this);
      } else {
        denyAccess(context, input);
      }
    }

    private static void denyAccess(ChannelHandlerContext context, ByteBuf input) {
      input.skipBytes(input.readableBytes());
      context
          .writeAndFlush(Unpooled.wrappedBuffer(DENIAL))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
