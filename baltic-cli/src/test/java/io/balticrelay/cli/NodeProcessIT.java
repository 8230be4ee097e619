package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.TestClient.parseJson;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.cli.ProcessFleet.Result;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessIT {
  @TempDir Path directory;
  private ProcessFleet fleet;

  @BeforeEach
  void createDeployment() throws Exception {
    fleet = new ProcessFleet(directory);
  }

  @AfterEach
  void killProcesses() {
    fleet.close();
  }

  @Test
  void refusesASecondProcessUntilTheFirstHasStopped() throws Exception {
    Node node = fleet.startNode("phone", "--offline");

    Result second =
        fleet.runCommand("node", "run", "--data", "phone", "--offline", "--follow", "other");

    assertThat(second.exitCode()).isEqualTo(1);
    assertThat(second.error()).hasLineCount(1).contains("another process");
    assertThat(fleet.runSuccessfully("status", "--data", "phone")).contains(node.id(), "offline");
    node.process().destroy();
    assertThat(node.process().waitFor()).isZero();
    assertThat(fleet.startNode("phone", "--offline").client().getStatus().path("channels"))
        .isEmpty();
  }

  @Test
  void clientsReportAKilledNode() throws Exception {
    fleet.startNode("phone", "--offline").killProcess();

    Result status = fleet.runCommand("status", "--data", "phone");
    Result doctor = fleet.runCommand("doctor", "--data", "phone", "--json");

    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.error()).contains("no node is running on phone");
    assertThat(doctor.exitCode()).isEqualTo(1);
    assertThat(parseJson(doctor.output()).path("healthy").asBoolean(true)).isFalse();
    assertThat(Files.getPosixFilePermissions(directory.resolve("phone/identity/api-token")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void invalidInputExitsWith2() throws Exception {
    fleet.startNode("phone", "--offline", "--follow", CHANNEL);

    assertThat(
            List.of(
                fleet.runCommand("node", "run", "--data", "missing"),
                fleet.runCommand("node", "run", "--data", "phone", "--listen", "7400"),
                fleet.runCommand("node", "run", "--data", "phone", "--firewall", "none"),
                fleet.runCommand("node", "run", "--data", "phone", "--unknown"),
                fleet.runCommand("deployment", "create", "authority"),
                fleet.runWithInput(new byte[65_537], "post", "--data", "phone", CHANNEL)))
        .allSatisfy(
            result -> {
              assertThat(result.exitCode()).as(result.error()).isEqualTo(2);
              assertThat(result.error()).isNotBlank().doesNotContain("\tat ");
            });
  }

  @Test
  void answers507WhenAFileCannotGrowAndKeepsEveryStoredPost() throws Exception {
    List<String> fileSizeLimit = List.of("sh", "-c", "ulimit -f 20000 && exec \"$@\"", "sh");
    Node node = fleet.startWrappedNode(fileSizeLimit, "phone", "--offline", "--follow", CHANNEL);
    String path = "/v1/channels/" + CHANNEL + "/messages";
    List<String> storedIds = new ArrayList<>();
    HttpResponse<String> response =
        node.client().sendRequest("POST", path + "?wait=stored", new byte[65_536]);
    while (response.statusCode() == 202 && storedIds.size() < 400) {
      storedIds.add(parseJson(response.body()).path("id").asText());
      response = node.client().sendRequest("POST", path + "?wait=stored", new byte[65_536]);
    }

    assertThat(response.statusCode()).as(response.body()).isEqualTo(507);
    node.killProcess();
    TestClient client = fleet.startNode("phone", "--offline").client();
    assertThat(storedIds)
        .isNotEmpty()
        .allMatch(id -> client.sendRequest("GET", path + "/" + id).statusCode() == 200);
  }

  @Test
  void inviteWorksOnceAndNotAfterARestart() throws Exception {
    Node offerer = fleet.startNode("phone1", "--firewall", "cone");
    Node answerer = fleet.startNode("phone2", "--firewall", "cone");
    String offer = fleet.runSuccessfully("invite", "create", "--data", "phone1");
    String answer = fleet.runSuccessfully("invite", "accept", "--data", "phone2", offer);

    fleet.runSuccessfully("invite", "complete", "--data", "phone1", answer);

    waitUntil("a link", () -> offerer.getPeers().contains(answerer.id()));
    assertThat(offerer.client().getStatus().at("/links/0/broker").asText()).isEqualTo("invite");
    assertThat(fleet.runCommand("invite", "accept", "--data", "phone2", offer).exitCode())
        .isEqualTo(2);
    assertThat(fleet.runCommand("invite", "complete", "--data", "phone1", answer).exitCode())
        .isEqualTo(2);
    offerer.killProcess();
    Node restartedOfferer = fleet.startNode("phone1", "--firewall", "cone");
    assertThat(fleet.runCommand("invite", "complete", "--data", "phone1", answer).exitCode())
        .isEqualTo(2);
    assertThat(restartedOfferer.getPeers()).isEmpty();
  }

  @Test
  void revokedDeviceLosesItsLinksAndItsMessagesRemain() throws Exception {
    Node contact = fleet.startCrew();
    Node revoked = fleet.startFollower("phone1", contact);
    String messageId = revoked.client().saveMessage(CHANNEL, new byte[1]);

    fleet.runSuccessfully(
        "device", "revoke", "--deployment", "authority", "--data", "laptop1", revoked.id());

    waitUntil("no link", () -> revoked.getPeers().isEmpty());
    Node joiner = fleet.startFollower("phone2", contact);
    assertThat(joiner.client().awaitMessages(CHANNEL, 1).get(0).path("id").asText())
        .isEqualTo(messageId);
    assertThat(revoked.getPeers()).isEmpty();
  }

  @Test
  void statementsFailThroughANodeWithoutLinks() throws Exception {
    Node node = fleet.startNode("laptop1", "--follow", CHANNEL, "--offline");
    String options = " --deployment authority --data laptop1 ";

    for (String command :
        List.of(
            "device revoke --force" + options + "0".repeat(16),
            "channel set-retention --days 30" + options + CHANNEL)) {
      ProcessFleet.Result result = fleet.runCommand(command.split(" "));
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.error()).contains("not yet in effect");
    }
    assertThat(node.getPeers()).isEmpty();
  }

  @Test
  void retentionPolicySpreadsAndStreamsStateTheirFloor() throws Exception {
    TestClient phone = fleet.startFollower("phone1", fleet.startCrew()).client();
    String path = "/v1/channels/" + CHANNEL;
    // The post is saved only when the channel links all four members.
    phone.saveMessage(CHANNEL, new byte[1]);

    fleet.runSuccessfully(
        "channel",
        "set-retention",
        "--deployment",
        "authority",
        "--data",
        "laptop1",
        CHANNEL,
        "--days",
        "30");
    fleet.runSuccessfully("follow", "--data", "phone1", CHANNEL, "--since", "1000");

    waitUntil(
        "the policy",
        () ->
            TestClient.parseJson(phone.sendRequest("GET", path + "/floor").body())
                    .path("retentionDays")
                    .asInt()
                == 30);
    assertThat(phone.sendRequest("GET", path + "/messages").headers().firstValue("Baltic-Since"))
        .hasValue("1000");
    assertThat(phone.sendRequest("PUT", path + "?since=-1").statusCode()).isEqualTo(400);
    assertThat(
            fleet
                .runCommand(
                    "channel",
                    "set-retention",
                    "--deployment",
                    "authority",
                    CHANNEL,
                    "--days",
                    "-1")
                .exitCode())
        .isEqualTo(2);
  }
}
