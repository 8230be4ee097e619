package io.balticrelay.cli.device;

import static io.balticrelay.cli.TestClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.DeviceClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DoctorChecksTest {
  @ParameterizedTest
  @CsvSource({
    "connected, cone, 3, 1, ''",
    "connected, public, 3, 0, ''",
    "connected, symmetric, 3, 1, nat WARNING",
    "connected, cone, 2, 0, links WARNING|contacts WARNING",
    "joining, cone, 0, 1, links ERROR|nat WARNING",
    "offline, public, 0, 1, links ERROR"
  })
  void advisesOnLinksContactsAndNat(
      String state, String natType, int linkCount, int contactCount, String expectedProblems) {
    String status =
        String.format(
            "{\"state\":\"%s\",\"natType\":\"%s\",\"links\":%s,\"contacts\":%s}",
            state,
            natType,
            Collections.nCopies(linkCount, "{}"),
            Collections.nCopies(contactCount, "\"h:1\""));

    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status))))
        .isEqualTo(expectedProblems);
  }

  @ParameterizedTest
  @EnumSource(NetworkProblem.Cause.class)
  void explainsEachNetworkProblem(NetworkProblem.Cause cause) {
    String name = cause.name().toLowerCase(Locale.ROOT);
    String status = "{\"networkProblems\":[{\"cause\":\"" + name + "\",\"addresses\":[\"h:1\"]}]}";

    Finding finding = NetworkChecks.checkNetwork(parseJson(status)).get(0);

    assertThat(finding.level()).isEqualTo(Finding.Level.ERROR);
    assertThat(finding.message()).doesNotContain(name, "{}");
  }

  @ParameterizedTest
  @EnumSource(ChannelAccess.class)
  void explainsEachUnreadableChannel(ChannelAccess access) {
    String name = access.name().toLowerCase(Locale.ROOT);
    String status = "{\"channels\":{\"hr\":{\"caughtUp\":true,\"access\":\"" + name + "\"}}}";

    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status))).contains("access"))
        .isEqualTo(access != ChannelAccess.READABLE);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, true", "1, 1, false", "0, 4, false"})
  void explainsUnsavedPostsAmongLimitedPeers(
      int unsavedCount, int limitedPeerCount, boolean isWarningExpected) {
    String status =
        String.format(
            "{\"channels\":{\"crew\":{\"unsavedCount\":%d,\"limitedPeerCount\":%d,\"lazyPeers\":%s}}}",
            unsavedCount, limitedPeerCount, Collections.nCopies(4, "\"peer\""));

    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status))).contains("limited"))
        .isEqualTo(isWarningExpected);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void warnsAboutLostOwnPostsUntilTheyReturn(int endedCount, boolean isWarningExpected) {
    String status =
        "{\"counters\":{\"own_feed_losses\":2,\"own_feed_losses_ended\":" + endedCount + "}}";
    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status))).contains("own-feed"))
        .isEqualTo(isWarningExpected);
  }

  @Test
  void reportsNoMessageCountForLogThatIsNotOpen() {
    String status =
        "{\"channels\":{\"crew\":{\"id\":\"1f\",\"messageCount\":0}},\"uncountedChannels\":[\"1f\"]}";
    assertThat(StatusChecks.checkStatus(parseJson(status)))
        .extracting(Finding::message)
        .anyMatch(message -> message.startsWith("crew: the log is not open"))
        .noneMatch(message -> message.contains("0 messages"));
  }

  @Test
  void warnsAboutLogWithoutConfirmedCopy() {
    assertThat(
            describeProblems(
                StatusChecks.checkStatus(parseJson("{\"unconfirmedChannels\":[\"1f\"]}"))))
        .endsWith("copies WARNING");
  }

  @Test
  void warnsAboutUnsavedPosts() {
    String status = "{\"channels\":{\"crew\":{\"caughtUp\":true,\"unsavedCount\":2}}}";
    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status))))
        .endsWith("unsaved WARNING");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"unfollowedUnsavedCounts\":{\"1f\":2}}", "{\"uncountedChannels\":[\"1f\"]}"})
  void warnsAboutUnsavedPostsOutsideFollowedChannels(String status) {
    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status))))
        .endsWith("unsaved WARNING");
  }

  @ParameterizedTest
  @CsvSource({"0, ERROR", "100, WARNING", "2000, OK"})
  void gradesTheFreeSpace(long freeMebibytes, Finding.Level expectedLevel) {
    assertThat(DirectoryChecks.checkFreeSpace(freeMebibytes << 20).level())
        .isEqualTo(expectedLevel);
  }

  @Test
  void reportsAReadableIdentityAndAnInvalidConfiguration(@TempDir Path dataDirectory)
      throws IOException {
    Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).saveIdentity(dataDirectory);
    Files.setPosixFilePermissions(
        dataDirectory.resolve("identity"), PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.writeString(dataDirectory.resolve("identity/contacts"), "no-port\n");

    assertThat(describeProblems(DirectoryChecks.checkDirectory(dataDirectory)))
        .startsWith("permissions ERROR|configuration ERROR");
  }

  @ParameterizedTest
  @CsvSource({
    "device.key, device.key is not the key",
    "authority.pub, the key in authority.pub",
    "credential, credential matches neither"
  })
  void namesTheIdentityFileWithAWrongDigit(
      String fileName, String expectedMessage, @TempDir Path dataDirectory) throws IOException {
    Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).saveIdentity(dataDirectory);
    Path file = dataDirectory.resolve("identity").resolve(fileName);
    String text = Files.readString(file);
    Files.writeString(file, (text.startsWith("0") ? "1" : "0") + text.substring(1));

    Finding finding = DirectoryChecks.checkDirectory(dataDirectory).get(0);

    assertThat(finding.level()).isEqualTo(Finding.Level.ERROR);
    assertThat(finding.message()).startsWith(expectedMessage);
  }

  @Test
  void reportsAnUnwritableStoreAndAnUnnormalizedName(@TempDir Path dataDirectory)
      throws IOException {
    Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).saveIdentity(dataDirectory);
    Files.createFile(dataDirectory.resolve("store"));
    Files.writeString(dataDirectory.resolve("identity/channels"), "Ri\u0304ga");

    assertThat(describeProblems(DirectoryChecks.checkDirectory(dataDirectory)))
        .startsWith("configuration WARNING")
        .endsWith("store ERROR");
  }

  @ParameterizedTest
  @CsvSource({
    "{'revoked':true}, revocation ERROR",
    "{'duplicateIdentityReporter':'01'}, duplicate ERROR",
    "{'storage':{'daysUntilFull':3}}, growth WARNING",
    "{'storage':{'recentFailure':'cannot write'}}, store-io ERROR",
    "{'storage':{'failureCount':1}}, store-io WARNING",
    "{'channels':{'crew':{'expiredOfferCount':1}}}, offers WARNING",
    "{'channels':{'crew':{'heldCount':1}}}, held WARNING"
  })
  void namesACauseInTheStatus(String status, String expectedProblem) {
    assertThat(describeProblems(StatusChecks.checkStatus(parseJson(status.replace('\'', '"')))))
        .contains(expectedProblem);
  }

  private static String describeProblems(List<Finding> findings) {
    return String.join(
        "|",
        findings.stream()
            .filter(finding -> finding.level() != Finding.Level.OK)
            .map(finding -> finding.check() + " " + finding.level())
            .toList());
  }
}
