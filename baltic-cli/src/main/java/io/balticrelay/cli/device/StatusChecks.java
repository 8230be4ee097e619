package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.node.ChannelNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The checks of {@code baltic doctor} that interpret the running node's status. */
final class StatusChecks {
  private static final int HOLDER_COUNT = 3;

  private StatusChecks() {}

  static List<Finding> checkStatus(JsonNode status) {
    List<Finding> findings = new ArrayList<>();
    if (status.path("revoked").asBoolean()) {
      findings.add(
          Finding.createError(
              "revocation",
              "the authority has revoked this device",
              "No member accepts its links. Enroll it again, in a new data directory."));
    } else {
      findings.add(checkLinks(status));
    }
    if (status.hasNonNull("duplicateIdentityReporter")) {
      findings.add(
          Finding.createError(
              "duplicate",
              "member "
                  + status.path("duplicateIdentityReporter").asText()
                  + " sees another device with the same identity",
              "Let the copy save its posts, stop it, and enroll it with an identity of its own."));
    }
    findings.addAll(NetworkChecks.checkNetwork(status));
    findings.add(checkContacts(status));
    findings.add(checkNat(status));
    findings.addAll(StorageChecks.checkStorage(status.path("storage")));
    JsonNode counters = status.path("counters");
    if (counters.path("own_feed_losses").asLong()
        > counters.path("own_feed_losses_ended").asLong()) {
      findings.add(
          Finding.createWarning(
              "own-feed",
              "the store has lost saved posts of this device",
              "New posts wait until a member supplies the lost ones. See docs/operations.md."));
    }
    for (Map.Entry<String, JsonNode> channel : status.path("channels").properties()) {
      findings.add(
          isLogClosed(status, channel.getValue())
              ? Finding.createWarning(
                  "channel",
                  channel.getKey() + ": the log is not open, so its messages cannot be counted",
                  "The node retries. If this lasts, see the storage checks.")
              : checkChannel(channel.getKey(), channel.getValue()));
      checkAccess(channel.getKey(), channel.getValue()).ifPresent(findings::add);
      findings.addAll(checkLimits(channel.getKey(), channel.getValue()));
      long expiredOfferCount = channel.getValue().path("expiredOfferCount").asLong();
      if (expiredOfferCount > 0) {
        findings.add(
            Finding.createWarning(
                "offers",
                channel.getKey()
                    + ": announced messages of "
                    + expiredOfferCount
                    + " authors have not arrived, and no peer supplies them",
                "'caught up' does not cover them. Bring a holder online, or dismiss this with 'baltic forget-backlog'."));
      }
      long heldCount = channel.getValue().path("heldCount").asLong();
      if (heldCount > 0) {
        findings.add(
            Finding.createWarning(
                "held",
                channel.getKey() + ": the device stream holds back " + heldCount + " messages",
                "They wait for their authors' earlier messages. If those are lost, run 'baltic release'."));
      }
    }
    findings.addAll(checkRetirement(status));
    if (status.path("retiring").asBoolean()) {
      findings.add(
          Finding.createWarning(
              "retiring",
              "all channels are paused, and the device acknowledges no post",
              "Stop the node once 'baltic retire' succeeds. To keep the device, restart the node."));
    }
    return findings;
  }

  /**
   * Returns whether the {@code messageCount} of {@code progress} is null or 0 for lack of a log.
   */
  static boolean isLogClosed(JsonNode status, JsonNode progress) {
    return progress.path("messageCount").isNull()
        || (progress.path("messageCount").asLong() == 0
            && status
                .path("uncountedChannels")
                .valueStream()
                .anyMatch(progress.path("id")::equals));
  }

  /** Returns what the loss of this device could lose. */
  static List<Finding> checkRetirement(JsonNode status) {
    List<Finding> findings = new ArrayList<>();
    for (Map.Entry<String, JsonNode> channel : status.path("channels").properties()) {
      checkUnsaved(channel.getKey(), channel.getValue().path("unsavedCount").asLong())
          .ifPresent(findings::add);
    }
    status
        .path("unfollowedUnsavedCounts")
        .forEachEntry(
            (id, count) ->
                checkUnsaved(id + " (not followed)", count.asLong()).ifPresent(findings::add));
    long attachmentCount = status.at("/attachments/unsavedCount").asLong();
    if (attachmentCount > 0) {
      findings.add(
          Finding.createWarning(
              "attachments",
              attachmentCount + " own attachments are not yet saved",
              "Stay online until they are. Three other members must be unmetered and have space for them."));
    }
    checkUncounted(status).ifPresent(findings::add);
    checkCopies(status).ifPresent(findings::add);
    return findings;
  }

  static Optional<Finding> checkCopies(JsonNode status) {
    int channelCount = status.path("unconfirmedChannels").size();
    if (channelCount == 0) {
      return Optional.empty();
    }
    return Optional.of(
        status.path("retiring").asBoolean()
            ? Finding.createWarning(
                "copies",
                "fewer than three other members have acknowledged " + channelCount + " channels",
                "Keep three members online that are not retiring and have space. A damaged log must be repaired first."
                    + " Members that pruned a channel before its retention was turned off do not count."
                    + " A private channel also needs an online follower with its keys, unless every member has a grant, which repeating 'baltic channel add-member' ensures."
                    + " If this device is a member of one that it has never followed, follow it, so that it can grant its keys.")
            : Finding.createWarning(
                "copies",
                "no linked member has confirmed a copy of " + channelCount + " channels",
                "Run 'baltic retire' before you erase or retire this device."));
  }

  private static Optional<Finding> checkUnsaved(String channel, long unsavedCount) {
    return unsavedCount == 0
        ? Optional.empty()
        : Optional.of(
            Finding.createWarning(
                "unsaved",
                channel + ": " + unsavedCount + " own posts are not yet saved",
                "Stay online until they are, before you erase or retire this device."
                    + (ChannelNames.isPrivate(channel)
                        ? " A private post waits for 8 s of connection, and for a carrier's roster."
                            + " If an earlier release added the members and none has followed, repeat 'baltic channel add-member'."
                        : " A post waits up to 40 s of connection for an earlier post in a private channel.")));
  }

  static Optional<Finding> checkUncounted(JsonNode status) {
    int channelCount = status.path("uncountedChannels").size();
    return channelCount == 0
        ? Optional.empty()
        : Optional.of(
            Finding.createWarning(
                "unsaved",
                "the logs of "
                    + channelCount
                    + " channels are not open or not readable, and may have unsaved posts",
                "Retry in a few seconds. If this lasts, see the storage checks."));
  }

  private static Finding checkLinks(JsonNode status) {
    int linkCount = status.path("links").size();
    if (status.path("state").asText().equals("offline")) {
      return Finding.createError("links", "the node is offline", "Run 'baltic connect'.");
    }
    if (linkCount == 0) {
      return Finding.createError(
          "links",
          "the node has no link",
          status.path("networkProblems").isEmpty()
              ? "No failure is known yet: retry in a few seconds. Without a contact, use 'baltic invite'."
              : "The network checks below name the cause.");
    }
    return linkCount >= HOLDER_COUNT
        ? Finding.createOk("links", "links: " + linkCount)
        : Finding.createWarning(
            "links",
            "links: " + linkCount,
            "A post is saved only when three other members are online and reachable.");
  }

  private static Finding checkContacts(JsonNode status) {
    String message = "known contacts: " + status.path("contacts").size();
    return status.path("contacts").isEmpty() && !status.path("natType").asText().equals("public")
        ? Finding.createWarning(
            "contacts",
            message,
            "The node cannot rejoin on its own. Pass --contact, or add a line to identity/contacts.")
        : Finding.createOk("contacts", message);
  }

  private static Finding checkNat(JsonNode status) {
    String natType = status.path("natType").asText();
    if (natType.equals("public")) {
      return Finding.createOk("nat", "public: the node is a contact for others");
    }
    if (natType.equals("symmetric")) {
      return Finding.createWarning(
          "nat",
          "symmetric: links start through the relays of public members, and some stay relayed",
          "Keep several public members running.");
    }
    return status.path("links").size() < 2
        ? Finding.createWarning(
            "nat", "not yet known", "The NAT type follows from the address that two peers see.")
        : Finding.createOk("nat", "cone: the node can open direct links by hole punching");
  }

  /** Returns why the private channel {@code name} cannot be read, unless it can. */
  static Optional<Finding> checkAccess(String name, JsonNode progress) {
    return Optional.ofNullable(
        switch (progress.path("access").asText()) {
          case "awaiting_key" ->
              Finding.createWarning(
                  "access",
                  name + ": a key has not arrived, so some messages cannot be read",
                  "Stay online until a member that has the key is online too.");
          case "awaiting_administrator" ->
              Finding.createError(
                  "access",
                  name
                      + ": this device's addition may follow the revocation or replacement of its administrator",
                  "Ask the operator to run 'baltic channel set-administrator', and the new administrator to add this device.");
          case "removed" ->
              Finding.createError(
                  "access",
                  name + ": the administrator has removed this device",
                  "It reads no new message. Ask to be added again, or run 'baltic unfollow'.");
          case "revoked" ->
              Finding.createError(
                  "access",
                  name + ": this device is revoked, and reads no new message",
                  "Enroll it again, and ask the administrator to add the new id.");
          case "not_a_member" ->
              Finding.createError(
                  "access",
                  name + ": this device is not a member",
                  "Ask the administrator to run 'baltic channel add-member' with this device's id.");
          case "no_roster" ->
              Finding.createWarning(
                  "access",
                  name + ": no roster has arrived, so no message can be read",
                  "Compare the name with the creator's, and stay online until a member is online too.");
          default -> null;
        });
  }

  /** Returns false for a channel that is paused or on demand. */
  static boolean isFetched(JsonNode progress) {
    return !List.of("paused", "on-demand").contains(progress.path("priority").asText());
  }

  /** Returns what a limit of this device or of its peers delays. */
  private static List<Finding> checkLimits(String name, JsonNode progress) {
    List<Finding> findings = new ArrayList<>();
    int peerCount = progress.path("eagerPeers").size() + progress.path("lazyPeers").size();
    int limitedCount = progress.path("limitedPeerCount").asInt();
    if (progress.path("unsavedCount").asLong() > 0
        && limitedCount > 0
        && peerCount - limitedCount < HOLDER_COUNT) {
      findings.add(
          Finding.createWarning(
              "limited",
              name
                  + ": "
                  + limitedCount
                  + " of "
                  + peerCount
                  + " peers have max_bytes or on-demand, and save no post",
              "Keep three members online that have no limit on this channel."));
    }
    long maxBytes = progress.path("maxBytes").asLong();
    if (maxBytes > 0
        && progress.path("storedBytes").asLong() > maxBytes
        && (progress.path("handingOver").asBoolean()
            || progress.path("unsavedCount").asLong() > 0)) {
      findings.add(
          Finding.createWarning(
              "limit",
              name + ": " + progress.path("storedBytes") + " bytes exceed max_bytes of " + maxBytes,
              "Eviction waits until three other members have acknowledged the earlier messages and each own post."));
    }
    return findings;
  }

  private static Finding checkChannel(String name, JsonNode progress) {
    String message = name + ": " + progress.path("messageCount") + " messages";
    if (progress.path("caughtUp").asBoolean()) {
      return Finding.createOk("channel", message + ", caught up");
    }
    if (!isFetched(progress)) {
      return Finding.createOk("channel", message + ", " + progress.path("priority").asText());
    }
    return progress.path("syncState").asText().equals("behind")
        ? Finding.createWarning(
            "channel",
            message + ", behind by " + progress.path("missingCount"),
            "Stay online; 'baltic status --wait' shows the progress. If all holders of the missing"
                + " messages are lost, run 'baltic forget-backlog'.")
        : Finding.createWarning(
            "channel",
            message + ", not yet compared with a peer",
            "Stay online; 'baltic status --wait' shows the progress. If the only source of a backlog"
                + " has left, the device waits up to an hour for it, or for 'baltic forget-backlog'."
                + " With 'since', it also waits for a holder of a saved message of unknown age.");
  }
}
