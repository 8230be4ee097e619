package io.balticrelay.testbed.simulator.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EngineTest {
  private static final int LOOP_COUNT = 100;

  @Test
  void runsEventsInTheSameOrderAtAnyThreadCount() {
    List<List<Long>> singleThreaded = recordRandomTraffic(1);

    assertThat(singleThreaded).allSatisfy(log -> assertThat(log).hasSizeGreaterThan(100));
    assertThat(recordRandomTraffic(4)).isEqualTo(singleThreaded);
  }

  @Test
  void runsTimersByTimeAndThenInSchedulingOrder() {
    try (Engine engine = new Engine(1, 0, 1)) {
      VirtualProcess process = new VirtualProcess(engine.createLoop("a"), 0);
      List<Integer> delays = new Random(1).ints(500, 0, 50).boxed().toList();
      List<Integer> executed = new ArrayList<>();
      IntStream.range(0, delays.size())
          .forEach(index -> process.schedule(delays.get(index), () -> executed.add(index)));

      engine.runUntil(1_000_000, () -> {});

      assertThat(executed)
          .hasSameSizeAs(delays)
          .isSortedAccordingTo(
              Comparator.<Integer, Integer>comparing(delays::get).thenComparing(index -> index));
    }
  }

  @Test
  void defersTimersWhilePausedAndDropsThemAfterKill() {
    try (Engine engine = new Engine(1, 0, 1)) {
      VirtualProcess process = new VirtualProcess(engine.createLoop("a"), 7000);
      List<Long> times = new ArrayList<>();
      process.schedule(10, () -> times.add(process.getTimeMillis()));
      process.schedule(900, () -> times.add(process.getTimeMillis()));

      process.pauseProcess();
      engine.runUntil(500_000, () -> {});
      process.resumeProcess();
      engine.runUntil(600_000, () -> {});
      process.killProcess();
      engine.runUntil(1_000_000, () -> {});

      assertThat(times).containsExactly(7500L);
    }
  }

  @Test
  void namesTheDeviceAndTimeOfAnException() {
    try (Engine engine = new Engine(1, 0, 1)) {
      engine.createLoop("d7").schedule(1_500_000, () -> List.of().iterator().remove());

      assertThatThrownBy(() -> engine.runUntil(2_000_000, () -> {}))
          .isInstanceOf(SimulationException.class)
          .hasMessageContaining("device d7 failed at t = 1.500000 s");
    }
  }

  /** Passes tokens between random loops with many equal times, and returns each loop's log. */
  private static List<List<Long>> recordRandomTraffic(int threadCount) {
    try (Engine engine = new Engine(LOOP_COUNT, 0, threadCount)) {
      engine.setLookaheadMicros(10);
      List<EventLoop> loops = new ArrayList<>();
      List<List<Long>> logs = new ArrayList<>();
      for (int index = 0; index < LOOP_COUNT; index++) {
        loops.add(engine.createLoop("d" + index));
        logs.add(new ArrayList<>());
      }
      class Token extends Event {
        int holder;
        long value;

        @Override
        protected void run() {
          List<Long> log = logs.get(holder);
          EventLoop loop = loops.get(holder);
          log.add(value);
          value = value * 31 + log.size();
          holder = Math.floorMod(value >> 3, LOOP_COUNT);
          loop.sendEvent(loops.get(holder), loop.getTimeMicros() + 10 + (value & 3), this);
        }
      }
      for (int index = 0; index < 5 * LOOP_COUNT; index++) {
        Token token = new Token();
        token.holder = index % LOOP_COUNT;
        token.value = index;
        loops.get(token.holder).schedule(0, token);
      }
      engine.runUntil(1000, () -> {});
      return logs;
    }
  }
}
