package io.balticrelay.cli;

import static io.balticrelay.cli.TestBrowser.waitForText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Follows the demo's live view in headless Chromium, and then interrupts the demo. */
class DemoIT {
  @Test
  void showsCatchUpAndHealingAndCleansUpWhenInterrupted(@TempDir Path directory) throws Exception {
    RemoteWebDriver browser = TestBrowser.startBrowser();
    ProcessBuilder builder =
        new ProcessBuilder(System.getProperty("baltic.launcher"), "demo", "--duration-s", "600")
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("BALTIC_JAVA_OPTS", "-Djava.io.tmpdir=" + directory);
    Process demo = builder.start();
    List<ProcessHandle> children;
    try {
      BufferedReader output = demo.inputReader();
      browser.get(output.readLine().replace("Live view: ", ""));
      waitForText(browser, "status", "processes running");
      waitForText(browser, "catch-up", "115,200 of 115,200 messages verified in");
      waitUntil("links lead to killed devices", () -> countShapes(browser, "line.dead") > 0);
      waitUntil(
          "the overlay has healed",
          () -> countShapes(browser, "line.dead") == 0 && countShapes(browser, "line.live") > 0);
      children = demo.children().toList();
      assertThat(directory).isNotEmptyDirectory();
    } finally {
      demo.destroy();
      demo.waitFor();
      browser.quit();
    }

    assertThat(children).hasSizeGreaterThan(10).noneMatch(ProcessHandle::isAlive);
    assertThat(directory).isEmptyDirectory();
  }

  private static int countShapes(RemoteWebDriver browser, String selector) {
    return browser.findElements(By.cssSelector("#overlay " + selector)).size();
  }
}
