package io.balticrelay.testbed.experiment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.testbed.check.Distribution;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.simulator.SimulatedDevice;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Adds a photo to some of a workload's posts, and has some of the online followers open each.
 * Authors and readers are drawn among the devices that stay online until the timeout.
 */
public final class PhotoExperiment {
  /** A call that never ends counts with this time. */
  private static final int TIMEOUT_MILLIS = 20_000;

  /** A device that has just come online has no link yet, and no message with a reference either. */
  private static final long JOIN_MICROS = 3 * Micros.SECOND;

  private static final long STEP_MICROS = 20_000;

  private final Simulation simulation;
  private final Workload workload;
  private final Options options;
  private final Random random;
  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(Comparator.comparingLong(Action::timeMicros));
  private final Queue<Long> saveMillis = new ConcurrentLinkedQueue<>();
  private final Queue<Long> openMillis = new ConcurrentLinkedQueue<>();
  private int photoCount;
  private int openCount;

  /**
   * What the users do.
   *
   * @param openWindowSeconds each reader opens the photo at a random time within this after its
   *     post
   */
  public record Options(
      int photoBytes, double postFraction, double readerFraction, double openWindowSeconds) {}

  /** The distributions include the unfinished calls. */
  public record Result(
      RunResult run,
      Distribution saveMillis,
      int unsavedCount,
      Distribution openMillis,
      int unopenedCount) {}

  private record Action(long timeMicros, Runnable task) {}

  private PhotoExperiment(Simulation simulation, Options options) {
    this.simulation = simulation;
    this.options = options;
    workload = simulation.getWorkload();
    random = new Random(workload.getSeed());
  }

  /** Runs all of {@code simulation}. */
  public static Result runExperiment(Simulation simulation, Options options) {
    return new PhotoExperiment(simulation, options).runActions();
  }

  private Result runActions() {
    for (Event event : workload.getEvents()) {
      if (event instanceof Event.Post post
          && random.nextDouble() < options.postFraction()
          && staysOnline(post.device(), post.timeMicros())) {
        addPhoto(post);
      }
    }
    while (!actions.isEmpty()) {
      Action action = actions.remove();
      long timeMicros = action.timeMicros() / STEP_MICROS * STEP_MICROS;
      if (timeMicros > simulation.getTimeMicros()) {
        simulation.runUntil(timeMicros);
      }
      action.task().run();
    }
    return new Result(
        simulation.finishRun(),
        createDistribution(saveMillis, photoCount),
        photoCount - saveMillis.size(),
        createDistribution(openMillis, openCount),
        openCount - openMillis.size());
  }

  private void addPhoto(Event.Post post) {
    AttachmentId id =
        new AttachmentId(
            simulation.getDirectory().getChannelId(post.channel()),
            options.photoBytes(),
            new Hash(random.nextLong(), 0, 0, 0));
    photoCount++;
    actions.add(
        new Action(
            post.timeMicros(),
            () ->
                simulation
                    .getDevice(post.device())
                    .getAttachments()
                    .putAttachment(id, saveMillis::add)));
    for (int device = 0; device < workload.getDevices().size(); device++) {
      long timeMicros =
          post.timeMicros()
              + STEP_MICROS
              + Micros.fromSeconds(random.nextDouble() * options.openWindowSeconds());
      if (random.nextDouble() < options.readerFraction()
          && device != post.device()
          && staysOnline(device, timeMicros)
          && workload
              .getTimeline(device)
              .getState(timeMicros)
              .channels()
              .contains(post.channel())) {
        SimulatedDevice reader = simulation.getDevice(device);
        openCount++;
        actions.add(
            new Action(
                timeMicros,
                () -> reader.getAttachments().readAttachment(id, TIMEOUT_MILLIS, openMillis::add)));
      }
    }
  }

  private boolean staysOnline(int device, long timeMicros) {
    long endMicros = timeMicros + 1_000L * TIMEOUT_MILLIS;
    return endMicros < workload.getDurationMicros()
        && workload.getTimeline(device).findInactiveTime(timeMicros - JOIN_MICROS) > endMicros;
  }

  private static Distribution createDistribution(Collection<Long> finishedMillis, int callCount) {
    Distribution distribution = new Distribution();
    finishedMillis.forEach(distribution::add);
    for (int index = finishedMillis.size(); index < callCount; index++) {
      distribution.add(TIMEOUT_MILLIS);
    }
    return distribution;
  }
}
