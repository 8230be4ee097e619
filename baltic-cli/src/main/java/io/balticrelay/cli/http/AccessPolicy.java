package io.balticrelay.cli.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;

/** Protects the API from web pages (by Host and Origin) and from other local users (by token). */
final class AccessPolicy {
  private static final String BEARER_PREFIX = "Bearer ";

  private final String listenHost;
  private final byte[] token;

  AccessPolicy(String listenHost, String token) {
    this.listenHost = listenHost;
    this.token = token.getBytes(StandardCharsets.UTF_8);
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
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        && MessageDigest.isEqual(
            token,
            header.substring(BEARER_PREFIX.length()).strip().getBytes(StandardCharsets.UTF_8));
  }
}
