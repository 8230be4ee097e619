package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the application has set survives a restart and the loss of the store. */
class ApplicationSettingsTest {
  @Test
  void anAddedContactSurvivesTheLossOfTheStore(@TempDir Path directory) throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      deployment.startFollower("phone", contact).close();
      deployment.deleteStore("phone");

      BalticNode node = deployment.startNode(deployment.createBuilder("phone"));

      assertThat(awaitResult(node.postMessage(CHANNEL, new byte[1]).saved())).hasSize(3);
    }
  }

  @Test
  void anOptionStaysWithANameThatBeginsWithANoBreakSpace(@TempDir Path directory)
      throws IOException {
    new TestDeployment(directory).createBuilder("phone");
    NodeConfiguration configuration = new NodeConfiguration(directory.resolve("phone"));
    Map<String, FetchPriority> priorities = Map.of("\u00A0crew", FetchPriority.PAUSED);
    configuration.writeChannels(List.of("\u00A0crew", "crew"));

    configuration.writePriorities(priorities);

    assertThat(configuration.readPriorities()).isEqualTo(priorities);
  }
}
