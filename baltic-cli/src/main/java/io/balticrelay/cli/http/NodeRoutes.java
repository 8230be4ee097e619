package io.balticrelay.cli.http;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.Revocations;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes that control and describe the node. */
final class NodeRoutes {
  private final BalticNode node;

  NodeRoutes(BalticNode node) {
    this.node = node;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/healthz", (exchange, path) -> sendHealth(exchange));
    router.addRoute("GET", "/metrics", (exchange, path) -> sendMetrics(exchange));
    router.addRoute(
        "GET",
        "/v1/status",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(node.getStatus().thenApply(NodeRoutes::describeStatus)));
    String channelPath = "/v1/channels/{channel}";
    router.addRoute("PUT", channelPath + "?exact", this::followChannel);
    router.addRoute(
        "DELETE",
        channelPath,
        (exchange, path) -> sendResult(exchange, node.unfollowChannel(path.get(0))));
    router.addRoute(
        "POST", "/v1/connect", (exchange, path) -> sendResult(exchange, node.connect()));
    router.addRoute(
        "POST", "/v1/disconnect", (exchange, path) -> sendResult(exchange, node.disconnect()));
    router.addRoute(
        "POST",
        "/v1/invites",
        (exchange, path) -> sendText(exchange, "offer", node.createInvite()));
    router.addBodyRoute(
        "/v1/invites/accept",
        (exchange, path) ->
            sendText(exchange, "answer", node.acceptInvite(exchange.getBodyText())));
    router.addBodyRoute(
        "/v1/invites/complete",
        (exchange, path) -> sendResult(exchange, node.completeInvite(exchange.getBodyText())));
    router.addBodyRoute(
        "/v1/revocations",
        (exchange, path) ->
            sendResult(exchange, node.applyRevocation(Revocations.parse(exchange.getBodyText()))));
  }

  private void followChannel(Exchange exchange, List<String> pathParameters) {
    ChannelOptions options = ChannelOptions.DEFAULT;
    if (exchange.getBooleanParameter("exact", false)) {
      options = options.withExactName();
    }
    sendResult(exchange, node.followChannel(pathParameters.get(0), options));
  }

  private static void sendResult(Exchange exchange, CompletableFuture<Void> result) {
    exchange.sendJsonWhenComplete(result.thenApply(ignored -> Map.of()));
  }

  private static void sendText(Exchange exchange, String name, CompletableFuture<String> text) {
    exchange.sendJsonWhenComplete(text.thenApply(value -> Map.of(name, value)));
  }

  private static void sendHealth(Exchange exchange) {
    exchange.sendLast(Responses.createText(HttpResponseStatus.OK, "text/plain", "ok\n"));
  }

  private void sendMetrics(Exchange exchange) {
    exchange.sendWhenComplete(
        node.getStatus()
            .thenApply(
                status ->
                    Responses.createText(
                        HttpResponseStatus.OK,
                        Metrics.CONTENT_TYPE,
                        Metrics.formatStatus(status))));
  }

  private static Map<String, Object> describeStatus(NodeStatus status) {
    Map<ChannelId, String> channelNames = new HashMap<>();
    Map<String, Object> channels = new LinkedHashMap<>();
    status
        .channels()
        .forEach(
            (name, progress) -> {
              ChannelId id = ChannelId.fromName(name);
              channelNames.put(id, name);
              channels.put(name, describeChannel(id, progress));
            });
    return Json.createObject(
        "id", status.id(),
        "state", status.state(),
        "deviceClass", status.deviceClass(),
        "natType", status.natType(),
        "addresses", status.addresses().stream().map(Addresses::format).toList(),
        "contacts", status.contacts().stream().map(Addresses::format).toList(),
        "links", status.links().stream().map(link -> describeLink(link, channelNames)).toList(),
        "pendingHandshakeCount", status.pendingHandshakeCount(),
        "channels", channels,
        "counters", status.counters());
  }

  /** A channel that this node only replicates appears by id, because its name is unknown here. */
  private static Map<String, Object> describeLink(
      Membership.LinkStatus link, Map<ChannelId, String> channelNames) {
    List<String> channels =
        link.channels().stream().map(id -> channelNames.getOrDefault(id, id.toString())).toList();
    return Json.createObject(
        "peer", link.peer(),
        "broker", link.broker(),
        "relayed", link.isRelayed(),
        "roundTripMillis", link.roundTripMillis(),
        "channels", channels);
  }

  private static Map<String, Object> describeChannel(ChannelId id, ChannelProgress progress) {
    return Json.createObject(
        "id", id,
        "messageCount", progress.messageCount(),
        "missingCount", progress.missingCount(),
        "unsavedCount", progress.unsavedCount(),
        "caughtUp", progress.isCaughtUp(),
        "eagerPeers", progress.eagerPeers(),
        "lazyPeers", progress.lazyPeers());
  }
}
