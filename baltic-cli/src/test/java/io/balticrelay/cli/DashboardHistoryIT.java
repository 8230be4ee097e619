package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** The list keeps its order and the reader's position, and shows only states that the node gave. */
class DashboardHistoryIT extends DashboardFixture {
  private DashboardPage page;

  @BeforeEach
  void createPage() {
    page = new DashboardPage(browser);
  }

  private void openDashboard(String name) throws Exception {
    browser.get(fleet.runSuccessfully("dashboard", "--data", name));
    page.selectChannel(CHANNEL);
  }

  private static List<String> createTexts(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(index -> "line " + index).toList();
  }

  private static void postLines(Node author, int startIndex, int endIndex) {
    byte[] body = String.join("\n", createTexts(startIndex, endIndex)).getBytes(UTF_8);
    assertThat(
            author
                .client()
                .sendRequest("POST", "/v1/channels/crew/lines?wait=stored", body)
                .statusCode())
        .isEqualTo(202);
  }

  private void waitForListedText(String text) {
    waitUntil(text + " is listed", () -> page.getListedTexts().contains(text));
  }

  private Node startReaderWithMessages(int messageCount) throws Exception {
    Node reader = fleet.startFollower("phone", contact);
    postLines(contact, 0, messageCount);
    reader.client().awaitMessages(CHANNEL, messageCount);
    waitUntil(
        "caught up", () -> reader.client().getStatus().at("/channels/crew/caughtUp").asBoolean());
    return reader;
  }

  @Test
  void aCatchUpKeepsTheMessagesThatAreBeingRead() throws Exception {
    Node reader = startReaderWithMessages(120);
    // With a link, the contact publishes its posts before the reader returns.
    fleet.startFollower("laptop1", contact);
    reader.client().sendRequest("POST", "/v1/disconnect");
    openDashboard("phone");
    waitForListedText("line 119");
    page.leaveLiveView();

    postLines(contact, 120, 320);
    contact.client().awaitMessages(CHANNEL, 320);
    reader.client().sendRequest("POST", "/v1/connect");

    waitForListedText("line 319");
    assertThat(page.getListedTexts()).contains("line 70");
  }

  /** The preview of that message is absent from {@code omissionCount} pages before it is stored. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fillingAGapKeepsTheMessageThatIsBeingRead(int omissionCount) throws Exception {
    startReaderWithMessages(60);
    openDashboard("phone");
    // The browser's own anchoring would hide the fault in some runs.
    browser.executeScript(
        "arguments[0].style.overflowAnchor = 'none'", page.findElement("messages"));
    page.interceptRequests(
        """
        const { isGapFilled } = window;
        if (!path.includes("/history") || (isGapFilled && window.omissionCount-- <= 0)) return send(path, options);
        const history = await (await send(path.replace("limit=50", "limit=60"), options)).json();
        const messages = history.messages
          .filter(({ sequence }) => sequence <= 20 || (sequence > 40 && !isGapFilled))
          .map((message) => ({ ...message, preview: message.sequence > 40 }));
        return Response.json({ ...history, messages, complete: false });
        """);
    page.waitForScript("document.querySelector('.gap:not(:empty)')");
    page.leaveLiveView();
    browser.executeScript(
        "(window.readItem = document.querySelector('.gap:not(:empty)').parentNode).scrollIntoView()");

    browser.executeScript("window.isGapFilled = true; window.omissionCount = " + omissionCount);

    waitForListedText("line 30");
    Object distancePixels =
        browser.executeScript(
            "return readItem.getBoundingClientRect().top - readItem.parentNode.getBoundingClientRect().top");
    assertThat(((Number) distancePixels).doubleValue()).isBetween(-5.0, 5.0);
  }

  @Test
  void aFilledGapThatIsTooLongToListIsNotShownAsMissing() throws Exception {
    Node reader = startReaderWithMessages(600);
    postLines(contact, 600, 1_200);
    reader.client().awaitMessages(CHANNEL, 1_200);
    openDashboard("phone");
    // During the catch-up, the history has the 20 oldest messages and 30 previews.
    page.interceptRequests(
        """
        if (!path.includes("/history") || window.isGapFilled) return send(path, options);
        const readPage = async (query) => (await send(`/v1/channels/crew/history?limit=1000${query}`, options)).json();
        const newer = await readPage("");
        const older = await readPage(`&before=${encodeURIComponent(newer.next)}`);
        const previews = newer.messages.slice(0, 30).map((message) => ({ ...message, preview: true }));
        return Response.json({ messages: [...previews, ...older.messages.slice(-20)], next: null, complete: false });
        """);
    waitForText(browser, "messages", "have not arrived: 1,150");
    page.leaveLiveView();

    browser.executeScript("window.isGapFilled = true");

    waitForText(browser, "channel-problem", "Too many newer messages");
    assertThat(page.findElement("messages").getDomProperty("textContent"))
        .doesNotContain("not arrived", "preview")
        .contains("not listed here: 1,150");
    assertThat(page.getListedTexts()).contains("line 0");
  }

  @Test
  void scrollingDownSkipsNoMessage() throws Exception {
    Node reader = startReaderWithMessages(60);
    openDashboard("phone");
    waitForListedText("line 59");
    page.leaveLiveView();
    postLines(contact, 60, 180);
    reader.client().awaitMessages(CHANNEL, 180);

    page.scrollList("arguments[0].scrollHeight");

    waitForListedText("line 179");
    assertThat(page.getListedTexts()).containsSequence(createTexts(59, 180));
  }

  @Test
  void anOldUnsavedPostIsNotShownAsTheNewest() throws Exception {
    Node peer = startReaderWithMessages(1);
    postLines(peer, 1, 61);
    contact.client().awaitMessages(CHANNEL, 61);

    openDashboard("contact");

    waitForText(browser, "unsaved-total", "1");
    waitForListedText("line 60");
    assertThat(page.getListedTexts()).isEqualTo(createTexts(11, 61));
  }

  @Test
  void aRecoveredPostIsNotShownAsSaved() throws Exception {
    Node author = fleet.startFollower("phone", contact);
    postLines(author, 0, 1);
    contact.client().awaitMessages(CHANNEL, 1);
    author.killProcess();
    try (Stream<Path> paths = Files.walk(fleet.enrollDevice("phone").resolve("store"))) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
    fleet.startFollower("phone", contact).client().awaitMessages(CHANNEL, 1);

    openDashboard("phone");

    page.waitForScript("document.querySelector('#messages .state')?.textContent");
    assertThat(browser.findElements(By.cssSelector("#messages .saved"))).isEmpty();
  }

  @Test
  void listsOnePageOfManyUnsavedPostsAlsoAfterAnUnfollowAndAReload() throws Exception {
    postLines(contact, 0, 1_000);
    openDashboard("contact");
    waitForText(browser, "unsaved-total", "1,000");
    assertThat(page.getListedTexts()).isEqualTo(createTexts(950, 1_000));

    contact.client().sendRequest("DELETE", "/v1/channels/crew");
    browser.navigate().refresh();

    waitForListedText("line 999");
  }

  @Test
  void loadsAPageWhoseTransferOutlastsTheTimeout() throws Exception {
    startReaderWithMessages(3);
    browser.get(fleet.runSuccessfully("dashboard", "--data", "phone"));
    waitForListedText("line 2");
    // A slow connection: the page arrives in 12 parts, over 6 s.
    page.interceptRequests(
        """
        if (!path.includes("/history")) return send(path, options);
        const bytes = new Uint8Array(await (await send(path, options)).arrayBuffer());
        let partCount = 0;
        return new Response(new ReadableStream({
          async pull(controller) {
            await new Promise((resolve) => setTimeout(resolve, 500));
            options.signal.throwIfAborted();
            controller.enqueue(++partCount < 12 ? new Uint8Array([32]) : bytes);
            if (partCount === 12) controller.close();
          },
        }));
        """);

    postLines(contact, 3, 4);

    waitForListedText("line 3");
  }

  @Test
  void jumpsToATimeAndBackToTheLiveMessages() throws Exception {
    fleet.startFollower("phone", contact);
    postLines(contact, 0, 60);
    contact.client().awaitMessages(CHANNEL, 60);
    long timeMillis = (System.currentTimeMillis() / 1000 + 2) * 1000;
    waitUntil("the time has passed", () -> System.currentTimeMillis() > timeMillis);
    postLines(contact, 60, 200);
    openDashboard("contact");
    waitForListedText("line 199");

    browser.executeScript(
        """
        arguments[0].valueAsNumber = arguments[1] - new Date().getTimezoneOffset() * 60000;
        arguments[0].dispatchEvent(new Event("change"));
        """,
        page.findElement("before-time"),
        timeMillis);
    waitForListedText("line 59");
    page.waitForPolls();
    assertThat(page.getListedTexts()).startsWith(createTexts(10, 60).toArray(String[]::new));

    page.findElement("newest-button").click();
    waitUntil("the view is live", () -> page.getListedTexts().equals(createTexts(150, 200)));
  }
}
