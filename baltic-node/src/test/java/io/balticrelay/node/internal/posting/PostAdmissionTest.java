package io.balticrelay.node.internal.posting;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are virtual. The timers run once in each step, so a long step is a stall. */
class PostAdmissionTest implements Scheduler {
  private static final int TIMELY_STEP_MILLIS = 40;
  private static final int LATE_STEP_MILLIS = 100;

  private final List<Runnable> tasks = new ArrayList<>();
  private long nowMillis;
  private long unsavedCount;
  private int refusedCount;
  private final PostAdmission admission = new PostAdmission(this, () -> unsavedCount);

  @Override
  public long getTimeMillis() {
    return nowMillis;
  }

  @Override
  public long getWallTimeMillis() {
    return nowMillis;
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  private void runLoad(int seconds, int stepMillis, int postsPerSecond, int savesPerSecond) {
    for (int step = 0; step < 1000 * seconds / stepMillis; step++) {
      runStep(stepMillis, postsPerSecond, savesPerSecond);
    }
  }

  private void runStep(int stepMillis, int postsPerSecond, int savesPerSecond) {
    nowMillis += stepMillis;
    List<Runnable> dueTasks = List.copyOf(tasks);
    tasks.clear();
    dueTasks.forEach(Runnable::run);
    for (int index = 0; index < postsPerSecond * stepMillis / 1000; index++) {
      if (admission.tryAcquire(1)) {
        admission.onPosted(1);
        admission.release(1);
        unsavedCount++;
      } else {
        refusedCount++;
      }
    }
    for (int index = 0; index < savesPerSecond * stepMillis / 1000 && unsavedCount > 0; index++) {
      admission.onSaved();
      unsavedCount--;
    }
  }

  @Test
  void keepsTheQueueShortAndFullDuringAnOverloadAndAdmitsEverythingAfterIt() {
    runLoad(30, LATE_STEP_MILLIS, 2000, 1000);
    assertThat(unsavedCount).isBetween(500L, 1100L);

    runLoad(1, LATE_STEP_MILLIS, 500, 1000);
    refusedCount = 0;
    runLoad(10, LATE_STEP_MILLIS, 500, 1000);

    assertThat(refusedCount).isZero();
  }

  @Test
  void clientThatWaitsAfterARefusalRegainsItsRate() {
    int savesPerSecond = 10_000;
    int batchSize = 1000;
    runLoad(5, LATE_STEP_MILLIS, 2 * savesPerSecond, savesPerSecond);
    assertThat(refusedCount).isPositive();
    runLoad(3, LATE_STEP_MILLIS, 0, savesPerSecond);

    // The client posts five batches, and then waits until they are saved.
    long startMillis = nowMillis;
    for (int batchCount = 1; batchCount <= 200; batchCount++) {
      while (!admission.tryAcquire(batchSize)) {
        runLoad(1, LATE_STEP_MILLIS, 0, savesPerSecond);
      }
      admission.onPosted(batchSize);
      admission.release(batchSize);
      unsavedCount += batchSize;
      runStep(LATE_STEP_MILLIS, 0, 0);
      while (batchCount % 5 == 0 && unsavedCount > 0) {
        runStep(LATE_STEP_MILLIS, 0, savesPerSecond);
      }
    }

    // Without any refusal, the batches take 40 s.
    assertThat(nowMillis - startMillis).isLessThan(50_000);
  }

  @ParameterizedTest(name = "{4}")
  @CsvSource({
    TIMELY_STEP_MILLIS + ", 2000, 100, 0, a slow link",
    LATE_STEP_MILLIS + ", 2000, 0, 0, no holders",
    LATE_STEP_MILLIS + ", 10, 100, 20000, a backlog of offline posts",
    LATE_STEP_MILLIS + ", 2000, 2000, 0, a sustainable rate"
  })
  void refusesNothingWithoutAnOverload(
      int stepMillis, int postsPerSecond, int savesPerSecond, int backlogCount, String reason) {
    unsavedCount = backlogCount;

    runLoad(30, stepMillis, postsPerSecond, savesPerSecond);

    assertThat(refusedCount).as(reason).isZero();
  }
}
