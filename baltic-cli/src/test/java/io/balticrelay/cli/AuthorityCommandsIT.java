package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.MemberId;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that sign with the authority's key, on offline nodes, which store their results. */
class AuthorityCommandsIT {
  private ProcessFleet fleet;
  private Authority authority;

  @BeforeEach
  void createFleet(@TempDir Path directory) throws Exception {
    fleet = new ProcessFleet(directory);
    authority = Authority.loadKey(directory.resolve("authority"));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void laterPolicyWinsThroughANodeThatHasMissedAFutureVersion() throws Exception {
    Node office = fleet.startNode("office", "--offline", "--follow", CHANNEL);
    Node site = fleet.startNode("site", "--offline", "--follow", CHANNEL);
    long futureVersion = System.currentTimeMillis() + TimeUnit.DAYS.toMillis(1);
    String policy = RetentionPolicies.signPolicy(authority, CHANNEL, 7, futureVersion);
    office.client().sendRequest("POST", getPath(CHANNEL) + "/retention", policy.getBytes(UTF_8));

    setRetention("office", CHANNEL, 1);
    setRetention("site", CHANNEL, 0);

    assertThat(getFloor(site, CHANNEL).path("retentionVersion").asLong())
        .isGreaterThan(getFloor(office, CHANNEL).path("retentionVersion").asLong())
        .isGreaterThan(futureVersion);
  }

  @Test
  void policyAppliesToTheFollowedChannelWithExactlyThatName() throws Exception {
    String composed = "P\u00e4rnu";
    String decomposed = "Pa\u0308rnu";
    Node office = fleet.startNode("office", "--offline");
    office.client().sendRequest("PUT", getPath(composed));
    office.client().sendRequest("PUT", getPath(decomposed) + "?exact=true");

    setRetention("office", decomposed, 1);

    assertThat(getFloor(office, decomposed).path("retentionDays").asInt()).isOne();
    assertThat(getFloor(office, composed).path("retentionDays").asInt(-1)).isZero();
  }

  @Test
  void refusesToAppointARevokedDeviceThatTheRosterLacks() throws Exception {
    fleet.startNode("office", "--offline");
    String channel =
        fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "office");
    MemberId revoked = new MemberId(7);
    authority.revokeDevice(revoked);

    ProcessFleet.Result result =
        fleet.runCommand(
            "channel",
            "set-administrator",
            "--deployment",
            "authority",
            "--data",
            "office",
            "--force",
            channel,
            revoked.toString());

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).contains("is revoked");
  }

  private void setRetention(String device, String channel, int dayCount) throws Exception {
    ProcessFleet.Result result =
        fleet.runCommand(
            "channel",
            "set-retention",
            "--deployment",
            "authority",
            "--data",
            device,
            channel,
            "--days",
            Integer.toString(dayCount));
    assertThat(result.error()).contains("has stored it");
  }

  private static JsonNode getFloor(Node node, String channel) throws Exception {
    return TestClient.parseJson(
        node.client().sendRequest("GET", getPath(channel) + "/floor").body());
  }

  private static String getPath(String channel) {
    return "/v1/channels/" + URLEncoder.encode(channel, UTF_8);
  }
}
