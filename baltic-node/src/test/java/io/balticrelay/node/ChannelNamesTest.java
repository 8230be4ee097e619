package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelNamesTest {
  private static final String COMPOSED = "R\u012Bga";
  private static final String DECOMPOSED = "Ri\u0304ga";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      ints = {0xA0, 0xAD, 0x200B, 0x200E, 0x202E, 0x2028, 0x2060, 0x3000, 0x3164, 0xFE0F, 0xE0041})
  void refusesAnInvisibleCharacter(int codePoint) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ChannelNames.toChannelId("a" + Character.toString(codePoint) + "b"))
        .withMessageContaining("U+%04X (index 1)", codePoint);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Crew 4",
        "\u0645\u06CC\u200C\u0631",
        "\uD83D\uDC77\u200D\u2640\uFE0F",
        "1\uFE0F\u20E3"
      })
  void keepsCaseJoinersAndEmoji(String name) {
    assertThat(ChannelNames.normalizeName(name)).isEqualTo(name);
  }

  @Test
  void treatsBothNormalizationFormsAsOneChannel() throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      BalticNode node =
          deployment.startNode(deployment.createBuilder("device").addChannel(DECOMPOSED));
      awaitResult(node.followChannel(COMPOSED));
      PostReceipt receipt = node.postMessage(DECOMPOSED, new byte[1]);
      awaitResult(receipt.stored());

      assertThat(awaitResult(node.getStatus()).channels()).containsOnlyKeys(COMPOSED);
      assertThat(awaitResult(node.getPostStatus(COMPOSED, receipt.id())).isSaved()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {DECOMPOSED, "crew\u200B", "crew\u00A0"})
  void keepsAChannelOfTheFirstReleaseAndLetsANewDeviceFollowIt(String name) throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      NodeBuilder builder = deployment.createBuilder("upgraded").addContact(contact);
      new NodeConfiguration(deployment.getDataDirectory("upgraded")).writeChannels(List.of(name));
      BalticNode upgraded = deployment.startNode(builder.addChannel(name));
      MessageId id = upgraded.postMessage(name, new byte[1]).id();
      BalticNode reader = deployment.startFollower("reader", contact);

      awaitResult(reader.followChannel(name, ChannelOptions.DEFAULT.withExactName()));

      assertThat(awaitResult(upgraded.getStatus()).channels()).containsOnlyKeys(name);
      assertThat(readMessages(reader.subscribe(name, 0), 1).get(0).id()).isEqualTo(id);
    }
  }
}
