package io.balticrelay.cli.device;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;

/** The target of {@code baltic notify}. Its errors never contain the URL's credentials. */
final class Webhook {
  private static final int TIMEOUT_MILLIS = 10_000;

  private final URL url;

  private Webhook(URL url) {
    this.url = url;
  }

  /**
   * Checks the host of the {@link URL}, since {@link URI} has none for a name with an underscore.
   */
  static Webhook parseUrl(String text) {
    String error =
        "--webhook must be an http or https URL, got '"
            + text.replaceFirst("//.*@", "//***@")
            + "'";
    URL url;
    try {
      url = new URI(text).toURL();
    } catch (URISyntaxException | MalformedURLException | IllegalArgumentException e) {
      throw new IllegalArgumentException(error);
    }
    if (url.getHost().isEmpty() || !List.of("http", "https").contains(url.getProtocol())) {
      throw new IllegalArgumentException(error);
    }
    return new Webhook(url);
  }

  /** Throws unless the response's status is 2xx. */
  void postJson(String body) throws IOException {
    HttpURLConnection request = (HttpURLConnection) url.openConnection();
    request.setInstanceFollowRedirects(false);
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setRequestProperty("Content-Type", "application/json");
    if (url.getUserInfo() != null) {
      request.setRequestProperty("Authorization", formatAuthorization(url.getUserInfo()));
    }
    request.setDoOutput(true);
    int status;
    try {
      try (OutputStream output = request.getOutputStream()) {
        output.write(body.getBytes(StandardCharsets.UTF_8));
      }
      status = request.getResponseCode();
    } catch (IOException e) {
      throw new IOException("the webhook has failed: " + e.getMessage(), e);
    } finally {
      request.disconnect();
    }
    if (status / 100 != 2) {
      throw new IOException("the webhook has answered with HTTP " + status);
    }
  }

  private static String formatAuthorization(String userInfo) {
    // Unlike a form, a URL does not encode a space as a plus sign.
    String credentials =
        URLDecoder.decode(userInfo.replace("+", "%2B"), StandardCharsets.UTF_8)
            + (userInfo.contains(":") ? "" : ":");
    return "Basic "
        + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
  }
}
