package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedOwnPostTest {
  @Test
  void startsAndSavesUnsavedPostWhoseRecordIsDamaged(@TempDir Path directory) throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      BalticNode contact =
          deployment.startNode(
              deployment
                  .createBuilder("contact")
                  .setReachability(Reachability.PUBLIC)
                  .addChannel(CHANNEL));
      InetSocketAddress address = awaitResult(contact.getStatus()).addresses().get(0);
      BalticNode author = deployment.startFollower("author", address);
      List<String> payloads = List.of("first post", "second post", "third post");
      List<MessageId> ids = new ArrayList<>();
      for (String payload : payloads) {
        ids.add(author.postMessage(CHANNEL, encodeText(payload)).id());
        awaitResult(author.awaitMessageCount(CHANNEL, ids.size()));
      }
      awaitResult(contact.awaitMessageCount(CHANNEL, ids.size()));
      author.close();
      Path segment =
          deployment
              .getDataDirectory("author")
              .resolve("store/channel-" + ChannelId.fromName(CHANNEL))
              .resolve("0000000000000000.segment");
      String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
      assertThat(content).contains("second post");
      Files.writeString(
          segment, content.replace("second post", "second cost"), StandardCharsets.ISO_8859_1);

      author = deployment.startFollower("author", address);

      awaitResult(author.forgetBacklog(CHANNEL)); // Fails unless the channel has its session.
      deployment.startFollower("holder1", address);
      BalticNode holder = deployment.startFollower("holder2", address);
      for (MessageId id : ids) {
        assertThat(awaitResult(author.awaitSaved(CHANNEL, id))).hasSize(3);
      }
      for (BalticNode node : List.of(author, holder)) {
        assertThat(decodePayloads(readMessages(node.subscribe(CHANNEL, 0), 3))).isEqualTo(payloads);
      }
    }
  }
}
