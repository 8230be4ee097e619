package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.protocol.identity.MemberId;
import java.util.Map;

/** The routes that create and administer private channels. */
final class PrivateChannelRoutes {
  private PrivateChannelRoutes() {}

  static void addRoutes(BalticNode node, Router router) {
    router.addRoute(
        "PUT",
        "/v1/private-channels/{label}",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.createPrivateChannel(path.get(0))
                    .thenApply(name -> Json.createObject("channel", name))));
    String membersPath = "/v1/channels/{channel}/members";
    router.addRoute(
        "GET",
        membersPath,
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.getChannelMembers(path.get(0))
                    .thenApply(PrivateChannelRoutes::describeMembers)));
    router.addRoute(
        "PUT",
        membersPath + "/{member}",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(
                node.addChannelMember(path.get(0), MemberId.parse(path.get(1)))));
    router.addRoute(
        "DELETE",
        membersPath + "/{member}",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(
                node.removeChannelMember(path.get(0), MemberId.parse(path.get(1)))));
    router.addBodyRoute(
        "/v1/channels/{channel}/administrator",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(
                node.applyAppointment(path.get(0), exchange.getBodyText())));
    router.addRoute(
        "GET",
        "/v1/attestation-requests/{member}",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                node.createAttestationRequests(MemberId.parse(path.get(0)))
                    .thenApply(requests -> Json.createObject("requests", requests))));
    router.addBodyRoute(
        "/v1/attestations",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(node.applyAttestation(exchange.getBodyText())));
  }

  private static Map<String, Object> describeMembers(ChannelMembers members) {
    return Json.createObject(
        "administrator",
        members.administrator(),
        "members",
        members.members(),
        "formerMembers",
        members.formerMembers(),
        "version",
        members.version(),
        "missingKeyCount",
        members.missingKeyCount(),
        "unconfirmedMembers",
        members.unconfirmedMembers(),
        "names",
        members.names());
  }
}
