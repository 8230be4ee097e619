package io.balticrelay.testbed.check;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Whether the links could have carried what a session had to receive. */
final class CapacityModel {
  /** Returns that start within this time of each other compete for the same uplinks. */
  private static final long COMPETITION_MICROS = 30 * Micros.SECOND;

  /** The step by which the period of a load grows beyond a return's own time. */
  private static final long PERIOD_STEP_MICROS = 5 * Micros.SECOND;

  /** A NAT with fewer mappings cannot hold enough sockets or probes to be punched. */
  private static final int MIN_PUNCHING_MAPPING_COUNT = 128;

  /**
   * A session's backlog, which is due at the end of {@code interval}.
   *
   * @param usableBytesPerSecond the rate at which its downlink can fetch it
   */
  private record Fetch(Interval interval, long byteCount, double usableBytesPerSecond) {
    /** Returns the bytes that must arrive in {@code period} for it to meet its deadline. */
    double computeRequiredBytes(Interval period) {
      long outsideMicros =
          interval.getLengthMicros() - Math.max(0, interval.intersect(period).getLengthMicros());
      return outsideMicros == 0
          ? byteCount
          : Math.max(0, byteCount - usableBytesPerSecond * Micros.toSeconds(outsideMicros));
    }
  }

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final HolderAvailability availability;

  CapacityModel(MergedRecord run, Backlogs backlogs, HolderAvailability availability) {
    this.run = run;
    this.backlogs = backlogs;
    this.availability = availability;
  }

  /** Returns the exemption that applies if a session had the seconds of {@code reachability}. */
  Optional<Finding> findExemption(int device, Session session, HolderReachability reachability) {
    long start = session.interval().startMicros();
    long[] times = reachability.streamTimes().toArray();
    long deviceBytes = backlogs.countReturnBytes(device, start);
    double downlinkBytes =
        LongStream.of(times)
            .mapToDouble(time -> getLink(device, time).getDownBytesPerSecond())
            .sum();
    double liveBytes = LongStream.of(times).mapToDouble(time -> countLiveBytes(device, time)).sum();
    if (liveBytes > Limits.USABLE_CAPACITY * downlinkBytes) {
      return Optional.of(Finding.SATURATED_FOLLOWER);
    }
    if (deviceBytes
        > Limits.USABLE_CAPACITY * (downlinkBytes - Limits.LIVE_TRAFFIC_FACTOR * liveBytes)) {
      return Optional.of(Finding.DOWNLINK_CAPACITY);
    }
    Interval competition = new Interval(start - COMPETITION_MICROS, start + COMPETITION_MICROS);
    // The uplinks are those in the middle of the first 60 reachable seconds.
    long middle = times[(int) Math.min(times.length, Limits.CATCH_UP_MICROS / Micros.SECOND) / 2];
    double seconds = times.length;
    double uplinkLoad =
        Math.max(
            computeFollowerLoad(device, session, middle, competition, seconds),
            computePublicLoad(device, session.channel(), middle, competition, seconds));
    return backlogs.countMissingBytes(session) > 0 && uplinkLoad > 1
        ? Optional.of(Finding.UPLINK_CAPACITY)
        : Optional.empty();
  }

  /**
   * Returns whether live traffic was queued for the downlink in the session's last 60 s or, without
   * a direct path, whether the session needed more than its share of the public uplinks.
   */
  boolean isSaturated(int device, Session session) {
    Interval interval = session.interval();
    long end = interval.endMicros();
    return findLastQueuedTime(device, interval) >= end - Limits.CATCH_UP_MICROS
        || computePublicLoad(
                device,
                session.channel(),
                end - 1,
                interval,
                Micros.toSeconds(interval.getLengthMicros()))
            > 1;
  }

  /** Returns the last second in which the usable downlink was behind the mean live traffic. */
  private long findLastQueuedTime(int device, Interval interval) {
    long lastQueuedMicros = Long.MIN_VALUE;
    double queuedBytes = 0;
    for (long time = interval.startMicros(); time < interval.endMicros(); time += Micros.SECOND) {
      DeviceState state = run.getTimeline(device).getState(time);
      double usableBytes = Limits.USABLE_CAPACITY * state.link().getDownBytesPerSecond();
      queuedBytes = Math.max(0, queuedBytes + getLiveBytesPerSecond(state) - usableBytes);
      if (queuedBytes > 0) {
        lastQueuedMicros = time;
      }
    }
    return lastQueuedMicros;
  }

  /**
   * Returns the load on the public uplinks, which carry the live traffic and the returns in {@code
   * competition} of the devices that depend on them. Returns 0 unless {@code device} does so for
   * {@code channel}.
   */
  private double computePublicLoad(
      int device, int channel, long timeMicros, Interval competition, double seconds) {
    if (!dependsOnPublicUplinks(device, channel, timeMicros)) {
      return 0;
    }
    IntToDoubleFunction getDemand =
        member ->
            getLiveBytesPerSecond(run.getTimeline(member).getState(timeMicros))
                + findFetches(member, competition, each -> true, seconds, member == device).stream()
                        .mapToLong(Fetch::byteCount)
                        .sum()
                    / seconds
                    / Limits.USABLE_CAPACITY;
    SharedUplinks uplinks = new SharedUplinks(getDemand.applyAsDouble(device));
    for (Device other : run.workload.getDevices()) {
      if (availability.canReach(device, other.index(), timeMicros)) {
        if (other.isPublic()) {
          uplinks.addSupply(getLink(other.index(), timeMicros));
        } else if (run.getTimeline(other.index()).getState(timeMicros).channels().stream()
            .anyMatch(each -> dependsOnPublicUplinks(other.index(), each, timeMicros))) {
          uplinks.addDemand(getDemand.applyAsDouble(other.index()));
        }
      }
    }
    return uplinks.getLoad();
  }

  /**
   * Returns the load that the returns to a channel put on its other reachable followers. It is the
   * highest load of any period around the session's own time, and counts only the bytes that no
   * schedule can move out of that period.
   */
  private double computeFollowerLoad(
      int device, Session session, long timeMicros, Interval competition, double seconds) {
    int channel = session.channel();
    Map<Integer, List<Fetch>> fetches = new LinkedHashMap<>();
    List<AccessLink> supply = new ArrayList<>();
    for (int other : run.getFollowers(channel)) {
      if (other == device || availability.canReach(device, other, timeMicros)) {
        if (streamReturns(other, competition, each -> each == channel).findAny().isPresent()) {
          fetches.put(
              other,
              findFetches(other, competition, each -> each == channel, seconds, other == device));
        } else if (run.getTimeline(other).getState(timeMicros).channels().contains(channel)) {
          supply.add(getLink(other, timeMicros));
        }
      }
    }
    long startMicros = session.interval().startMicros();
    long endMicros = startMicros + Micros.fromSeconds(seconds);
    double load = 0;
    for (long before = 0; before <= COMPETITION_MICROS; before += PERIOD_STEP_MICROS) {
      for (long after = 0; after <= COMPETITION_MICROS; after += PERIOD_STEP_MICROS) {
        Interval period = new Interval(startMicros - before, endMicros + after);
        SharedUplinks uplinks =
            new SharedUplinks(
                computeChannelDemand(fetches.getOrDefault(device, List.of()), channel, period));
        supply.forEach(uplinks::addSupply);
        fetches.forEach(
            (member, memberFetches) ->
                uplinks.addChannelDemand(
                    run.workload.getDevices().get(member),
                    computeChannelDemand(memberFetches, channel, period)));
        load = Math.max(load, uplinks.getLoad());
      }
    }
    return load;
  }

  /** Returns the capacity, in bytes per second, that a member needs throughout {@code period}. */
  private double computeChannelDemand(List<Fetch> fetches, int channel, Interval period) {
    double byteCount =
        fetches.stream().mapToDouble(fetch -> fetch.computeRequiredBytes(period)).sum();
    return byteCount == 0
        ? 0
        : byteCount / Micros.toSeconds(period.getLengthMicros()) / Limits.USABLE_CAPACITY
            + Limits.LIVE_TRAFFIC_FACTOR * run.getLiveBytesPerSecond(channel);
  }

  /**
   * Returns the backlogs that a device must fetch within {@code seconds} of their starts. A return
   * that its downlink exempts has no deadline, so it counts only if {@code isChecked}.
   */
  private List<Fetch> findFetches(
      int device,
      Interval starts,
      IntPredicate isChannelIncluded,
      double seconds,
      boolean isChecked) {
    List<Fetch> fetches = new ArrayList<>();
    for (Session session : streamReturns(device, starts, isChannelIncluded).toList()) {
      long startMicros = session.interval().startMicros();
      DeviceState state = run.getTimeline(device).getState(startMicros);
      double usableBytesPerSecond =
          Limits.USABLE_CAPACITY
              * (state.link().getDownBytesPerSecond()
                  - Limits.LIVE_TRAFFIC_FACTOR * getLiveBytesPerSecond(state));
      if (isChecked
          || backlogs.countReturnBytes(device, startMicros) <= usableBytesPerSecond * seconds) {
        fetches.add(
            new Fetch(
                new Interval(startMicros, startMicros + Micros.fromSeconds(seconds)),
                backlogs.countMissingBytes(session),
                Math.max(0, usableBytesPerSecond)));
      }
    }
    return fetches;
  }

  /** Returns a device's sessions that begin with a backlog within {@code starts}. */
  private Stream<Session> streamReturns(
      int device, Interval starts, IntPredicate isChannelIncluded) {
    return run.getDevices().get(device).sessions().stream()
        .filter(
            session ->
                starts.contains(session.interval().startMicros())
                    && isChannelIncluded.test(session.channel())
                    && backlogs.countMissingBytes(session) > 0);
  }

  /**
   * Returns the payload bytes that others post to a device's channels in the second from {@code
   * timeMicros}.
   */
  private long countLiveBytes(int device, long timeMicros) {
    long byteCount = 0;
    for (int channel : run.getTimeline(device).getState(timeMicros).channels()) {
      ChannelMessages messages = run.workload.getMessages(channel);
      byteCount +=
          IntStream.range(
                  messages.countBefore(timeMicros),
                  messages.countBefore(timeMicros + Micros.SECOND))
              .filter(index -> messages.getAuthor(index) != device)
              .mapToLong(messages::getSize)
              .sum();
    }
    return byteCount;
  }

  private double getLiveBytesPerSecond(DeviceState state) {
    return state.channels().stream().mapToDouble(run::getLiveBytesPerSecond).sum();
  }

  /**
   * Returns whether a device without UDP or behind a symmetric NAT can punch a path to no follower
   * that is not public.
   */
  private boolean dependsOnPublicUplinks(int index, int channel, long timeMicros) {
    List<Device> devices = run.workload.getDevices();
    Device device = devices.get(index);
    return (device.natType() == NatType.SYMMETRIC || device.network().isUdpBlocked())
        && run.getFollowers(channel).stream()
            .map(devices::get)
            .noneMatch(
                other ->
                    canPunch(device, other)
                        && run.getTimeline(other.index())
                            .getState(timeMicros)
                            .channels()
                            .contains(channel)
                        && availability.canReach(index, other.index(), timeMicros));
  }

  private static boolean canPunch(Device symmetric, Device other) {
    return other.natType() == NatType.CONE
        && !other.network().isUdpBlocked()
        && !symmetric.network().isUdpBlocked()
        && Math.min(symmetric.network().natMappingLimit(), other.network().natMappingLimit())
            >= MIN_PUNCHING_MAPPING_COUNT;
  }

  private AccessLink getLink(int device, long timeMicros) {
    return run.getTimeline(device).getState(timeMicros).link();
  }
}
