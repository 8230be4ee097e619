package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ProcessFleet.Node;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Gives a class one browser and four nodes, and each of its tests a tab and a channel. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedDashboardFixture {
  ProcessFleet fleet;
  RemoteWebDriver browser;
  DashboardPage page;
  Node contact;
  Node laptop;
  Node phone;

  /** The test's own channel. Every node but the phone follows it. */
  String channel;

  private List<Node> holders;
  private int channelCount;

  @BeforeAll
  void startBrowserAndFleet(@TempDir Path directory) throws Exception {
    fleet = new ProcessFleet(directory);
    browser = TestBrowser.startBrowser();
    page = new DashboardPage(browser);
    contact = fleet.startNode("contact", "--firewall", "public", "--follow", ProcessFleet.CHANNEL);
    laptop = fleet.startFollower("laptop1", contact);
    holders = List.of(contact, laptop, fleet.startFollower("laptop2", contact));
    phone = fleet.startFollower("phone", contact);
  }

  @BeforeEach
  void openTabAndChannel() {
    channel = "site" + ++channelCount;
    browser.switchTo().newWindow(WindowType.TAB);
    holders.forEach(node -> callApi(node, "PUT", "/v1/channels/" + channel, new byte[0]));
    setOnline(phone, true);
  }

  @AfterEach
  void closeTabAndChannel(TestInfo test) throws IOException {
    String name = test.getTestMethod().orElseThrow().getName();
    Files.write(
        Path.of("target/dashboard-" + name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    browser.close();
    browser.switchTo().window(browser.getWindowHandles().iterator().next());
    // A long list of channels would push the messages out of the window.
    for (Node node : List.of(contact, phone)) {
      node.client().sendRequest("DELETE", "/v1/channels/" + channel);
    }
  }

  @AfterAll
  void closeBrowserAndFleet() {
    fleet.close();
    if (browser != null) {
      browser.quit();
    }
  }

  static JsonNode callApi(Node node, String method, String target, byte[] body) {
    HttpResponse<String> response = node.client().sendRequest(method, target, body);
    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
    return TestClient.parseJson(response.body());
  }

  static void setOnline(Node node, boolean isOnline) {
    callApi(node, "POST", isOnline ? "/v1/connect" : "/v1/disconnect", new byte[0]);
    waitUntil("online: " + isOnline, () -> node.getPeers().isEmpty() != isOnline);
  }

  JsonNode getChannelStatus(Node node) {
    return node.client().getStatus().path("channels").path(channel);
  }

  void followOnPhone(String query) {
    callApi(phone, "PUT", "/v1/channels/" + channel + query, new byte[0]);
  }

  void postText(String text) {
    callApi(
        contact, "POST", "/v1/channels/" + channel + "/messages?wait=stored", text.getBytes(UTF_8));
  }

  void waitForHolders(int messageCount) {
    waitUntil(
        "every holder has caught up",
        () ->
            holders.stream()
                .map(this::getChannelStatus)
                .allMatch(
                    status ->
                        status.path("caughtUp").asBoolean()
                            && status.path("messageCount").asInt() == messageCount));
  }

  void openDashboard(String name) throws Exception {
    browser.get(fleet.runSuccessfully("dashboard", "--data", name));
    page.selectChannel(channel);
  }

  void waitForText(String elementId, String text) {
    TestBrowser.waitForText(browser, elementId, text);
  }
}
