package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applications depend on whether a future passes its callbacks a {@link CompletionException}. */
class FailureWrappingTest {
  private TestDeployment deployment;
  private BalticNode node;
  private PostReceipt receipt;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    node = deployment.startNode(deployment.createBuilder("device").addChannel(CHANNEL));
    receipt = node.postMessage(CHANNEL, encodeText("first"));
    awaitResult(receipt.stored());
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void closeWrapsTheFailureOfCompositeOperations() {
    CompletableFuture<Void> messageCount = node.awaitMessageCount(CHANNEL, 100);

    node.close();

    PostReceipt lateReceipt = node.postMessage(CHANNEL, encodeText("second"));
    assertWrappedFailure(receipt.saved());
    assertWrappedFailure(messageCount);
    assertWrappedFailure(lateReceipt.stored());
    assertWrappedFailure(lateReceipt.saved());
    assertWrappedFailure(node.getStatus());
    assertWrappedFailure(node.followChannel("yard"));
    assertWrappedFailure(node.unfollowChannel(CHANNEL));
    assertWrappedFailure(node.releaseHeldMessages());
  }

  @Test
  void closeDoesNotWrapTheFailureOfSingleCalls() {
    CompletableFuture<?> saved = node.awaitSaved(CHANNEL, receipt.id());

    node.close();

    assertUnwrappedFailure(saved);
    assertUnwrappedFailure(node.getPostStatus(CHANNEL, receipt.id()));
    assertUnwrappedFailure(node.getStoredPosts());
    assertUnwrappedFailure(node.connect());
    assertUnwrappedFailure(node.createInvite());
    assertUnwrappedFailure(node.forgetBacklog(CHANNEL));
    assertUnwrappedFailure(node.getHistoryFloor(CHANNEL));
  }

  @Test
  void aRefusalIsWrappedLikeTheFailureOfClose() {
    assertWrappedFailure(node.postMessage("unfollowed", encodeText("second")).saved());
    assertUnwrappedFailure(node.forgetBacklog("unfollowed"));
  }

  private static void assertWrappedFailure(CompletableFuture<?> future) {
    assertThat(awaitFailure(future))
        .isInstanceOf(CompletionException.class)
        .hasCauseInstanceOf(BalticException.class);
  }

  private static void assertUnwrappedFailure(CompletableFuture<?> future) {
    assertThat(awaitFailure(future)).isInstanceOf(BalticException.class);
  }

  private static Throwable awaitFailure(CompletableFuture<?> future) {
    return awaitResult(future.handle((value, failure) -> failure));
  }
}
