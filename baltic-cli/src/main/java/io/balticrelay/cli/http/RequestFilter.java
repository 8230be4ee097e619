package io.balticrelay.cli.http;

import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.protocol.message.Post;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a malformed, unauthorized or oversized request before its body is buffered. It passes an
 * {@link ApiException} down the pipeline in place of the request, and discards all later input.
 */
final class RequestFilter extends ChannelInboundHandlerAdapter {
  private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)http://([^/?]*)/?(.*)");

  private final AccessPolicy accessPolicy;
  private final Router router;
  private long maxBodyBytes;
  private long bodyByteCount;
  private boolean hasRefused;
  private Router.BodyKind bodyKind = Router.BodyKind.NONE;

  /** The streamed body that is being received. It has its own limit. */
  private @Nullable RequestBody openBody;

  RequestFilter(AccessPolicy accessPolicy, Router router) {
    this.accessPolicy = accessPolicy;
    this.router = router;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (hasRefused) {
      ReferenceCountUtil.release(message);
      return;
    }
    if (openBody != null) {
      addBodyPart(openBody, (HttpContent) message);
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
    if (message instanceof HttpRequest request && bodyKind == Router.BodyKind.STREAMED) {
      openBody = new RequestBody(context.channel(), HttpUtil.is100ContinueExpected(request));
      openBody.setDeclaredLength(HttpUtil.getContentLength(request, 0L));
      context.fireChannelRead(new StreamedRequest(request, openBody));
    } else {
      context.fireChannelRead(message);
    }
  }

  private void addBodyPart(RequestBody body, HttpContent part) {
    if (part.decoderResult().isFailure()) {
      hasRefused = true;
      body.endBody();
    } else {
      openBody = part instanceof LastHttpContent ? null : body;
      body.addPart(part);
    }
    part.release();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (openBody != null && event instanceof ChannelInputShutdownEvent) {
      openBody.endBody();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (openBody != null) {
      openBody.endBody();
    }
    context.fireChannelInactive();
  }

  private void checkMessage(HttpObject message, InetSocketAddress localAddress) {

    if (message.decoderResult().isFailure()) {
      Throwable cause = message.decoderResult().cause();
      int status =
          cause instanceof TooLongHttpLineException
              ? 414
              : cause instanceof TooLongHttpHeaderException ? 431 : 400;
      throw new ApiException(status, "malformed_request", cause.getMessage());
    }
    if (message instanceof HttpRequest request) {
      normalizeTarget(request);
      accessPolicy.checkRequest(request, localAddress.getAddress());
      bodyKind = router.getBodyKind(request);
      checkFraming(request);
      // A client without the token cannot make the node buffer a body.
      maxBodyBytes =
          AccessPolicy.requiresToken(request)
              ? (bodyKind == Router.BodyKind.STREAMED
                  ? Attachments.MAX_BYTES
                  : Post.MAX_PAYLOAD_BYTES)
              : 0;
      checkBodySize(HttpUtil.getContentLength(request, 0L));
      bodyByteCount = 0;
    }
    if (message instanceof HttpContent content) {
      bodyByteCount += content.content().readableBytes();
      checkBodySize(bodyByteCount);
    }
  }

  /** Leaves an origin-form target and one Host header (RFC 9112, section 3.2). */
  private static void normalizeTarget(HttpRequest request) {
    HttpHeaders headers = request.headers();
    int hostCount = headers.getAll(HttpHeaderNames.HOST).size();
    if (hostCount == 0 && request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      // The Host check guards against browsers, which always send the header.
      headers.set(HttpHeaderNames.HOST, "localhost");
    } else if (hostCount != 1) {
      throw new ApiException(400, "malformed_request", "expected 1 Host header, got " + hostCount);
    }
    Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
    if (target.matches()) {
      headers.set(HttpHeaderNames.HOST, target.group(1));
      request.setUri("/" + target.group(2));
    }
  }

  /** Refuses a request whose body would be read as other bytes than the client meant. */
  private void checkFraming(HttpRequest request) {
    if (request.protocolVersion().majorVersion() != 1) {
      throw new ApiException(
          505,
          "malformed_request",
          "expected HTTP/1.0 or HTTP/1.1, got " + request.protocolVersion());
    }
    checkEncoding(request, HttpHeaderNames.TRANSFER_ENCODING, "chunked", 501);
    checkEncoding(request, HttpHeaderNames.CONTENT_ENCODING, "identity", 415);
    if (!HttpUtil.isContentLengthSet(request)
        && !HttpUtil.isTransferEncodingChunked(request)
        && bodyKind != Router.BodyKind.NONE) {
      throw new ApiException(
          411, "length_required", "expected Content-Length or 'Transfer-Encoding: chunked'");
    }
  }

  private static void checkEncoding(
      HttpRequest request, CharSequence header, String expectedValue, int refusalStatus) {
    String value = String.join(", ", request.headers().getAll(header));
    if (!value.isEmpty() && !value.equalsIgnoreCase(expectedValue)) {
      throw new ApiException(
          refusalStatus,
          "unsupported_encoding",
          header + " must be " + expectedValue + ", got '" + value + "'");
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
