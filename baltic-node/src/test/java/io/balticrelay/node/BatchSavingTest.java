package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The receipts of an offline node for keys whose posts were saved earlier. */
class BatchSavingTest {
  private TestDeployment deployment;
  private BalticNode node;

  @BeforeEach
  void saveAPostAndDisconnect(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    node = deployment.startFollower("author", deployment.startHolders());
    awaitResult(node.postMessage(CHANNEL, encodeText("old"), "old").saved());
    awaitResult(node.disconnect());
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  private PostReceipt postBatchThatEndsWithTheSavedPost() {
    List<String> texts = List.of("new", "old");
    PostReceipt receipt =
        node.postAll(CHANNEL, texts.stream().map(TestDeployment::encodeText).toList(), texts)
            .last();
    awaitResult(receipt.stored());
    return receipt;
  }

  @Test
  void aBatchIsNotSavedWithItsLastPost() {
    PostReceipt receipt = postBatchThatEndsWithTheSavedPost();
    assertThat(awaitResult(node.getStoredPosts())).hasSize(1);

    node.close();

    assertRefused(receipt.saved(), Reason.CLOSED);
  }

  @Test
  void aBatchIsSavedWithAllItsPosts() {
    PostReceipt receipt = postBatchThatEndsWithTheSavedPost();

    awaitResult(node.connect());

    assertThat(awaitResult(receipt.saved())).hasSize(3);
    assertThat(awaitResult(node.getStoredPosts())).isEmpty();
  }

  @Test
  void aRepeatIsSavedAsSoonAsItIsStored() {
    for (int repeatCount = 0; repeatCount < 50; repeatCount++) {
      PostReceipt receipt = node.postMessage(CHANNEL, encodeText("old"), "old");

      awaitResult(receipt.stored().thenRun(() -> receipt.saved().cancel(false)));

      assertThat(awaitResult(receipt.saved())).hasSize(3);
    }
  }
}
