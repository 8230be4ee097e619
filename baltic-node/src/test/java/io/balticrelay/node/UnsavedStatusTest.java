package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedStatusTest {
  @TempDir Path directory;

  @Test
  void reportsUnsavedPostsOfUnfollowedChannel() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      BalticNode author = deployment.startNode(deployment.createBuilder("author"));
      awaitResult(author.followChannel(CHANNEL));
      awaitResult(author.postMessage(CHANNEL, encodeText("first")).stored());
      awaitResult(author.postMessage(CHANNEL, encodeText("second")).stored());
      assertThat(awaitResult(author.getStatus()).unfollowedUnsavedCounts()).isEmpty();

      awaitResult(author.unfollowChannel(CHANNEL));

      assertThat(awaitResult(author.getStatus()).unfollowedUnsavedCounts())
          .isEqualTo(Map.of(ChannelId.fromName(CHANNEL), 2L));
    }
  }
}
