package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the revocations and attestations that release 4dfb187f has written. */
final class ReleasedRevocationTest {
  private static final Path FIXTURES = Path.of("src/test/fixtures/revocations-4dfb187f");
  private static final MemberId ATTESTED_ID = new MemberId(1);
  private static final MemberId UNATTESTED_ID = new MemberId(2);

  @ParameterizedTest
  @ValueSource(strings = {"admitted", "excluded"})
  void upgradeKeepsTheRoster(String name, @TempDir Path directory) throws IOException {
    Path fixture = FIXTURES.resolve(name);
    try (Stream<Path> paths = Files.walk(fixture.resolve("member"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(fixture.relativize(path)));
      }
    }
    String channel = Files.readAllLines(fixture.resolve("values.txt")).get(0);

    for (int startCount = 0; startCount < 2; startCount++) {
      try (TestDeployment deployment = new TestDeployment(directory)) {
        BalticNode node = deployment.startNode(deployment.createBuilder("member").setOffline(true));
        ChannelMembers roster = awaitResult(node.getChannelMembers(channel));

        assertThat(roster.members()).contains(node.getId());
        assertThat(roster.formerMembers()).contains(roster.administrator(), UNATTESTED_ID);
        assertThat(name.equals("admitted") ? roster.members() : roster.formerMembers())
            .contains(ATTESTED_ID);
      }
    }
  }

  @Test
  void printedRevocationStillVerifies() throws IOException {
    String text = Files.readAllLines(FIXTURES.resolve("admitted/values.txt")).get(1);
    Revocation revocation = Revocations.parse(Revocations.format(Revocations.parse(text)));

    assertThat(revocation.id()).isEqualTo(Revocation.LEGACY_ID);
    assertThat(Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE).isAuthentic(revocation))
        .isTrue();
  }
}
