package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.balticrelay.cli.http.Version;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.identity.DeviceIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client of the HTTP API of a data directory's running node. */
final class ApiClient {
  static final ObjectMapper MAPPER = new ObjectMapper();

  /** How long a node may stay silent. It sends a keep-alive on streams every 5 s. */
  static final int RESPONSE_TIMEOUT_MILLIS = 30_000;

  private static final int LIVENESS_INTERVAL_SECONDS = 2;

  private static final int CHUNK_BYTES = 64 * 1024;

  private final String baseUrl;
  private final String token;

  ApiClient(String baseUrl, String token) {
    this.baseUrl = baseUrl;
    this.token = token;
  }

  static ApiClient forDataDirectory(Path dataDirectory) throws IOException {
    String token = DeviceIdentity.readApiToken(dataDirectory);
    String address = ApiAddressFile.findAddress(dataDirectory);
    if (address == null) {
      throw new IOException(
          "no node is running on " + dataDirectory + "; start it with 'baltic node run'");
    }
    return new ApiClient("http://" + address, token);
  }

  static String getChannelPath(String channel) {
    ChannelNames.checkExactName(channel);
    return "/v1/channels/" + encodeComponent(channel);
  }

  /** Returns {@code &NAME=VALUE}, or nothing if {@code value} is null. */
  static String formatParameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + encodeComponent(value);
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** A browser never sends the fragment, so the token appears in no request line or referrer. */
  String getDashboardUrl() throws IOException {
    String dashboardToken = sendRequest("GET", "/v1/dashboard-token").path("token").asText();
    return baseUrl + "/#token=" + encodeComponent(dashboardToken);
  }

  /** Returns whether another member confirms the statements that were posted to {@code path}. */
  boolean isConfirmed(String path) throws IOException {
    return sendRequest("GET", path + "/confirmation").path("confirmed").asBoolean();
  }

  JsonNode getStatus() throws IOException {
    return sendRequest("GET", "/v1/status");
  }

  /** Returns the status with probed copies. A node of an earlier release confirms none. */
  JsonNode probeStatus() throws IOException {
    HttpURLConnection request = createRequest("GET", "/v1/status?probe=true");
    if (request.getResponseCode() != HttpURLConnection.HTTP_BAD_REQUEST) {
      return readJson(request);
    }
    JsonNode status = getStatus();
    ArrayNode unconfirmedIds = status.withArrayProperty("unconfirmedChannels");
    for (JsonNode channel : status.path("channels")) {
      if (unconfirmedIds.valueStream().noneMatch(channel.path("id")::equals)) {
        unconfirmedIds.add(channel.path("id"));
      }
    }
    return status;
  }

  JsonNode sendRequest(String method, String target) throws IOException {
    return readJson(createRequest(method, target));
  }

  /** Posts to a {@code path} that takes {@code timeout_ms}. */
  JsonNode postWithTimeout(String path, int timeoutSeconds) throws IOException {
    return sendWithTimeout("POST", path, timeoutSeconds);
  }

  static void checkTimeout(int timeoutSeconds) {
    if (timeoutSeconds < 0 || timeoutSeconds > 3_600) {
      throw new IllegalArgumentException(
          "--timeout-s must be from 0 to 3600, got " + timeoutSeconds);
    }
  }

  JsonNode sendWithTimeout(String method, String path, int timeoutSeconds) throws IOException {
    checkTimeout(timeoutSeconds);
    HttpURLConnection request =
        createRequest(method, path + "?timeout_ms=" + timeoutSeconds * 1_000);
    request.setReadTimeout(RESPONSE_TIMEOUT_MILLIS + timeoutSeconds * 1_000);
    return readJson(request);
  }

  JsonNode postText(String target, String text) throws IOException {
    HttpURLConnection request = createRequest("POST", target);
    writeBody(request, text.getBytes(StandardCharsets.UTF_8));
    return readJson(request);
  }

  /**
   * Posts a message, and retries while the node answers 429, which it does only while it makes
   * progress. {@code waitMillis} is the time for which the node may delay its response. {@code
   * errorListener} gets the body of a refusal before this method throws.
   */
  JsonNode postPayload(
      String target,
      byte[] payload,
      String idempotencyKey,
      int waitMillis,
      Consumer<JsonNode> errorListener)
      throws IOException {
    while (true) {
      HttpURLConnection request = createRequest("POST", target);
      request.setReadTimeout(
          (int) Math.min(Integer.MAX_VALUE, (long) RESPONSE_TIMEOUT_MILLIS + waitMillis));
      request.setRequestProperty("Idempotency-Key", idempotencyKey);
      int status;
      try {
        writeBody(request, payload);
        status = request.getResponseCode();
        if (status < HttpURLConnection.HTTP_BAD_REQUEST) {
          return readJson(request);
        }
      } catch (IOException e) {
        throw createUnknownOutcome(e, idempotencyKey);
      }
      if (status != 429) {
        JsonNode error = MAPPER.readTree(request.getErrorStream());
        errorListener.accept(error);
        IOException failure = createFailure(status, error);
        throw status >= HttpURLConnection.HTTP_INTERNAL_ERROR
            ? createUnknownOutcome(failure, idempotencyKey)
            : failure;
      }
      request.getErrorStream().close();
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(request.getHeaderFieldInt("Retry-After", 1)));
    }
  }

  private static IOException createUnknownOutcome(IOException cause, String idempotencyKey) {
    return new IOException(
        cause.getMessage()
            + "; the post may be stored, so repeat it only with --key "
            + idempotencyKey,
        cause);
  }

  /** Posts a body of any size, which {@code writer} supplies. */
  JsonNode postStream(String target, BodyWriter writer) throws IOException {
    HttpURLConnection request = createRequest("POST", target);
    request.setDoOutput(true);
    request.setChunkedStreamingMode(CHUNK_BYTES);
    // The response follows a sync of the whole body.
    request.setReadTimeout(0);
    // After a failure, closing the stream would end the body as if it were whole.
    OutputStream output = request.getOutputStream();
    writer.writeBody(output);
    output.close();
    return readJson(request);
  }

  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  /**
   * Runs {@code call}, whose requests have no read timeout, and fails if the node stops answering
   * status requests meanwhile.
   */
  <T> T callWhileResponsive(Callable<T> call) throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(call);
    Thread thread = new Thread(task, "baltic-transfer");
    thread.setDaemon(true);
    thread.start();
    while (true) {
      try {
        return task.get(LIVENESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        getStatus();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException cause) {
          throw cause;
        }
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
      }
    }
  }

  /** Returns a response without a read timeout: only the node knows whether it makes progress. */
  InputStream openContent(String target) throws IOException {
    HttpURLConnection request = createRequest("GET", target);
    request.setReadTimeout(0);
    return openResponse(request);
  }

  /** With {@code isRaw}, each JSON line is followed by its payload instead of containing it. */
  StreamResponse openStream(String target, boolean isRaw) throws IOException {
    HttpURLConnection request = createRequest("GET", target);
    request.setRequestProperty("Accept", isRaw ? "application/vnd.baltic-relay.raw" : "*/*");
    return new StreamResponse(openResponse(request), request.getHeaderField("Baltic-Cursor"));
  }

  /** {@code startCursor} is null after a resume by offset. */
  record StreamResponse(InputStream body, @Nullable String startCursor) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      body.close();
    }
  }

  private HttpURLConnection createRequest(String method, String target) throws IOException {
    HttpURLConnection request =
        (HttpURLConnection) URI.create(baseUrl + target).toURL().openConnection(Proxy.NO_PROXY);
    request.setRequestMethod(method);
    request.setConnectTimeout(RESPONSE_TIMEOUT_MILLIS);
    request.setReadTimeout(RESPONSE_TIMEOUT_MILLIS);
    request.setRequestProperty("Authorization", "Bearer " + token);
    return request;
  }

  private static void writeBody(HttpURLConnection request, byte[] body) throws IOException {
    request.setDoOutput(true);
    try (OutputStream output = request.getOutputStream()) {
      output.write(body);
    }
  }

  private JsonNode readJson(HttpURLConnection request) throws IOException {
    try (InputStream input = openResponse(request)) {
      return MAPPER.readTree(input.readAllBytes());
    }
  }

  private InputStream openResponse(HttpURLConnection request) throws IOException {
    int status = request.getResponseCode();
    if (status < HttpURLConnection.HTTP_BAD_REQUEST) {
      return request.getInputStream();
    }
    JsonNode error = MAPPER.readTree(request.getErrorStream());
    if ((status == HttpURLConnection.HTTP_BAD_REQUEST || status == HttpURLConnection.HTTP_NOT_FOUND)
        && !request.getURL().getPath().equals("/v1/status")) {
      requireSameRelease(error.path("message").asText());
    }
    throw createFailure(status, error);
  }

  /** A node of another release may not know a request that is valid for this one. */
  private void requireSameRelease(String message) throws IOException {
    String nodeVersion = getStatus().path("version").asText();
    if (!nodeVersion.equals(Version.getVersion())) {
      throw new IOException(
          message
              + "; the node runs release "
              + nodeVersion
              + ", and this command is of release "
              + Version.getVersion()
              + ": upgrade the older one");
    }
  }

  /** Throws {@link IllegalArgumentException} instead if {@code status} blames the input. */
  private static IOException createFailure(int status, JsonNode error) {
    String message = error.path("message").asText();
    if (status == 400 || status == 413 || status == 422) {
      throw new IllegalArgumentException(message);
    }
    String text = message + " (HTTP " + status + ")";
    return status == HttpURLConnection.HTTP_GONE
        ? new GoneException(text, error.path("cursor").textValue())
        : new IOException(text);
  }

  /** A stream cannot continue from the requested position. */
  static final class GoneException extends IOException {
    private static final long serialVersionUID = 1;

    private final @Nullable String resumeCursor;

    GoneException(String message, @Nullable String resumeCursor) {
      super(message);
      this.resumeCursor = resumeCursor;
    }

    /** Returns the cursor after the gap, or null if the position is of another log. */
    @Nullable String getResumeCursor() {
      return resumeCursor;
    }
  }
}
