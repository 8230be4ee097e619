package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts what a {@link ShortReturn} costs. Most of its CPU time goes into loading, interpreting and
 * compiling code, and so follows the numbers of classes and methods that it runs. The transport is
 * simulated and not counted. See journal/decisions/fixed-cpu-time.md.
 */
class ReturnCostTest {
  /** Those of classes and methods are 15% above their counts, and the others at least 25%. */
  private static final Map<String, Long> LIMITS =
      Map.of(
          "classes",
          710L,
          "methods",
          4_850L,
          "compiled_methods",
          2_030L,
          "calls",
          1_080_000L,
          "links",
          7L,
          "handshakes",
          9L,
          "received_frames",
          230L,
          "received_bytes",
          435_000L,
          "sent_frames",
          345L,
          "sent_bytes",
          34_000L);

  @Test
  void shortReturnStaysWithinItsLimits(@TempDir Path directory) throws Exception {
    Callable<?> shortReturn =
        (Callable<?>)
            new CallCounter.Loader()
                .loadClass(ShortReturn.class.getName())
                .getConstructor(Path.class)
                .newInstance(directory);

    Map<?, ?> costs = (Map<?, ?>) shortReturn.call();

    LIMITS.forEach(
        (name, limit) ->
            assertThat((Long) costs.get(name)).as("%s of %s", name, costs).isBetween(1L, limit));
  }
}
