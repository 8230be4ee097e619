package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Result;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code baltic notify} reports each new message at least once. */
class NotifyIT {
  @TempDir Path directory;

  @Test
  void reportsEachNewIdAcrossRefusalsRestartsAndTheLossOfTheStore() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      // Posts must be saved while the laptop is down.
      fleet.startFollower("holder", contact);
      ProcessFleet.Node laptop = fleet.startFollower("laptop", contact);
      String oldId = postText(contact, "old");
      laptop.client().awaitMessages(ProcessFleet.CHANNEL, 1);
      List<String> command =
          List.of(
              "notify", "--data", "laptop", ProcessFleet.CHANNEL, "--webhook", webhook.getUrl());
      fleet.runSuccessfully(
          Stream.concat(command.stream(), Stream.of("--once")).toArray(String[]::new));
      assertThat(webhook.bodies).isEmpty();

      webhook.isRefusing = true;
      Process refused = startCommand(fleet, command);
      String firstId = postText(contact, "secret");
      TestClient.waitUntil("a repeated request", () -> webhook.refusalCount.get() >= 2);
      refused.destroyForcibly().waitFor();
      webhook.isRefusing = false;
      startCommand(fleet, command);
      String secondId = postText(contact, "secret");
      TestClient.waitUntil("both ids", () -> webhook.listIds().size() == 2);
      assertThat(webhook.listIds()).containsExactly(firstId, secondId);
      assertThat(webhook.bodies)
          .allMatch(body -> body.size() == 2 && !body.path("gap").asBoolean());

      laptop.killProcess();
      Files.move(directory.resolve("laptop").resolve("store"), directory.resolve("lost-store"));
      String thirdId = postText(contact, "secret");
      fleet.startFollower("laptop", contact);
      TestClient.waitUntil("the id of the outage", () -> webhook.listIds().contains(thirdId));
      assertThat(webhook.listIds()).isSubsetOf(oldId, firstId, secondId, thirdId);
    }
  }

  @Test
  void reportsTheLossOfTheStoreBeforeTheFirstNotification() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      ProcessFleet.Node holder = fleet.startFollower("holder", contact);
      ProcessFleet.Node laptop = fleet.startFollower("laptop", contact);
      postText(contact, "old");
      postText(holder, "old");
      laptop.client().awaitMessages(ProcessFleet.CHANNEL, 2);
      String[] command = {
        "notify", "--data", "laptop", ProcessFleet.CHANNEL, "--once", "--webhook", webhook.getUrl()
      };
      fleet.runSuccessfully(command);
      assertThat(webhook.bodies).isEmpty();

      laptop.killProcess();
      Files.move(directory.resolve("laptop").resolve("store"), directory.resolve("lost-store"));
      // A download appends one author's messages together, so a new one gets the offset 2.
      List<String> newIds = List.of(postText(contact, "new"), postText(holder, "new"));
      fleet.startFollower("laptop", contact).client().awaitMessages(ProcessFleet.CHANNEL, 4);
      fleet.runSuccessfully(command);

      assertThat(webhook.listIds()).containsAll(newIds);
    }
  }

  @Test
  void storesTheCursorOfANewEmptyLog() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      ProcessFleet.Node laptop = fleet.startFollower("laptop", contact);
      postText(contact, "old");
      laptop.client().awaitMessages(ProcessFleet.CHANNEL, 1);
      fleet.runSuccessfully(createOnceCommand(ProcessFleet.CHANNEL, webhook.getUrl()));
      laptop.killProcess();
      Files.move(directory.resolve("laptop").resolve("store"), directory.resolve("lost-store"));
      startOfflineNode(fleet);

      fleet.runSuccessfully(createOnceCommand(ProcessFleet.CHANNEL, webhook.getUrl()));

      assertThat(webhook.bodies).singleElement().matches(body -> body.path("gap").asBoolean());
      assertThat(findPositionFile()).content().startsWith("&cursor=");
    }
  }

  @Test
  void continuesWhileThePositionCannotBeWritten() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      fleet.startFollower("laptop", contact);
      fleet.runSuccessfully(createOnceCommand(ProcessFleet.CHANNEL, webhook.getUrl()));
      webhook.isRefusing = true;
      startCommand(
          fleet,
          List.of(
              "notify", "--data", "laptop", ProcessFleet.CHANNEL, "--webhook", webhook.getUrl()));
      String firstId = postText(contact, "first");
      TestClient.waitUntil("a request", () -> webhook.refusalCount.get() > 0);
      Path positionFile = findPositionFile();
      Files.delete(positionFile);
      Files.createDirectories(positionFile.resolve("entry")); // No rename replaces this.
      webhook.isRefusing = false;
      TestClient.waitUntil("the first id", () -> webhook.listIds().contains(firstId));

      String secondId = postText(contact, "second");

      TestClient.waitUntil("the second id", () -> webhook.listIds().contains(secondId));
      assertThat(webhook.listIds()).containsExactly(firstId, secondId);
    }
  }

  @Test
  void sendsTheCredentialsOfTheUrl() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      ProcessFleet.Node laptop = fleet.startFollower("laptop", contact);
      String[] command =
          createOnceCommand(
              ProcessFleet.CHANNEL, webhook.getUrl().replace("//", "//push:a+b%40c@"));
      fleet.runSuccessfully(command);
      postText(contact, "new");
      laptop.client().awaitMessages(ProcessFleet.CHANNEL, 1);

      fleet.runSuccessfully(command);

      assertThat(webhook.authorization)
          .isEqualTo(
              "Basic "
                  + Base64.getEncoder()
                      .encodeToString("push:a+b@c".getBytes(StandardCharsets.UTF_8)));
    }
  }

  @Test
  void keepsItsPositionWhenThePasswordChanges() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      ProcessFleet.Node laptop = fleet.startFollower("laptop", contact);
      fleet.runSuccessfully(
          createOnceCommand(ProcessFleet.CHANNEL, webhook.getUrl().replace("//", "//push:old@")));
      postText(contact, "new");
      laptop.client().awaitMessages(ProcessFleet.CHANNEL, 1);

      fleet.runSuccessfully(
          createOnceCommand(ProcessFleet.CHANNEL, webhook.getUrl().replace("//", "//push:new@")));

      assertThat(webhook.authorization)
          .endsWith(
              Base64.getEncoder().encodeToString("push:new".getBytes(StandardCharsets.UTF_8)));
    }
  }

  @Test
  void webhooksThatDifferInThePasswordEachGetTheIds() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      ProcessFleet.Node contact = fleet.startCrew();
      ProcessFleet.Node laptop = fleet.startFollower("laptop", contact);
      for (boolean hasPost : List.of(false, true)) {
        if (hasPost) {
          postText(contact, "new");
          laptop.client().awaitMessages(ProcessFleet.CHANNEL, 1);
        }
        for (String userInfo : List.of("//api:first@", "//api:second@")) {
          fleet.runSuccessfully(
              createOnceCommand(ProcessFleet.CHANNEL, webhook.getUrl().replace("//", userInfo)));
        }
      }

      assertThat(webhook.authorization)
          .endsWith(
              Base64.getEncoder().encodeToString("api:second".getBytes(StandardCharsets.UTF_8)));
    }
  }

  @Test
  void acceptsAHostNameWithAnUnderscore() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      startOfflineNode(fleet);

      // The channel is empty, so the name is never resolved.
      Result result =
          fleet.runCommand(
              createOnceCommand(ProcessFleet.CHANNEL, "http://stack_push.invalid/crew"));

      assertThat(result.exitCode()).as(result.error()).isZero();
    }
  }

  @Test
  void failsInAPrivateChannelThatTheDeviceCannotRead() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      fleet.startNode("owner", "--offline");
      String creation =
          fleet.runSuccessfully(
              "channel", "create", "hr", "--private", "--data", "owner", "--json");
      String channel = TestClient.parseJson(creation).path("channel").asText();
      fleet.startNode("laptop", "--offline", "--follow", channel);

      Result result = fleet.runCommand(createOnceCommand(channel, webhook.getUrl()));

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.error()).contains(channel + ": ");
    }
  }

  private static ProcessFleet.Node startOfflineNode(ProcessFleet fleet) throws Exception {
    return fleet.startNode("laptop", "--offline", "--follow", ProcessFleet.CHANNEL);
  }

  private static String[] createOnceCommand(String channel, String url) {
    return new String[] {"notify", "--data", "laptop", channel, "--once", "--webhook", url};
  }

  private Path findPositionFile() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("laptop/identity"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("notify-"))
          .findFirst()
          .orElseThrow();
    }
  }

  @Test
  void refusesInvalidUrlAndUnfollowedChannel() throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory);
        WebhookServer webhook = new WebhookServer()) {
      fleet.startNode("laptop", "--offline");

      assertThat(
              fleet
                  .runCommand("notify", "--data", "laptop", "crew", "--webhook", "crew")
                  .exitCode())
          .isEqualTo(2);
      assertThat(
              fleet
                  .runCommand("notify", "--data", "laptop", "crew", "--webhook", webhook.getUrl())
                  .exitCode())
          .isEqualTo(1);
    }
  }

  private static String postText(ProcessFleet.Node node, String text) {
    return node.client().saveMessage(ProcessFleet.CHANNEL, text.getBytes(StandardCharsets.UTF_8));
  }

  private Process startCommand(ProcessFleet fleet, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(System.getProperty("baltic.launcher")));
    command.addAll(arguments);
    return fleet.startProcess(new ProcessBuilder(command).directory(directory.toFile()));
  }
}
