package io.balticrelay.cli;

import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.balticrelay.node.identity.DeviceIdentity;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** The dashboard has only a token that ends with the node's process. */
class DashboardTokenIT extends DashboardFixture {
  @Test
  void nextProgramOnThePortGetsNoTokenThatTheNodeAccepts() throws Exception {
    URI url = URI.create(fleet.runSuccessfully("dashboard", "--data", "contact"));
    browser.get(url.toString());
    waitForText(browser, "member-id", contact.id());
    contact.killProcess();

    Set<String> receivedTokens = ConcurrentHashMap.newKeySet();
    HttpServer server = HttpServer.create(new InetSocketAddress(url.getHost(), url.getPort()), 0);
    server.createContext(
        "/v1",
        exchange -> {
          String header = exchange.getRequestHeaders().getFirst("Authorization");
          receivedTokens.add(header.substring("Bearer ".length()));
          exchange.close();
        });
    server.start();
    try {
      waitUntil("a request of the open page", () -> !receivedTokens.isEmpty());
    } finally {
      server.stop(0);
    }
    fleet.startNode("contact", "--http", url.getAuthority());

    for (String token : receivedTokens) {
      TestClient client = new TestClient(url.getAuthority(), token);
      assertThat(client.sendRequest("GET", "/v1/status").statusCode()).isEqualTo(401);
    }
  }

  @Test
  void nextProgramOnThePortGetsNoQueuedTextAndNoTokenOfTheMovedNode() throws Exception {
    URI url = URI.create(fleet.runSuccessfully("dashboard", "--data", "contact"));
    DashboardPage page = new DashboardPage(browser);
    browser.get(url.toString());
    page.selectChannel(ProcessFleet.CHANNEL);
    String status = contact.client().getStatus().toString();
    contact.killProcess();
    page.submitPost("the door code");
    waitForText(browser, "state", "unreachable");

    // The program repeats the node's status, and the token that it receives.
    Set<String> requests = ConcurrentHashMap.newKeySet();
    HttpServer server = HttpServer.create(new InetSocketAddress(url.getHost(), url.getPort()), 0);
    server.createContext(
        "/v1",
        exchange -> {
          String token =
              exchange.getRequestHeaders().getFirst("Authorization").substring("Bearer ".length());
          requests.add(token + " " + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          boolean isStatus = exchange.getRequestURI().getPath().equals("/v1/status");
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write((isStatus ? status : "{\"token\": \"" + token + "\"}").getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      page.interceptRequests(
          "window.requestCount = (window.requestCount ?? 0) + 1; return send(path, options)");
      page.submitPost("the alarm code");
      page.waitForScript("window.requestCount >= 6");
      assertThat(requests).isNotEmpty().noneMatch(request -> request.contains(" code"));

      browser.executeScript(
          "arguments[0].value = arguments[1]; arguments[0].form.requestSubmit()",
          page.findElement("token"),
          "http://127.0.0.1:" + (url.getPort() - 1) + "/#token=dashboard.moved.node");
      waitForText(browser, "error", "Open it in a new tab");
      page.waitForScript("window.requestCount >= 9");
      assertThat(requests).noneMatch(request -> request.contains("dashboard.moved"));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void pageDoesNotStoreThePermanentToken() throws Exception {
    String url = fleet.runSuccessfully("dashboard", "--data", "contact");
    String token = DeviceIdentity.readApiToken(fleet.enrollDevice("contact"));

    browser.get(url.substring(0, url.indexOf('=') + 1) + token);

    waitForText(browser, "status-error", "does not take the API token");
    assertThat(
            browser.executeScript("return JSON.stringify(sessionStorage)")
                + browser.getCurrentUrl())
        .doesNotContain(token);
  }
}
