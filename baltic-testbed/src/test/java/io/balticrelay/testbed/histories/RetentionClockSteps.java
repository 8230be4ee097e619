package io.balticrelay.testbed.histories;

import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** The step of {@link Feature#SHARED_CLOCK_ERROR} with {@link Feature#SHORT_PROCESSES}. */
final class RetentionClockSteps {
  /** Covers a pruning run and its lookup of the policy. */
  private static final int PRUNING_MILLIS = 30_000;

  private final World world;
  private final LongSupplier errorSource;

  /** Takes an {@code errorSource} that draws clock errors. */
  RetentionClockSteps(World world, LongSupplier errorSource) {
    this.world = world;
    this.errorSource = errorSource;
  }

  /** A time server changes its answer while no node runs. Some machines also reboot. */
  void stepClocksDuringRestart() throws IOException {
    boolean isCorrection = world.devices.stream().anyMatch(device -> device.clockErrorMillis != 0);
    long errorMillis = isCorrection ? 0 : errorSource.getAsLong();
    List<Device> runningDevices = world.devices.stream().filter(Device::isRunning).toList();
    for (Device device : runningDevices) {
      if (world.features.contains(Feature.POWER_LOSS) && world.drawChance(0.5)) {
        device.losePower();
      } else {
        device.killProcess();
      }
    }
    for (Device device : world.devices) {
      device.setClockError(errorMillis);
      device.discardBackup();
    }
    runningDevices.forEach(Device::bringOnline);
    world.runFor(PRUNING_MILLIS);
  }
}
