package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException.Reason;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InviteOverloadTest {
  @Test
  void anInviteAboveTheLimitFailsAsOverloaded(@TempDir Path directory) throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      BalticNode node = deployment.startNode(deployment.createBuilder("device"));
      for (int index = 0; index < 64; index++) {
        awaitResult(node.createInvite());
      }

      Throwable refusal = awaitResult(node.createInvite().handle((offer, failure) -> failure));

      assertThat(refusal)
          .isInstanceOfSatisfying(
              BalticException.class,
              failure -> assertThat(failure.getReason()).isEqualTo(Reason.OVERLOADED))
          .hasMessageContaining("64 open offers");
    }
  }
}
