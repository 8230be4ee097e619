package io.balticrelay.testbed.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testing.ExpectedFailure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds of {@code baltic experiment random-faults --extended} whose failures have no fix. */
class OpenFaultBugsTest {
  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvSource({
    "124160, saved messages are missing at the deadline behind one slow relay",
    "3006587, a link is half done for 36 s"
  })
  @ExpectedFailure("a simulated fleet misses a deadline")
  void keepsThePromisesWithAFaultyMember(long seed, String knownViolation) {
    assertThat(new RandomFaultRun(seed, FaultSet.EXTENDED).findProblems())
        .as("problems; known: %s", knownViolation)
        .isEmpty();
  }
}
