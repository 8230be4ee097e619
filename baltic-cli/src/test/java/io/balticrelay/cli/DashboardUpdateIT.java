package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;

/** How an open dashboard follows new messages, a catch-up, fast typing and changes of access. */
class DashboardUpdateIT extends DashboardFixture {

  @Test
  void opensAtTheNewestMessageAndFollowsUnlessTheUserScrollsUp() throws Exception {
    fleet.startFollower("laptop1", contact);
    postLines(0, 60, 0);
    contact.client().awaitMessages(CHANNEL, 60);
    openDashboard("contact");
    waitForText(browser, "unsaved-total", "60");
    assertThat(isAtEnd()).isTrue();
    postLines(60, 70, 0);
    waitForText(browser, "messages", "line-69 ");
    assertThat(isAtEnd()).isTrue();

    new DashboardPage(browser).leaveLiveView();
    postLines(70, 80, 0);
    waitForText(browser, "unsaved-total", "80");
    assertThat(isAtEnd()).isFalse();
    findElement("post-text").sendKeys("own", Keys.ENTER);

    waitForText(browser, "unsaved-total", "81");
    assertThat(isAtEnd()).isTrue();
  }

  @Test
  void marksAndThenFillsTheGapOfASlowCatchUp() throws Exception {
    int messageCount = 15_000;
    Node phone = fleet.startNode("phone", "--contact", contact.udpAddress(), "--follow", CHANNEL);
    waitUntil("a link", () -> !phone.getPeers().isEmpty());
    postLines(0, 100, 0);
    phone.client().awaitMessages(CHANNEL, 100);
    phone.client().sendRequest("POST", "/v1/disconnect");
    phone.client().sendRequest("PUT", "/v1/channels/crew?priority=high");
    List<Node> holderNodes = new ArrayList<>();
    for (String name : List.of("laptop1", "laptop2", "laptop3")) {
      holderNodes.add(fleet.startFollower(name, contact));
    }
    postLines(100, messageCount, 3_000);
    waitUntil(
        "all posts are saved",
        () -> contact.client().getStatus().at("/channels/crew/unsavedCount").asInt() == 0);
    holderNodes.forEach(Node::killProcess);
    openDashboard("phone");
    // The only source runs for 10 ms of every 400 ms.
    String script = "while kill -CONT $0; do sleep 0.01; kill -STOP $0; sleep 0.4; done";
    Process throttle =
        fleet.startProcess(new ProcessBuilder("sh", "-c", script, "" + contact.process().pid()));
    phone.client().sendRequest("POST", "/v1/connect");
    waitForText(browser, "messages", "line-14999 ");

    // A page that arrives scrolls the list, so none may be pending when the reader goes to the gap.
    do {
      int shownCount = getShownTexts().size();
      browser.executeScript("arguments[0].click()", findElement("older-button"));
      waitUntil("an older page", () -> getShownTexts().size() > shownCount);
    } while (!findElement("messages").getDomProperty("textContent").contains("not arrived"));
    waitForText(browser, "channel-problem", "Catching up");
    browser.executeScript("document.querySelector('.gap:not(:empty)')?.scrollIntoView()");
    saveScreenshot("catch-up");
    throttle.destroyForcibly().waitFor();
    fleet.startProcess(new ProcessBuilder("sh", "-c", "kill -CONT " + contact.process().pid()));

    waitUntil(
        "consecutive messages",
        () -> {
          List<?> shown = getShownTexts();
          return shown.size() >= 100
              && shown.equals(
                  IntStream.range(messageCount - shown.size(), messageCount)
                      .mapToObj(index -> "line-" + index)
                      .toList());
        });
    assertThat(findElement("newest-button").isDisplayed()).isTrue();
  }

  @Test
  void keepsPostsApartThatAreTypedBeforeTheNodeAnswers() throws Exception {
    fleet.startFollower("laptop1", contact);
    openDashboard("contact");
    browser.executeScript(
        """
        const send = fetch;
        let postCount = 0;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          await new Promise((resolve) => setTimeout(resolve, 250));
          if (options.method === "POST" && ++postCount === 2) {
            throw new Error("the response is lost");
          }
          return response;
        };
        """);

    findElement("post-text")
        .sendKeys("alpha", Keys.ENTER, "beta", Keys.ENTER, "gamma", Keys.ENTER, "del");

    assertThat(contact.client().awaitMessages(CHANNEL, 3))
        .map(message -> Base64.getDecoder().decode(message.path("payload").asText()))
        .map(payload -> new String(payload, StandardCharsets.UTF_8))
        .containsExactly("alpha", "beta", "gamma");
    waitUntil("three items", () -> getShownTexts().equals(List.of("alpha", "beta", "gamma")));
    assertThat(findElement("post-text").getDomProperty("value")).isEqualTo("del");
  }

  @Test
  void followsTheAccessToAPrivateChannelAndARevocation() throws Exception {
    Node phone = fleet.startFollower("phone", contact);
    fleet.startFollower("laptop1", contact);
    String channel =
        fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "contact");
    fleet.runSuccessfully(
        "post", "--data", "contact", "--wait", "stored", channel, "the review is at ten");
    openDashboard("phone");
    findElement("follow-name").sendKeys(channel, Keys.ENTER);
    waitForText(browser, "channel-problem", "not a member");
    assertThat(findElement("channels").getText()).contains("hr (private)", "not a member");
    assertThat(findElement("post-button").isEnabled()).isFalse();
    saveScreenshot("private");

    fleet.runSuccessfully("channel", "add-member", channel, phone.id(), "--data", "contact");
    waitForText(browser, "messages", "the review is at ten");
    waitUntil("no problem is shown", () -> !findElement("channel-problem").isDisplayed());
    browser.manage().window().setSize(new Dimension(390, 1500));
    saveScreenshot("phone");
    assertThat(browser.executeScript("return document.body.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    fleet.runSuccessfully(
        "channel", "remove-member", channel, phone.id(), "--data", "contact", "--wait=stored");
    waitForText(browser, "channel-problem", "has removed this device");
    fleet.runSuccessfully(
        "device", "revoke", "--deployment", "authority", "--data", "contact", phone.id());

    waitForText(browser, "revocation", "revoked this device");
  }

  @Test
  void showsWhenAPostOfAnUnfollowedChannelIsSaved() throws Exception {
    openDashboard("contact");
    findElement("post-text").sendKeys("gate 4", Keys.ENTER);
    waitForText(browser, "messages", "not yet saved");
    new DashboardPage(browser).unfollowChannel("crew");
    waitForText(browser, "channel-name", "not followed");

    for (String name : List.of("laptop1", "laptop2", "laptop3")) {
      fleet.startFollower(name, contact);
    }

    waitUntil("saved", () -> browser.findElements(By.cssSelector("#messages .saved")).size() == 1);
    assertThat(findElement("unsaved-total").isDisplayed()).isFalse();
  }

  private void openDashboard(String name) throws Exception {
    browser.get(fleet.runSuccessfully("dashboard", "--data", name));
    waitForText(browser, "channel-name", CHANNEL);
  }

  /** Posts "line-INDEX" and the base64 text of {@code randomByteCount} bytes, for each index. */
  private void postLines(int startIndex, int endIndex, int randomByteCount) throws Exception {
    Random random = new Random(startIndex);
    StringBuilder lines = new StringBuilder();
    byte[] bytes = new byte[randomByteCount];
    for (int index = startIndex; index < endIndex; index++) {
      random.nextBytes(bytes);
      lines.append("line-" + index + " ." + Base64.getEncoder().encodeToString(bytes) + "\n");
    }
    byte[] input = lines.toString().getBytes(StandardCharsets.UTF_8);
    assertThat(
            fleet
                .runWithInput(
                    input, "post", "--data", "contact", "--lines", "--wait", "stored", CHANNEL)
                .exitCode())
        .isZero();
  }

  private WebElement findElement(String id) {
    return browser.findElement(By.id(id));
  }

  /** Returns the first word of each listed message. */
  private List<?> getShownTexts() {
    return (List<?>)
        browser.executeScript(
            "return [...document.querySelectorAll('#messages bdi')]"
                + ".map((element) => element.textContent.split(' ')[0])");
  }

  private boolean isAtEnd() {
    return (Boolean)
        browser.executeScript(
            "const list = arguments[0];"
                + "return list.scrollTop > 0 && list.scrollHeight - list.scrollTop - list.clientHeight < 2",
            findElement("messages"));
  }

  private void saveScreenshot(String name) throws IOException {
    Files.write(
        Path.of("target/dashboard-" + name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }
}
