package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.sync.DigestFrame;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApplicationDigestTest {
  private final FakeFleet fleet = new FakeFleet(1);

  private LastWriterWinsMap attachMap(FakeDevice device) {
    LastWriterWinsMap map = new LastWriterWinsMap();
    device.service.attachDigest(FakeFleet.CHANNEL, map);
    return map;
  }

  @Test
  void convergesAlongChainAfterConcurrentWritesLargerThanOneFrame() {
    List<LastWriterWinsMap> maps = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      maps.add(attachMap(fleet.addFollower(DeviceClass.LAPTOP)));
      maps.get(index).put("shared", new byte[] {(byte) index});
    }
    for (int index = 0; index < 20; index++) {
      maps.get(0).put("large" + index, new byte[60_000]);
    }

    for (int index = 1; index < 4; index++) {
      fleet.linkDevices(fleet.devices.get(index - 1), fleet.devices.get(index));
    }
    fleet.advanceTime(2_000);

    for (LastWriterWinsMap map : maps) {
      assertThat(map.get("shared")).isEqualTo(maps.get(0).get("shared"));
      assertThat(map.summarize()).isEqualTo(maps.get(0).summarize());
    }
    assertThat(maps.get(3).get("large19")).hasSize(60_000);
  }

  @Test
  void spreadsAnnouncedOverwrite() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    LastWriterWinsMap first = attachMap(laptops.get(0));
    LastWriterWinsMap second = attachMap(laptops.get(1));
    first.put("key", new byte[] {9});
    fleet.advanceTime(300);

    second.put("key", new byte[] {1});
    laptops.get(1).service.announceDigest(FakeFleet.CHANNEL);
    fleet.advanceTime(300);

    assertThat(first.get("key")).containsExactly(1);
  }

  @Test
  void countsMalformedDeltasReportsTheFirstAndKeepsState() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    LastWriterWinsMap map = attachMap(laptops.get(1));
    map.put("key", new byte[] {1});

    DigestFrame frame = new DigestFrame(FakeFleet.CHANNEL, DigestFrame.Step.DELTA, new byte[] {5});
    laptops.get(0).links.get(0).sendFrame(frame);
    laptops.get(0).links.get(0).sendFrame(frame);
    fleet.advanceTime(100);

    assertThat(laptops.get(1).getCounter("application_digest_failures")).isEqualTo(2);
    assertThat(laptops.get(1).digestFailures).hasSize(1);
    assertThat(map.get("key")).containsExactly(1);
  }
}
