package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.HistoryFloor;
import java.util.LinkedHashMap;
import java.util.Map;

/** The routes that describe and set where a channel's history starts. */
final class RetentionRoutes {
  private RetentionRoutes() {}

  static void addRoutes(BalticNode node, Router router) {
    router.addRoute(
        "GET",
        "/v1/channels/{channel}/floor",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.getHistoryFloor(path.get(0)).thenApply(RetentionRoutes::describeFloor)));
    router.addBodyRoute(
        "/v1/channels/{channel}/retention",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(
                node.applyRetention(path.get(0), exchange.getBodyText())));
    router.addRoute(
        "GET",
        "/v1/channels/{channel}/retention/confirmation",
        (exchange, path) ->
            NodeRoutes.sendConfirmation(exchange, node.confirmRetention(path.get(0))));
    router.addRoute(
        "GET",
        "/v1/channels/{channel}/retention/saved?timeout_ms",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.awaitChangesSaved(path.get(0), NodeRoutes.getTimeout(exchange))
                    .thenApply(isSaved -> Map.of("saved", isSaved))));
  }

  private static Map<String, Object> describeFloor(HistoryFloor floor) {
    return Json.createObject(
        "floorOffset",
        floor.floorOffset(),
        "since",
        floor.sinceMillis(),
        "retentionDays",
        floor.retentionDays(),
        "retentionVersion",
        floor.retentionVersion(),
        "recordedPolicies",
        describePolicies(floor));
  }

  private static Map<String, Integer> describePolicies(HistoryFloor floor) {
    Map<String, Integer> policies = new LinkedHashMap<>();
    floor.recordedPolicies().forEach((version, days) -> policies.put(version.toString(), days));
    return policies;
  }
}
