package io.balticrelay.protocol.retention;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Measures lower bounds on elapsed time, across restarts. Uptime always counts. <i>Confirmed
 * time</i> also covers the time for which no process ran: it follows the wall clock while the
 * neighbors' clocks agree with that, and follows the uptime across a step that a process observes.
 *
 * <p>Within one <i>epoch</i>, the confirmed time has at most one origin on the wall clock. A clock
 * from a backup lacks the later epochs, and may count time that they have excluded.
 */
final class HoldingClock {
  /** A reading from before this many epochs counts by its uptime only. */
  private static final int MAX_EPOCH_COUNT = 64;

  /** The largest difference between two wall clocks that agree. */
  private static final long TOLERANCE_MILLIS = 600_000;

  /** A smaller change of the wall clock against the monotonic clock is drift. */
  private static final int MIN_STEP_MILLIS = 10_000;

  static final int MIN_WITNESS_COUNT = 2;
  private static final int MAX_WITNESS_COUNT = 5;

  private final NodeContext context;
  private final StoredValue storedUptime;
  private final StoredValue storedConfirmation;
  private long uptimeOffsetMillis;
  private final Set<Link> queriedLinks = new HashSet<>();

  /** Each answering neighbor's wall time, less this device's monotonic time. */
  private final List<Long> witnessOffsetsMillis = new ArrayList<>();

  /** The largest forward steps that each of them has observed since the previous process ran. */
  private final List<List<Long>> witnessStepsMillis = new ArrayList<>();

  /** The wall time at which the previous process last stored its uptime, if {@link #hasOrigin}. */
  private final long previousWallTimeMillis;

  private final ClockSteps steps;

  /** The epochs, oldest first. Each is identified by the wall time of its start. */
  private final List<Long> epochs = new ArrayList<>();

  /** The wall time less the monotonic time, at the last check. */
  private long wallOffsetMillis;

  /** The confirmed time less the uptime, at the last confirmation. It never decreases. */
  private long stoppedMillis = 1;

  /** The wall time less the confirmed time. Valid only if {@link #hasOrigin}. */
  private long originMillis;

  /** False before the first confirmation, and from a step until the next one. */
  private boolean hasOrigin;

  /** Whether {@link #stoppedMillis} includes the time before this process. */
  private boolean isConfirmed;

  /**
   * A moment, by both clocks.
   *
   * @param uptimeMillis the total for which the processes on this store have run
   * @param confirmedMillis the confirmed time, or 0 if it is unknown
   */
  record Reading(long uptimeMillis, long confirmedMillis) {
    /** Returns a lower bound on the time from {@code earlier} to this reading. */
    long getMillisSince(Reading earlier) {
      boolean isConfirmed = confirmedMillis > 0 && earlier.confirmedMillis > 0;
      return Math.max(
          uptimeMillis - earlier.uptimeMillis,
          isConfirmed ? confirmedMillis - earlier.confirmedMillis - 2 * TOLERANCE_MILLIS : 0);
    }

    /**
     * Returns {@code earlier}, made no later than this reading. Without a confirmed time, it gets
     * the latest that it can have had.
     */
    Reading limitReading(Reading earlier) {
      long earlierUptimeMillis = Math.min(earlier.uptimeMillis, uptimeMillis);
      long maxMillis = confirmedMillis - (uptimeMillis - earlierUptimeMillis);
      boolean isLimited =
          confirmedMillis > 0
              && (earlier.confirmedMillis == 0 || earlier.confirmedMillis > maxMillis);
      return new Reading(earlierUptimeMillis, isLimited ? maxMillis : earlier.confirmedMillis);
    }

    static Reading decodeReading(ByteString bytes) {
      return WireReader.decodeField(
          bytes, reader -> new Reading(reader.readVarint(), reader.readVarint()));
    }

    ByteString encodeReading() {
      return WireWriter.encodePacked(
          List.of(uptimeMillis, confirmedMillis), (millis, writer) -> writer.writeVarint(millis));
    }
  }

  HoldingClock(NodeContext context) {
    this.context = context;
    uptimeOffsetMillis = -context.getTimeMillis();
    wallOffsetMillis = getWallTimeMillis() - context.getTimeMillis();
    storedUptime =
        new StoredValue(context, "uptime", writer -> writer.writeVarint(getUptimeMillis()));
    storedUptime.readEntries(reader -> uptimeOffsetMillis += reader.readVarint());
    storedConfirmation = new StoredValue(context, "confirmed-time", this::writeConfirmation);
    storedConfirmation.readEntries(this::readConfirmation);
    if (epochs.isEmpty()) {
      startEpoch();
    }
    steps = new ClockSteps(context);
    previousWallTimeMillis = originMillis + stoppedMillis + getUptimeMillis();
  }

  /** Returns whether the time before this process has been counted, or dismissed. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns the number of neighbors of the last {@link #askNeighbors}. */
  int countAskedNeighbors() {
    return queriedLinks.size() + witnessOffsetsMillis.size();
  }

  /** Returns the current reading. It reads no disk and sends nothing. */
  Reading getReading() {
    long uptimeMillis = getUptimeMillis();
    return new Reading(uptimeMillis, isConfirmed ? uptimeMillis + stoppedMillis : 0);
  }

  /**
   * Returns the epoch to store with the readings so far, if they are outside the device's state.
   */
  long getEpoch() {
    detectStep();
    return epochs.get(epochs.size() - 1);
  }

  /** Returns whether confirmed times stored with {@code epoch} are comparable with this clock's. */
  boolean hasEpoch(long epoch) {
    return epochs.contains(epoch);
  }

  private void startEpoch() {
    epochs.add(getWallTimeMillis());
    if (epochs.size() > MAX_EPOCH_COUNT) {
      epochs.remove(0);
    }
  }

  /** Returns the reading that a confirmation of the wall clock would give. It is no lower bound. */
  Reading estimateReading() {
    long uptimeMillis = getUptimeMillis();
    return isConfirmed || !hasOrigin
        ? getReading()
        : new Reading(
            uptimeMillis,
            Math.max(uptimeMillis + stoppedMillis, getWallTimeMillis() - originMillis));
  }

  /**
   * Durably forgets the wall clock's origin if that clock has jumped, so that no later process
   * counts the jump either. A suspension that stops the monotonic clock looks the same.
   */
  void detectStep() {
    long stepMillis = getWallTimeMillis() - context.getTimeMillis() - wallOffsetMillis;
    wallOffsetMillis += stepMillis;
    if (stepMillis >= MIN_STEP_MILLIS) {
      steps.addStep(new ClockFrame.Step(stepMillis, getWallTimeMillis()));
    }
    steps.flush();
    if (Math.abs(stepMillis) >= MIN_STEP_MILLIS && hasOrigin) {
      hasOrigin = false;
      startEpoch();
      storedConfirmation.markDirty();
    }
    storedConfirmation.flush();
  }

  /** Asks some neighbors for their clocks, for the next {@link #confirmTime}. */
  void askNeighbors() {
    queriedLinks.clear();
    witnessOffsetsMillis.clear();
    witnessStepsMillis.clear();
    for (Link link : context.getLinks()) {
      if (queriedLinks.size() < MAX_WITNESS_COUNT && !link.isLiveLaneFull()) {
        queriedLinks.add(link);
        link.sendFrame(new ClockFrame(true, 0));
      }
    }
  }

  void onClock(Link link, ClockFrame frame) {
    if (!frame.isRequest()) {
      if (queriedLinks.remove(link)) {
        witnessOffsetsMillis.add(frame.wallTimeMillis() - context.getTimeMillis());
        witnessStepsMillis.add(ClockSteps.selectSizes(frame.steps(), previousWallTimeMillis));
      }
    } else if (!link.isLiveLaneFull()) {
      detectStep();
      link.sendFrame(new ClockFrame(false, getWallTimeMillis(), steps.getSteps()));
    }
  }

  /**
   * Counts the time before this process, if the neighbors agree with the wall clock. Stores both.
   */
  void confirmTime() {
    detectStep();
    queriedLinks.clear();
    if (isWallClockWitnessed()) {
      long wallLeadMillis = getWallTimeMillis() - getUptimeMillis();
      if (!isConfirmed && hasOrigin && !isSharedStepWitnessed()) {
        // A clock that has gone back would later add the same time again.
        isConfirmed = wallLeadMillis - originMillis >= stoppedMillis - TOLERANCE_MILLIS;
        stoppedMillis = Math.max(stoppedMillis, wallLeadMillis - originMillis);
      } else if (!isConfirmed || !hasOrigin) {
        isConfirmed = true;
        startEpoch();
      }
      if (isConfirmed) {
        hasOrigin = true;
        originMillis = wallLeadMillis - stoppedMillis;
        storedConfirmation.markDirty();
      }
    }
    storedUptime.markDirty();
    storedUptime.flush();
    storedConfirmation.flush();
  }

  /** Returns whether at least two neighbors, and most that answered, agree with the wall clock. */
  private boolean isWallClockWitnessed() {
    int agreeingCount = 0;
    for (long offsetMillis : witnessOffsetsMillis) {
      agreeingCount += Math.abs(offsetMillis - wallOffsetMillis) <= TOLERANCE_MILLIS ? 1 : 0;
    }
    return agreeingCount >= MIN_WITNESS_COUNT && 2 * agreeingCount > witnessOffsetsMillis.size();
  }

  /**
   * Returns whether two neighbors have observed steps of one size, as after a change of their time
   * server. Their agreement with this clock then proves nothing. Suspensions differ in size.
   */
  private boolean isSharedStepWitnessed() {
    List<Long> otherStepsMillis = new ArrayList<>();
    for (List<Long> stepsMillis : witnessStepsMillis) {
      for (long stepMillis : stepsMillis) {
        if (otherStepsMillis.stream()
            .anyMatch(other -> Math.abs(other - stepMillis) < MIN_STEP_MILLIS)) {
          return true;
        }
      }
      otherStepsMillis.addAll(stepsMillis);
    }
    return false;
  }

  /** The values of earlier releases end before the epochs. */
  private void readConfirmation(WireReader reader) {
    stoppedMillis = reader.readVarint();
    originMillis = reader.readLong();
    hasOrigin = reader.readBoolean();
    while (reader.hasRemaining()) {
      epochs.add(reader.readLong());
    }
  }

  private void writeConfirmation(WireWriter writer) {
    writer.writeVarint(stoppedMillis);
    writer.writeLong(originMillis);
    writer.writeBoolean(hasOrigin);
    epochs.forEach(writer::writeLong);
  }

  private long getWallTimeMillis() {
    return MessageHeader.clampTimestamp(context.getWallTimeMillis());
  }

  private long getUptimeMillis() {
    return context.getTimeMillis() + uptimeOffsetMillis;
  }
}
