package io.balticrelay.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.store.DiskStore;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCacheTest {
  private static final ChannelId CHANNEL = ChannelId.fromName("crew");

  private final Authority authority = Authority.fromSeed(5);
  private final Workload workload = createWorkload();
  @TempDir Path directory;

  @Test
  void givesEachDeviceVerifiablePrefix() throws IOException {
    HistoryCache cache =
        HistoryCache.buildHistory(
            workload, authority, directory.resolve("cache"), List.of(0, 1, 2, 3));
    DeviceIdentity verifier = authority.deriveDevice(9, DeviceClass.PHONE);
    for (int device = 0; device < 4; device++) {
      try (DiskStore store = openStore(cache, "store" + device, device)) {
        ChannelLog log = store.openLog(CHANNEL);
        long verifiedCount = 0;
        for (FeedPosition head : log.getHeads()) {
          MessageRange range =
              log.readRange(head, 1, head.sequence(), MessageRange.MAX_PAYLOAD_BYTES);
          assertThat(verifier.verifyRange(CHANNEL, range, range.credential()).getEnd())
              .isEqualTo(head);
          verifiedCount += range.posts().size();
        }
        assertThat(verifiedCount).isEqualTo(workload.getInitialMessageCount(device, 0));
      }
    }
    assertThat(workload.getInitialMessageCount(2, 0)).isStrictlyBetween(0, 60);
  }

  @Test
  void writesSameMessagesOnEveryMachine() throws IOException {
    HistoryCache first =
        HistoryCache.buildHistory(workload, authority, directory.resolve("a"), List.of(0, 2));
    HistoryCache second =
        HistoryCache.buildHistory(
            createWorkload(), Authority.fromSeed(5), directory.resolve("b"), List.of(2));
    try (DiskStore firstStore = openStore(first, "store-a", 2);
        DiskStore secondStore = openStore(second, "store-b", 2)) {
      assertThat(firstStore.openLog(CHANNEL).getHeads())
          .hasSize(2)
          .isEqualTo(secondStore.openLog(CHANNEL).getHeads());
    }
  }

  private DiskStore openStore(HistoryCache cache, String name, int device) throws IOException {
    cache.populateStore(directory.resolve(name), device);
    return DiskStore.open(directory.resolve(name), new MemberId(0), Runnable::run, Runnable::run);
  }

  private static Workload createWorkload() {
    WorkloadBuilder builder = new WorkloadBuilder("test", 5, Micros.SECOND);
    List<Integer> channels = List.of(builder.resolveChannel("crew"));
    for (long syncedUntil : List.of(0L, 0L, -50 * Micros.SECOND, Device.EMPTY_STORE)) {
      int index = builder.getDeviceCount();
      builder.addDevice(
          new Device(
              index,
              "d" + index,
              DeviceClass.PHONE,
              NatType.PUBLIC,
              channels,
              AccessLink.IDEAL,
              false,
              syncedUntil));
    }
    List<History.AuthorCount> counts =
        List.of(new History.AuthorCount(0, 40), new History.AuthorCount(1, 20));
    return builder.addHistory(new History(0, -100 * Micros.SECOND, 0, 64, counts)).build();
  }
}
