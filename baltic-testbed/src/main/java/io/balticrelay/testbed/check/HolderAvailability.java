package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * When a follower could reach a member that had a message. The members known to have it are its
 * author, its holders and the followers that delivered it, each until it loses its disk.
 */
final class HolderAvailability {
  /** Two for the ticket, two for the punch and handshake, one for digests, one for a request. */
  private static final int SETUP_ROUND_TRIP_COUNT = 6;

  private final MergedRecord run;
  private final IsolationChecker isolation;

  HolderAvailability(MergedRecord run, IsolationChecker isolation) {
    this.run = run;
    this.isolation = isolation;
  }

  /** Returns whether two members are active and have a route to each other. */
  boolean canReach(int first, int second, long timeMicros) {
    return run.getTimeline(second).getState(timeMicros).isActive()
        && run.getTimeline(first).getState(timeMicros).isActive()
        && (run.workload.getPartitions().isPartial(timeMicros)
            || !run.workload.getPartitions().areSeparated(first, second, timeMicros, timeMicros))
        && isolation.hasRoute(first, timeMicros)
        && isolation.hasRoute(second, timeMicros);
  }

  /** The view of one follower during one interval, sampled each second. */
  final class Window {
    private final int follower;
    private final int channel;
    private final ChannelMessages messages;
    private final long startMicros;
    private final int secondCount;
    private final Map<Integer, BitSet> onlineSeconds = new HashMap<>();
    private final Map<Integer, BitSet> reachableSeconds = new HashMap<>();

    Window(int follower, int channel, Interval interval) {
      this.follower = follower;
      this.channel = channel;
      messages = run.workload.getMessages(channel);
      startMicros = interval.startMicros();
      secondCount = (int) (interval.getLengthMicros() / Micros.SECOND);
    }

    /** Measures the messages {@code indexes}, and stops at one that was always reachable. */
    List<HolderReachability> measureMessages(List<Integer> indexes) {
      List<HolderReachability> results = new ArrayList<>();
      for (int index : indexes) {
        HolderReachability reachability = measureMessage(index);
        results.add(reachability);
        if (reachability.seconds().cardinality() == secondCount) {
          break;
        }
      }
      return results;
    }

    /** Returns when the saved message {@code index} was reachable after it was saved. */
    HolderReachability measureMessage(int index) {
      BitSet reachable = findHolderSeconds(index, this::getReachableSeconds);
      double delayMillis = run.getTimeline(follower).getState(startMicros).link().delayMillis();
      long setupMicros = Micros.fromSeconds(SETUP_ROUND_TRIP_COUNT * 2 * delayMillis / 1000);
      return new HolderReachability(
          index, startMicros, reachable, isRouteInterrupted(index, reachable), setupMicros);
    }

    private boolean isRouteInterrupted(int index, BitSet reachable) {
      BitSet unreachable = new BitSet();
      unreachable.set(0, toSecond(startMicros + Limits.CATCH_UP_MICROS));
      unreachable.andNot(reachable);
      return unreachable.stream()
              .anyMatch(second -> !isolation.hasRoute(follower, toMicros(second)))
          || (!unreachable.isEmpty()
              && unreachable.intersects(findHolderSeconds(index, this::getOnlineSeconds)));
    }

    /** Returns the union of {@code getSeconds} over the holders, each while it had the message. */
    private BitSet findHolderSeconds(int index, IntFunction<BitSet> getSeconds) {
      long savedMicros = run.getSavedMicros(channel, index);
      BitSet available = new BitSet();
      DeviceRecord.OwnPost post = run.findPost(channel, index);
      if (post != null) {
        addHolder(available, getSeconds, messages.getAuthor(index), savedMicros, savedMicros);
        post.holders()
            .forEach(holder -> addHolder(available, getSeconds, holder, savedMicros, savedMicros));
      }
      int firstSecond = toSecond(savedMicros);
      for (int other : run.getFollowers(channel)) {
        if (available.nextClearBit(firstSecond) >= secondCount) {
          break;
        }
        if (!getSeconds.apply(other).isEmpty()) {
          addFollower(available, getSeconds, other, index);
        }
      }
      available.clear(0, firstSecond);
      return available;
    }

    private void addFollower(
        BitSet available, IntFunction<BitSet> getSeconds, int other, int index) {
      if (index < run.workload.getInitialMessageCount(other, channel)) {
        addHolder(available, getSeconds, other, -1, -1);
      }
      for (Session session : run.getDevices().get(other).sessions()) {
        if (session.channel() == channel
            && messages.getTimeMicros(index) < session.interval().endMicros()
            && !session.missingAtEnd().mayContain(index, messages)) {
          addHolder(
              available,
              getSeconds,
              other,
              session.interval().startMicros(),
              findLatestDeliveryTime(session, index));
        }
      }
    }

    /** Returns a time by which a session had certainly delivered the message. */
    private long findLatestDeliveryTime(Session session, int index) {
      Interval interval = session.interval();
      long postMicros = messages.getTimeMicros(index);
      boolean isLive = postMicros >= interval.startMicros();
      boolean isLate =
          isLive
              ? session.latePosts().get(index - messages.getHistoryCount())
              : session.overdue().mayContain(index, messages);
      long regularTime =
          isLive
              ? postMicros + Limits.LATE_DELIVERY_MICROS
              : interval.startMicros() + Limits.CATCH_UP_MICROS;
      return isLate ? interval.endMicros() : Math.min(interval.endMicros(), regularTime);
    }

    /** The holder has the message from {@code fromMicros} on, on its disk of {@code diskMicros}. */
    private void addHolder(
        BitSet available,
        IntFunction<BitSet> getSeconds,
        int holder,
        long diskMicros,
        long fromMicros) {
      BitSet seconds = (BitSet) getSeconds.apply(holder).clone();
      seconds.clear(0, toSecond(fromMicros));
      seconds.clear(toSecond(run.getTimeline(holder).findDiskLossTime(diskMicros)), secondCount);
      available.or(seconds);
    }

    private BitSet getReachableSeconds(int holder) {
      return reachableSeconds.computeIfAbsent(
          holder,
          unused -> {
            BitSet seconds = new BitSet();
            getOnlineSeconds(holder).stream()
                .filter(second -> canReach(follower, holder, toMicros(second)))
                .forEach(seconds::set);
            return seconds;
          });
    }

    private BitSet getOnlineSeconds(int holder) {
      return onlineSeconds.computeIfAbsent(holder, this::findOnlineSeconds);
    }

    /** Nobody can broker to a holder that has returned until it has its first link. */
    private BitSet findOnlineSeconds(int holder) {
      BitSet seconds = new BitSet();
      if (holder == follower || run.faultyDevices.contains(holder)) {
        return seconds;
      }
      for (Interval active :
          run.getTimeline(holder).findIntervals(toMicros(secondCount), DeviceState::isActive)) {
        long linkedMicros =
            run.getDevices().get(holder).links().stream()
                .filter(link -> link.upMicros() >= active.startMicros())
                .mapToLong(DeviceRecord.Link::upMicros)
                .findFirst()
                .orElse(Micros.NEVER);
        long fromMicros =
            isReturn(holder, active)
                ? Math.min(linkedMicros, active.endMicros())
                : active.startMicros();
        seconds.set(toSecond(fromMicros), toSecond(active.endMicros()));
      }
      return seconds;
    }

    /**
     * Returns whether {@code active} begins with a return, and not with a mere resume, so late that
     * promise 4 does not yet require a link at the window's start.
     */
    private boolean isReturn(int holder, Interval active) {
      return active.startMicros() > Math.max(0, startMicros - Limits.ISOLATION_MICROS)
          && !run.getTimeline(holder).getState(active.startMicros() - 1).isOnline();
    }

    private long toMicros(int second) {
      return startMicros + second * Micros.SECOND;
    }

    /** Returns the first sample at or after {@code timeMicros}, within the window. */
    private int toSecond(long timeMicros) {
      long elapsed = Math.min(secondCount * Micros.SECOND, Math.max(0, timeMicros - startMicros));
      return (int) ((elapsed + Micros.SECOND - 1) / Micros.SECOND);
    }
  }
}
