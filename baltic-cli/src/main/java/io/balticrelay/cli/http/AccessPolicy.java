package io.balticrelay.cli.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;

/** Protects the API from web pages (by Host and Origin) and from other local users (by token). */
final class AccessPolicy {
  private static final String BEARER_PREFIX = "Bearer ";

  /** The dashboard sends no token without this prefix. */
  private static final String DASHBOARD_TOKEN_PREFIX = "dashboard.";

  private final String listenHost;
  private final byte[] token;
  private final byte[] dashboardToken;

  AccessPolicy(String listenHost, String token, String dashboardToken) {
    this.listenHost = listenHost;
    this.token = token.getBytes(StandardCharsets.UTF_8);
    this.dashboardToken =
        dashboardToken.replaceFirst("\\.[^.]*$", "").getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns a token for one server's lifetime. A browser cannot tell the node from the next program
   * on its port, so it must not have the permanent token. Requests present the token without its
   * last part, and the node proves its identity to the page by returning the whole.
   */
  static String createDashboardToken() {
    return DASHBOARD_TOKEN_PREFIX + createSecret() + "." + createSecret();
  }

  private static String createSecret() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /**
   * Throws {@link ApiException} if the request is refused.
   *
   * @param localAddress the address to which the client has connected
   */
  void checkRequest(HttpRequest request, InetAddress localAddress) {
    List<String> hosts = request.headers().getAll(HttpHeaderNames.HOST);
    if (hosts.size() != 1 || !isOwnHost(hosts.get(0), localAddress)) {
      throw new ApiException(
          403, "foreign_host", "the Host header must be localhost or the API's own address");
    }
    for (String origin : request.headers().getAll(HttpHeaderNames.ORIGIN)) {
      if (!origin.equalsIgnoreCase("http://" + hosts.get(0))) {
        throw new ApiException(403, "foreign_origin", "cross-origin requests are refused");
      }
    }
    if (requiresToken(request) && !hasToken(request)) {
      throw new ApiException(
          401,
          "unauthorized",
          "expected 'Authorization: Bearer TOKEN' with the token in DATA_DIR/identity/api-token");
    }
  }

  /** The router matches the same undecoded text, so no other spelling reaches a /v1 route. */
  static boolean requiresToken(HttpRequest request) {
    return request.uri().startsWith("/v1");
  }

  /** Ignores the port, which differs behind a tunnel. Never resolves a name. */
  private boolean isOwnHost(String authority, InetAddress localAddress) {
    int colonIndex = authority.lastIndexOf(':');
    String host =
        colonIndex > authority.lastIndexOf(']') ? authority.substring(0, colonIndex) : authority;
    if (host.equalsIgnoreCase("localhost") || host.equalsIgnoreCase(listenHost)) {
      return true;
    }
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address != null && (address.isLoopbackAddress() || address.equals(localAddress));
  }

  private boolean hasToken(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (!header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return false;
    }
    byte[] presentedToken =
        header.substring(BEARER_PREFIX.length()).strip().getBytes(StandardCharsets.UTF_8);
    return MessageDigest.isEqual(token, presentedToken)
        || MessageDigest.isEqual(dashboardToken, presentedToken);
  }
}
