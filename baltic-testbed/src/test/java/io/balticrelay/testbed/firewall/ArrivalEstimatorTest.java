package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class ArrivalEstimatorTest {
  /** The sender's clock wraps around during each test. */
  private static final long SENDER_OFFSET_MICROS = Integer.MAX_VALUE - 5000L;

  private final ArrivalEstimator estimator = new ArrivalEstimator();

  private long estimateArrival(long sentMicros, long readMicros) {
    return estimator.estimateArrivalMicros(
        InetAddress.getLoopbackAddress(), (int) (sentMicros + SENDER_OFFSET_MICROS), readMicros);
  }

  @Test
  void usesTheReadTimeOutsideOfPauses() {
    estimateArrival(1000, 1100);
    estimator.onReadsPaused(2000);
    estimator.onSocketRead();

    assertThat(estimateArrival(3000, 9000)).isEqualTo(9000);
  }

  @Test
  void keepsTheRealDelayAndTheSpacingOfBundlesDuringPause() {
    estimateArrival(1000, 1100);
    estimator.onReadsPaused(2000);

    assertThat(estimateArrival(3000, 10_000)).isEqualTo(3100);
    assertThat(estimateArrival(7000, 10_000)).isEqualTo(7100);
  }

  @Test
  void correctsOffsetThatPutsArrivalOutsideThePause() {
    estimateArrival(0, 1900);
    estimator.onReadsPaused(2000);
    assertThat(estimateArrival(9900, 10_000)).isEqualTo(10_000);
    estimator.onSocketRead();

    estimator.onReadsPaused(10_000);
    assertThat(estimateArrival(9700, 18_000)).isEqualTo(10_000);
    assertThat(estimateArrival(12_000, 18_000)).isEqualTo(12_300);
  }
}
