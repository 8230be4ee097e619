package io.balticrelay.testbed.check;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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

  /** Returns whether the mean live traffic ever exceeds the usable downlink in the session. */
  boolean isSaturated(int device, Session session) {
    long time =
        run.getTimeline(device)
            .findTime(
                session.interval().startMicros(),
                state ->
                    state.channels().stream().mapToDouble(this::getLiveBytesPerSecond).sum()
                        > Limits.USABLE_CAPACITY * state.link().getDownBytesPerSecond());
    return time < session.interval().endMicros();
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
    long symmetricDemand = 0;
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
    double publicSupply = 0;
    if (isSymmetric(device)) {
      for (Device other : run.workload.getDevices()) {
        if (other.natType() != NatType.CONE
            && availability.canReach(device, other.index(), timeMicros)) {
          publicSupply +=
              other.isPublic() ? getLink(other.index(), timeMicros).getUpBytesPerSecond() : 0;
          symmetricDemand +=
              other.isPublic() ? 0 : countCompetingBytes(other.index(), session, each -> true);
        }
      }
    }
    return Math.max(
        supply == 0 ? 0 : demand / supply, publicSupply == 0 ? 0 : symmetricDemand / publicSupply);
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

  private double getLiveBytesPerSecond(int channel) {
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
