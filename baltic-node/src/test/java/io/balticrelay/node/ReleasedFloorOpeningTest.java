package io.balticrelay.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The opening of a pruned log of store format 3 schedules the rewrite of its floor. */
final class ReleasedFloorOpeningTest {
  @Test
  void storeSyncsEvenIfTheProtocolThreadRunsEachTaskAtOnce(@TempDir Path directory)
      throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      deployment.copyFixture("release-c5910364", "device");
      Path data = deployment.getDataDirectory("device");
      ChannelId channel = ChannelId.fromName(FeatureFixtureWriter.PRUNED_CHANNEL);
      try (DiskStore store =
          DiskStore.open(
              data.resolve("store"),
              DeviceIdentity.loadIdentity(data).getMemberId(),
              Runnable::run,
              Runnable::run)) {
        assertThat(store.openLog(channel).getMessageCount()).isEqualTo(2);

        CompletableFuture<StoreException> sync = new CompletableFuture<>();
        store.syncWrites(sync::complete);

        assertThat(sync).isCompletedWithValue(null);
        assertThat(data.resolve("store/channel-" + channel + "/floor.segment")).exists();
      }
    }
  }
}
