package io.balticrelay.testbed.check;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Micros;
import java.util.Locale;
import java.util.Optional;

/**
 * Whether a symmetric NAT has enough mappings for a direct path in time, by the formula of promise
 * 2. It names the cause of a violation, and exempts nothing.
 */
final class PunchModel {
  /** The ports from which a symmetric NAT draws. */
  private static final double PORT_COUNT = 64_512;

  /** A return is beyond the mappings if it has no direct path with a higher probability. */
  private static final double MAX_FAILURE_PROBABILITY = 0.01;

  private final MergedRecord run;
  private final Backlogs backlogs;

  PunchModel(MergedRecord run, Backlogs backlogs) {
    this.run = run;
    this.backlogs = backlogs;
  }

  /** Returns the detail text for a return that is beyond its NAT's mappings, or else nothing. */
  Optional<String> describeMappingShortage(int index, Session session) {
    Device device = run.workload.getDevices().get(index);
    if (device.natType() != NatType.SYMMETRIC || device.network().isUdpBlocked()) {
      return Optional.empty();
    }
    long startMicros = session.interval().startMicros();
    double transferSeconds =
        backlogs.countReturnBytes(index, startMicros)
            / Limits.USABLE_CAPACITY
            / run.getTimeline(index).getState(startMicros).link().getDownBytesPerSecond();
    double slackSeconds = Math.max(0, Micros.toSeconds(Limits.CATCH_UP_MICROS) - transferSeconds);
    int punchCount = 1 + (int) (slackSeconds / device.network().natMappingSeconds());
    int socketCount = device.network().natMappingLimit();
    int probeCount = findLargestConeLimit(session);
    double failureProbability = Math.exp(-punchCount / PORT_COUNT * socketCount * probeCount);
    return probeCount == 0 || failureProbability <= MAX_FAILURE_PROBABILITY
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "beyond the NATs' mappings: k = %d, L = %d and C = %d leave no direct path with a"
                    + " probability of at least %.3f",
                punchCount,
                socketCount,
                probeCount,
                failureProbability));
  }

  /** Returns the most mappings of a cone follower that had caught up by the session's start. */
  private int findLargestConeLimit(Session session) {
    long startMicros = session.interval().startMicros();
    return run.getFollowers(session.channel()).stream()
        .map(run.workload.getDevices()::get)
        .filter(other -> other.natType() == NatType.CONE && !other.network().isUdpBlocked())
        .filter(other -> hasCaughtUp(other.index(), session.channel(), startMicros))
        .mapToInt(other -> other.network().natMappingLimit())
        .max()
        .orElse(0);
  }

  private boolean hasCaughtUp(int device, int channel, long timeMicros) {
    return run.getDevices().get(device).sessions().stream()
        .anyMatch(
            session ->
                session.channel() == channel
                    && session.interval().contains(timeMicros)
                    && backlogs.findCompletionTime(session) <= timeMicros);
  }
}
