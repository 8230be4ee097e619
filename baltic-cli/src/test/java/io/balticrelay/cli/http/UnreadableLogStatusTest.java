package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.TestClient;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadableLogStatusTest {
  @Test
  void reportsNoMessageCountUntilLogOpens(@TempDir Path directory) throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ChannelId channel = ChannelId.fromName("chat");
    String series = "baltic_channel_messages{channel_id=\"" + channel + "\"}";
    Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP).saveIdentity(directory);
    BalticNode.builder(directory).setListenAddress(anyPort).addChannel("chat").start().close();
    Path segment =
        Files.createDirectories(directory.resolve("store/channel-" + channel))
            .resolve("0000000000000000.segment");
    Files.createSymbolicLink(segment, segment);

    try (BalticNode node = BalticNode.builder(directory).setListenAddress(anyPort).start();
        ApiServer server = ApiServer.start(node, anyPort, "token")) {
      TestClient client = new TestClient(Addresses.format(server.getAddress()), "token");
      JsonNode progress = client.getStatus().path("channels").path("chat");
      assertThat(progress.path("messageCount").isNull()).isTrue();
      assertThat(progress.path("floorOffset").isNull()).isTrue();
      assertThat(Metrics.formatStatus(node.getStatus().join(), 0)).doesNotContain(series);

      Files.delete(segment);
      assertThat(client.getStatus().at("/channels/chat/messageCount").asText()).isEqualTo("0");
      assertThat(Metrics.formatStatus(node.getStatus().join(), 0)).contains(series);
    }
  }
}
