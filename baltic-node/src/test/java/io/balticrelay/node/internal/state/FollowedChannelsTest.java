package io.balticrelay.node.internal.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowedChannelsTest {
  private static final ChannelOptions OPTIONS =
      ChannelOptions.DEFAULT.withSince(1_000).withPriority(FetchPriority.PAUSED);

  private NodeConfiguration configuration;
  private FollowedChannels channels;

  @BeforeEach
  void createChannels(@TempDir Path dataDirectory) throws IOException {
    Files.createDirectory(dataDirectory.resolve("identity"));
    configuration = new NodeConfiguration(dataDirectory);
    channels = new FollowedChannels(configuration);
  }

  private void assertDefaultOptions() throws IOException {
    for (FollowedChannels each : List.of(channels, new FollowedChannels(configuration))) {
      assertThat(each.getSinceMillis("crew")).isZero();
      assertThat(each.getPriority("crew")).isEqualTo(FetchPriority.NORMAL);
    }
  }

  @Test
  void refusedFollowLeavesNoOptions() throws IOException {
    channels.addAll(
        IntStream.range(0, BalticNode.MAX_CHANNEL_COUNT).mapToObj(index -> "job" + index).toList());
    assertThatThrownBy(() -> channels.addChannel("crew", OPTIONS))
        .isInstanceOf(BalticException.class);
    channels.removeChannel("job0");

    channels.addChannel("crew", ChannelOptions.DEFAULT);

    assertDefaultOptions();
  }

  @Test
  void startRemovesOptionsOfUnfollowedChannel() throws IOException {
    channels.addChannel("crew", OPTIONS);
    channels.addChannel("chat", OPTIONS);
    configuration.writeChannels(List.of("chat"));
    channels = new FollowedChannels(configuration);

    configuration.writeChannels(List.of("chat", "crew"));
    channels = new FollowedChannels(configuration);

    assertDefaultOptions();
    assertThat(channels.getSinceMillis("chat")).isEqualTo(1_000);
    assertThat(channels.getPriority("chat")).isEqualTo(FetchPriority.PAUSED);
  }
}
