package io.balticrelay.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownlinkTest {
  @ParameterizedTest
  @CsvSource({
    // gap, its period, the queue in a delay of 150 ms
    "130, 170, 20",
    "50, 100, 100",
    "10, 30, 150",
    "130, 1000, 150"
  })
  void subtractsOnlyLongGapsThatRecur(int gapMillis, int periodMillis, long expectedMillis) {
    Downlink downlink = new Downlink();
    for (long millis = 0; millis < 3000; millis++) {
      if (millis % periodMillis == 0 || millis % periodMillis >= gapMillis) {
        downlink.countSource(-1, 1000 * millis);
        if (millis > 1000) {
          assertThat(downlink.subtractBatchDelay(150_000, 1000 * millis))
              .isEqualTo(1000 * expectedMillis);
        }
      }
    }

    assertThat(downlink.subtractBatchDelay(150_000, 4_000_000)).isEqualTo(150_000);
  }
}
