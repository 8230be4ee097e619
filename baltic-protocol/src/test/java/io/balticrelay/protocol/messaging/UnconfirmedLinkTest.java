package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnconfirmedLinkTest {
  @Test
  void linkWithoutAFrameKeepsNoClaim() {
    FakeFleet fleet = new FakeFleet(1);
    List<FakeDevice> laptops = fleet.addMesh(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, laptops.get(0));
    fleet.advanceTime(5_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    fleet.linkDevices(phone, laptops.get(1));
    phone.findLink(laptops.get(1)).isConfirmed = false;
    phone.findLink(laptops.get(1)).isOpen = false;

    phone.findLink(laptops.get(0)).close();
    fleet.advanceTime(1_000);

    assertThat(phone.getStatus().isCaughtUp()).isFalse();
  }
}
