package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  void statusOfAListedPostIsAvailableAfterAnUnfollow() {
    awaitResult(node.unfollowChannel(CHANNEL));
    assertListedPostHasStatus();
  }

  @Test
  void nameThatResemblesAnIdStaysAName() {
    String name = "0123456789abcdef";
    awaitResult(node.followChannel(name));
    PostReceipt receipt = node.postMessage(name, encodeText("gate 5"));
    awaitResult(receipt.stored());
    awaitResult(node.unfollowChannel(name));

    assertThat(awaitResult(node.getPostStatus(name, receipt.id())).isSaved()).isFalse();
  }

  @Test
  void pagesContinueAcrossAnUnfollowAndAFollow() {
    awaitResult(node.followChannel("team"));
    for (int index = 0; index < 3; index++) {
      awaitResult(node.postMessage("team", encodeText("gate " + index)).stored());
    }
    List<MessageId> expectedIds =
        awaitResult(node.getStoredPosts()).stream().map(StoredPost::id).toList();

    List<MessageId> listedIds = new ArrayList<>();
    StoredPostPage page = awaitResult(node.getStoredPosts("", null, 0));
    while (!page.posts().isEmpty() && listedIds.size() <= expectedIds.size()) {
      StoredPost post = page.posts().get(0);
      listedIds.add(post.id());
      if (listedIds.size() % 2 == 1) {
        awaitResult(node.unfollowChannel("team"));
      } else {
        awaitResult(node.followChannel("team"));
      }
      page = awaitResult(node.getStoredPosts(post.channel(), post.id(), 0));
    }

    assertThat(listedIds).isEqualTo(expectedIds);
  }

  private void assertListedPostHasStatus() {
    StoredPost post = awaitResult(node.getStoredPosts()).get(0);

    assertThat(node.getPostStatus(post.channel(), post.id())).succeedsWithin(Duration.ofMinutes(1));
  }
}
