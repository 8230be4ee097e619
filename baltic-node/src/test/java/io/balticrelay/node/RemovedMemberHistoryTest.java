package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovedMemberHistoryTest {
  @Test
  void unreadableMessagesDoNotCountTowardsAPage(@TempDir Path directory) throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      BalticNode administrator = deployment.startFollower("administrator", contact);
      BalticNode member = deployment.startFollower("member", contact);
      String channel = awaitResult(administrator.createPrivateChannel("hr"));
      awaitResult(administrator.addChannelMember(channel, member.getId()));
      awaitResult(member.followChannel(channel));
      List<byte[]> payloads = List.of(encodeText("a"), encodeText("b"), encodeText("c"));
      awaitResult(administrator.postAll(channel, payloads).last().saved());
      readMessages(member.subscribe(channel, 0), 3);
      awaitResult(administrator.removeChannelMember(channel, member.getId()));
      awaitResult(
          administrator.postAll(channel, Collections.nCopies(60, new byte[1])).last().saved());
      awaitResult(member.awaitMessageCount(channel, 63));
      HistoryQuery query = HistoryQuery.NEWEST.withLimit(2);

      History first = awaitResult(member.readHistory(channel, query));
      History second = awaitResult(member.readHistory(channel, query.withBefore(first.next())));

      assertThat(decodePayloads(first.messages())).containsExactly("c", "b");
      assertThat(decodePayloads(second.messages())).containsExactly("a");
      assertThat(second.next()).isNull();
    }
  }
}
