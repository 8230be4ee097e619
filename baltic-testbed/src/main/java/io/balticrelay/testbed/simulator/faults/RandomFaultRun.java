package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.simulator.Convergence;
import io.balticrelay.testbed.simulator.Problems;
import io.balticrelay.testbed.simulator.SimulatedDevice;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.simulator.disk.SimulatedDisk;
import io.balticrelay.testbed.simulator.engine.SimulationException;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One seed of the random-fault simulation: a random workload, and disk faults on top of it. */
public final class RandomFaultRun {
  private static final SimulationOptions OPTIONS =
      SimulationOptions.DEFAULT.withWarmUpMicros(30 * Micros.SECOND).withCodec();
  private static final double MAX_FULL_SECONDS = 8;

  /** In the last seconds of a run, a device sends little more than a heartbeat on each link. */
  private static final long IDLE_SECONDS = 20;

  private static final long MAX_IDLE_FRAMES_PER_SECOND = 30;

  /** A faulty member stays so for long enough after the other faults to stall a deadline. */
  private static final long FAULTY_MEMBER_END_MICROS = 130 * Micros.SECOND;

  private final long seed;
  private final FaultSet faultSet;
  private final Workload workload;

  public RandomFaultRun(long seed) {
    this(seed, FaultSet.BASIC);
  }

  public RandomFaultRun(long seed, FaultSet faultSet) {
    this.faultSet = faultSet;
    this.seed = seed;
    this.workload = RandomWorkload.generateWorkload(seed, faultSet);
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Returns the violations, the exceptions and the failures to converge. */
  public List<String> findProblems() {
    return findProblems(List.of(), line -> {});
  }

  /** Also writes the trace of {@code tracedDevices}, and the disk faults, to {@code output}. */
  public List<String> findProblems(List<Integer> tracedDevices, Consumer<String> output) {
    try (Simulation simulation = new Simulation(workload, OPTIONS)) {
      simulation.startTrace(tracedDevices, output);
      Set<Integer> refusingDevices = Set.of();
      if (faultSet == FaultSet.EXTENDED) {
        int device = workload.getDevices().size() - 1;
        List<String> faultNames =
            FaultyMember.injectFaults(
                simulation,
                device,
                FAULTY_MEMBER_END_MICROS,
                new Random(new SplittableRandom(seed).split().nextLong()));
        output.accept("d" + device + " has the faults " + faultNames);
        if (faultNames.contains(EndlessRefusals.class.getSimpleName())) {
          refusingDevices = Set.of(device);
        }
      }
      injectDiskFaults(simulation, refusingDevices, output);
      simulation.runUntil(workload.getDurationMicros() - IDLE_SECONDS * Micros.SECOND);
      long earlierFrameCount = simulation.getFrameStatistics().countFrames(Frame.class);
      List<String> problems = new ArrayList<>(Problems.describeViolations(simulation.finishRun()));
      problems.addAll(Convergence.findProblems(simulation));
      long idleRate =
          (simulation.getFrameStatistics().countFrames(Frame.class) - earlierFrameCount)
              / IDLE_SECONDS
              / workload.getDevices().size();
      if (idleRate > MAX_IDLE_FRAMES_PER_SECOND) {
        problems.add("the idle fleet sends " + idleRate + " frames per device and second");
      }
      return problems;
    } catch (SimulationException e) {
      StackTraceElement[] frames = Objects.requireNonNull(e.getCause()).getStackTrace();
      return List.of(e.getMessage() + " at " + Arrays.stream(frames).limit(6).toList());
    }
  }

  /** Workload files cannot express disk faults, so the checker grants no exemption for them. */
  private void injectDiskFaults(
      Simulation simulation, Set<Integer> refusingDevices, Consumer<String> output) {
    Random random = new Random(new SplittableRandom(~seed).nextLong());
    double meanGapSeconds = random.nextBoolean() ? 10 : 100;
    for (double seconds = random.nextDouble(2 * meanGapSeconds);
        seconds < RandomWorkload.FAULT_SECONDS - MAX_FULL_SECONDS;
        seconds += random.nextDouble(2 * meanGapSeconds)) {
      simulation.runUntil(Micros.fromSeconds(seconds));
      int index = random.nextInt(1 + random.nextInt(workload.getDevices().size()));
      SimulatedDevice device = simulation.getDevice(index);
      String prefix = String.format(Locale.ROOT, "%.4f d%d disk ", seconds, index);
      int kind = random.nextInt(3);
      if (kind == 0) {
        SimulatedDisk disk = device.getDisk();
        seconds += random.nextDouble(MAX_FULL_SECONDS);
        output.accept(prefix + "is full until " + seconds);
        disk.setFull(true);
        simulation.runUntil(Micros.fromSeconds(seconds));
        disk.setFull(false);
      } else if (kind == 1 && device.isRunning()) {
        output.accept(prefix + "fails its next sync");
        device.getStore().failNextSync();
      } else if (device.isRunning() && !workload.getChannelNames().isEmpty()) {
        int channel = random.nextInt(workload.getChannelNames().size());
        Random damageRandom = new Random(random.nextLong());
        if (hasOtherHistoryCopy(simulation, index, channel, refusingDevices)) {
          output.accept(prefix + "is damaged in " + workload.getChannelNames().get(channel));
          device.damageLog(channel, damageRandom);
        }
      }
    }
  }

  /**
   * Returns whether the history of {@code channel} is on a disk that is not that of {@code device}
   * and that the workload does not replace later. A workload declares its history saved however few
   * devices hold it, and no protocol survives the loss of every copy. A copy on one of {@code
   * refusingDevices} does not count, because no member can fetch it.
   */
  private boolean hasOtherHistoryCopy(
      Simulation simulation, int device, int channel, Set<Integer> refusingDevices) {
    ChannelId channelId = simulation.getDirectory().getChannelId(channel);
    int historyCount = workload.getMessages(channel).getHistoryCount();
    return IntStream.range(0, workload.getDevices().size())
        .filter(other -> other != device && !refusingDevices.contains(other))
        .filter(
            other ->
                workload.getTimeline(other).findDiskLossTime(simulation.getTimeMicros())
                    == Micros.NEVER)
        .anyMatch(
            other ->
                simulation.getDevice(other).getDisk().getLog(channelId).getMessageCount()
                    >= historyCount);
  }
}
