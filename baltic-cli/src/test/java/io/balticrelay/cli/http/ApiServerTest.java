package io.balticrelay.cli.http;

import static io.balticrelay.cli.TestClient.parseJson;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.TestClient;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.BatchReceipt;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the API of one of four nodes. Each test that posts has its own channel. */
class ApiServerTest {
  private static final String TOKEN = "test-token";
  private static final String HEADERS =
      "Host: localhost\r\nAuthorization: Bearer " + TOKEN + "\r\n";
  private static final List<String> CHANNELS =
      List.of(
          "limits",
          "keys",
          "events",
          "stalled",
          "resume",
          "lines",
          "refused-lines",
          "corrected-lines",
          "half-close-stalled",
          "raw",
          "empty",
          "http10",
          "half-close",
          "history",
          "pages",
          "budget");
  private static final List<BalticNode> nodes = new ArrayList<>();
  private static ApiServer server;
  private static TestClient client;

  @BeforeAll
  static void startNodes(@TempDir Path directory) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    for (int index = 0; index < 4; index++) {
      Path dataDirectory = directory.resolve("device" + index);
      Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP).saveIdentity(dataDirectory);
      NodeBuilder builder = BalticNode.builder(dataDirectory).setListenAddress(anyPort);
      CHANNELS.forEach(builder::addChannel);
      if (index == 0) {
        builder.setReachability(Reachability.PUBLIC);
      } else {
        builder.addContact(nodes.get(0).getStatus().join().addresses().get(0));
      }
      nodes.add(builder.start());
    }
    server = ApiServer.start(nodes.get(3), anyPort, TOKEN);
    client = new TestClient(Addresses.format(server.getAddress()), TOKEN);
  }

  @AfterAll
  static void stopNodes() {
    server.close();
    nodes.forEach(BalticNode::close);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/status, Host: localhost, 401",
    "/v1/unknown, Host: localhost, 401",
    "/v1/status, Host: localhost|Authorization: Bearer other-token, 401",
    "/%76%31/status, Host: localhost, 404",
    "http://localhost/v1/status, Host: localhost, 401",
    "http://localhost/healthz, Host: foreign.example, 200",
    "http://foreign.example/healthz, Host: localhost, 403",
    "/healthz, Host: localhost:1, 200",
    "/healthz, Host: [::1]:80, 200",
    "/healthz, Accept: */*, 400",
    "/healthz, Host: foreign.example, 403",
    "/metrics, Host: 127.0.0.1.foreign.example, 403",
    "/, Host: 192.0.2.1, 403",
    "/healthz, Host: localhost:1|Origin: http://localhost:1, 200",
    "/healthz, Host: localhost:1|Origin: http://localhost:2, 403",
    "/healthz, Host: localhost|Origin: null, 403",
    "/v1/status, Host: localhost|Origin: http://foreign.example|Authorization: Bearer test-token, 403"
  })
  void checksTokenHostAndOrigin(String target, String headers, int expectedStatus)
      throws IOException {
    assertThat(
            readStatusLine(
                "GET " + target + " HTTP/1.1\r\n" + headers.replace("|", "\r\n") + "\r\n\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/channels/other/messages, 409, not_followed",
    "GET, /v1/channels/other/messages, 409, not_followed",
    "POST, /v1/channels/empty/messages?wait=never, 400, invalid_request",
    "POST, /v1/channels/empty/messages?timeout_ms=-1, 400, invalid_request",
    "GET, /v1/channels/empty/messages?after=x, 400, invalid_request",
    "GET, /v1/channels/empty/messages?afer=2, 400, invalid_request",
    "POST, /v1/channels/empty/messages?timeout=1, 400, invalid_request",
    "GET, /v1/status?wait, 400, invalid_request",
    "GET, /v1/messages?cursor=1-00000000, 410, offset_mismatch",
    "GET, /v1/messages?after=1, 400, invalid_request",
    "GET, /v1/channels/other/history, 409, not_followed",
    "GET, /v1/channels/empty/history?limit=0, 400, invalid_request",
    "GET, /v1/channels/empty/history?before=1, 400, invalid_request",
    "PUT, /v1/channels/empty?priority=urgent, 400, invalid_request",
    "PUT, /v1/channels/a%E2%80%8B, 400, invalid_request",
    "GET, /v1/channels/empty/messages?after=1&after=2, 400, invalid_request",
    "GET, /v1/channels/empty/messages/00000000000000000000000000000000, 404, unknown_message",
    "GET, /v1/channels/empty/messages?after=1, 410, offset_mismatch",
    "GET, /v1/channels/empty/messages?cursor=1, 400, invalid_request",
    "GET, /v1/channels/empty/messages?cursor=0-00000001, 410, offset_mismatch",
    "PUT, /v1/channels/a%0Ab, 400, invalid_request",
    "PUT, /v1/channels/%FF, 400, invalid_request",
    "POST, /v1/revocations, 400, invalid_request",
    "POST, /v1/invites/accept, 400, invalid_request",
    "DELETE, /v1/status, 405, method_not_allowed"
  })
  void namesTheCauseOfARefusal(
      String method, String target, int expectedStatus, String expectedCode) {
    HttpResponse<String> response = client.sendRequest(method, target);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(parseJson(response.body()).path("code").asText()).isEqualTo(expectedCode);
    assertThat(client.readMessages("empty")).isEmpty();
  }

  @Test
  void acceptsPayloadsFromZeroTo65536Bytes() throws IOException {
    client.saveMessage("limits", new byte[0]);
    client.saveMessage("limits", new byte[65_536]);

    List<JsonNode> messages = client.awaitMessages("limits", 2);

    assertThat(messages.get(0).path("payload").binaryValue()).isEmpty();
    assertThat(messages.get(1).path("payload").binaryValue()).hasSize(65_536);
    assertThat(
            client
                .sendRequest("POST", "/v1/channels/limits/messages", new byte[65_537])
                .statusCode())
        .isEqualTo(413);
  }

  @Test
  void refusesAnOversizedRequestBeforeItsEnd() throws IOException {
    String postHead = "POST /v1/channels/empty/messages HTTP/1.1\r\n" + HEADERS;

    assertThat(readStatusLine(postHead + "Content-Length: 9000000000\r\n\r\n")).contains("413");
    assertThat(
            readStatusLine(
                postHead + "Transfer-Encoding: chunked\r\n\r\nFFFFFF\r\n" + "x".repeat(70_000)))
        .contains("413");
    assertThat(readStatusLine(postHead + "Cookie: " + "x".repeat(20_000))).contains("431");
    assertThat(
            readStatusLine("GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n"))
        .contains("413");
    assertThat(readStatusLine("GET /" + "x".repeat(5_000))).contains("414");
  }

  @Test
  void repeatsTheResultForAKeyAndRefusesAnotherPayload() {
    String target = "/v1/channels/keys/messages?timeout_ms=60000";
    JsonNode first =
        parseJson(client.sendRequest("POST", target, new byte[1], "Idempotency-Key", "k").body());
    JsonNode second =
        parseJson(client.sendRequest("POST", target, new byte[1], "Idempotency-Key", "k").body());

    assertThat(first.path("holders")).hasSize(3);
    assertThat(second).isEqualTo(first);
    assertThat(
            parseJson(
                client
                    .sendRequest("GET", "/v1/channels/keys/messages/" + first.path("id").asText())
                    .body()))
        .isEqualTo(first);
    assertThat(client.sendRequest("POST", target, new byte[2], "Idempotency-Key", "k").statusCode())
        .isEqualTo(422);
    assertThat(client.awaitMessages("keys", 1)).hasSize(1);
  }

  @Test
  void postsEachLineOnceWhateverTheGroupingOfARetry() {
    String target = "/v1/channels/lines/lines?timeout_ms=60000&first_index=";
    client.sendRequest(
        "POST",
        target + 0,
        "\uFEFFa\r\n\r\nī\r\n".getBytes(StandardCharsets.UTF_8),
        "Idempotency-Key",
        "k");

    HttpResponse<String> retry =
        client.sendRequest(
            "POST", target + 1, "ī\nc".getBytes(StandardCharsets.UTF_8), "Idempotency-Key", "k");

    assertThat(retry.statusCode()).isEqualTo(200);
    assertThat(parseJson(retry.body()).path("ids")).hasSize(2);
    assertThat(client.awaitMessages("lines", 3))
        .map(message -> new String(message.path("payload").binaryValue(), StandardCharsets.UTF_8))
        .containsExactly("a", "ī", "c");
  }

  @Test
  void listsThePostedLinesOfARefusedRequest() {
    String path = "/v1/channels/refused-lines/lines";
    byte[] earlierLine = "earlier".getBytes(StandardCharsets.UTF_8);
    client.sendRequest("POST", path + "?first_index=3", earlierLine, "Idempotency-Key", "k");
    byte[] lines = "a\nb\nc\nconflict\ne".getBytes(StandardCharsets.UTF_8);

    HttpResponse<String> refusal = client.sendRequest("POST", path, lines, "Idempotency-Key", "k");

    assertThat(refusal.statusCode()).isEqualTo(422);
    assertThat(parseJson(refusal.body()).path("ids"))
        .containsExactlyElementsOf(
            client.awaitMessages("refused-lines", 4).stream()
                .skip(1)
                .map(message -> message.path("id"))
                .toList());
  }

  @Test
  void listsNoLineFromTheRefusedOneOn() {
    String path = "/v1/channels/corrected-lines/lines";
    byte[] lines = "a\nb\nc\nd\ne".getBytes(StandardCharsets.UTF_8);
    HttpResponse<String> reply = client.sendRequest("POST", path, lines, "Idempotency-Key", "k");
    lines[2] = 'B';

    HttpResponse<String> refusal = client.sendRequest("POST", path, lines, "Idempotency-Key", "k");

    assertThat(refusal.statusCode()).isEqualTo(422);
    assertThat(parseJson(refusal.body()).path("ids"))
        .containsExactly(parseJson(reply.body()).at("/ids/0"));
  }

  @Test
  void completesAResponseThatStallsAfterAHalfClose() throws IOException {
    String channel = "half-close-stalled";
    nodes.get(3).postAll(channel, Collections.nCopies(200, new byte[65_536])).last().saved().join();
    try (Socket socket =
        sendText("GET /v1/channels/" + channel + "/messages HTTP/1.1\r\n" + HEADERS + "\r\n")) {
      socket.shutdownOutput();
      // The first response fills its socket while these are served beside it.
      for (int index = 0; index < 2; index++) {
        client.awaitMessages(channel, 200);
      }

      assertThat(createReader(socket).lines().filter(line -> line.startsWith("{")).count())
          .isEqualTo(200);
    }
  }

  @Test
  void streamsRawPayloadsAfterTheirSizes() {
    client.saveMessage("raw", "a\nb".getBytes(StandardCharsets.UTF_8));
    client.saveMessage("raw", new byte[0]);
    client.awaitMessages("raw", 2);

    HttpResponse<String> response =
        client.sendRequest(
            "GET",
            "/v1/channels/raw/messages",
            new byte[0],
            "Accept",
            "application/vnd.baltic-relay.raw");

    assertThat(response.body())
        .matches("\\{\"offset\":1,.*,\"size\":3}\na\nb\n\\{\"offset\":2,.*,\"size\":0}\n\n");
  }

  @Test
  void answers410UnlessTheOffsetHoldsAfterId() {
    String firstId = client.saveMessage("resume", new byte[1]);
    String secondId = client.saveMessage("resume", new byte[1]);
    client.awaitMessages("resume", 2);
    String target = "/v1/channels/resume/messages?after=1&after_id=";

    assertThat(client.sendRequest("GET", target + firstId).body())
        .hasLineCount(1)
        .contains(secondId);
    assertThat(client.sendRequest("GET", target + secondId).statusCode()).isEqualTo(410);
  }

  @Test
  void resumesServerSentEventsAfterTheLastEventId() throws IOException {
    client.saveMessage("events", new byte[1]);
    String cursor = client.awaitMessages("events", 1).get(0).path("cursor").asText();
    String headers = HEADERS + "Accept: text/event-stream\r\nLast-Event-ID: " + cursor + "\r\n\r\n";
    try (Socket socket = sendText("GET /v1/channels/events/messages HTTP/1.1\r\n" + headers)) {
      BufferedReader reader = createReader(socket);
      assertThat(reader.readLine()).contains("200");

      String secondId = client.saveMessage("events", new byte[1]);

      assertThat(reader.lines().filter(line -> line.startsWith("id: ")).findFirst())
          .contains("id: " + client.awaitMessages("events", 2).get(1).path("cursor").asText());
      assertThat(reader.readLine()).startsWith("data: {\"offset\":2,").contains(secondId);
    }
  }

  @Test
  void stalledClientDelaysNobodyAndMissesNothing() throws IOException {
    int messageCount = 200;
    try (Socket socket =
        sendText("GET /v1/channels/stalled/messages?follow=true HTTP/1.1\r\n" + HEADERS + "\r\n")) {
      // 17 MB of base64 exceed the socket buffers.
      for (int index = 0; index < messageCount; index++) {
        client.saveMessage("stalled", new byte[65_536]);
      }
      List<JsonNode> expectedMessages = client.awaitMessages("stalled", messageCount);

      assertThat(
              createReader(socket)
                  .lines()
                  .filter(line -> line.startsWith("{"))
                  .limit(messageCount)
                  .map(TestClient::parseJson))
          .containsExactlyElementsOf(expectedMessages);
      assertThat(
              readUntilClosed("GET /v1/channels/stalled/messages HTTP/1.1\r\n" + HEADERS + "\r\n")
                  .lines()
                  .filter(line -> line.startsWith("{"))
                  .count())
          .isEqualTo(messageCount);
    }
  }

  @Test
  void stalledClientsShareOneMemoryBudget() throws IOException {
    List<byte[]> payloads = Collections.nCopies(2_000, new byte[4_096]);
    nodes.get(3).postAll("budget", payloads).last().saved().join();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 100; index++) {
        sockets.add(sendText("GET /v1/channels/budget/messages HTTP/1.1\r\n" + HEADERS + "\r\n"));
      }
      // The stalled streams fill their sockets while this one is served beside them.
      assertThat(client.awaitMessages("budget", payloads.size())).hasSameSizeAs(payloads);

      assertThat(client.sendRequest("GET", "/metrics").body().lines())
          .filteredOn(line -> line.startsWith("baltic_unsent_response_bytes "))
          .singleElement()
          .satisfies(
              line ->
                  assertThat(Integer.parseInt(line.replaceAll("\\D", "")))
                      .isBetween(1, ReadBudget.MAX_UNSENT_BYTES));
    } finally {
      closeSockets(sockets);
    }
  }

  @Test
  void stalledClientsNeitherShortenNorDelayAPage() throws IOException {
    nodes.get(3).postAll("pages", Collections.nCopies(80, new byte[60_000])).last().saved().join();
    String target = "/v1/channels/pages/history?limit=100";
    History expectedPage =
        nodes.get(3).readHistory("pages", HistoryQuery.NEWEST.withLimit(100)).join();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 20; index++) {
        sockets.add(sendText("GET " + target + " HTTP/1.1\r\n" + HEADERS + "\r\n"));
        assertThat(sockets.get(index).getInputStream().read()).isEqualTo('H');
      }

      JsonNode page = parseJson(client.sendRequest("GET", target).body());

      assertThat(page.path("messages")).hasSize(69).hasSameSizeAs(expectedPage.messages());
      assertThat(page.path("next").asText()).isEqualTo(expectedPage.next());
    } finally {
      closeSockets(sockets);
    }
  }

  @Test
  void waitingPostsOfClosedClientsDoNotLockTheApi(@TempDir Path dataDirectory) throws IOException {
    Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).saveIdentity(dataDirectory);
    InetSocketAddress anyPort = Addresses.parse("127.0.0.1:0");
    String request =
        "POST /v1/channels/a/messages?timeout_ms=3600000 HTTP/1.1\r\n"
            + HEADERS
            + "Content-Length: 2\r\n\r\nhi";
    try (BalticNode node =
            BalticNode.builder(dataDirectory)
                .setListenAddress(anyPort)
                .setOffline(true)
                .addChannel("a")
                .start();
        ApiServer offlineServer = ApiServer.start(node, anyPort, TOKEN)) {
      for (int index = 0; index < ConnectionLimiter.MAX_REQUEST_COUNT; index++) {
        sendText(offlineServer, request).close();
      }
      waitUntil(
          "all posts are stored",
          () -> node.getStoredPosts().join().size() == ConnectionLimiter.MAX_REQUEST_COUNT);
      TestClient offlineClient =
          new TestClient(Addresses.format(offlineServer.getAddress()), TOKEN);

      waitUntil(
          "the API answers",
          () -> offlineClient.sendRequest("GET", "/v1/status").statusCode() == 200);
    }
  }

  @Test
  void servesTheSameMessagesInHistoryAndInTheDeviceStream() {
    client.saveMessage("history", new byte[1]);
    client.saveMessage("history", new byte[2]);
    List<JsonNode> expectedMessages = client.awaitMessages("history", 2);
    String target = "/v1/channels/history/history?preview=true&limit=";

    JsonNode firstPage = parseJson(client.sendRequest("GET", target + 1).body());
    JsonNode secondPage =
        parseJson(
            client
                .sendRequest("GET", target + "9&before=" + firstPage.path("next").asText())
                .body());

    assertThat(parseJson(client.sendRequest("GET", target + 2).body()).path("messages"))
        .containsExactly(expectedMessages.get(1), expectedMessages.get(0));
    assertThat(secondPage.path("messages")).containsExactly(expectedMessages.get(0));
    assertThat(secondPage.path("next").isNull()).isTrue();
    assertThat(
            client
                .sendRequest("GET", "/v1/messages")
                .body()
                .lines()
                .filter(line -> line.contains("\"channel\":\"history\""))
                .map(line -> parseJson(line).path("id")))
        .containsExactly(expectedMessages.get(0).path("id"), expectedMessages.get(1).path("id"));
  }

  @Test
  void listsStoredPostsInPagesAfterARestart(@TempDir Path dataDirectory) throws IOException {
    Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).saveIdentity(dataDirectory);
    InetSocketAddress anyPort = Addresses.parse("127.0.0.1:0");
    NodeBuilder builder =
        BalticNode.builder(dataDirectory)
            .setListenAddress(anyPort)
            .setOffline(true)
            .addChannel("a")
            .addChannel("b");
    List<String> expectedIds = new ArrayList<>();
    try (BalticNode node = builder.start()) {
      for (String channel : List.of("a", "b")) {
        BatchReceipt receipt = node.postAll(channel, Collections.nCopies(40, new byte[65_536]));
        receipt.last().stored().join();
        receipt.ids().forEach(id -> expectedIds.add(id.toString()));
      }
    }
    try (BalticNode node = builder.start();
        ApiServer offlineServer = ApiServer.start(node, anyPort, TOKEN)) {
      TestClient offlineClient =
          new TestClient(Addresses.format(offlineServer.getAddress()), TOKEN);

      JsonNode first = parseJson(offlineClient.sendRequest("GET", "/v1/posts?state=stored").body());
      JsonNode second =
          parseJson(
              offlineClient
                  .sendRequest("GET", "/v1/posts?after=" + first.path("next").asText())
                  .body());

      assertThat(List.of(first, second))
          .flatMap(page -> page.findValuesAsText("id"))
          .isEqualTo(expectedIds);
      assertThat(first.at("/posts/0/payload").binaryValue()).hasSize(65_536);
      assertThat(first.at("/posts/0/holderCount")).hasToString("0");
      assertThat(second.path("next").isNull()).isTrue();
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String slowRequest = "GET /v1/channels/empty/messages HTTP/1.1\r\n" + HEADERS + "\r\n";
    String refusedRequest = "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n";
    try (Socket socket =
        sendText(slowRequest + "GET /unknown HTTP/1.1\r\n" + HEADERS + "\r\n" + refusedRequest)) {
      assertThat(createReader(socket).lines().filter(line -> line.startsWith("HTTP/")))
          .containsExactly(
              "HTTP/1.1 200 OK", "HTTP/1.1 404 Not Found", "HTTP/1.1 401 Unauthorized");
    }
  }

  @Test
  void answers503AboveTheRequestLimitAndStaysHealthy() throws IOException {
    String request = "GET /v1/channels/empty/messages?follow=true HTTP/1.1\r\n" + HEADERS + "\r\n";
    List<Socket> sockets = new ArrayList<>();
    try (ApiServer fullServer =
        ApiServer.start(nodes.get(0), Addresses.parse("127.0.0.1:0"), TOKEN)) {
      TestClient otherClient = new TestClient(Addresses.format(fullServer.getAddress()), TOKEN);
      for (int index = 0; index < ConnectionLimiter.MAX_REQUEST_COUNT; index++) {
        sockets.add(sendText(fullServer, request));
        assertThat(createReader(sockets.get(index)).readLine()).contains("200");
      }

      HttpResponse<String> response = otherClient.sendRequest("GET", "/v1/status");

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.headers().firstValue("Retry-After")).contains("1");
      assertThat(otherClient.sendRequest("GET", "/healthz").statusCode()).isEqualTo(200);
      closeSockets(sockets);
      waitUntil(
          "closed streams are released",
          () -> otherClient.sendRequest("GET", "/v1/status").statusCode() == 200);
    } finally {
      closeSockets(sockets);
    }
  }

  @Test
  void closesTheOldestSlowClientForANewOne() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (ApiServer fullServer =
        ApiServer.start(nodes.get(0), Addresses.parse("127.0.0.1:0"), TOKEN)) {
      for (int index = 0; index < ConnectionLimiter.MAX_CONNECTION_COUNT; index++) {
        sockets.add(sendText(fullServer, index == 0 ? "" : "GET /healthz HT"));
      }
      TestClient otherClient = new TestClient(Addresses.format(fullServer.getAddress()), TOKEN);

      assertThat(otherClient.sendRequest("GET", "/v1/status").statusCode()).isEqualTo(200);
      assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      closeSockets(sockets);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POST /v1/channels/empty/messages, Accept: */*, 411",
    "POST /v1/channels/empty/lines, Accept: */*, 411",
    "POST /v1/channels/empty/messages, Content-Length: 4|Content-Encoding: gzip, 415",
    "POST /v1/channels/empty/messages, Content-Length: 4|Idempotency-Key: a|Idempotency-Key: b, 400",
    "POST /v1/channels/empty/lines, Content-Length: 4|Idempotency-Key:, 400",
    "PUT /v1/channels/empty, Content-Length: 4, 400",
    "POST /v1/connect, Accept: */*, 200"
  })
  void refusesInputThatItWouldMisread(String call, String headers, int expectedStatus)
      throws IOException {
    String request =
        call + " HTTP/1.1\r\n" + HEADERS + headers.replace("|", "\r\n") + "\r\n\r\nbody";

    assertThat(readStatusLine(request)).startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(client.readMessages("empty")).isEmpty();
  }

  @Test
  void streamsWithoutChunksToHttp10() throws IOException {
    client.saveMessage("http10", new byte[1]);
    JsonNode expectedMessage = client.awaitMessages("http10", 1).get(0);

    assertThat(
            readUntilClosed(
                "GET /v1/channels/http10/messages HTTP/1.0\r\nAuthorization: Bearer "
                    + TOKEN
                    + "\r\n\r\n"))
        .doesNotContain("chunked")
        .endsWith("\r\n\r\n" + expectedMessage + "\n");
  }

  @Test
  void asksAProxyNotToBufferAFollowedStream() throws IOException {
    assertThat(
            readUntilClosed(
                "HEAD /v1/channels/empty/messages?follow=true HTTP/1.1\r\n" + HEADERS + "\r\n"))
        .containsIgnoringCase("X-Accel-Buffering: no");
  }

  @Test
  void resetsAnIncompleteStreamWithoutChunks() throws IOException {
    ApiServer otherServer =
        ApiServer.start(
            nodes.get(3), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), TOKEN);
    String request =
        "GET /v1/channels/empty/messages?follow=true HTTP/1.0\r\nAuthorization: Bearer "
            + TOKEN
            + "\r\n\r\n";
    try (Socket socket = sendText(otherServer, request)) {
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");

      otherServer.close();

      assertThatThrownBy(socket.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/healthz", "/v1/status", "/v1/channels/empty/messages?follow=true"})
  void answersHeadWithoutABody(String target) throws IOException {
    String response = readUntilClosed("HEAD " + target + " HTTP/1.1\r\n" + HEADERS + "\r\n");

    assertThat(response)
        .startsWith("HTTP/1.1 200")
        .containsOnlyOnce("\r\n\r\n")
        .endsWith("\r\n\r\n");
  }

  @Test
  void answersCompleteRequestsAfterAHalfCloseAndDropsATruncatedOne() throws IOException {
    String head =
        "POST /v1/channels/half-close/messages?timeout_ms=60000 HTTP/1.1\r\n"
            + HEADERS
            + "Content-Length: 2\r\n\r\n";

    String responses = readUntilClosed(head + "ab" + head + "cd" + head + "e");

    assertThat(responses.lines().filter(line -> line.contains("\"saved\""))).hasSize(2);
    assertThat(client.awaitMessages("half-close", 2)).hasSize(2);
  }

  @Test
  void keepsChannelNamesAsTextAndOutOfTheMetrics() {
    assertThat(client.sendRequest("PUT", "/v1/channels/a%22%2F+%C4%AB").statusCode())
        .isEqualTo(200);

    assertThat(client.getStatus().path("channels").has("a\"/+ī")).isTrue();
    assertThat(client.sendRequest("GET", "/metrics").body().lines())
        .contains("baltic_channel_messages{channel_id=\"" + ChannelId.fromName("a\"/+ī") + "\"} 0")
        .allMatch(
            line ->
                line.matches(
                    "# HELP \\w+ [\\w ,'-]+\\.|# TYPE \\w+ (gauge|counter)"
                        + "|baltic_build_info\\{version=\"[\\w.-]+\"} 1"
                        + "|\\w+(\\{channel_id=\"\\w{16}\"(,access=\"readable\")?})? \\d+"));
    assertThat(client.sendRequest("DELETE", "/v1/channels/a%22%2F+%C4%AB").statusCode())
        .isEqualTo(200);
  }

  @Test
  void describesEachMetric() {
    List<String> lines = client.sendRequest("GET", "/metrics").body().lines().toList();

    assertThat(listMetricNames(lines, "# HELP "))
        .contains("baltic_links", "baltic_offers_sent_total")
        .isEqualTo(listMetricNames(lines, "# TYPE "));
  }

  private static List<String> listMetricNames(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.split(" ", -1)[2])
        .toList();
  }

  @Test
  void openApiFileDescribesEveryRouteAndStatusField() {
    JsonNode document = parseJson(client.sendRequest("GET", "/openapi.json").body());
    Map<String, Set<String>> routes = new HashMap<>();
    List.of(
            "/",
            "/dashboard.css",
            "/dashboard.js",
            "/dashboard-attachments.js",
            "/dashboard-common.js",
            "/dashboard-drafts.js",
            "/dashboard-history.js",
            "/dashboard-messages.js",
            "/dashboard-uploads.js",
            "/openapi.json")
        .forEach(path -> routes.put("GET " + path, Set.of()));
    for (Map.Entry<String, JsonNode> path : document.path("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        routes.put(
            operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(),
            operation
                .getValue()
                .path("parameters")
                .valueStream()
                .filter(parameter -> parameter.path("in").asText().equals("query"))
                .map(parameter -> parameter.path("name").asText())
                .collect(Collectors.toSet()));
      }
    }

    assertThat(routes)
        .isEqualTo(ApiServer.createRouter(nodes.get(3), Runnable::run, "").getParametersByRoute());
    assertThat(
            document.at("/components/schemas/Status/properties").properties().stream()
                .map(Map.Entry::getKey))
        .hasSameElementsAs(
            client.getStatus().properties().stream().map(Map.Entry::getKey).toList());
    assertThat(document.at("/components/schemas/Channel/properties").fieldNames())
        .toIterable()
        .hasSameElementsAs(
            client
                .getStatus()
                .at("/channels/empty")
                .propertyStream()
                .map(Map.Entry::getKey)
                .toList());
  }

  private static String readStatusLine(String request) throws IOException {
    try (Socket socket = sendText(request)) {
      return createReader(socket).readLine();
    }
  }

  /** Sends {@code requests}, closes the sending side, and returns all responses. */
  private static String readUntilClosed(String requests) throws IOException {
    try (Socket socket = sendText(requests)) {
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static void closeSockets(List<Socket> sockets) throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static Socket sendText(String text) throws IOException {
    return sendText(server, text);
  }

  private static Socket sendText(ApiServer target, String text) throws IOException {
    Socket socket = new Socket(target.getAddress().getAddress(), target.getAddress().getPort());
    socket.setSoTimeout((int) TestClient.TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static BufferedReader createReader(Socket socket) throws IOException {
    return new BufferedReader(
        new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
  }
}
