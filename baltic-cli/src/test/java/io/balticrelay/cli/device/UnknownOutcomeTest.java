package io.balticrelay.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failed post that the node may have stored names the key that makes a repetition safe. */
class UnknownOutcomeTest {
  /** With {@code status} 0, the server closes the connection without a response. */
  @ParameterizedTest
  @CsvSource({
    "0, --key k1",
    "500, --key k1",
    "503, --key k1",
    "507, --key k1",
    "409, failed (HTTP 409)"
  })
  @SuppressWarnings("AddressSelection") // A literal has one address.
  void namesTheKeyUnlessThePostIsRefused(int status, String expectedSuffix) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          if (status != 0) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
          exchange.close();
        });
    server.start();
    try {
      ApiClient client =
          new ApiClient("http://127.0.0.1:" + server.getAddress().getPort(), "token");
      byte[] payload = "{\"message\": \"failed\"}".getBytes(UTF_8);

      assertThatThrownBy(() -> client.postPayload("/", payload, "k1", 0, error -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageEndingWith(expectedSuffix);
    } finally {
      server.stop(0);
    }
  }
}
