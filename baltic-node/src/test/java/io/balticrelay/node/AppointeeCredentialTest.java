package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.privacy.KeyGrant;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AppointeeCredentialTest {
  @Test
  void appointeeThatHasNeverBeenOnlineGetsAGrant(@TempDir Path directory) throws IOException {
    Authority authority = Authority.createKey(directory.resolve("authority"));
    authority.enrollDevice(DeviceClass.LAPTOP, null, directory.resolve("creator"));
    MemberId successor = authority.enrollDevice(DeviceClass.LAPTOP).getMemberId();
    NodeEngine engine =
        NodeEngine.startNode(
            (DefaultNodeBuilder) BalticNode.builder(directory.resolve("creator")).setOffline(true));
    try (BalticNode node = new DefaultBalticNode(engine)) {
      String channel = awaitResult(node.createPrivateChannel("hr"));
      awaitResult(node.postMessage(channel, new byte[1]).stored());
      ChannelMembers roster = awaitResult(node.getChannelMembers(channel));

      awaitResult(
          node.applyAppointment(
              channel, Appointments.signAppointment(authority, channel, successor, roster)));

      List<Statement> statements =
          awaitResult(
              engine.calls.supplyResult(
                  () ->
                      engine
                          .protocol
                          .getMessaging()
                          .getStatements(ChannelId.fromName(channel))
                          .getItems(0, -1)));
      assertThat(statements).filteredOn(KeyGrant::isForCredential).hasSize(1);
    }
  }
}
