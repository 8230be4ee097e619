package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OnDemandMetricsTest {
  /** The alert for a channel that does not catch up must not match it. */
  @Test
  void reportsAnOnDemandChannelAsPaused(@TempDir Path directory) throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP).saveIdentity(directory);
    try (BalticNode node = BalticNode.builder(directory).setListenAddress(anyPort).start()) {
      node.followChannel("chat", ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND))
          .join();
      assertThat(Metrics.formatStatus(node.getStatus().join(), 0))
          .contains("baltic_channel_paused{channel_id=\"" + ChannelId.fromName("chat") + "\"} 1");
    }
  }
}
