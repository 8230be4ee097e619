package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Calls one node's HTTP API. */
public final class TestClient {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final String address;
  private final String token;

  public TestClient(String address, String token) {
    this.address = address;
    this.token = token;
  }

  /** Polls until {@code condition} holds, and fails after {@link #TIMEOUT}. */
  public static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .withFailMessage("timeout: %s", description)
          .isPositive();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  public static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends an authorized request. {@code headers} alternates names and values. */
  public HttpResponse<String> sendRequest(
      String method, String target, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + address + target))
            .timeout(TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  public HttpResponse<String> sendRequest(String method, String target) {
    return sendRequest(method, target, new byte[0]);
  }

  public JsonNode getStatus() {
    return parseJson(sendRequest("GET", "/v1/status").body());
  }

  /** Posts {@code payload}, waits until it is saved, and returns its id. */
  public String saveMessage(String channel, byte[] payload) {
    HttpResponse<String> response =
        sendRequest("POST", "/v1/channels/" + channel + "/messages?timeout_ms=60000", payload);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return parseJson(response.body()).path("id").asText();
  }

  public List<JsonNode> readMessages(String channel) {
    HttpResponse<String> response = sendRequest("GET", "/v1/channels/" + channel + "/messages");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body().lines().map(TestClient::parseJson).toList();
  }

  public List<JsonNode> awaitMessages(String channel, int messageCount) {
    waitUntil(
        messageCount + " messages in " + channel,
        () ->
            getStatus().path("channels").path(channel).path("messageCount").asInt()
                >= messageCount);
    return readMessages(channel);
  }
}
