package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.TestClient;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.store.file.Disk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP side of attachments, on one offline node. */
class AttachmentRoutesTest {
  private static final String PATH = "/v1/channels/crew/attachments";
  private static final String HEAD =
      " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer token\r\n";
  private static final String CONTENT = "0123456789".repeat(300_000);

  private Path attachmentDirectory;
  private BalticNode node;
  private ApiServer server;
  private TestClient client;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Path dataDirectory = directory.resolve("device");
    attachmentDirectory = dataDirectory.resolve("store/attachments");
    Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP).saveIdentity(dataDirectory);
    node =
        BalticNode.builder(dataDirectory)
            .setListenAddress(anyPort)
            .setOffline(true)
            .addChannel("crew")
            .start();
    server = ApiServer.start(node, anyPort, "token");
    client = new TestClient(Addresses.format(server.getAddress()), "token");
  }

  @AfterEach
  void stopNode() {
    server.close();
    node.close();
  }

  private HttpResponse<String> postContent(String target) {
    return client.sendRequest("POST", target, CONTENT.getBytes(StandardCharsets.US_ASCII));
  }

  /** Returns the path of a new attachment. */
  private String putContent() {
    HttpResponse<String> response = postContent(PATH + "?timeout_ms=1");
    JsonNode result = TestClient.parseJson(response.body());
    assertThat(response.statusCode()).isEqualTo(202);
    assertThat(result.path("state").asText()).isEqualTo("stored");
    assertThat(result.path("size").asInt()).isEqualTo(CONTENT.length());
    return "/v1/attachments/" + result.path("reference").asText();
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
    socket.setSoTimeout((int) TestClient.TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  private static String readText(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
  }

  private void assertNoFile() throws IOException {
    assertThat(Disk.listFileNames(attachmentDirectory)).isEmpty();
  }

  @Test
  void putsGetsAndDeletes() throws IOException {
    String path = putContent();

    HttpResponse<String> content = client.sendRequest("GET", path);
    assertThat(content.body()).isEqualTo(CONTENT);
    assertThat(content.headers().firstValue("Content-Type")).hasValue("application/octet-stream");
    assertThat(client.sendRequest("HEAD", path).headers().firstValueAsLong("Content-Length"))
        .hasValue(CONTENT.length());
    assertThat(client.sendRequest("GET", path + "/status").body())
        .isEqualToIgnoringNewLines(
            "{\"size\":3000000,\"storedBytes\":3000000,\"state\":\"stored\",\"holders\":[]}");
    assertThat(client.getStatus().at("/attachments/unsavedCount").asInt()).isEqualTo(1);

    assertThat(client.sendRequest("DELETE", path).statusCode()).isEqualTo(200);

    assertNoFile();
    HttpResponse<String> refusal = client.sendRequest("GET", path + "?timeout_ms=1");
    assertThat(refusal.statusCode()).isEqualTo(504);
    assertThat(refusal.body()).contains("\"unavailable\"");
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=32765-32772, 206, bytes 32765-32772/3000000, 56789012",
    "bytes=2999997-, 206, bytes 2999997-2999999/3000000, 789",
    "bytes=2999999-99999999999999999999, 206, bytes 2999999-2999999/3000000, 9",
    "bytes=-2, 206, bytes 2999998-2999999/3000000, 89",
    "bytes=3000000-, 416, bytes */3000000,",
    "bytes=-0, 416, bytes */3000000,",
    "bytes=5-4, 200, ,",
    "'bytes=0-1,4-5', 200, ,"
  })
  void servesARange(String range, int expectedStatus, String expectedRange, String expectedBody) {
    HttpResponse<String> response =
        client.sendRequest("GET", putContent(), new byte[0], "Range", range);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("Content-Range").orElse(null))
        .isEqualTo(expectedRange);
    if (expectedStatus != 416) {
      assertThat(response.body()).isEqualTo(expectedStatus == 200 ? CONTENT : expectedBody);
    }
  }

  @Test
  void refusesEachTruncatedReference() {
    String path = putContent();
    for (int length = "/v1/attachments/".length(); length < path.length(); length++) {
      HttpResponse<String> response = client.sendRequest("GET", path.substring(0, length));

      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("attachment reference");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/channels/other/attachments, 409",
    "/v1/channels/crew/attachments?unknown=1, 400"
  })
  void answersARefusalToAClientThatFirstSendsTheBody(String target, int expectedStatus)
      throws IOException {
    try (Socket socket =
        sendText(
            "POST "
                + target
                + HEAD
                + "Connection: close\r\nContent-Length: 30000000\r\n\r\n"
                + CONTENT.repeat(10))) {
      assertThat(readText(socket)).startsWith("HTTP/1.1 " + expectedStatus);
    }
    assertNoFile();
  }

  @Test
  void sendsContinueOnlyIfItReadsTheBody() throws IOException {
    String headers = HEAD + "Expect: 100-continue\r\nContent-Length: 2\r\n";
    try (Socket socket = sendText("POST /v1/channels/other/attachments" + headers + "\r\n")) {
      assertThat(readText(socket)).startsWith("HTTP/1.1 409");
    }
    try (Socket socket = sendText("POST " + PATH + "?wait=stored" + headers + "\r\n")) {
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      socket
          .getOutputStream()
          .write(
              ("abGET /healthz" + HEAD + "Connection: close\r\n\r\n")
                  .getBytes(StandardCharsets.US_ASCII));
      assertThat(readText(socket))
          .containsSubsequence("HTTP/1.1 202", "\"size\":2", "HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Content-Length: 268435457||, 413",
    "Content-Length: 5||abc, 400",
    "Transfer-Encoding: chunked||3|abc|, 400",
    "Transfer-Encoding: chunked||3|abc|zz|, 400",
    "|, 411"
  })
  void storesNoOversizedOrIncompleteBody(String request, int expectedStatus) throws IOException {
    try (Socket socket = sendText("POST " + PATH + HEAD + request.replace("|", "\r\n"))) {
      socket.shutdownOutput();

      assertThat(readText(socket)).startsWith("HTTP/1.1 " + expectedStatus);
    }
    assertNoFile();
  }

  @Test
  void refusesAChunkedBodyAboveTheLimit() throws IOException {
    byte[] chunk =
        ("100000\r\n" + "x".repeat(1 << 20) + "\r\n").getBytes(StandardCharsets.US_ASCII);
    try (Socket socket =
        sendText(
            "POST " + PATH + HEAD + "Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n")) {
      for (int index = 0; index < 257; index++) {
        socket.getOutputStream().write(chunk);
      }
      socket.getOutputStream().write("0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));

      assertThat(readText(socket)).startsWith("HTTP/1.1 413").contains("payload_too_large");
    }
    assertNoFile();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesAPutWhoseClientLeavesWithoutTheReference(boolean isReset) throws IOException {
    try (Socket socket =
        sendText("POST " + PATH + "?timeout_ms=600000" + HEAD + "Content-Length: 2\r\n\r\nab")) {
      socket.setSoLinger(isReset, 0);
      TestClient.waitUntil(
          "the put", () -> client.getStatus().at("/attachments/unsavedCount").asInt() == 1);
    }

    TestClient.waitUntil("the deletion", () -> attachmentDirectory.toFile().list().length == 0);
  }

  @Test
  void answersAPutWhoseClientClosesOnlyItsSendingSide() throws IOException {
    try (Socket socket =
        sendText("POST " + PATH + "?timeout_ms=500" + HEAD + "Content-Length: 2\r\n\r\nab")) {
      socket.shutdownOutput();

      assertThat(readText(socket)).startsWith("HTTP/1.1 202 Accepted\r\n").contains("reference");
    }
    assertThat(Disk.listFileNames(attachmentDirectory)).hasSize(1);
  }

  @Test
  void probesTheClientOfAWaitingGet() throws IOException {
    String path = putContent();
    client.sendRequest("DELETE", path);
    try (Socket socket = sendText("GET " + path + "?timeout_ms=600000" + HEAD + "\r\n")) {
      socket.shutdownOutput();

      assertThat(socket.getInputStream().readNBytes(2)).asString().isEqualTo("HT");
    }
  }

  @Test
  void servesAGetWhoseClientClosesOnlyItsSendingSide() throws IOException {
    try (Socket socket = sendText("GET " + putContent() + HEAD + "\r\n")) {
      socket.shutdownOutput();

      assertThat(readText(socket)).startsWith("HTTP/1.1 200 OK\r\n").endsWith("\r\n\r\n" + CONTENT);
    }
  }

  @Test
  void cancelledPutLeavesNoFile() throws IOException {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<String> put =
        node.getAttachments()
            .putStream(
                "crew",
                new ByteArrayInputStream(new byte[100_000]),
                (doneBytes, totalBytes) -> {
                  start.complete(null);
                  cancellation.join();
                });
    start.join();
    assertThat(attachmentDirectory).isNotEmptyDirectory();

    put.cancel(false);
    cancellation.complete(null);

    TestClient.waitUntil("the deletion", () -> attachmentDirectory.toFile().list().length == 0);
  }
}
