package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.waitUntil;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyArrivalEventTest {
  @Test
  void anEventFollowsTheKeyOfAMessageThatHasArrived(@TempDir Path directory) throws IOException {
    AtomicBoolean hasEvent = new AtomicBoolean();
    NodeListener listener =
        new NodeListener() {
          @Override
          public void onPreviewChanged(String channel) {
            hasEvent.set(true);
          }
        };
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      BalticNode administrator = deployment.startFollower("administrator", contact);
      BalticNode member =
          deployment.startNode(
              deployment.createBuilder("member").addContact(contact).addListener(listener));
      String channel = awaitResult(administrator.createPrivateChannel("hr"));
      awaitResult(member.followChannel(channel));
      awaitResult(administrator.postMessage(channel, new byte[1]).saved());
      awaitResult(member.awaitMessageCount(channel, 1));
      hasEvent.set(false);

      awaitResult(administrator.addChannelMember(channel, member.getId()));

      waitUntil(
          () ->
              hasEvent.getAndSet(false)
                  && !awaitResult(member.readHistory(channel, HistoryQuery.NEWEST))
                      .messages()
                      .isEmpty());
    }
  }
}
