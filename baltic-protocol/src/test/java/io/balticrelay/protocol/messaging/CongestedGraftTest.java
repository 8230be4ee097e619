package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.CongestionLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A congested member of many channels, whose parent's pushes do not arrive. */
class CongestedGraftTest {
  private static final int REPAIR_TIMEOUT_MILLIS = 15_000;
  private static final int OTHER_CHANNEL_COUNT = 8;

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(5);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
  private MemberId parentId;
  private FakeDevice author;

  @BeforeEach
  void dropFramesOfParent() {
    List<ChannelId> channels = new ArrayList<>(List.of(FakeFleet.CHANNEL));
    for (int index = 0; index < OTHER_CHANNEL_COUNT; index++) {
      channels.add(ChannelId.fromName("other" + index));
    }
    phone.setCarriedChannels(channels);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);
    parentId = phone.getStatus().eagerPeers().get(0);
    for (FakeDevice laptop : laptops) {
      if (laptop.id.equals(parentId)) {
        laptop.findLink(phone).filter = frame -> null;
      } else {
        author = laptop;
      }
    }
    phone.congestionLevel = CongestionLevel.CONGESTED;
  }

  @Test
  void repairAddsNoEagerLink() {
    long graftCount = phone.getCounter("grafts_sent");

    author.postMessage();
    fleet.advanceTime(REPAIR_TIMEOUT_MILLIS);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(1);
    assertThat(phone.getCounter("grafts_sent")).isEqualTo(graftCount);
    assertThat(phone.getStatus().eagerPeers()).containsExactly(parentId);
  }

  @Test
  void repeatedRepairsReplaceTheParent() {
    for (int index = 0; index < 4; index++) {
      author.postMessage();
      fleet.advanceTime(REPAIR_TIMEOUT_MILLIS);
    }

    assertThat(phone.getLog().getMessageCount()).isEqualTo(4);
    assertThat(phone.getStatus().eagerPeers()).hasSize(1).doesNotContain(parentId);
  }
}
