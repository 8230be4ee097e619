package io.balticrelay.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.transport.packet.DataPacket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairShareLimitTest {
  private final FairShareLimit limit = new FairShareLimit();

  private void loseBehindQueue(long packetNumber, boolean isApplicationLimited, long windowBytes) {
    long nowMicros = 1000 * packetNumber;
    limit.endRound(true, false, 1, nowMicros);
    SentPacket packet = new SentPacket(new DataPacket(1, packetNumber), nowMicros);
    packet.isApplicationLimited = isApplicationLimited;
    limit.onCongestion(packet, windowBytes, 1, nowMicros);
  }

  @ParameterizedTest
  @CsvSource({"true, 100000", "false, 50000"})
  void firstLossOfApplicationLimitedOrSmallFlowStartsLimit(
      boolean isApplicationLimited, long windowBytes) {
    loseBehindQueue(1000, isApplicationLimited, windowBytes);

    assertThat(limit.isActive()).isTrue();
  }

  @Test
  void isolatedLossesStartNoLimit() {
    for (int number = 1000; number < 10_000; number += 1000) {
      loseBehindQueue(number, false, 100_000);
    }
    assertThat(limit.isActive()).isFalse();

    loseBehindQueue(9100, false, 100_000);

    assertThat(limit.getWindowBytes(1)).isEqualTo(85_000);
  }
}
