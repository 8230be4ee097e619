package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The page shows a channel's limits, and an incomplete answer replaces nothing silently. */
class DashboardChannelIT extends SharedDashboardFixture {
  private static final String LIMIT_QUERY = "?max_bytes=" + (8 << 20);
  private static final String UNREACHABLE_NOTE = "out of reach";

  private static List<String> createTexts(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(index -> "line " + index).toList();
  }

  private void postLines(int lineCount) {
    byte[] body = String.join("\n", createTexts(0, lineCount)).getBytes(UTF_8);
    callApi(contact, "POST", "/v1/channels/" + channel + "/lines?wait=stored", body);
    waitForHolders(lineCount);
  }

  private void waitForListedTexts(int startIndex, int endIndex) {
    waitUntil(
        "the lines from " + startIndex + " to " + endIndex,
        () -> page.getListedTexts().equals(createTexts(startIndex, endIndex)));
  }

  private String getNote() {
    return page.findElement("channel-problem").getText();
  }

  private void openOnDemandChannel() throws Exception {
    postLines(60);
    followOnPhone("?priority=on-demand");
    openDashboard("phone");
    waitForListedTexts(10, 60);
    waitUntil("a complete list", () -> !getNote().contains(UNREACHABLE_NOTE));
  }

  private void pageToTheEnd() {
    waitUntil(
        "the last page",
        () -> {
          browser.executeScript("arguments[0].click()", page.findElement("older-button"));
          return !page.findElement("older-button").isEnabled();
        });
  }

  @Test
  void marksACutOffHistoryUntilAHolderSuppliesIt() throws Exception {
    int messageCount = 300;
    Random random = new Random(1);
    byte[] payload = new byte[60_000];
    for (int index = 0; index < messageCount; index++) {
      random.nextBytes(payload);
      callApi(contact, "POST", "/v1/channels/" + channel + "/messages?wait=stored", payload);
    }
    waitForHolders(messageCount);
    followOnPhone(LIMIT_QUERY);
    waitUntil("caught up", () -> getChannelStatus(phone).path("caughtUp").asBoolean());
    openDashboard("phone");
    waitUntil("the newest page", () -> page.getListedTexts().size() == 50);
    setOnline(phone, false);

    pageToTheEnd();

    assertThat(page.getListedTexts()).hasSizeLessThan(messageCount);
    waitForText("channel-problem", UNREACHABLE_NOTE);
    setOnline(phone, true);
    waitUntil("no note", () -> getNote().isEmpty());
    pageToTheEnd();
    assertThat(page.getListedTexts()).hasSize(messageCount).doesNotHaveDuplicates();
  }

  @Test
  void keepsAPeersMessagesAfterADisconnect() throws Exception {
    openOnDemandChannel();
    setOnline(phone, false);

    page.leaveLiveView();
    page.findElement("newest-button").click();
    page.waitForPolls();

    assertThat(page.getListedTexts()).isEqualTo(createTexts(10, 60));
    waitForText("channel-problem", UNREACHABLE_NOTE);
  }

  @Test
  void marksAPageThatNoPeerHasSupplied() throws Exception {
    openOnDemandChannel();
    setOnline(phone, false);

    page.findElement("older-button").click();

    waitForText("channel-problem", UNREACHABLE_NOTE);
    page.waitForPolls();
    assertThat(page.getListedTexts()).isEqualTo(createTexts(10, 60));
    setOnline(phone, true);
    waitUntil("a complete list", () -> !getNote().contains(UNREACHABLE_NOTE));
    pageToTheEnd();
    waitForListedTexts(0, 60);
  }

  @Test
  void anIdleOnDemandChannelFetchesNoPage() throws Exception {
    openOnDemandChannel();
    page.waitForPolls();
    page.interceptRequests(
        "window.hasFetched ||= path.includes('/history'); return send(path, options)");

    browser.executeScript(
        "const getTime = performance.now.bind(performance); performance.now = () => getTime() + 3600000");
    page.waitForPolls();

    assertThat(browser.executeScript("return window.hasFetched")).isEqualTo(false);
  }

  @Test
  void continuesAfterAnEmptyPageOnlyOnRequest() throws Exception {
    openOnDemandChannel();
    page.interceptRequests(
        """
        const before = new URL(path, location).searchParams.get("before");
        if (before === null || window.hasSentEmptyPage) return send(path, options);
        window.hasSentEmptyPage = true;
        return Response.json({ messages: [], next: before, complete: true });
        """);

    page.findElement("older-button").click();

    waitForText("channel-problem", "Older messages may follow");
    assertThat(page.getListedTexts()).isEqualTo(createTexts(10, 60));
    page.findElement("older-button").click();
    waitForListedTexts(0, 60);
    assertThat(getNote()).doesNotContain("may follow");
  }

  @Test
  void pagesBackWhileTheStatesOfOwnPostsAreLoading() throws Exception {
    postLines(160);
    openDashboard("contact");
    waitForListedTexts(110, 160);
    page.interceptRequests(
        """
        if (path.includes("/messages/")) await new Promise(() => {});
        return send(path, options);
        """);

    pageToTheEnd();

    waitForListedTexts(0, 160);
  }

  @Test
  void warnsOfALimitAndShowsTheDeviceAsNoHolderAfterItsRemoval() throws Exception {
    followOnPhone("");
    openDashboard("phone");
    page.findElement("follow-name").sendKeys(channel);
    page.findElement("follow-limit").sendKeys("8");
    assertThat(page.findElement("main").getText()).contains("A limit is permanent");
    page.findElement("follow-limit").sendKeys(Keys.ENTER);
    By row = By.cssSelector("#channels [data-key=" + channel + "]");
    waitUntil("the limit", () -> browser.findElement(row).getText().contains("of 8 MiB"));

    followOnPhone("?max_bytes=0");

    waitUntil("no limit", () -> !browser.findElement(row).getText().contains("of 8 MiB"));
    assertThat(getChannelStatus(phone).path("limited").asBoolean()).isTrue();
    assertThat(browser.findElement(row).getText()).contains("not a holder");
  }

  @Test
  void namesALimitedPeerAsTheCauseOfAnUnsavedPost() throws Exception {
    followOnPhone(LIMIT_QUERY);
    openDashboard("contact");

    page.submitPost("gate 4");

    waitForText("messages", "no holders because of a limit: 1");
  }

  @Test
  void keepsThePriorityWhileARefusedLimitIsCorrected() throws Exception {
    browser.get(fleet.runSuccessfully("dashboard", "--data", "phone"));
    page.selectChannel(ProcessFleet.CHANNEL);
    page.findElement("follow-name").sendKeys(channel);
    page.findElement("follow-priority").sendKeys("on-demand");

    page.findElement("follow-limit").sendKeys("4", Keys.ENTER);
    waitForText("error", "got 4");
    String error = page.findElement("error").getText();
    page.findElement("follow-limit").clear();
    page.findElement("follow-limit").sendKeys("8", Keys.ENTER);

    waitUntil("the limit", () -> getChannelStatus(phone).path("maxBytes").asInt() == 8 << 20);
    assertThat(getChannelStatus(phone).path("priority").asText()).isEqualTo("on-demand");
    assertThat(error).endsWith("got 4 MiB.");
  }

  @Test
  void keepsTheOptionsOfAFollowThatTheNodeRefuses() throws Exception {
    openDashboard("contact");
    page.findElement("follow-priority").sendKeys("paused");
    page.findElement("follow-limit").sendKeys("9");

    page.findElement("follow-name").sendKeys("private:lobby", Keys.ENTER);

    waitForText("error", "private");
    assertThat(page.findElement("follow-priority").getDomProperty("value")).isEqualTo("paused");
    assertThat(page.findElement("follow-limit").getDomProperty("value")).isEqualTo("9");
  }

  @Test
  void aHeldEnterKeyUnfollowsNothing() throws Exception {
    openDashboard("contact");

    // A driver repeats no key, so the script adds the default action of each event.
    browser.executeScript(
        """
        for (const repeat of [false, true, true]) {
          const event = new KeyboardEvent("keydown", { key: "Enter", repeat, cancelable: true });
          if (arguments[0].dispatchEvent(event)) arguments[0].click();
        }
        """,
        browser.findElement(By.cssSelector("[data-key=" + channel + "] td:last-child button")));
    page.waitForPolls();

    assertThat(getChannelStatus(contact).isMissingNode()).isFalse();
  }

  @Test
  void explainsTheEmptyListOfAPausedChannel() throws Exception {
    postLines(3);
    followOnPhone("?priority=paused");

    openDashboard("phone");

    waitForText("channel-problem", "Paused");
  }

  private void goToTime() {
    browser.executeScript(
        "arguments[0].value = '2100-01-01T00:00'; arguments[0].dispatchEvent(new Event('change'))",
        page.findElement("before-time"));
    waitForText("channel-problem", "from before");
  }

  @Test
  void aJumpKeepsTheExplanationForARemovedMember() throws Exception {
    String name =
        fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "contact");
    callApi(phone, "PUT", "/v1/channels/" + name, new byte[0]);
    fleet.runSuccessfully("channel", "add-member", name, phone.id(), "--data", "contact");
    browser.get(fleet.runSuccessfully("dashboard", "--data", "phone"));
    page.selectChannel(name);
    fleet.runSuccessfully("channel", "remove-member", name, phone.id(), "--data", "contact");
    waitForText("channel-problem", "has removed this device");

    goToTime();

    assertThat(getNote()).contains("has removed this device");
  }

  @Test
  void clearsTheTimeOfAJumpThatHasEnded() throws Exception {
    openDashboard("contact");

    goToTime();
    page.findElement("newest-button").click();
    assertThat(page.findElement("before-time").getDomProperty("value")).isEmpty();

    waitUntil("the live messages", () -> !getNote().contains("from before"));
    goToTime();
    page.selectChannel(ProcessFleet.CHANNEL);
    assertThat(page.findElement("before-time").getDomProperty("value")).isEmpty();
  }

  @Test
  void explainsWhyTwoDotsAreNoChannelName() throws Exception {
    openDashboard("contact");

    page.findElement("follow-name").sendKeys("..", Keys.ENTER);

    waitForText("error", "A channel name must not be");
  }
}
