package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import java.net.URI;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** A typed text reaches only the member and channel that it was typed for, at most once. */
class DashboardPostingIT extends DashboardFixture {
  private DashboardPage page;
  private String url;

  @BeforeEach
  void openDashboard() throws Exception {
    page = new DashboardPage(browser);
    url = fleet.runSuccessfully("dashboard", "--data", "contact");
    browser.get(url);
    page.selectChannel(CHANNEL);
  }

  private void selectPrivateChannel() throws Exception {
    page.selectChannel(
        fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "contact"));
  }

  private static int countPosts(Node node, String channel) {
    return node.client().getStatus().at("/channels/" + channel + "/unsavedCount").asInt();
  }

  @Test
  void keepsAPrivateChannelsTextOutOfTheTabsStorage() throws Exception {
    selectPrivateChannel();
    page.interceptRequests(
        "if (options.method === 'POST') throw new Error('lost'); return send(path, options)");

    page.submitPost("queued salary");
    page.findElement("post-text").sendKeys("draft salary");
    waitForText(browser, "messages", "retrying");

    assertThat((String) browser.executeScript("return JSON.stringify(sessionStorage)"))
        .doesNotContain("salary");
    assertThat(page.getDraft()).isEqualTo("draft salary");
  }

  @Test
  void aLateReplyToFollowKeepsTheSelectedChannel() throws Exception {
    page.interceptRequests(
        """
        if (options.method === "PUT") await new Promise((resolve) => (window.releaseFollow = resolve));
        return send(path, { ...options, signal: null });
        """);
    page.findElement("follow-name").sendKeys("lobby", Keys.ENTER);
    selectPrivateChannel();
    page.findElement("post-text").sendKeys("the new ");

    browser.executeScript("releaseFollow()");
    waitForText(browser, "channels", "lobby");
    page.waitForPolls();

    assertThat(page.findElement("channel-name").getText()).isEqualTo("hr (private)");
    assertThat(page.getDraft()).isEqualTo("the new ");
  }

  @Test
  void noOpenChannelLooksPrivate() throws Exception {
    selectPrivateChannel();
    By badge = By.cssSelector("#channel-name .private-badge");
    assertThat(browser.findElements(badge)).hasSize(1);

    page.findElement("follow-name").sendKeys("hr (private)", Keys.ENTER);
    waitForText(browser, "error", "open channel");
    contact.client().sendRequest("PUT", "/v1/channels/hr%20(private)");
    page.selectChannel("hr (private)");

    assertThat(browser.findElements(badge)).isEmpty();
    assertThat(page.findElement("open-channel").isDisplayed()).isTrue();
  }

  @Test
  void sendsAQueuedPostOnlyToItsOwnMember() throws Exception {
    String address = URI.create(url).getAuthority();
    contact.killProcess();
    page.submitPost("the door code");
    Node other = fleet.startNode("other", "--http", address, "--follow", CHANNEL);

    browser.get(fleet.runSuccessfully("dashboard", "--data", "other"));
    waitForText(browser, "member-id", other.id());
    page.selectChannel(CHANNEL);
    page.submitPost("later");
    waitForText(browser, "messages", "not yet saved");
    waitUntil(
        "the reply to the post", () -> !page.findElement("messages").getText().contains("sending"));

    assertThat(other.client().sendRequest("GET", "/v1/posts").body()).containsOnlyOnce("payload");
    assertThat(page.getListedTexts()).containsExactly("later");
    other.killProcess();
    Node restarted = fleet.startNode("contact", "--http", address);
    browser.get(fleet.runSuccessfully("dashboard", "--data", "contact"));
    waitUntil("its own member has the post", () -> countPosts(restarted, CHANNEL) == 1);
  }

  @Test
  void keepsTheKeyOfAPostThatMayBeStored() {
    page.interceptRequests(
        """
        const response = await send(path, options);
        if (options.method === "POST" && !window.hasLostReply) {
          window.hasLostReply = true;
          await send("/v1/channels/crew", { method: "DELETE", headers: options.headers });
          throw new Error("the response is lost");
        }
        window.isRefused ||= response.status === 409 && options.method === "POST";
        return response;
        """);
    page.submitPost("order pumps");
    page.waitForScript("window.isRefused");
    page.waitForPolls();
    assertThat(page.getDraft()).isEmpty();

    contact.client().sendRequest("PUT", "/v1/channels/crew");

    waitUntil(
        "the post is confirmed",
        () -> !page.findElement("messages").getText().contains("retrying"));
    assertThat(countPosts(contact, CHANNEL)).isEqualTo(1);
  }

  @Test
  void aLargePasteOrAFailingChannelBlocksNoOtherPost() {
    contact.client().sendRequest("PUT", "/v1/channels/logs");
    page.selectChannel("logs");
    page.interceptRequests(
        """
        const isFailing = options.method === "POST" && options.body === "failing";
        return isFailing ? new Response('{"message": "disk"}', { status: 500 }) : send(path, options);
        """);
    page.submitPost("failing");
    browser.executeScript(
        """
        arguments[0].value = "pump ".repeat(600000);
        arguments[0].dispatchEvent(new Event("input"));
        arguments[0].form.requestSubmit();
        """,
        page.findElement("post-text"));
    assertThat(page.getDraft()).hasSize(3_000_000);

    page.selectChannel(CHANNEL);
    page.submitPost("gate 4");

    waitUntil("the post is stored", () -> countPosts(contact, CHANNEL) == 1);
  }

  @Test
  void tellsPrivateChannelsWithOneLabelApart() throws Exception {
    fleet.startFollower("other", contact);
    String otherChannel =
        fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "other");
    contact.client().sendRequest("PUT", "/v1/channels/" + otherChannel);
    selectPrivateChannel();

    assertThat(browser.findElements(By.cssSelector("#channels button[title^='private:']")))
        .extracting(WebElement::getText)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allMatch(text -> text.startsWith("hr (private)"));
  }

  @Test
  void aRefusedNameKeepsTheSelectedChannel() {
    page.findElement("follow-name").sendKeys("private:lobby", Keys.ENTER);

    waitForText(browser, "error", "private");
    assertThat(page.findElement("channel-name").getText()).isEqualTo(CHANNEL);
  }

  @Test
  void unfollowsOnlyAfterAConfirmation() {
    WebElement button = browser.findElement(By.cssSelector("#channels td:last-child button"));
    assertThat(button.getSize().getHeight()).isGreaterThanOrEqualTo(44);
    page.interceptRequests(
        "window.hasUnfollowed ||= options.method === 'DELETE'; return send(path, options)");

    Object hasUnfollowedEarly =
        browser.executeScript(
            "arguments[0].click(); const early = !!window.hasUnfollowed; arguments[0].click(); return early",
            button);

    assertThat(hasUnfollowedEarly).isEqualTo(false);
    waitForText(browser, "channel-name", "not followed");
  }

  @Test
  void theSecondClickOfADoubleClickUnfollowsNothing() {
    page.interceptRequests(
        "window.hasUnfollowed ||= options.method === 'DELETE'; return send(path, options)");

    browser.executeScript(
        "for (const detail of [1, 2]) arguments[0].dispatchEvent(new MouseEvent('click', { detail }))",
        browser.findElement(By.cssSelector("#channels td:last-child button")));

    assertThat(browser.executeScript("return !!window.hasUnfollowed")).isEqualTo(false);
  }
}
