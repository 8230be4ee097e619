package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.Credentials;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
        membersPath + "/{member}?credential",
        (exchange, path) ->
            exchange.sendEmptyWhenComplete(
                addMember(
                    node,
                    path.get(0),
                    MemberId.parse(path.get(1)),
                    exchange.getParameter("credential"))));
    router.addRoute(
        "DELETE",
        membersPath + "/{member}?timeout_ms",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                removeMember(
                    node,
                    path.get(0),
                    MemberId.parse(path.get(1)),
                    Duration.ofMillis(
                        exchange.getLongParameter(
                            "timeout_ms", 0, NodeRoutes.MAX_TIMEOUT_MILLIS)))));
    router.addRoute(
        "GET",
        "/v1/credential",
        (exchange, path) ->
            exchange.sendJsonWhenComplete(
                CompletableFuture.completedFuture(
                    Json.createObject(
                        "id",
                        node.getId(),
                        "credential",
                        Credentials.formatCredential(node.getCredential())))));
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

  private static CompletableFuture<Void> addMember(
      BalticNode node, String channel, MemberId member, @Nullable String credentialText) {
    if (credentialText == null) {
      return node.addChannelMember(channel, member);
    }
    Credential credential = Credentials.parseCredential(credentialText);
    if (!credential.getMemberId().equals(member)) {
      throw new IllegalArgumentException(
          "credential is that of member " + credential.getMemberId() + ", expected " + member);
    }
    return node.addChannelMember(channel, credential);
  }

  private static CompletableFuture<Map<String, Object>> removeMember(
      BalticNode node, String channel, MemberId member, Duration timeout) {
    return node.removeChannelMember(channel, member)
        .thenCompose(
            removal ->
                node.awaitChangesSaved(channel, timeout)
                    .thenApply(
                        isSaved ->
                            Json.createObject(
                                "keyDisclosed", removal.isKeyDisclosed(), "saved", isSaved)));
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
        members.names(),
        "readmissionVersions",
        members.readmissionVersions());
  }
}
