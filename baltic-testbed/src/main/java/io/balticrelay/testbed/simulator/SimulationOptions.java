package io.balticrelay.testbed.simulator;

/**
 * How a workload is simulated.
 *
 * @param threadCount does not affect the result
 * @param warmUpMicros the time before {@code t} = 0; devices start during its first half
 * @param processStartMicros from an {@code online} event to the new process's first packet
 * @param syncMicros the duration of a disk sync
 * @param usesCodec whether every frame is encoded and decoded, instead of passed as an object
 */
public record SimulationOptions(
    int threadCount,
    long warmUpMicros,
    long processStartMicros,
    long syncMicros,
    boolean usesCodec,
    TreeMode treeMode,
    CpuLimit cpuLimit) {
  public static final SimulationOptions DEFAULT =
      new SimulationOptions(1, 60_000_000, 500_000, 3000, false, TreeMode.ROOTED, CpuLimit.NONE);

  public SimulationOptions {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive, got " + threadCount);
    }
    if (warmUpMicros < 0 || processStartMicros < 0 || syncMicros < 0) {
      throw new IllegalArgumentException(
          String.format(
              "warmUpMicros, processStartMicros and syncMicros must not be negative, got %d, %d and %d",
              warmUpMicros, processStartMicros, syncMicros));
    }
  }

  public SimulationOptions withThreadCount(int count) {
    return new SimulationOptions(
        count, warmUpMicros, processStartMicros, syncMicros, usesCodec, treeMode, cpuLimit);
  }

  public SimulationOptions withWarmUpMicros(long micros) {
    return new SimulationOptions(
        threadCount, micros, processStartMicros, syncMicros, usesCodec, treeMode, cpuLimit);
  }

  public SimulationOptions withCodec() {
    return new SimulationOptions(
        threadCount, warmUpMicros, processStartMicros, syncMicros, true, treeMode, cpuLimit);
  }

  public SimulationOptions withTreeMode(TreeMode mode) {
    return new SimulationOptions(
        threadCount, warmUpMicros, processStartMicros, syncMicros, usesCodec, mode, cpuLimit);
  }

  public SimulationOptions withCpuLimit(CpuLimit limit) {
    return new SimulationOptions(
        threadCount, warmUpMicros, processStartMicros, syncMicros, usesCodec, treeMode, limit);
  }
}
