package io.balticrelay.protocol.retention;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures lower bounds on elapsed time, across restarts. Uptime always counts. <i>Confirmed
 * time</i> also covers downtime and suspensions, as far as monotonic clocks show them: the boot
 * clock, or across a reboot those of the {@link ClockWitnesses}. The wall clock only limits both.
 *
 * <p>Within one <i>epoch</i>, the confirmed time omits no time. A clock from a backup lacks the
 * later epochs, and may count time that they have omitted.
 */
final class HoldingClock {
  /** A reading from before this many epochs counts by its uptime only. */
  private static final int MAX_EPOCH_COUNT = 64;

  /** Covers the drift between the clocks that measure the confirmed time. */
  private static final long TOLERANCE_MILLIS = 1_200_000;

  /** A smaller change of the wall clock against a monotonic clock is drift. */
  private static final int MIN_STEP_MILLIS = 10_000;

  /** The uptime for which a process waits for witnesses of the time before it. */
  private static final int WITNESS_TIMEOUT_MILLIS = 3_600_000;

  private final NodeContext context;
  private final StoredValue storedUptime;
  private final StoredValue storedConfirmation;

  /** Empty, unless an earlier release has run since the last write. That one counted steps. */
  private final StoredValue legacyConfirmation;

  private final ClockSteps steps;
  private final long startMillis;
  private long uptimeOffsetMillis;

  /** The confirmed time less the uptime. It never decreases. */
  private long stoppedMillis = 1;

  /** The epochs, oldest first. Each is identified by the wall time of its start. */
  private final List<Long> epochs = new ArrayList<>();

  private Sample lastSample;

  /** The wall time less the monotonic time, at the last check for a step. */
  private long wallOffsetMillis;

  /** Those of the current epoch. An earlier one would also measure the time omitted since. */
  private ClockWitnesses witnesses = new ClockWitnesses();

  /** Non-null while witnesses may still add time from before this process. */
  private @Nullable Downtime unconfirmedDowntime;

  private final Set<Link> queriedLinks = new HashSet<>();
  private final Map<MemberId, BootTime> answers = new LinkedHashMap<>();
  private long queryConfirmedMillis;

  /** The clocks at one moment. */
  private record Sample(long confirmedMillis, long wallTimeMillis, BootTime bootTime) {
    /** Returns the confirmed time that the wall clock shows at {@code laterWallTimeMillis}. */
    long estimateConfirmedMillis(long laterWallTimeMillis) {
      return confirmedMillis + laterWallTimeMillis - wallTimeMillis;
    }
  }

  private record Downtime(Sample start, ClockWitnesses witnesses) {}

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
          isConfirmed ? confirmedMillis - earlier.confirmedMillis - TOLERANCE_MILLIS : 0);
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
    startMillis = context.getTimeMillis();
    uptimeOffsetMillis = -startMillis;
    wallOffsetMillis = getWallTimeMillis() - startMillis;
    steps = new ClockSteps(context);
    storedUptime =
        new StoredValue(context, "uptime", writer -> writer.writeVarint(getUptimeMillis()));
    storedUptime.readEntries(reader -> uptimeOffsetMillis += reader.readVarint());
    lastSample = createSample(context.getScheduler().readBootTime());
    storedConfirmation = new StoredValue(context, "measured-time", this::writeConfirmation);
    legacyConfirmation = new StoredValue(context, "confirmed-time", writer -> {});
    if (legacyConfirmation.isEmpty()) {
      storedConfirmation.readEntries(this::readConfirmation);
    }
    Downtime downtime = new Downtime(lastSample, witnesses);
    if (epochs.isEmpty()) {
      startEpoch();
    } else if (!countBootTime() && downtime.witnesses().hasQuorum()) {
      unconfirmedDowntime = downtime;
    }
  }

  /** Returns whether the time before this process has been counted, or dismissed. */
  boolean isConfirmed() {
    return unconfirmedDowntime == null;
  }

  /** Returns the current reading. It writes and sends nothing. */
  Reading getReading() {
    countSuspension();
    long uptimeMillis = getUptimeMillis();
    return new Reading(uptimeMillis, isConfirmed() ? uptimeMillis + stoppedMillis : 0);
  }

  /** Must precede each reading, which a suspension before it would otherwise age. */
  private void countSuspension() {
    long expectedMillis = lastSample.estimateConfirmedMillis(getWallTimeMillis());
    if (Math.abs(expectedMillis - getConfirmedMillis()) >= MIN_STEP_MILLIS) {
      countBootTime();
    }
  }

  /** Counts the time since {@link #lastSample}. Returns false if that may omit some. */
  private boolean countBootTime() {
    BootTime bootTime = context.getScheduler().readBootTime();
    boolean isSameBoot = bootTime.bootId() == lastSample.bootTime().bootId();
    long bootMillis =
        isSameBoot ? bootTime.elapsedMillis() - lastSample.bootTime().elapsedMillis() : 0;
    long wallMillis = getWallTimeMillis() - lastSample.wallTimeMillis();
    boolean isComplete = isSameBoot && Math.abs(bootMillis - wallMillis) < MIN_STEP_MILLIS;
    advanceTo(
        lastSample.confirmedMillis()
            + (isComplete ? bootMillis : Math.min(bootMillis, wallMillis)));
    lastSample = createSample(bootTime);
    if (!isComplete) {
      startEpoch();
    }
    return isComplete;
  }

  private void advanceTo(long confirmedMillis) {
    stoppedMillis = Math.max(stoppedMillis, confirmedMillis - getUptimeMillis());
  }

  private Sample createSample(BootTime bootTime) {
    return new Sample(getConfirmedMillis(), getWallTimeMillis(), bootTime);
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
    witnesses = new ClockWitnesses();
    queriedLinks.clear();
    answers.clear();
    storedConfirmation.markDirty();
  }

  /** Returns the reading that a confirmation of the wall clock would give. It is no lower bound. */
  Reading estimateReading() {
    Reading reading = getReading();
    if (unconfirmedDowntime == null) {
      return reading;
    }
    long wallMillis = unconfirmedDowntime.start().estimateConfirmedMillis(getWallTimeMillis());
    return new Reading(reading.uptimeMillis(), Math.max(getConfirmedMillis(), wallMillis));
  }

  /** Records a jump of the wall clock, counts a suspension, and stores a new epoch. */
  void detectStep() {
    long stepMillis = getWallTimeMillis() - context.getTimeMillis() - wallOffsetMillis;
    wallOffsetMillis += stepMillis;
    if (stepMillis >= MIN_STEP_MILLIS) {
      steps.addStep(new ClockFrame.Step(stepMillis, getWallTimeMillis()));
    }
    steps.flush();
    countSuspension();
    storedConfirmation.flush();
    if (!legacyConfirmation.isEmpty() && storedConfirmation.tryWrite()) {
      legacyConfirmation.tryWrite();
    }
  }

  /** Asks some neighbors for their clocks, for the next {@link #confirmTime}. */
  void askNeighbors() {
    countSuspension();
    queriedLinks.clear();
    answers.clear();
    queryConfirmedMillis = getConfirmedMillis();
    for (Link link : context.getLinks()) {
      if (queriedLinks.size() < ClockWitnesses.MAX_COUNT && !link.isLiveLaneFull()) {
        queriedLinks.add(link);
        link.sendFrame(new ClockFrame(true, 0));
      }
    }
  }

  void onClock(Link link, ClockFrame frame) {
    if (!frame.isRequest()) {
      if (frame.bootTime() != null && queriedLinks.remove(link)) {
        answers.put(link.getId(), frame.bootTime());
      }
    } else if (!link.isLiveLaneFull()) {
      detectStep();
      link.sendFrame(
          new ClockFrame(
              false, getWallTimeMillis(), steps.getSteps(), context.getScheduler().readBootTime()));
    }
  }

  /** Counts the time before this process as far as the answers show it, and stores the clock. */
  void confirmTime() {
    boolean hasAskedQuorum = queriedLinks.size() + answers.size() >= ClockWitnesses.MIN_COUNT;
    countBootTime();
    long previousStoppedMillis = stoppedMillis;
    Downtime downtime = unconfirmedDowntime;
    if (downtime != null
        && (hasAskedQuorum || context.getTimeMillis() - startMillis >= WITNESS_TIMEOUT_MILLIS)) {
      unconfirmedDowntime = null;
      advanceTo(
          Math.min(
              downtime.witnesses().findConfirmedMillis(answers),
              downtime.start().estimateConfirmedMillis(getWallTimeMillis())));
      lastSample = createSample(lastSample.bootTime());
    }
    if (isConfirmed()) {
      long queryMillis = queryConfirmedMillis + stoppedMillis - previousStoppedMillis;
      answers.forEach((member, time) -> witnesses.addWitness(member, time, queryMillis));
    }
    queriedLinks.clear();
    answers.clear();
    storedUptime.tryWrite();
    storedConfirmation.markDirty();
    detectStep();
  }

  private void readConfirmation(WireReader reader) {
    stoppedMillis = reader.readVarint();
    lastSample =
        new Sample(
            reader.readVarint(),
            reader.readVarint(),
            new BootTime(reader.readLong(), reader.readLong()));
    witnesses = ClockWitnesses.readFrom(reader);
    while (reader.hasRemaining()) {
      epochs.add(reader.readLong());
    }
  }

  private void writeConfirmation(WireWriter writer) {
    writer.writeVarint(stoppedMillis);
    writer.writeVarint(lastSample.confirmedMillis());
    writer.writeVarint(lastSample.wallTimeMillis());
    writer.writeLong(lastSample.bootTime().bootId());
    writer.writeLong(lastSample.bootTime().elapsedMillis());
    witnesses.writeTo(writer);
    epochs.forEach(writer::writeLong);
  }

  private long getConfirmedMillis() {
    return getUptimeMillis() + stoppedMillis;
  }

  private long getWallTimeMillis() {
    return MessageHeader.clampTimestamp(context.getWallTimeMillis());
  }

  private long getUptimeMillis() {
    return context.getTimeMillis() + uptimeOffsetMillis;
  }
}
