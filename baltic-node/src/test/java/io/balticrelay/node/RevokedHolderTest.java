package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.MemberId;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedHolderTest {
  @TempDir Path directory;

  @Test
  void postIsOnlyStoredUntilItsRevokedHolderIsReplaced() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      BalticNode author = deployment.startFollower("author", contact);
      PostReceipt receipt = author.postMessage(CHANNEL, encodeText("report"));
      awaitResult(receipt.saved());
      MemberId revoked =
          DeviceIdentity.loadIdentity(deployment.getDataDirectory("holder1")).getMemberId();

      awaitResult(author.applyRevocation(Authority.fromSeed(1).revokeDevice(revoked)));
      assertThat(awaitResult(author.getPostStatus(CHANNEL, receipt.id())).isSaved()).isFalse();
      CompletableFuture<List<MemberId>> holders = author.awaitSaved(CHANNEL, receipt.id());
      deployment.startFollower("replacement", contact);

      assertThat(awaitResult(holders)).hasSize(3).doesNotContain(revoked);
    }
  }
}
