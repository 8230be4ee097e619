package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.http.Json;
import io.balticrelay.node.Appointments;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.Credentials;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic channel}. */
@Command(
    name = "channel",
    description = "Create, list and administer channels.",
    subcommands = SetRetentionCommand.class)
public final class ChannelCommand {
  @Command(
      name = "create",
      description = {
        "Follow a new channel, and print the name that every other command takes.",
        "Repeating it on the same device gives the same channel."
      },
      footer = {"", "Example:", "  baltic channel create --data laptop1 hr --private"})
  void createChannel(
      @Mixin DataOption data,
      @Parameters(paramLabel = "NAME", description = "The name, or a private channel's label.")
          String label,
      @Option(
              names = "--private",
              description = "Encrypt it for the members that this device adds.")
          boolean isPrivate,
      @Mixin JsonOption json)
      throws IOException {
    String name = ChannelNames.normalizeName(label);
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    if (isPrivate) {
      String path = "/v1/private-channels/" + ApiClient.encodeComponent(name);
      name = client.sendRequest("PUT", path).path("channel").asText();
    } else {
      client.sendRequest("PUT", ApiClient.getChannelPath(name));
    }
    json.printResult(name, Json.createObject("channel", name));
  }

  @Command(
      name = "add-member",
      description = {
        "Add a member to a private channel. It gets the history once it follows.",
        "Without --credential or --deployment, the node asks the members in reach for the",
        "device's credential, and fails if none has it within 10 s."
      },
      footer = {
        "",
        "Example:",
        "  baltic channel add-member --data laptop1 CHANNEL 5f0c6a1e9b3d2c47"
      })
  void addMember(
      @Mixin DataOption data,
      @Mixin MemberArguments target,
      @Option(
              names = "--deployment",
              paramLabel = "AUTHORITY_DIR",
              description =
                  "Take the credential from this authority, and refuse an unknown or revoked id.")
          @Nullable Path authorityDirectory,
      @Option(
              names = "--credential",
              paramLabel = "CREDENTIAL",
              description = "The output of 'device credential' on the device to add.")
          @Nullable String credentialOption,
      @Mixin JsonOption json)
      throws IOException {
    MemberId member = MemberId.parse(target.memberId);
    String credential = credentialOption;
    if (authorityDirectory != null) {
      Authority authority = Authority.loadKey(authorityDirectory);
      checkEnrollment(authority, member, credential != null, "omit --deployment");
      Credential enrolled = authority.findCredential(member);
      if (credential == null && enrolled != null) {
        credential = Credentials.formatCredential(enrolled);
      }
    }
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    String query = credential == null ? "" : "?credential=" + ApiClient.encodeComponent(credential);
    client.sendRequest("PUT", target.getMemberPath() + query);
    boolean isConfirmed = isConfirmed(fetchRoster(client, target.channel), member);
    Map<String, Object> result = target.describeArguments();
    result.put("confirmed", isConfirmed);
    json.printResult("added member " + target.memberId, result);
  }

  private static boolean isConfirmed(ChannelMembers roster, MemberId member) {
    return roster.members().contains(member) && !roster.unconfirmedMembers().contains(member);
  }

  /**
   * Refuses a revoked id, and an id that is missing from the authority's roster unless {@code
   * hasCredential}.
   */
  private static void checkEnrollment(
      Authority authority, MemberId member, boolean hasCredential, String legacyAdvice) {
    if (authority.isRevoked(member)) {
      throw new IllegalArgumentException("member " + member + " is revoked");
    } else if (!hasCredential && !authority.hasDevice(member)) {
      throw new IllegalArgumentException(
          "member "
              + member
              + " is not enrolled; check the id with 'baltic device list'. For a device that"
              + " release 0.1.0 enrolled, "
              + legacyAdvice);
    }
  }

  @Command(
      name = "remove-member",
      description = {
        "Remove a member from a private channel. Each author that learns of it uses a new key.",
        "Exits with 0 once three other members have the removal."
      },
      footer = {
        "",
        "Example:",
        "  baltic channel remove-member --data laptop1 CHANNEL 5f0c6a1e9b3d2c47"
      })
  void removeMember(
      @Mixin DataOption data,
      @Mixin MemberArguments target,
      @Option(
              names = "--wait",
              paramLabel = "saved|stored",
              defaultValue = "saved",
              description =
                  "Wait for three other members (the default), or only for this device's disk.")
          PostCommand.State awaitedState,
      @Option(
              names = "--timeout-s",
              paramLabel = "N",
              defaultValue = "25",
              description =
                  "Exit with 1 if the removal is not saved after this time. Default: ${DEFAULT-VALUE}.")
          int timeoutSeconds,
      @Mixin JsonOption json)
      throws IOException {
    String path = target.getMemberPath();
    boolean awaitsSave = awaitedState == PostCommand.State.SAVED;
    JsonNode removal =
        ApiClient.forDataDirectory(data.directory)
            .sendWithTimeout("DELETE", path, awaitsSave ? timeoutSeconds : 0);
    boolean isSaved = removal.path("saved").asBoolean();
    if (awaitsSave && !isSaved) {
      throw new IOException(
          "the removal of member "
              + target.memberId
              + " is stored, but fewer than three other members have it, so authors may still encrypt for that member; keep this node online, and check with 'baltic sync'");
    }
    Map<String, Object> result = target.describeArguments();
    result.put("keyDisclosed", removal.path("keyDisclosed").asBoolean(true));
    result.put("saved", isSaved);
    json.printResult(
        "removed member " + target.memberId + "; it may have the key of the earlier posts", result);
  }

  @Command(
      name = "set-administrator",
      description = {
        "Replace a private channel's administrator, with the authority's key.",
        "The members that the node on DATA_DIR knows remain, so use one that is caught up."
      },
      footer = {
        "",
        "Example:",
        "  baltic channel set-administrator --deployment authority --data laptop2 CHANNEL 5f0c6a1e9b3d2c47"
      })
  void setAdministrator(
      @Mixin DeviceCommand.DeploymentOption deployment,
      @Mixin DataOption data,
      @Mixin MemberArguments target,
      @Option(names = "--force", description = "Appoint an id that is not in the roster.")
          boolean isForced,
      @Mixin JsonOption json)
      throws IOException {
    MemberId administrator = MemberId.parse(target.memberId);
    Authority authority = Authority.loadKey(deployment.directory);
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    ChannelMembers roster = fetchRoster(client, target.channel);
    checkEnrollment(
        authority, administrator, isForced || isConfirmed(roster, administrator), "use --force");
    client.postText(
        ApiClient.getChannelPath(target.channel) + "/administrator",
        Appointments.signAppointment(authority, target.channel, administrator, roster));
    json.printResult(
        "the administrator is member " + administrator + "; members kept: " + roster.members(),
        target.describeArguments());
  }

  @Command(
      name = "list",
      description = "Print the followed channels, and the members of the private ones.",
      footer = {"", "Example:", "  baltic channel list --data laptop1"})
  void listChannels(@Mixin DataOption data, @Mixin JsonOption json) throws IOException {
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    for (Map.Entry<String, JsonNode> channel : client.getStatus().path("channels").properties()) {
      String name = channel.getKey();
      if (!ChannelNames.isPrivate(name)) {
        json.printResult(name + "  open", Json.createObject("channel", name, "private", false));
        continue;
      }
      ChannelMembers roster = fetchRoster(client, name);
      String access = channel.getValue().path("access").asText();
      json.printResult(
          name
              + "  administrator "
              + describeMember(roster, roster.administrator())
              + ", members "
              + roster.members().stream().map(member -> describeMember(roster, member)).toList()
              + ", missing keys "
              + roster.missingKeyCount()
              + ", "
              + access.replace('_', ' '),
          Json.createObject(
              "channel", name,
              "private", true,
              "administrator", roster.administrator(),
              "members", roster.members(),
              "unconfirmedMembers", roster.unconfirmedMembers(),
              "names", roster.names(),
              "missingKeyCount", roster.missingKeyCount(),
              "access", access));
    }
  }

  private static String describeMember(ChannelMembers roster, MemberId member) {
    String name = roster.names().get(member);
    return member
        + (name == null ? "" : " (" + name + ")")
        + (roster.unconfirmedMembers().contains(member) ? " (has not followed)" : "");
  }

  private static ChannelMembers fetchRoster(ApiClient client, String channel) throws IOException {
    JsonNode roster = client.sendRequest("GET", ApiClient.getChannelPath(channel) + "/members");
    Map<MemberId, String> names = new TreeMap<>();
    roster.path("names").forEachEntry((id, name) -> names.put(MemberId.parse(id), name.asText()));
    Map<MemberId, Long> readmissionVersions = new TreeMap<>();
    roster
        .path("readmissionVersions")
        .forEachEntry(
            (id, version) -> readmissionVersions.put(MemberId.parse(id), version.asLong()));
    return new ChannelMembers(
        MemberId.parse(roster.path("administrator").asText()),
        parseIds(roster.path("members")),
        parseIds(roster.path("formerMembers")),
        roster.path("version").asLong(),
        roster.path("missingKeyCount").asInt(),
        parseIds(roster.path("unconfirmedMembers")),
        names,
        readmissionVersions);
  }

  private static List<MemberId> parseIds(JsonNode ids) {
    return ids.valueStream().map(id -> MemberId.parse(id.asText())).toList();
  }

  static final class MemberArguments {
    @Parameters(
        index = "0",
        paramLabel = "CHANNEL",
        description = "The name that 'channel create' printed.")
    String channel = "";

    @Parameters(
        index = "1",
        paramLabel = "MEMBER_ID",
        description = "The id that enroll and status print.")
    String memberId = "";

    String getMemberPath() {
      return ApiClient.getChannelPath(channel) + "/members/" + MemberId.parse(memberId);
    }

    Map<String, Object> describeArguments() {
      return Json.createObject("channel", channel, "member", memberId);
    }
  }
}
