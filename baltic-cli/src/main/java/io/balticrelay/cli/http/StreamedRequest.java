package io.balticrelay.cli.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpRequest;

/** A request that passes the aggregator as if it had no content, since its body is a stream. */
final class StreamedRequest extends DefaultFullHttpRequest {
  final RequestBody body;

  StreamedRequest(HttpRequest head, RequestBody body) {
    super(
        head.protocolVersion(),
        head.method(),
        head.uri(),
        Unpooled.EMPTY_BUFFER,
        head.headers(),
        EmptyHttpHeaders.INSTANCE);
    this.body = body;
  }
}
