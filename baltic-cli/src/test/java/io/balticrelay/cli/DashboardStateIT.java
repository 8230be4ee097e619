package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;

/** What the dashboard shows of unsaved posts, failed nodes, drafts and long histories. */
class DashboardStateIT extends DashboardFixture {
  private String url;

  @BeforeEach
  void openDashboard() throws Exception {
    url = fleet.runSuccessfully("dashboard", "--data", "contact");
    browser.get(url);
    waitUntil(
        "posting is enabled",
        () ->
            findElement("post-button").isEnabled()
                && findElement("channel-name").getText().equals(CHANNEL));
  }

  private WebElement findElement(String id) {
    return browser.findElement(By.id(id));
  }

  private int countElements(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  private String getDraft() {
    return findElement("post-text").getDomProperty("value");
  }

  @Test
  void showsWhyAPostIsUnsavedAcrossAReloadUntilItIsSaved() throws Exception {
    fleet.startFollower("laptop1", contact);
    findElement("post-text").sendKeys("gate 4", Keys.ENTER);
    waitForText(browser, "messages", "not yet saved: 1 of 3 holders");

    browser.navigate().refresh();
    waitForText(browser, "messages", "not yet saved: 1 of 3 holders");
    assertThat(countElements("#messages .saved")).isZero();
    fleet.startFollower("laptop2", contact);
    fleet.startFollower("laptop3", contact);
    waitUntil("the post is saved", () -> countElements("#messages .saved") == 1);

    findElement("toggle-online").click();
    waitForText(browser, "state", "offline");
    findElement("post-text").sendKeys("gate 5", Keys.ENTER);
    waitForText(browser, "messages", "not yet saved: this device is offline");
    waitUntil(
        "the reply to the post", () -> !findElement("messages").getText().contains("sending"));
    assertThat(countElements("#messages li")).isEqualTo(2);
  }

  @Test
  void withdrawsTheLabelSavedWhenTheHoldersAreRevoked() throws Exception {
    List<String> holderIds = new ArrayList<>();
    for (String name : List.of("laptop1", "laptop2", "laptop3")) {
      holderIds.add(fleet.startFollower(name, contact).id());
    }
    findElement("post-text").sendKeys("gate 4", Keys.ENTER);
    waitUntil("the post is saved", () -> countElements("#messages .saved") == 1);

    for (String id : holderIds) {
      String revocation =
          fleet.runSuccessfully("device", "revoke", "--deployment", "authority", id);
      contact
          .client()
          .sendRequest("POST", "/v1/revocations", revocation.getBytes(StandardCharsets.UTF_8));
    }

    waitForText(browser, "messages", "not yet saved");
    assertThat(countElements("#messages .saved")).isZero();
  }

  @Test
  void reportsFrozenAndStoppedNodeAndRecoversWithItsDraft() throws Exception {
    findElement("post-text").sendKeys("draft");

    fleet.startProcess(new ProcessBuilder("sh", "-c", "kill -STOP " + contact.process().pid()));
    waitForText(browser, "state", "unreachable");
    contact.killProcess();
    waitForText(browser, "status-error", "baltic dashboard");
    fleet.startNode("contact", "--http", URI.create(url).getAuthority());
    waitForText(browser, "status-error", "does not accept");
    findElement("token").sendKeys(fleet.runSuccessfully("dashboard", "--data", "contact") + "\n");

    waitForText(browser, "state", "joining");
    assertThat(getDraft()).isEqualTo("draft");
  }

  @Test
  void keepsTheChosenChannelAndItsDraft() {
    findElement("follow-name").sendKeys("yard", Keys.ENTER);
    waitForText(browser, "channel-name", "yard");
    waitForText(browser, "channels", "yard");
    findElement("post-text").sendKeys("for the yard");

    browser.navigate().refresh();
    waitForText(browser, "channels", "yard");
    assertThat(getDraft()).isEqualTo("for the yard");
    new DashboardPage(browser).unfollowChannel("yard");

    waitForText(browser, "channel-name", "yard (not followed)");
    assertThat(findElement("post-button").isEnabled()).isFalse();
    browser.findElement(By.cssSelector("[data-key=crew] button")).click();
    assertThat(getDraft()).isEmpty();
  }

  @Test
  void pagesBackAndShowsWholeMessages() throws Exception {
    fleet.startFollower("laptop1", contact);
    String longText = "x".repeat(3_000) + "end";
    String lines =
        IntStream.range(0, 230)
            .mapToObj(index -> "line-" + index + "-\n")
            .collect(Collectors.joining());
    fleet.runWithInput(
        (lines + longText).getBytes(StandardCharsets.UTF_8),
        "post",
        "--data",
        "contact",
        "--lines",
        "--wait",
        "stored",
        CHANNEL);
    waitForText(browser, "messages", longText);
    findElement("post-text").sendKeys("one", Keys.chord(Keys.SHIFT, Keys.ENTER));
    findElement("post-text").sendKeys("two", Keys.ENTER);
    waitForText(browser, "messages", "one\ntwo");
    // Posts that have yet to enter the history are listed in addition to its newest page.
    contact.client().awaitMessages(CHANNEL, 232);
    browser.navigate().refresh();
    waitUntil("only the newest page", () -> countElements("#messages li") == 50);

    // The button has no effect while the previous page's request is under way.
    waitUntil(
        "all pages",
        () -> {
          browser.executeScript("arguments[0].click()", findElement("older-button"));
          return countElements("#messages li") == 232;
        });

    assertThat(findElement("messages").getText())
        .containsSubsequence("line-0-", "line-115-", "line-229-");
  }

  @Test
  void worksInSevenTabsAndKeepsASelection() {
    for (int tabCount = 1; tabCount < 7; tabCount++) {
      browser.switchTo().newWindow(WindowType.TAB).get(url);
      waitForText(browser, "channel-name", CHANNEL);
    }

    browser.executeScript(
        "getSelection().selectAllChildren(arguments[0]); arguments[1].click()",
        findElement("member-id"),
        findElement("toggle-online"));

    waitForText(browser, "state", "offline");
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo(contact.id());
  }
}
