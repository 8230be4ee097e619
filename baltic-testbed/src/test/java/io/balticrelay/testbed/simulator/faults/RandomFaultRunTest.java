package io.balticrelay.testbed.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomFaultRunTest {
  static LongStream listFirstSeeds() {
    return LongStream.rangeClosed(1, 25);
  }

  @ParameterizedTest
  @MethodSource("listFirstSeeds")
  void keepsThePromisesUnderRandomFaults(long seed) {
    assertThat(new RandomFaultRun(seed).findProblems()).isEmpty();
  }
}
