package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.retention.ClockFrame.Step;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The forward steps of the wall clock that this device's processes have observed. For every past
 * moment it keeps the largest ones since, so that neither a restart nor many short suspensions hide
 * a step from a neighbor that was stopped during it. Only neighbors of release 0.2.0 use them.
 */
final class ClockSteps {
  /** The number of largest steps that such a neighbor compares. */
  private static final int COMPARED_COUNT = 4;

  /** Oldest first. */
  private final List<Step> steps = new ArrayList<>();

  private final StoredValue storedSteps;

  ClockSteps(NodeContext context) {
    storedSteps = new StoredValue(context, "clock-steps", this::writeSteps);
    storedSteps.readEntries(
        reader -> steps.add(new Step(reader.readVarint(), reader.readVarint())));
  }

  List<Step> getSteps() {
    return List.copyOf(steps);
  }

  void addStep(Step added) {
    steps.add(added);
    for (int index = steps.size() - 1; index >= 0; index--) {
      long sizeMillis = steps.get(index).sizeMillis();
      if (steps.subList(index + 1, steps.size()).stream()
              .filter(later -> later.sizeMillis() >= sizeMillis)
              .count()
          >= COMPARED_COUNT) {
        steps.remove(index);
      }
    }
    if (steps.size() > ClockFrame.MAX_STEP_COUNT) {
      steps.remove(Collections.min(steps, Comparator.comparingLong(Step::sizeMillis)));
    }
    storedSteps.markDirty();
  }

  /** Stores the steps, if that is still to do. */
  void flush() {
    storedSteps.flush();
  }

  private void writeSteps(WireWriter writer) {
    for (Step step : steps) {
      writer.writeVarint(step.sizeMillis());
      writer.writeVarint(step.endMillis());
    }
  }
}
