package io.balticrelay.cli.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request, and the means to answer it once, from any thread. */
final class Exchange {
  private final Channel connection;
  private final String method;
  private final QueryStringDecoder target;
  private final HttpHeaders headers;
  private final byte[] body;
  private final @Nullable RequestBody streamedBody;
  private final HttpVersion version;
  private final boolean isKeepAlive;
  private final Consumer<Exchange> onFinished;
  private Runnable inputShutdownListener = () -> {};
  private volatile boolean hasStartedResponse;

  /** Copies {@code request}. {@code onFinished} runs on the event loop after the response. */
  Exchange(Channel connection, FullHttpRequest request, Consumer<Exchange> onFinished) {
    this.connection = connection;
    this.method = request.method().name();
    this.target = new QueryStringDecoder(request.uri());
    this.headers = request.headers();
    this.body = ByteBufUtil.getBytes(request.content());
    this.streamedBody = request instanceof StreamedRequest streamed ? streamed.body : null;
    this.version = request.protocolVersion();
    this.isKeepAlive = supportsChunks() && HttpUtil.isKeepAlive(request);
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

  /** Requires a route of {@link Router#addStreamRoute}. A read blocks. */
  InputStream getStreamedBody() {
    return Objects.requireNonNull(streamedBody);
  }

  /** Returns the body as UTF-8, without a byte-order mark or surrounding white space. */
  String getBodyText() {
    return new String(body, StandardCharsets.UTF_8).replace("\uFEFF", "").strip();
  }

  /** HTTP/1.0 has no chunks: closing the connection ends a body of unknown length. */
  boolean supportsChunks() {
    return !version.equals(HttpVersion.HTTP_1_0);
  }

  boolean isKeepAlive() {
    return isKeepAlive && (streamedBody == null || streamedBody.isComplete());
  }

  /** Sets the task that runs on the event loop when the client closes its sending side. */
  void setInputShutdownListener(Runnable listener) {
    inputShutdownListener = listener;
  }

  void onInputShutdown() {
    Runnable listener = inputShutdownListener;
    inputShutdownListener = () -> {};
    listener.run();
  }

  /**
   * Closes the connection if the client, which has closed its sending side, has stopped reading
   * too. Runs on the event loop.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task does nothing after the response.
  void probeClient() {
    sendProbeByte();
    connection
        .eventLoop()
        .schedule(this::sendProbeByte, ClientProbe.DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void sendProbeByte() {
    ChannelHandlerContext context = connection.pipeline().context(ClientProbe.class);
    if (context != null && !hasStartedResponse) {
      ClientProbe.sendProbeByte(context);
    }
  }

  String getAcceptedTypes() {
    return String.join(",", headers.getAll(HttpHeaderNames.ACCEPT));
  }

  @Nullable String getHeader(String name) {
    return getSingleValue("header " + name, headers.getAll(name));
  }

  boolean acceptsTrailers() {
    return headers.containsValue("te", "trailers", /* ignoreCase= */ true);
  }

  Set<String> getParameterNames() {
    return target.parameters().keySet();
  }

  @Nullable String getParameter(String name) {
    return getSingleValue("parameter " + name, target.parameters().getOrDefault(name, List.of()));
  }

  private static @Nullable String getSingleValue(String description, List<String> values) {
    if (values.size() > 1) {
      throw new IllegalArgumentException(description + " must not be repeated");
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

  boolean getBooleanParameter(String name, boolean defaultValue) {
    return getChoiceParameter(name, String.valueOf(defaultValue), String.valueOf(!defaultValue))
        .equals("true");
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

  /** Answers 200 with an empty JSON object. */
  void sendEmptyWhenComplete(CompletableFuture<Void> result) {
    sendJsonWhenComplete(result.thenApply(ignored -> Map.of()));
  }

  /**
   * Sends the head of a 200 response of unknown length. Without chunks, an orderly close marks a
   * complete body, so every close before the last part resets the connection instead.
   */
  void sendStreamHead(String contentType, Map<String, Object> headers) {
    HttpResponse head = Responses.createHead(contentType);
    headers.forEach(head.headers()::set);
    HttpUtil.setTransferEncodingChunked(head, supportsChunks());
    if (!supportsChunks()) {
      connection.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    sendHead(head);
  }

  /** Sends the head of a response whose body follows in parts. */
  @SuppressWarnings("FutureReturnValueIgnored") // The write of the body reports a failure.
  void sendHead(HttpResponse head) {
    hasStartedResponse = true;
    HttpUtil.setKeepAlive(head, isKeepAlive());
    connection.write(head);
  }

  /** Sends a whole response, or the last part of a streamed one. */
  void sendLast(Object message) {
    sendLast(message, () -> {});
  }

  /** Like {@link #sendLast(Object)}, and runs {@code onFailure} if the write fails. */
  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles a failure.
  void sendLast(Object message, Runnable onFailure) {
    Runnable writer =
        () ->
            writeLast(message)
                .addListener(
                    written -> {
                      if (!written.isSuccess()) {
                        onFailure.run();
                      }
                    });
    if (streamedBody == null) {
      writer.run();
    } else {
      streamedBody.discardBody().thenRunAsync(writer, connection.eventLoop());
    }
  }

  /** Like {@link #sendLast(Object)}, and returns the write. */
  ChannelFuture writeLast(Object message) {
    hasStartedResponse = true;
    if (message instanceof HttpResponse response) {
      HttpUtil.setKeepAlive(response, isKeepAlive());
    }
    return connection
        .writeAndFlush(message)
        .addListener(
            written -> {
              if (written.isSuccess() && !supportsChunks()) {
                connection.config().setOption(ChannelOption.SO_LINGER, -1);
              }
              onFinished.accept(this);
            });
  }
}
