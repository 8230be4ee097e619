package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.waitUntil;

import java.util.List;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Operates an open dashboard. Every wait is for a condition. */
record DashboardPage(RemoteWebDriver browser) {
  WebElement findElement(String id) {
    return browser.findElement(By.id(id));
  }

  void selectChannel(String channel) {
    By button = By.cssSelector("#channels button[title='" + channel + "']");
    waitUntil("the row of " + channel, () -> !browser.findElements(button).isEmpty());
    browser.findElement(button).click();
    waitUntil("posting is enabled", () -> findElement("post-button").isEnabled());
  }

  /** Clicks Unfollow and its confirmation, by a script so that they form no double click. */
  void unfollowChannel(String channel) {
    browser.executeScript(
        "arguments[0].click(); arguments[0].click()",
        browser.findElement(By.cssSelector("[data-key=" + channel + "] td:last-child button")));
  }

  void submitPost(String text) {
    findElement("post-text").sendKeys(text, Keys.ENTER);
  }

  String getDraft() {
    return findElement("post-text").getDomProperty("value");
  }

  List<String> getListedTexts() {
    Object texts =
        browser.executeScript(
            "return [...document.querySelectorAll('#messages bdi')].map((item) => item.textContent)");
    return ((List<?>) texts).stream().map(Object::toString).toList();
  }

  void scrollList(String topExpression) {
    browser.executeScript("arguments[0].scrollTop = " + topExpression, findElement("messages"));
  }

  /** Keeps scrolling, as a wheel does: a live view that renders in the same frame undoes a step. */
  void leaveLiveView() {
    waitUntil(
        "the view is not live",
        () -> {
          scrollList("0");
          return findElement("newest-button").isDisplayed();
        });
  }

  /** Passes the page's requests through the body of an async function of send, path and options. */
  void interceptRequests(String functionBody) {
    browser.executeScript(
        "const send = fetch; window.fetch = async (path, options) => {" + functionBody + "}");
  }

  void waitForScript(String expression) {
    waitUntil(expression, () -> (Boolean) browser.executeScript("return !!(" + expression + ")"));
  }

  /** Waits until the page has begun and ended two more polls of the status. */
  void waitForPolls() {
    browser.executeScript(
        """
        const send = fetch;
        const counter = (window.polls = { count: 0 });
        window.fetch = (path, options) => {
          counter.count += path === "/v1/status";
          return send(path, options);
        };
        """);
    waitForScript("window.polls.count >= 3");
  }
}
