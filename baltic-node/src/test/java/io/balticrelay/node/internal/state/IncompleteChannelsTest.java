package io.balticrelay.node.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StateStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IncompleteChannelsTest {
  private static final ChannelId CHANNEL = ChannelId.fromName("crew");

  @Test
  void copiesChannelsDuringConcurrentRemoval() {
    IncompleteChannels channels = new IncompleteChannels(new EmptyStateStore());
    Set<ChannelId> followedChannels = Set.of(CHANNEL);
    CompletableFuture<Void> updates =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < 500_000; index++) {
                channels.onFloorAdded(followedChannels);
                channels.setCaughtUp(CHANNEL, true);
                channels.setCaughtUp(CHANNEL, false);
              }
            },
            task -> new Thread(task).start());

    while (!updates.isDone()) {
      assertThat(followedChannels.containsAll(channels.getChannels())).isTrue();
    }

    updates.join();
  }

  private static final class EmptyStateStore implements StateStore {
    @Override
    public byte @Nullable [] readValue(String key) {
      return null;
    }

    @Override
    public void writeValue(String key, byte[] value) {}

    @Override
    public void removeValue(String key) {}

    @Override
    public List<String> listKeys(String prefix) {
      return List.of();
    }
  }
}
