package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import org.junit.jupiter.api.Test;

/** A NAT keeps the mappings of punches for five minutes, also those of an earlier process. */
class PunchBudgetRestartTest {
  private static final int MAX_MAPPING_COUNT = 896;

  private final TestNetwork network = new TestNetwork(1);

  @Test
  void oneProcessKeepsTheLimit() {
    assertThat(countMappings(false)).isBetween(1, MAX_MAPPING_COUNT);
  }

  @Test
  void twoProcessesOfADeviceKeepTheLimitTogether() {
    assertThat(countMappings(true)).as("mappings in 80 s").isLessThanOrEqualTo(MAX_MAPPING_COUNT);
  }

  /** Returns the mappings that a phone's punches may consume in two catch-ups of 40 s. */
  private int countMappings(boolean isRestarted) {
    network.addMembers(2, PUBLIC, LAPTOP);
    network.addMember(CONE, LAPTOP, "alpha");
    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha");
    int mappingCount = 0;
    for (int elapsedSeconds = 0; elapsedSeconds < 80; elapsedSeconds++) {
      if (isRestarted && elapsedSeconds == 40) {
        phone.start();
      }
      phone.membership.requestSources(ChannelId.fromName("alpha"), 1);
      network.runFor(1000);
      for (TestTransport.StartedPunch punch : phone.transport.startedPunches) {
        while (punch.lease().tryConsume(32)) {
          mappingCount += 32;
        }
      }
    }
    return mappingCount;
  }
}
