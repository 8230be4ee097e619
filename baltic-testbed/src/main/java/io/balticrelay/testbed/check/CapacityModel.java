package io.balticrelay.testbed.check;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Whether the links could have carried what a session had to receive. */
final class CapacityModel {
  /** Returns that start within this time of each other compete for the same uplinks. */
  private static final long COMPETITION_MICROS = 30 * Micros.SECOND;

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final HolderAvailability availability;
  private final Map<Integer, Double> liveBytesPerSecondByChannel = new HashMap<>();

  CapacityModel(MergedRecord run, Backlogs backlogs, HolderAvailability availability) {
    this.run = run;
    this.backlogs = backlogs;
    this.availability = availability;
  }

  /**
   * Returns the exemption that applies if a session had {@code availableMicros} for its backlog.
   */
  Optional<Finding> findExemption(int device, Session session, long availableMicros) {
    long start = session.interval().startMicros();
    double usableSeconds = Limits.USABLE_CAPACITY * Micros.toSeconds(availableMicros);
    long deviceBytes =
        backlogs.findSessions(device, start).stream().mapToLong(backlogs::countMissingBytes).sum();
    if (deviceBytes > usableSeconds * computeMeanDownlink(device, start, availableMicros)) {
      return Optional.of(Finding.DOWNLINK_CAPACITY);
    }
    Interval competition = new Interval(start - COMPETITION_MICROS, start + COMPETITION_MICROS);
    long middle = start + Math.min(availableMicros, Limits.CATCH_UP_MICROS) / 2;
    double seconds = Micros.toSeconds(availableMicros);
    double uplinkLoad =
        Math.max(
            computeFollowerLoad(device, session.channel(), middle, competition, seconds),
            computePublicLoad(device, middle, competition, seconds));
    return backlogs.countMissingBytes(session) > 0 && uplinkLoad > Limits.USABLE_CAPACITY
        ? Optional.of(Finding.UPLINK_CAPACITY)
        : Optional.empty();
  }

  /**
   * Returns whether the mean live traffic ever exceeds the usable downlink in the session or,
   * behind a symmetric NAT, whether the public uplinks were overloaded on average.
   */
  boolean isSaturated(int device, Session session) {
    long end = session.interval().endMicros();
    Predicate<DeviceState> exceedsDownlink =
        state ->
            getLiveBytesPerSecond(state)
                > Limits.USABLE_CAPACITY * state.link().getDownBytesPerSecond();
    return run.getTimeline(device).findTime(session.interval().startMicros(), exceedsDownlink) < end
        || computePublicLoad(
                device,
                end - 1,
                session.interval(),
                Micros.toSeconds(session.interval().getLengthMicros()))
            > Limits.USABLE_CAPACITY;
  }

  /**
   * Divides the payload rate that symmetric devices need, for live traffic and to finish the
   * returns in {@code competition} within {@code seconds}, by the public uplinks, through which all
   * of it flows. Returns 0 unless {@code device} is symmetric and can reach a public one.
   */
  private double computePublicLoad(
      int device, long timeMicros, Interval competition, double seconds) {
    if (!isSymmetric(device)) {
      return 0;
    }
    double supply = 0;
    double demand = 0;
    for (Device other : run.workload.getDevices()) {
      if (other.natType() != NatType.CONE
          && availability.canReach(device, other.index(), timeMicros)) {
        DeviceState state = run.getTimeline(other.index()).getState(timeMicros);
        if (other.isPublic()) {
          supply += state.link().getUpBytesPerSecond();
        } else {
          demand +=
              getLiveBytesPerSecond(state)
                  + countBacklogBytes(other.index(), competition, channel -> true) / seconds;
        }
      }
    }
    return supply == 0 ? 0 : demand / supply;
  }

  private double computeMeanDownlink(int device, long startMicros, long lengthMicros) {
    return IntStream.range(0, (int) (lengthMicros / Micros.SECOND))
        .mapToDouble(
            second -> getLink(device, startMicros + second * Micros.SECOND).getDownBytesPerSecond())
        .average()
        .orElse(0);
  }

  /**
   * Divides the payload rate that the returns to a channel need by the uplinks of its other
   * reachable followers, or returns 0 if there are none.
   */
  private double computeFollowerLoad(
      int device, int channel, long timeMicros, Interval competition, double seconds) {
    double supply = 0;
    long demandBytes = 0;
    for (int other : run.getFollowers(channel)) {
      if (availability.canReach(device, other, timeMicros)) {
        long backlogBytes = countBacklogBytes(other, competition, each -> each == channel);
        demandBytes += backlogBytes;
        if (backlogBytes == 0
            && run.getTimeline(other).getState(timeMicros).channels().contains(channel)) {
          supply += getLink(other, timeMicros).getUpBytesPerSecond();
        }
      }
    }
    return supply == 0 ? 0 : demandBytes / seconds / supply;
  }

  private long countBacklogBytes(int device, Interval starts, IntPredicate isChannelIncluded) {
    return run.getDevices().get(device).sessions().stream()
        .filter(
            session ->
                starts.contains(session.interval().startMicros())
                    && isChannelIncluded.test(session.channel()))
        .mapToLong(backlogs::countMissingBytes)
        .sum();
  }

  private double getLiveBytesPerSecond(DeviceState state) {
    return state.channels().stream().mapToDouble(this::getChannelBytesPerSecond).sum();
  }

  private double getChannelBytesPerSecond(int channel) {
    return liveBytesPerSecondByChannel.computeIfAbsent(
        channel,
        unused -> {
          ChannelMessages messages = run.workload.getMessages(channel);
          long bytes =
              IntStream.range(messages.getHistoryCount(), messages.getCount())
                  .mapToLong(messages::getSize)
                  .sum();
          return bytes / Micros.toSeconds(run.workload.getDurationMicros());
        });
  }

  private boolean isSymmetric(int device) {
    return run.workload.getDevices().get(device).natType() == NatType.SYMMETRIC;
  }

  private AccessLink getLink(int device, long timeMicros) {
    return run.getTimeline(device).getState(timeMicros).link();
  }
}
