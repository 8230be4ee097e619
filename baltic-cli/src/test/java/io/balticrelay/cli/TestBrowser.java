package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.waitUntil;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Arrays;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Starts and queries headless Chromium, or Firefox with {@code -Dbaltic.browser=firefox}. */
final class TestBrowser {
  private TestBrowser() {}

  static void waitForText(RemoteWebDriver browser, String elementId, String text) {
    waitUntil(
        elementId + " contains " + text,
        () -> browser.findElement(By.id(elementId)).getText().contains(text));
  }

  /** Skips the calling test unless the browser and its driver are on PATH. */
  static RemoteWebDriver startBrowser() {
    if ("firefox".equals(System.getProperty("baltic.browser"))) {
      return new FirefoxDriver(
          new GeckoDriverService.Builder()
              .usingDriverExecutable(findProgram("geckodriver"))
              .build(),
          new FirefoxOptions()
              .setBinary(findProgram("firefox-esr").toPath())
              .addArguments("-headless"));
    }
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1280,960",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  private static File findProgram(String name) {
    Optional<File> program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on PATH");
    return program.orElseThrow();
  }
}
