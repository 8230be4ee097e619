package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.identity.Authority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retention policies and {@code since}, on real stores. */
class HistoryFloorTest {
  @TempDir Path directory;

  @Test
  void startsWithRecentMessagesAcrossRestartAndExtendsHistory() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      BalticNode author = deployment.startFollower("author", contact);
      saveMessages(author, "old1", "old2");
      Thread.sleep(2_000); // Holders record their logs' ends once a second.
      long sinceMillis = System.currentTimeMillis();
      saveMessages(author, "new1", "new2");
      try (BalticNode offline = deployment.createBuilder("phone").start()) {
        awaitResult(offline.followChannel(CHANNEL, ChannelOptions.DEFAULT.withSince(sinceMillis)));
      }

      BalticNode phone = deployment.startFollower("phone", contact);
      Subscription stream = phone.subscribeAll(Cursor.START);
      assertThat(decodePayloads(readMessages(stream, 2))).containsExactly("new1", "new2");
      assertThat(awaitResult(phone.getHistoryFloor(CHANNEL)).sinceMillis()).isEqualTo(sinceMillis);

      awaitResult(phone.followChannel(CHANNEL, ChannelOptions.DEFAULT.withSince(0)));
      List<Message> history = readMessages(stream, 2);
      assertThat(decodePayloads(history)).containsExactly("old1", "old2");
      assertThat(history).allMatch(Message::isBackfill);
      saveMessages(author, "new3");
      assertThat(decodePayloads(readMessages(stream, 1))).containsExactly("new3");
    }
  }

  @Test
  void refusesSinceInMicrosecondsAndIgnoresStoredOne() throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      BalticNode node = deployment.startNode(deployment.createBuilder("node").addChannel(CHANNEL));
      long micros = System.currentTimeMillis() * 1_000;

      assertThatThrownBy(
              () -> node.followChannel(CHANNEL, ChannelOptions.DEFAULT.withSince(micros)))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("at most a day after");
      node.close();
      assertThatThrownBy(
              () ->
                  deployment.startNode(
                      deployment
                          .createBuilder("node")
                          .addChannel(CHANNEL, ChannelOptions.DEFAULT.withSince(micros))))
          .hasMessageContaining("at most a day after");
      new NodeConfiguration(deployment.getDataDirectory("node"))
          .writeSinceMillis(Map.of(CHANNEL, micros));

      BalticNode restarted = deployment.startNode(deployment.createBuilder("node"));
      assertThat(awaitResult(restarted.getHistoryFloor(CHANNEL)).sinceMillis()).isZero();
    }
  }

  @Test
  void storesOnlyPolicyThatItsAuthorityHasSignedForChannel() throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      BalticNode node = deployment.startNode(deployment.createBuilder("node").addChannel(CHANNEL));
      for (String policy :
          List.of(
              RetentionPolicies.signPolicy(Authority.fromSeed(2), CHANNEL, 1, 1),
              RetentionPolicies.signPolicy(Authority.fromSeed(1), "other", 1, 1))) {
        assertThatThrownBy(() -> awaitResult(node.applyRetention(CHANNEL, policy)))
            .hasMessageContaining("not signed");
      }

      awaitResult(
          node.applyRetention(
              CHANNEL, RetentionPolicies.signPolicy(Authority.fromSeed(1), CHANNEL, 30, 7)));
      node.abort();

      BalticNode restarted = deployment.startNode(deployment.createBuilder("node"));
      assertThat(awaitResult(restarted.getHistoryFloor(CHANNEL)))
          .isEqualTo(new HistoryFloor(0, 0, 30, 7, Map.of()));
    }
  }

  private static void saveMessages(BalticNode author, String... texts) {
    for (String text : texts) {
      awaitResult(author.postMessage(CHANNEL, encodeText(text)).saved());
    }
  }
}
