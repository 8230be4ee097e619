package io.balticrelay.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.transport.packet.DataPacket;
import org.junit.jupiter.api.Test;

class FairShareLimitTest {
  private final FairShareLimit limit = new FairShareLimit();

  private void loseBehindQueue(long packetNumber) {
    long nowMicros = 1000 * packetNumber;
    limit.endRound(true, false, 1, nowMicros);
    limit.onCongestion(
        new SentPacket(new DataPacket(1, packetNumber), nowMicros), 100_000, 1, nowMicros);
  }

  @Test
  void isolatedLossesStartNoLimit() {
    for (int number = 1000; number < 10_000; number += 1000) {
      loseBehindQueue(number);
    }
    assertThat(limit.isActive()).isFalse();

    loseBehindQueue(9100);

    assertThat(limit.getWindowBytes(1)).isEqualTo(85_000);
  }
}
