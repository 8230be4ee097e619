package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** A post has its files and its caption, and each attachment loads or fails by itself. */
class DashboardTransferIT extends SharedDashboardFixture {
  private static final By DOWNLOAD_LINKS = By.cssSelector("#messages a[download]");

  @TempDir private Path fileDirectory;

  private static byte[] createPhoto() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(320, 200, BufferedImage.TYPE_INT_RGB), "png", output);
    return output.toByteArray();
  }

  private String putAttachment(Node node, byte[] content) {
    return callApi(node, "POST", "/v1/channels/" + channel + "/attachments?wait=stored", content)
        .path("reference")
        .asText();
  }

  private void attachFile(String name, byte[] content) throws IOException {
    // A driver cannot use the dialog that the button opens.
    browser.executeScript("arguments[0].hidden = false", page.findElement("attach-file"));
    page.findElement("attach-file")
        .sendKeys(Files.write(fileDirectory.resolve(name), content).toString());
    browser.executeScript("arguments[0].hidden = true", page.findElement("attach-file"));
  }

  /** Delays each upload until the page calls {@code releaseUpload}. */
  private void holdUploads() {
    browser.executeScript(
        """
        window.uploadGate = new Promise((resolve) => (window.releaseUpload = resolve));
        const { send } = XMLHttpRequest.prototype;
        XMLHttpRequest.prototype.send = function (body) { uploadGate.then(() => send.call(this, body)); };
        """);
    page.interceptRequests(
        "if (options.body instanceof Blob) await uploadGate; return send(path, options)");
  }

  private void waitForDownloadLinks(int linkCount) {
    waitUntil(linkCount + " links", () -> browser.findElements(DOWNLOAD_LINKS).size() == linkCount);
  }

  private List<String> getAttachmentTexts() {
    return browser.findElements(By.cssSelector("#messages .attachment")).stream()
        .map(element -> element.getDomProperty("textContent"))
        .toList();
  }

  @Test
  void keepsACaptionApartThatIsTypedDuringTheUpload() throws Exception {
    openDashboard("contact");
    holdUploads();
    attachFile("photo.png", createPhoto());

    page.findElement("post-text").sendKeys("the new ");
    browser.executeScript("releaseUpload()");
    page.waitForPolls();
    page.submitPost("pump");

    waitForDownloadLinks(1);
    assertThat(page.getListedTexts()).containsOnly("photo.png [attachment]\nthe new pump");
  }

  @Test
  void aPostWaitsForItsUpload() throws Exception {
    openDashboard("contact");
    holdUploads();
    attachFile("<img src=x>.txt", new byte[1_000]);

    page.submitPost("the plan");
    page.submitPost("later");
    page.waitForPolls();

    assertThat(contact.client().readMessages(channel)).isEmpty();
    assertThat(page.findElement("messages").getText()).contains("0 of 1,000 bytes uploaded");
    browser.executeScript("releaseUpload()");
    waitForDownloadLinks(1);
    contact.client().awaitMessages(channel, 2);
    waitUntil(
        "both posts",
        () ->
            page.getListedTexts()
                .equals(List.of("<img src=x>.txt [attachment]\nthe plan", "later")));
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
  }

  @Test
  void aPostWhoseUploadFailsReturnsToTheDraft() throws Exception {
    openDashboard("contact");
    holdUploads();
    attachFile("plan.txt", new byte[1_000]);
    page.submitPost("the plan");

    callApi(contact, "DELETE", "/v1/channels/" + channel, new byte[0]);
    browser.executeScript("releaseUpload()");

    waitUntil("the draft", () -> page.getDraft().equals("the plan"));
    waitForText("uploads", "plan.txt: not uploaded");
    callApi(contact, "PUT", "/v1/channels/" + channel, new byte[0]);
    page.selectChannel(channel);
    browser.findElement(By.cssSelector("#uploads button")).click();
    page.findElement("post-text").sendKeys(Keys.ENTER);
    assertThat(contact.client().awaitMessages(channel, 1).get(0).path("payload").binaryValue())
        .asString(UTF_8)
        .isEqualTo("the plan");
  }

  @Test
  void listsEveryAttachmentOfAPost() throws Exception {
    postText(
        IntStream.range(0, 11)
            .mapToObj(index -> putAttachment(contact, new byte[] {1}))
            .collect(Collectors.joining(" ")));

    openDashboard("contact");

    waitForText("messages", "[attachment]");
    assertThat(page.getListedTexts()).containsExactly("[attachment] ".repeat(11).strip());
    assertThat(getAttachmentTexts()).hasSize(11);
  }

  @Test
  void aPhotoKeepsAFullListLive() throws Exception {
    IntStream.range(0, 30).forEach(index -> postText("line " + index));
    openDashboard("contact");
    waitForText("messages", "line 29");
    // The event of the page's own scroll arrives a frame later, and thus at times after the image.
    browser.executeScript(
        "document.addEventListener('load', () => arguments[0].dispatchEvent(new Event('scroll')), true)",
        page.findElement("messages"));

    postText("photo.png " + putAttachment(contact, createPhoto()));
    page.waitForScript("document.querySelector('#messages img')?.naturalWidth");
    page.waitForPolls();

    assertThat(page.findElement("newest-button").isDisplayed()).isFalse();
  }

  @Test
  void unavailableAttachmentsBlockNoOther() throws Exception {
    followOnPhone("");
    setOnline(phone, false);
    for (int index = 0; index < 3; index++) {
      postText(putAttachment(phone, new byte[100]));
    }
    postText(putAttachment(laptop, new byte[100]));
    waitForHolders(4);

    openDashboard("contact");

    waitForDownloadLinks(1);
    assertThat(getAttachmentTexts()).noneMatch(text -> text.contains("again"));
    waitUntil(
        "three causes",
        () ->
            getAttachmentTexts().stream().filter(text -> text.contains("no holder")).count() == 3);
  }

  @Test
  void showsHowMuchOfAPartialAttachmentHasArrived() throws Exception {
    openDashboard("contact");
    // The node closes the connection if the holders leave during its response.
    page.interceptRequests(
        """
        if (!path.startsWith("/v1/attachments/")) return send(path, options);
        if (path.endsWith("/status")) return Response.json({ size: 90000, storedBytes: 32768 });
        return new Response(new ReadableStream({ pull: (controller) => controller.error(new TypeError("network error")) }));
        """);

    postText(putAttachment(contact, new byte[90_000]));

    waitForText("messages", "Open attachment again");
    assertThat(getAttachmentTexts().get(0)).contains("32,768 of 90,000 bytes");
  }

  @Test
  void aDownloadHasTheNameOfItsFile() throws Exception {
    String reference = putAttachment(contact, new byte[1]);
    postText("site plan.pdf REF\n../a\u202Eb.txt REF\ngate 4: REF".replace("REF", reference));

    openDashboard("contact");

    waitForDownloadLinks(3);
    assertThat(browser.findElements(DOWNLOAD_LINKS))
        .map((WebElement link) -> link.getDomAttribute("download"))
        .containsExactly("site plan.pdf", ".._a_b.txt", "attachment.bin");
  }
}
