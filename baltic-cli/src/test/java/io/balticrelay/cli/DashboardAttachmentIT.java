package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestBrowser.waitForText;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** The dashboard shows raster images, and offers every other attachment only as a download. */
class DashboardAttachmentIT extends DashboardFixture {
  private static final String ONE_PIXEL_PNG =
      "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";

  @Test
  void showsOnlyARasterImageInline(@TempDir Path directory) throws Exception {
    DashboardPage page = new DashboardPage(browser);
    browser.get(fleet.runSuccessfully("dashboard", "--data", "contact"));
    page.selectChannel(CHANNEL);

    postFile(
        page,
        Files.write(directory.resolve("photo.png"), Base64.getDecoder().decode(ONE_PIXEL_PNG)));
    page.waitForScript("document.querySelector('#messages img')?.naturalWidth === 1");
    postFile(
        page,
        Files.writeString(
            directory.resolve("drawing.png"), "<svg xmlns='http://www.w3.org/2000/svg'/>"));
    page.waitForScript("document.querySelectorAll('#messages a[download]').length === 2");

    assertThat(browser.findElements(By.cssSelector("#messages img"))).hasSize(1);
    assertThat(page.getListedTexts())
        .containsExactly("photo.png [attachment]", "drawing.png [attachment]");
    waitForText(browser, "unsaved-attachments", ": 2");
  }

  private void postFile(DashboardPage page, Path file) {
    // A driver cannot use the dialog that the button opens.
    browser.executeScript("document.getElementById('attach-file').hidden = false");
    page.findElement("attach-file").sendKeys(file.toString());
    waitForText(browser, "uploads", file.getFileName().toString());
    page.findElement("post-button").click();
  }
}
