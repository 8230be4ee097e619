package io.balticrelay.cli.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request, and the means to answer it once, from any thread. */
final class Exchange {
  private final Channel connection;
  private final String method;
  private final QueryStringDecoder target;
  private final HttpHeaders headers;
  private final byte[] body;
  private final Runnable onFinished;

  /** Copies {@code request}. {@code onFinished} runs on the event loop after the response. */
  Exchange(Channel connection, FullHttpRequest request, Runnable onFinished) {
    this.connection = connection;
    this.method = request.method().name();
    this.target = new QueryStringDecoder(request.uri());
    this.headers = request.headers();
    this.body = ByteBufUtil.getBytes(request.content());
    this.onFinished = onFinished;
  }

  Channel getConnection() {
    return connection;
  }

  String getMethod() {
    return method;
  }

  /** Returns the path with its percent-encoding. */
  String getRawPath() {
    return target.rawPath();
  }

  byte[] getBody() {
    return body;
  }

  @Nullable String getHeader(CharSequence name) {
    return headers.get(name);
  }

  @Nullable String getParameter(String name) {
    List<String> values = target.parameters().getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw new IllegalArgumentException("parameter " + name + " must not be repeated");
    }
    return values.isEmpty() ? null : values.get(0);
  }

  /** Returns a parameter that must equal {@code defaultValue} or {@code otherValue}. */
  String getChoiceParameter(String name, String defaultValue, String otherValue) {
    String value = Objects.requireNonNullElse(getParameter(name), defaultValue);
    if (!value.equals(defaultValue) && !value.equals(otherValue)) {
      throw new IllegalArgumentException(
          name + " must be " + defaultValue + " or " + otherValue + ", got '" + value + "'");
    }
    return value;
  }

  /** Returns a parameter that must be an integer from 0 to {@code maxValue}. */
  long getLongParameter(String name, long defaultValue, long maxValue) {
    String text = getParameter(name);
    if (text == null) {
      return defaultValue;
    }
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      value = -1;
    }
    if (value < 0 || value > maxValue) {
      throw new IllegalArgumentException(
          name + " must be an integer from 0 to " + maxValue + ", got '" + text + "'");
    }
    return value;
  }

  /** Answers with the result of {@code response}, or with the error that its failure maps to. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  void sendWhenComplete(CompletableFuture<FullHttpResponse> response) {
    response.whenComplete(
        (result, failure) ->
            sendLast(failure == null ? result : ApiException.fromFailure(failure).toResponse()));
  }

  /** Answers 200 with the result of {@code value} as JSON. */
  void sendJsonWhenComplete(CompletableFuture<?> value) {
    sendWhenComplete(
        value.thenApply(result -> Responses.createJson(HttpResponseStatus.OK, result)));
  }

  /** Sends a whole response, or the last part of a chunked one. */
  void sendLast(Object message) {
    connection.writeAndFlush(message).addListener(written -> onFinished.run());
  }
}
