package io.balticrelay.testbed.histories;

import java.io.IOException;

/** The steps and the check of {@link Feature#SHORT_PROCESSES}. */
final class ShortProcessSteps {

  private final World world;

  ShortProcessSteps(World world) {
    this.world = world;
  }

  /** Kills {@code device} during its first comparisons, which may leave it a part of a roster. */
  void interruptComparisons(Device device) throws IOException {
    device.killProcess();
    device.bringOnline();
    world.runFor(world.drawLogUniform(1_000));
    device.killProcess();
  }
}
