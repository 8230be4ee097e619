package io.balticrelay.cli.http;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.Revocations;
import io.balticrelay.node.StorageStatus;
import io.balticrelay.node.attachment.AttachmentSummary;
import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.message.MessageHeader;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes that control and describe the node. */
final class NodeRoutes {
  private static final int DEFAULT_TIMEOUT_MILLIS = 25_000;
  static final int MAX_TIMEOUT_MILLIS = 3_600_000;

  private final BalticNode node;
  private final ReadBudget budget;

  NodeRoutes(BalticNode node, ReadBudget budget) {
    this.node = node;
    this.budget = budget;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/healthz", (exchange, path) -> sendHealth(exchange));
    router.addRoute("GET", "/metrics", (exchange, path) -> sendMetrics(exchange));
    router.addRoute(
        "GET",
        "/v1/status?probe",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                (exchange.getBooleanParameter("probe", false)
                        ? node.probeStatus()
                        : node.getStatus())
                    .thenCombine(
                        node.getAttachments().getSummary().exceptionally(failure -> null),
                        NodeRoutes::describeStatus)));
    RetentionRoutes.addRoutes(node, router);
    PrivateChannelRoutes.addRoutes(node, router);
    String channelPath = "/v1/channels/{channel}";
    router.addRoute("PUT", channelPath + "?exact&priority&since&max_bytes", this::followChannel);
    router.addRoute(
        "POST",
        channelPath + "/evict?timeout_ms",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.evictChannel(path.get(0), getTimeout(exchange))
                    .thenApply(isEvicted -> Map.of("evicted", isEvicted))));
    router.addRoute(
        "POST",
        "/v1/sync?timeout_ms",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.syncChannels(getTimeout(exchange)).thenApply(NodeRoutes::describeSync)));
    router.addRoute(
        "DELETE",
        channelPath,
        (exchange, path) -> exchange.sendEmptyWhenComplete(node.unfollowChannel(path.get(0))));
    router.addRoute(
        "POST",
        channelPath + "/forget-backlog",
        (exchange, path) -> exchange.sendEmptyWhenComplete(node.forgetBacklog(path.get(0))));
    router.addRoute(
        "PUT",
        "/v1/metered",
        (exchange, path) -> exchange.sendEmptyWhenComplete(node.setMetered(true)));
    router.addRoute(
        "DELETE",
        "/v1/metered",
        (exchange, path) -> exchange.sendEmptyWhenComplete(node.setMetered(false)));
    router.addRoute(
        "POST", "/v1/connect", (exchange, path) -> exchange.sendEmptyWhenComplete(node.connect()));
    router.addRoute(
        "POST",
        "/v1/disconnect",
        (exchange, path) -> exchange.sendEmptyWhenComplete(node.disconnect()));
    router.addRoute(
        "POST",
        "/v1/retire",
        (exchange, path) -> exchange.sendEmptyWhenComplete(node.startRetirement()));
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
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(node.completeInvite(exchange.getBodyText())));
    router.addBodyRoute(
        "/v1/revocations",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(
                node.applyRevocation(Revocations.parse(exchange.getBodyText()))));
    router.addRoute(
        "GET",
        "/v1/revocations/confirmation",
        (exchange, path) -> sendConfirmation(exchange, node.confirmRevocations()));
  }

  static void sendConfirmation(Exchange exchange, CompletableFuture<Boolean> isConfirmed) {
    exchange.sendJsonWhenComplete(isConfirmed.thenApply(value -> Map.of("confirmed", value)));
  }

  private void followChannel(Exchange exchange, List<String> pathParameters) {
    ChannelOptions options = ChannelOptions.DEFAULT;
    if (exchange.getBooleanParameter("exact", false)) {
      options = options.withExactName();
    }
    long sinceMillis = exchange.getLongParameter("since", -1, MessageHeader.MAX_CLOCK);
    if (sinceMillis >= 0) {
      options = options.withSince(sinceMillis);
    }
    long maxBytes = exchange.getLongParameter("max_bytes", -1, MessageHeader.MAX_CLOCK);
    if (maxBytes >= 0) {
      options = options.withMaxBytes(maxBytes);
    }
    String priority = exchange.getParameter("priority");
    if (priority != null) {
      options = options.withPriority(NodeConfiguration.parsePriority(priority));
    }
    exchange.sendEmptyWhenComplete(node.followChannel(pathParameters.get(0), options));
  }

  static Duration getTimeout(Exchange exchange) {
    return Duration.ofMillis(
        exchange.getLongParameter("timeout_ms", DEFAULT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS));
  }

  private static Map<String, Object> describeSync(BalticNode.SyncResult result) {
    return Json.createObject(
        "caughtUp", result.isCaughtUp(),
        "missingCount", result.missingCount(),
        "unsavedCount", result.unsavedCount());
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
                        Metrics.formatStatus(status, budget.getUnsentBytes()))));
  }

  private static Map<String, Object> describeStatus(
      NodeStatus status, @Nullable AttachmentSummary attachments) {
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
    Map<String, Long> unfollowedCounts = new LinkedHashMap<>();
    status
        .unfollowedUnsavedCounts()
        .forEach((id, count) -> unfollowedCounts.put(id.toString(), count));
    return Json.createObject(
        "id",
        status.id(),
        "version",
        Version.getVersion(),
        "state",
        status.state(),
        "deviceClass",
        status.deviceClass(),
        "natType",
        status.natType(),
        "addresses",
        status.addresses().stream().map(Addresses::format).toList(),
        "contacts",
        status.contacts().stream().map(Addresses::format).toList(),
        "links",
        status.links().stream().map(link -> describeLink(link, channelNames)).toList(),
        "pendingHandshakeCount",
        status.pendingHandshakeCount(),
        "metered",
        status.isMetered(),
        "receivedBytes",
        status.traffic().receivedBytes(),
        "sentBytes",
        status.traffic().sentBytes(),
        "meteredReceivedBytes",
        status.traffic().meteredReceivedBytes(),
        "meteredSentBytes",
        status.traffic().meteredSentBytes(),
        "revoked",
        status.isRevoked(),
        "duplicateIdentityReporter",
        status.duplicateIdentityReporter(),
        "networkProblems",
        status.networkProblems().stream().map(NodeRoutes::describeProblem).toList(),
        "storage",
        describeStorage(status.storage()),
        "channels",
        channels,
        "unfollowedUnsavedCounts",
        unfollowedCounts,
        "attachments",
        attachments == null
            ? null
            : Json.createObject(
                "unsavedCount",
                attachments.unsavedCount(),
                "pinnedBytes",
                attachments.pinnedBytes(),
                "cacheBytes",
                attachments.cacheBytes()),
        "uncountedChannels",
        status.uncountedChannels(),
        "retiring",
        status.isRetiring(),
        "unconfirmedChannels",
        status.unconfirmedChannels(),
        "counters",
        status.counters());
  }

  private static Map<String, Object> describeStorage(StorageStatus storage) {
    return Json.createObject(
        "storeBytes", storage.storeBytes(),
        "usableBytes", storage.usableBytes(),
        "growthBytesPerDay", storage.growthBytesPerDay(),
        "daysUntilFull", storage.getDaysUntilFull(),
        "failureCount", storage.failureCount(),
        "recentFailure", storage.recentFailure());
  }

  private static Map<String, Object> describeProblem(NetworkProblem problem) {
    return Json.createObject(
        "cause", problem.cause(),
        "addresses", problem.addresses().stream().map(Addresses::format).toList(),
        "detail", problem.detail());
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
        "messageCount", progress.isLogUnreadable() ? null : progress.messageCount(),
        "missingCount", progress.missingCount(),
        "unsavedCount", progress.unsavedCount(),
        "savedCount", progress.savedCount(),
        "heldCount", progress.heldCount(),
        "expiredOfferCount", progress.expiredOfferCount(),
        "floorOffset", progress.isLogUnreadable() ? null : progress.floorOffset(),
        "caughtUp", progress.isCaughtUp(),
        "syncState", progress.syncState(),
        "confirmedAgeMillis", progress.confirmedAgeMillis(),
        "priority", progress.priority().formatName(),
        "storedBytes", progress.budget().storedBytes(),
        "maxBytes", progress.budget().maxBytes(),
        "limited", progress.budget().isLimited(),
        "handingOver", progress.budget().isHandingOver(),
        "limitedPeerCount", progress.budget().limitedPeerCount(),
        "access", progress.access(),
        "eagerPeers", progress.eagerPeers(),
        "lazyPeers", progress.lazyPeers());
  }
}
