package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * For how long a follower could reach a member that had a message. The members known to have it are
 * its author, its holders and the followers that delivered it, each until it loses its disk.
 */
final class HolderAvailability {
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
        && !run.workload.getPartitions().areSeparated(first, second, timeMicros, timeMicros)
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
    private final Map<Integer, BitSet> reachableSeconds = new HashMap<>();

    Window(int follower, int channel, Interval interval) {
      this.follower = follower;
      this.channel = channel;
      messages = run.workload.getMessages(channel);
      startMicros = interval.startMicros();
      secondCount = (int) (interval.getLengthMicros() / Micros.SECOND);
    }

    /** Returns for how long the saved message {@code index} was available after it was saved. */
    long measureAvailability(int index) {
      long savedMicros = run.getSavedMicros(channel, index);
      BitSet available = new BitSet();
      DeviceRecord.OwnPost post = run.findPost(channel, index);
      if (post != null) {
        addHolder(available, messages.getAuthor(index), savedMicros, savedMicros);
        post.holders().forEach(holder -> addHolder(available, holder, savedMicros, savedMicros));
      }
      int firstSecond = toSecond(savedMicros);
      for (int other : run.getFollowers(channel)) {
        if (available.nextClearBit(firstSecond) >= secondCount) {
          break;
        }
        if (!getReachableSeconds(other).isEmpty()) {
          addFollower(available, other, index);
        }
      }
      return available.get(firstSecond, secondCount).cardinality() * Micros.SECOND;
    }

    private void addFollower(BitSet available, int other, int index) {
      if (index < run.workload.getInitialMessageCount(other, channel)) {
        addHolder(available, other, -1, -1);
      }
      for (Session session : run.getDevices().get(other).sessions()) {
        if (session.channel() == channel
            && messages.getTimeMicros(index) < session.interval().endMicros()
            && !session.missingAtEnd().mayContain(index, messages)) {
          addHolder(
              available,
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
    private void addHolder(BitSet available, int holder, long diskMicros, long fromMicros) {
      BitSet seconds = (BitSet) getReachableSeconds(holder).clone();
      seconds.clear(0, toSecond(fromMicros));
      seconds.clear(toSecond(run.getTimeline(holder).findDiskLossTime(diskMicros)), secondCount);
      available.or(seconds);
    }

    private BitSet getReachableSeconds(int holder) {
      return reachableSeconds.computeIfAbsent(
          holder,
          unused -> {
            BitSet seconds = new BitSet();
            if (run.getTimeline(holder).findTime(startMicros, DeviceState::isActive)
                != Micros.NEVER) {
              IntStream.range(0, secondCount)
                  .filter(
                      second -> canReach(follower, holder, startMicros + second * Micros.SECOND))
                  .forEach(seconds::set);
            }
            return seconds;
          });
    }

    /** Returns the first sample at or after {@code timeMicros}, within the window. */
    private int toSecond(long timeMicros) {
      long elapsed = Math.min(secondCount * Micros.SECOND, Math.max(0, timeMicros - startMicros));
      return (int) ((elapsed + Micros.SECOND - 1) / Micros.SECOND);
    }
  }
}
