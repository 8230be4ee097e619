package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestBrowser.startBrowser;
import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.remote.RemoteWebDriver;

/**
 * Drives the dashboard in headless Chromium. Skipped unless Chromium and its driver are on PATH.
 */
class DashboardIT {
  private static final String MARKUP = "<img src=x onerror=\"document.title='injected'\">";

  @Test
  void showsLinksPostsAndKeepsMarkupAsText(@TempDir Path directory) throws Exception {
    RemoteWebDriver browser = startBrowser();
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      Node phone = fleet.startFollower("phone", contact);
      contact
          .client()
          .saveMessage(CHANNEL, "Gate 4 is open, Rīga".getBytes(StandardCharsets.UTF_8));
      String url = fleet.runSuccessfully("dashboard", "--data", "phone");
      String token = url.substring(url.indexOf('=') + 1);

      browser.get(url.replace(token, "wrong"));
      waitUntil("the token form", () -> browser.findElement(By.id("token-form")).isDisplayed());
      browser.get(url);
      waitForText(browser, "messages", "Gate 4 is open, Rīga");
      waitForText(browser, "links", contact.id());
      browser.findElement(By.id("post-text")).sendKeys(MARKUP, Keys.ENTER);
      waitForText(browser, "messages", "this device");
      waitUntil(
          "the post is saved",
          () -> !browser.findElements(By.cssSelector("#messages .saved")).isEmpty());
      waitForText(browser, "messages", MARKUP);
      browser.findElement(By.id("follow-name")).sendKeys("z " + MARKUP, Keys.ENTER);
      waitForText(browser, "channels", MARKUP);
      Files.write(Path.of("target/dashboard.png"), browser.getScreenshotAs(OutputType.BYTES));

      assertThat(browser.findElements(By.tagName("img"))).isEmpty();
      browser.findElement(By.cssSelector("[data-key=crew] button")).click();
      waitUntil(
          "an eager link",
          () -> !browser.findElements(By.cssSelector("#tree line.eager")).isEmpty());
      assertThat(browser.getCurrentUrl() + browser.getPageSource()).doesNotContain(token);
      assertThat(contact.client().awaitMessages(CHANNEL, 2).get(1).path("payload").binaryValue())
          .asString(StandardCharsets.UTF_8)
          .isEqualTo(MARKUP);
      browser.findElement(By.id("toggle-online")).click();
      waitForText(browser, "state", "offline");
      assertThat(phone.getPeers()).isEmpty();
    } finally {
      browser.quit();
    }
  }
}
