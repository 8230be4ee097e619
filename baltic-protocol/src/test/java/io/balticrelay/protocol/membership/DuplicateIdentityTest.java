package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DuplicateIdentityTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP, "alpha");
  private final TestMember phone = network.addMember(CONE, PHONE, "alpha");

  @Test
  void bothDevicesAndTheirPeerReportOneIdentityOnTwoDevices() {
    TestMember clone = network.addMember(phone.getCredential(), CONE, PHONE, "alpha");

    network.runFor(45_000);

    assertThat(network.members).allMatch(member -> member.duplicatedMembers.contains(phone.id));
    for (TestMember device : List.of(phone, clone)) {
      assertThat(device.membership.getDuplicateIdentityReporter()).isEqualTo(contact.id);
    }
  }

  @Test
  void restartsBehindALongQueueAreNoDuplicate() {
    network.runFor(5000);
    phone.queueMillis = 8000;
    for (int restartCount = 1; restartCount < 30; restartCount++) {
      network.runFor(1000L * restartCount);
      phone.start();
    }

    assertThat(network.members).allMatch(member -> member.duplicatedMembers.isEmpty());
  }
}
