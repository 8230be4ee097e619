package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status of a post, by the channel and id that {@code getStoredPosts} lists. */
final class UnfollowedPostStatusTest {
  private TestDeployment deployment;
  private BalticNode node;

  @BeforeEach
  void storePost(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    node =
        deployment.startNode(
            deployment.createBuilder("author").addChannel(CHANNEL).setOffline(true));
    awaitResult(node.postMessage(CHANNEL, encodeText("gate 4")).stored());
  }

  @AfterEach
  void stopNodes() {
    deployment.close();
  }

  @Test
  void statusOfAListedPostIsAvailable() {
    assertListedPostHasStatus();
  }

  @Test
  @ExpectedFailure("getPostStatus takes the listed id of an unfollowed channel for a name")
  void statusOfAListedPostIsAvailableAfterAnUnfollow() {
    awaitResult(node.unfollowChannel(CHANNEL));
    assertListedPostHasStatus();
  }

  private void assertListedPostHasStatus() {
    StoredPost post = awaitResult(node.getStoredPosts()).get(0);

    assertThat(node.getPostStatus(post.channel(), post.id())).succeedsWithin(Duration.ofMinutes(1));
  }
}
