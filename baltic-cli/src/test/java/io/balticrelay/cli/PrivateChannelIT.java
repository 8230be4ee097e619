package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.parseJson;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.cli.ProcessFleet.Result;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Enrollment and a private channel, through the commands and on real processes. */
class PrivateChannelIT {
  @TempDir Path directory;

  @Test
  void onlyMembersReadAcrossKillsAndARotation() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      String request =
          fleet.runSuccessfully("device", "request", "--data", "phone1", "--class", "phone");
      String approval =
          fleet.runSuccessfully(
              "device", "approve", "--deployment", "authority", "--name", "Anna", request);
      assertThat(
              fleet
                  .runWithInput(
                      approval.getBytes(StandardCharsets.UTF_8),
                      "device",
                      "install",
                      "--data",
                      "phone1")
                  .exitCode())
          .isZero();
      Node contact = fleet.startCrew();
      Node creator = fleet.startFollower("phone1", contact);
      Node member = fleet.startFollower("phone2", contact);
      String channel =
          parseJson(
                  fleet.runSuccessfully(
                      "channel", "create", "hr", "--private", "--data", "phone1", "--json"))
              .path("channel")
              .asText();
      for (Node node : List.of(member, contact)) {
        node.client().sendRequest("PUT", "/v1/channels/" + channel);
        fleet.runSuccessfully("channel", "add-member", channel, node.id(), "--data", "phone1");
      }
      fleet.runSuccessfully("post", "--data", "phone1", channel, "secret-1");
      contact.client().awaitMessages(channel, 1);
      member.client().awaitMessages(channel, 1);

      member.killProcess();
      fleet.runSuccessfully("channel", "remove-member", channel, contact.id(), "--data", "phone1");
      fleet.runSuccessfully("post", "--data", "phone1", channel, "secret-2");
      creator.killProcess();
      Node restarted = fleet.startFollower("phone2", contact);

      List<JsonNode> messages = restarted.client().awaitMessages(channel, 2);
      assertThat(messages)
          .map(PrivateChannelIT::decodePayload)
          .containsExactly("secret-1", "secret-2");
      assertThat(messages.get(0).path("authorName").asText()).isEqualTo("Anna");
      waitUntil(
          "the removed member has both ciphertexts",
          () ->
              contact
                      .client()
                      .getStatus()
                      .path("channels")
                      .path(channel)
                      .path("messageCount")
                      .asInt()
                  == 2);
      assertThat(contact.client().readMessages(channel))
          .map(PrivateChannelIT::decodePayload)
          .containsExactly("secret-1");
      assertThat(fleet.runCommand("post", "--data", "contact", channel, "secret-3").error())
          .contains("not a member", "403");
      assertThat(fleet.runCommand("doctor", "--data", "contact").output())
          .contains("the administrator has removed this device");
      assertThat(contact.client().sendRequest("GET", "/metrics").body())
          .containsPattern("baltic_channel_unreadable\\{.*access=\"removed\"} 1")
          .containsPattern("baltic_build_info\\{version=\"\\d");
      assertThat(contact.client().getStatus().path("version").asText()).matches("\\d.*");
      String unknownId = "0123456789abcdef";
      for (String command : List.of("add-member", "set-administrator")) {
        Result refusal =
            fleet.runCommand(
                "channel",
                command,
                channel,
                unknownId,
                "--data",
                "phone2",
                "--deployment",
                "authority");
        assertThat(refusal.exitCode()).isEqualTo(2);
        assertThat(refusal.error()).contains("not enrolled");
      }
      fleet.runSuccessfully(
          "channel",
          "set-administrator",
          channel,
          member.id(),
          "--data",
          "phone2",
          "--deployment",
          "authority");
      assertThat(
              fleet
                  .runCommand("channel", "add-member", channel, unknownId, "--data", "phone2")
                  .error())
          .contains("no member in reach has the credential of " + unknownId, "409");
      fleet.enrollDevice("spare");
      JsonNode spare =
          parseJson(fleet.runSuccessfully("device", "credential", "--data", "spare", "--json"));
      String spareId = spare.path("id").asText();
      String credentialOption = "--credential=" + spare.path("credential").asText();
      assertThat(
              fleet
                  .runCommand(
                      "channel",
                      "add-member",
                      channel,
                      unknownId,
                      "--data",
                      "phone2",
                      credentialOption)
                  .exitCode())
          .isEqualTo(2);
      fleet.runSuccessfully(
          "channel", "add-member", channel, spareId, "--data", "phone2", "--deployment=authority");
      assertThat(
              parseJson(
                      fleet.runSuccessfully(
                          "channel",
                          "remove-member",
                          channel,
                          spareId,
                          "--data",
                          "phone2",
                          "--json"))
                  .path("keyDisclosed")
                  .asBoolean())
          .isTrue();
      fleet.runSuccessfully(
          "channel", "add-member", channel, spareId, "--data", "phone2", credentialOption);
      assertThat(restarted.client().sendRequest("GET", "/v1/credential").body())
          .contains(fleet.runSuccessfully("device", "credential", "--data", "phone2").strip());
      assertThat(fleet.runSuccessfully("channel", "list", "--data", "phone2"))
          .contains(channel + "  administrator " + member.id(), "(Anna)", spareId + " (has not")
          .doesNotContain(unknownId);
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("secret-"))
            .as("%s has plaintext", file)
            .isFalse();
      }
    }
  }

  @Test
  void revokingAnUnknownIdNeedsForce() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      fleet.enrollDevice("phone");
      String id =
          fleet.runSuccessfully("device", "list", "--deployment", "authority").substring(0, 16);

      Result refusal =
          fleet.runCommand("device", "revoke", "--deployment", "authority", "0".repeat(16));

      assertThat(refusal.exitCode()).isEqualTo(2);
      assertThat(refusal.error()).contains("0.1.0", "--force");
      fleet.runSuccessfully(
          "device", "revoke", "--deployment", "authority", "--force", "0".repeat(16));
      fleet.runSuccessfully("device", "revoke", "--deployment", "authority", id);
      assertThat(fleet.runSuccessfully("device", "list", "--deployment", "authority"))
          .hasLineCount(1)
          .contains(id, "revoked");
    }
  }

  private static String decodePayload(JsonNode message) {
    return new String(
        Base64.getDecoder().decode(message.path("payload").asText()), StandardCharsets.UTF_8);
  }
}
