package io.balticrelay.testbed.check;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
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
    long middle = start + Math.min(availableMicros, Limits.CATCH_UP_MICROS) / 2;
    if (backlogs.countMissingBytes(session) > 0
        && computeUplinkSeconds(device, session, middle) > usableSeconds) {
      return Optional.of(Finding.UPLINK_CAPACITY);
    }
    return Optional.empty();
  }

  /**
   * Returns whether the mean live traffic ever exceeds the usable downlink in the session or,
   * behind a symmetric NAT, what the public uplinks can carry to all such devices at its end.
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
                other -> getLiveBytesPerSecond(run.getTimeline(other).getState(end - 1)))
            > Limits.USABLE_CAPACITY;
  }

  /**
   * Divides the demand of the symmetric devices within reach by the uplinks of the public ones,
   * through which all of it flows. Returns 0 unless {@code device} is symmetric and can reach a
   * public one.
   */
  private double computePublicLoad(int device, long timeMicros, IntToDoubleFunction getDemand) {
    if (!isSymmetric(device)) {
      return 0;
    }
    double supply = 0;
    double demand = 0;
    for (Device other : run.workload.getDevices()) {
      if (other.natType() != NatType.CONE
          && availability.canReach(device, other.index(), timeMicros)) {
        supply += other.isPublic() ? getLink(other.index(), timeMicros).getUpBytesPerSecond() : 0;
        demand += other.isPublic() ? 0 : getDemand.applyAsDouble(other.index());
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
   * Returns the time that the reachable followers' uplinks need for all competing returns to the
   * channel, or 0 if no follower is a source. Devices behind symmetric NATs share the public ones.
   */
  private double computeUplinkSeconds(int device, Session session, long timeMicros) {
    double supply = 0;
    long demand = 0;
    for (int other : run.getFollowers(session.channel())) {
      if (availability.canReach(device, other, timeMicros)) {
        long competingBytes =
            countCompetingBytes(other, session, each -> each.channel() == session.channel());
        demand += competingBytes;
        if (competingBytes == 0
            && run.getTimeline(other).getState(timeMicros).channels().contains(session.channel())) {
          supply += getLink(other, timeMicros).getUpBytesPerSecond();
        }
      }
    }
    return Math.max(
        supply == 0 ? 0 : demand / supply,
        computePublicLoad(
            device,
            timeMicros,
            other -> (double) countCompetingBytes(other, session, each -> true)));
  }

  private long countCompetingBytes(int device, Session session, Predicate<Session> filter) {
    return run.getDevices().get(device).sessions().stream()
        .filter(
            other ->
                Math.abs(other.interval().startMicros() - session.interval().startMicros())
                    <= COMPETITION_MICROS)
        .filter(filter)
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
