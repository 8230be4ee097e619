package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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

/** A client of the HTTP API of a data directory's running node. */
final class ApiClient {
  static final ObjectMapper MAPPER = new ObjectMapper();

  /** How long a node may stay silent. It sends a keep-alive on streams every 5 s. */
  static final int RESPONSE_TIMEOUT_MILLIS = 30_000;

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

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** A browser never sends the fragment, so the token appears in no request line or referrer. */
  String getDashboardUrl() {
    return baseUrl + "/#token=" + encodeComponent(token);
  }

  JsonNode getStatus() throws IOException {
    return sendRequest("GET", "/v1/status");
  }

  JsonNode sendRequest(String method, String target) throws IOException {
    return readJson(createRequest(method, target));
  }

  JsonNode postText(String target, String text) throws IOException {
    return sendBody(createRequest("POST", target), text.getBytes(StandardCharsets.UTF_8));
  }

  /** Posts a message. {@code waitMillis} is the time for which the node may delay its response. */
  JsonNode postPayload(String target, byte[] payload, String idempotencyKey, int waitMillis)
      throws IOException {
    HttpURLConnection request = createRequest("POST", target);
    request.setReadTimeout(
        (int) Math.min(Integer.MAX_VALUE, (long) RESPONSE_TIMEOUT_MILLIS + waitMillis));
    request.setRequestProperty("Idempotency-Key", idempotencyKey);
    return sendBody(request, payload);
  }

  InputStream openStream(String target) throws IOException {
    return openResponse(createRequest("GET", target));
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

  private static JsonNode sendBody(HttpURLConnection request, byte[] body) throws IOException {
    request.setDoOutput(true);
    try (OutputStream output = request.getOutputStream()) {
      output.write(body);
    }
    return readJson(request);
  }

  private static JsonNode readJson(HttpURLConnection request) throws IOException {
    try (InputStream input = openResponse(request)) {
      return MAPPER.readTree(input.readAllBytes());
    }
  }

  private static InputStream openResponse(HttpURLConnection request) throws IOException {
    int status = request.getResponseCode();
    if (status < HttpURLConnection.HTTP_BAD_REQUEST) {
      return request.getInputStream();
    }
    String message = MAPPER.readTree(request.getErrorStream()).path("message").asText();
    if (status == 400 || status == 413 || status == 422) {
      throw new IllegalArgumentException(message);
    }
    throw new IOException(message + " (HTTP " + status + ")");
  }
}
