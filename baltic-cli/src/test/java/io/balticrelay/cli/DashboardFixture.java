package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;

import io.balticrelay.cli.ProcessFleet.Node;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Gives each test a browser, and a contact that follows the crew's channel. */
abstract class DashboardFixture {
  ProcessFleet fleet;
  RemoteWebDriver browser;
  Node contact;

  @BeforeEach
  void startContact(@TempDir Path directory) throws Exception {
    fleet = new ProcessFleet(directory);
    browser = TestBrowser.startBrowser();
    contact = fleet.startNode("contact", "--firewall", "public", "--follow", CHANNEL);
  }

  @AfterEach
  void closeBrowserAndFleet() {
    fleet.close();
    if (browser != null) {
      browser.quit();
    }
  }
}
