package io.balticrelay.testbed.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  private static final int PORT_COUNT = 250;

  @Test
  void givesDisjointRangesToRunsThatDrawTheSamePositionBeforeAnyNodeHasStarted()
      throws IOException {
    try (PortReservation first = PortReservation.reservePorts(PORT_COUNT, new Random(1));
        PortReservation second = PortReservation.reservePorts(PORT_COUNT, new Random(1))) {
      assertThat(Math.abs(first.getFirstPort() - second.getFirstPort()))
          .isGreaterThanOrEqualTo(PORT_COUNT);
    }
  }
}
