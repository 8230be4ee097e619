package io.balticrelay.cli.http;

import io.balticrelay.protocol.message.Post;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;

/**
 * Refuses a malformed, unauthorized or oversized request before its body is buffered. It passes an
 * {@link ApiException} down the pipeline in place of the request, and discards all later input.
 */
final class RequestFilter extends ChannelInboundHandlerAdapter {
  private final AccessPolicy accessPolicy;
  private final boolean isOverConnectionLimit;
  private int maxBodyBytes;
  private long bodyByteCount;
  private boolean hasRefused;

  RequestFilter(AccessPolicy accessPolicy, boolean isOverConnectionLimit) {
    this.accessPolicy = accessPolicy;
    this.isOverConnectionLimit = isOverConnectionLimit;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (hasRefused) {
      ReferenceCountUtil.release(message);
      return;
    }
    try {
      checkMessage((HttpObject) message, (InetSocketAddress) context.channel().localAddress());
    } catch (ApiException refusal) {
      hasRefused = true;
      ReferenceCountUtil.release(message);
      context.fireChannelRead(refusal);
      return;
    }
    context.fireChannelRead(message);
  }

  private void checkMessage(HttpObject message, InetSocketAddress localAddress) {
    if (isOverConnectionLimit) {
      throw new ApiException(
          503,
          "too_many_connections",
          "the API accepts " + ApiServer.MAX_CONNECTION_COUNT + " connections");
    }
    if (message.decoderResult().isFailure()) {
      Throwable cause = message.decoderResult().cause();
      int status =
          cause instanceof TooLongHttpLineException
              ? 414
              : cause instanceof TooLongHttpHeaderException ? 431 : 400;
      throw new ApiException(status, "malformed_request", cause.getMessage());
    }
    if (message instanceof HttpRequest request) {
      accessPolicy.checkRequest(request, localAddress.getAddress());
      // A client without the token cannot make the node buffer a body.
      maxBodyBytes = AccessPolicy.requiresToken(request) ? Post.MAX_PAYLOAD_BYTES : 0;
      checkBodySize(HttpUtil.getContentLength(request, 0L));
      bodyByteCount = 0;
    }
    if (message instanceof HttpContent content) {
      bodyByteCount += content.content().readableBytes();
      checkBodySize(bodyByteCount);
    }
  }

  private void checkBodySize(long byteCount) {
    if (byteCount > maxBodyBytes) {
      throw new ApiException(
          413,
          "payload_too_large",
          "the body must have at most " + maxBodyBytes + " bytes, got " + byteCount);
    }
  }
}
