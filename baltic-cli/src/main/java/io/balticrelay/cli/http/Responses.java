package io.balticrelay.cli.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;

/** Creates responses with the headers that every response has. */
final class Responses {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data: blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private Responses() {}

  static FullHttpResponse createJson(HttpResponseStatus status, Object value) {
    return createText(status, "application/json", Json.encodeValue(value) + "\n");
  }

  static FullHttpResponse createText(HttpResponseStatus status, String contentType, String text) {
    return createFull(
        status, contentType, Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8)));
  }

  static FullHttpResponse createFull(HttpResponseStatus status, String contentType, ByteBuf body) {
    FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    HttpUtil.setContentLength(response, body.readableBytes());
    addHeaders(response, contentType);
    return response;
  }

  /** Returns the head of a 200 response whose body follows. */
  static HttpResponse createHead(String contentType) {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);

    addHeaders(response, contentType);
    return response;
  }

  private static void addHeaders(HttpResponse response, String contentType) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
  }
}
