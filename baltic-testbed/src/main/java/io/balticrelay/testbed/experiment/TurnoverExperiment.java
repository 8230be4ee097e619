package io.balticrelay.testbed.experiment;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.Event;
import java.util.Random;

/**
 * The overlay's quality after every online phone has been replaced ten times. A third of the online
 * devices are laptops, and they restart too, so that no link of the first overlay is left.
 */
public final class TurnoverExperiment {
  private static final int TURNOVER_COUNT = 10;
  private static final double SESSION_SECONDS = 60;
  private static final double DURATION_SECONDS = TURNOVER_COUNT * SESSION_SECONDS;
  private static final int DEVICES_PER_CHANNEL = 200;

  /**
   * The outcome.
   *
   * @param finalOverlay the overlay at the end
   * @param shuffledOverlay a random graph under the same constraints, as {@link ShuffledOverlay}
   *     describes
   */
  public record Result(
      RunResult run,
      RunResult.OverlaySample finalOverlay,
      RunResult.OverlaySample shuffledOverlay) {}

  private TurnoverExperiment() {}

  /** Returns the expected clustering coefficient of a random graph of the same size and degree. */
  public static double computeRandomClustering(RunResult.OverlaySample sample) {
    return sample.meanDegree() / sample.onlineCount();
  }

  /** Returns the approximate mean path length of such a graph. */
  public static double computeRandomPathLength(RunResult.OverlaySample sample) {
    double eulerGamma = 0.5772;
    return (Math.log(sample.onlineCount()) - eulerGamma) / Math.log(sample.meanDegree()) + 0.5;
  }

  public static Result runExperiment(int deviceCount, long seed, int threadCount) {
    Scenario scenario = new Scenario("turnover", seed, DURATION_SECONDS);
    Random random = new Random(seed);
    for (int device = 0; device < deviceCount; device++) {
      String[] channels = ChannelDraw.drawChannels(deviceCount / DEVICES_PER_CHANNEL, random);
      NatType natType = random.nextInt(5) == 0 ? NatType.SYMMETRIC : NatType.CONE;
      if (device % 5 == 0) {
        boolean isContact = device % 100 == 0 || device < 15;
        scenario.addLaptop(isContact ? NatType.PUBLIC : natType, channels);
        double restartSeconds = random.nextDouble(DURATION_SECONDS - SESSION_SECONDS);
        scenario.addOffline(restartSeconds, device, Event.OfflineMode.KILL);
        scenario.addOnline(restartSeconds + 10, device, Event.Disk.INTACT);
      } else {
        addPhone(scenario, natType, channels, random.nextDouble(2 * SESSION_SECONDS));
      }
    }
    SimulationOptions options = SimulationOptions.DEFAULT.withThreadCount(threadCount);
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      RunResult run = simulation.finishRun();
      ShuffledOverlay overlay = new ShuffledOverlay(simulation);
      RunResult.OverlaySample finalOverlay = overlay.measureOverlay();
      overlay.shuffleLinks(random);
      return new Result(run, finalOverlay, overlay.measureOverlay());
    }
  }

  /** Adds a phone that is online and offline in turn, and first changes at {@code phaseSeconds}. */
  private static void addPhone(
      Scenario scenario, NatType natType, String[] channels, double phaseSeconds) {
    boolean isOnline = phaseSeconds < SESSION_SECONDS;
    int device =
        scenario.addDevice(DeviceClass.PHONE, natType, Scenario.PHONE_LINK, isOnline, channels);
    for (int turnover = 0; turnover < TURNOVER_COUNT; turnover++) {
      double seconds = phaseSeconds % SESSION_SECONDS + turnover * SESSION_SECONDS;
      if (isOnline == (turnover % 2 == 0)) {
        scenario.addOffline(seconds, device, Event.OfflineMode.KILL);
      } else {
        scenario.addOnline(seconds, device, Event.Disk.INTACT);
      }
    }
  }
}
