package io.balticrelay.protocol.retention;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Deletes the messages that a device has held for their channel's retention period, from carried
 * and archived logs. It also records holding times where there is no such period, so that a new one
 * frees the disk at once.
 */
public final class LogPruner {
  private static final int INTERVAL_MILLIS = 3_600_000;

  /** Leaves the first seconds online to catch-up, which also brings any newer policy. */
  private static final int START_DELAY_TICK_COUNT = 15;

  /** The wait for the neighbors' clocks. */
  private static final int ANSWER_TICK_COUNT = 2;

  /** The time that the store gets to write what a run has changed in an archive. */
  private static final int CLOSE_DELAY_MILLIS = 5_000;

  /** An offline process has no tick, and must notice a step of its clock and damage too. */
  private static final int CHECK_INTERVAL_MILLIS = 1_000;

  /** A peer that never ends its comparison delays a pruning by this many runs. */
  private static final int MAX_DEFERRAL_COUNT = 8;

  /** A deletion prolongs a short connection at most once in this time. */
  private static final int WAIT_INTERVAL_MILLIS = 86_400_000;

  /** Covers a lookup of the policy and the deletion. */
  private static final int WAIT_TIMEOUT_MILLIS = 15_000;

  private final NodeContext context;
  private final MessageStore store;
  private final Host host;
  private final HoldingClock clock;
  private final PolicyLookup policies;
  private final Timer checkTimer;
  private final Map<ChannelId, HoldingTimes> timesByChannel = new HashMap<>();
  private final Map<ChannelId, Integer> deferralCounts = new HashMap<>();
  private int remainingTickCount = START_DELAY_TICK_COUNT;
  private long lastRunMillis;

  /** The archives that the last run has opened. Closing one would cancel its pruning. */
  private final Set<ChannelId> openArchives = new LinkedHashSet<>();

  private final StoredValue storedSchedule;
  private long lastRunWallTimeMillis;
  private long lastWaitWallTimeMillis;
  private long waitDeadlineMillis;

  /** The openings of logs and the writes of holding times that have not completed. */
  private int pendingOperationCount;

  /** What the pruner needs from the table of channels. */
  public interface Host {
    /** Returns whether the protocol has the log of {@code channel} open. */
    boolean isOpen(ChannelId channel);

    /** Returns whether the device carries {@code channel}, or has an archive of it. */
    boolean hasLog(ChannelId channel);

    StatementSet getStatements(ChannelId channel);

    /** Returns whether a linked archive of the carried {@code channel} is not compared yet. */
    boolean hasUncomparedArchive(ChannelId channel);

    /** Returns whether the device keeps links in {@code channel}. */
    boolean isCarried(ChannelId channel);

    /** Returns whether a peer may have a statement of {@code channel} that is not compared yet. */
    boolean hasUncomparedPeer(ChannelId channel);

    /** Closes a log that only the pruner has opened. */
    void closeArchive(ChannelId channel);
  }

  public LogPruner(NodeContext context, Host host) {
    this.context = context;
    this.store = context.getStore();
    this.host = host;
    this.clock = new HoldingClock(context);
    this.policies = new PolicyLookup(context, host);
    storedSchedule = new StoredValue(context, "pruning-schedule", this::writeSchedule);
    storedSchedule.readEntries(
        reader -> {
          lastRunWallTimeMillis = reader.readLong();
          lastWaitWallTimeMillis = reader.readLong();
        });
    context.setEarlierPruningWallTimeMillis(lastRunWallTimeMillis);
    checkTimer = context.createTimer(() -> runChecks(CHECK_INTERVAL_MILLIS));
    checkTimer.scheduleWithin(CHECK_INTERVAL_MILLIS);
  }

  private void writeSchedule(WireWriter writer) {
    writer.writeLong(lastRunWallTimeMillis);
    writer.writeLong(lastWaitWallTimeMillis);
  }

  private void storeSchedule() {
    storedSchedule.markDirty();
    storedSchedule.writeWithoutSync();
  }

  private void runChecks(int nextDelayMillis) {
    checkTimer.cancel();
    checkTimer.scheduleWithin(nextDelayMillis);
    clock.detectStep();
    store.runMaintenance();
  }

  /** Returns the holding times of a log, which stay valid while {@link Host#isOpen}. */
  public HoldingTimes getHoldingTimes(ChannelId channel) {
    return timesByChannel.computeIfAbsent(
        channel,
        unused ->
            new HoldingTimes(channel, store.openLog(channel).getAppendPosition(), store, clock));
  }

  public void onClock(Link link, ClockFrame frame) {
    clock.onClock(link, frame);
  }

  public void onPolicy(Link link, PolicyFrame frame) {
    policies.onFrame(link, frame);
  }

  /** Makes a run due if {@code statement} is a new policy. */
  public void onStatement(Statement statement) {
    if (RetentionPolicy.isRetentionStatement(statement)) {
      requestRun();
    }
  }

  private void requestRun() {
    if (remainingTickCount == 0) {
      remainingTickCount = START_DELAY_TICK_COUNT;
    }
  }

  /**
   * Called once a second while online. A jump of the wall clock, as in a suspension, makes a run
   * due.
   */
  public void runMaintenance() {
    // The next tick precedes this deadline, so that the timer wakes only an offline process.
    runChecks(CHECK_INTERVAL_MILLIS * 3 / 2);
    policies.runMaintenance();
    if (context.getTimeMillis() - lastRunMillis >= CLOSE_DELAY_MILLIS) {
      openArchives.removeIf(host::isOpen);
      for (ChannelId channel : new ArrayList<>(openArchives)) {
        if (!context.tryStoreOperation(() -> closeArchiveIfPruned(channel))) {
          openArchives.remove(channel);
        }
      }
    }
    if (!clock.isConfirmed() && context.getLinks().size() >= ClockWitnesses.MIN_COUNT) {
      requestRun();
    }
    if (isRunDue()) {
      requestRun();
    }
    if (remainingTickCount == 0) {
      return;
    }
    remainingTickCount--;
    if (remainingTickCount == ANSWER_TICK_COUNT) {
      clock.askNeighbors();
    } else if (remainingTickCount == 0) {
      startRun();
    }
  }

  private boolean isRunDue() {
    return context.getTimeMillis() - lastRunMillis >= INTERVAL_MILLIS
        || Math.abs(context.getWallTimeMillis() - lastRunWallTimeMillis) >= INTERVAL_MILLIS;
  }

  private void startRun() {
    lastRunMillis = context.getTimeMillis();
    lastRunWallTimeMillis = context.getWallTimeMillis();
    storeSchedule();
    clock.confirmTime();
    store.listLogs().forEach(channel -> context.tryStoreOperation(() -> pruneLog(channel)));
    timesByChannel.keySet().removeIf(channel -> !host.isOpen(channel));
    closeUnusedLogs();
    context.getPruningListener().accept(new Run());
  }

  /**
   * Starts a due run at once, for a connection that is about to end. Returns false while that
   * connection should continue: a deletion must first ask the members in reach for a later policy.
   */
  public boolean advancePruning() {
    if (isRunDue()) {
      startRun();
    }
    long nowMillis = context.getTimeMillis();
    boolean isDeleting = policies.hasLookups() || hasPruningLog();
    if (isDeleting
        && Math.abs(context.getWallTimeMillis() - lastWaitWallTimeMillis) >= WAIT_INTERVAL_MILLIS) {
      lastWaitWallTimeMillis = context.getWallTimeMillis();
      waitDeadlineMillis = nowMillis + WAIT_TIMEOUT_MILLIS;
      storeSchedule();
    }
    return (!isDeleting || nowMillis >= waitDeadlineMillis)
        && (pendingOperationCount == 0 || nowMillis - lastRunMillis >= CLOSE_DELAY_MILLIS);
  }

  private boolean hasPruningLog() {
    try {
      return store.listOpenLogs().stream().anyMatch(channel -> store.openLog(channel).isPruning());
    } catch (StoreException expected) {
      // The store has reported it.
      return false;
    }
  }

  private final class Run implements PruningRun {
    private final HoldingClock.Reading reading = clock.getReading();

    @Override
    public void findPeriod(
        ChannelId channel,
        ChannelId holderScope,
        LongPredicate isDeletionDue,
        LongConsumer callback) {
      policies.findPeriod(
          channel,
          PolicyLookup.Subject.ATTACHMENTS,
          holderScope,
          isDeletionDue,
          periodMillis -> {
            if (!host.hasUncomparedPeer(channel)) {
              callback.accept(periodMillis);
            }
          });
    }

    @Override
    public ByteString getTime() {
      return reading.encodeReading();
    }

    @Override
    public long getMillisSince(ByteString earlierTime) {
      return reading.getMillisSince(HoldingClock.Reading.decodeReading(earlierTime));
    }

    @Override
    public ByteString limitTime(ByteString earlierTime) {
      return reading.limitReading(HoldingClock.Reading.decodeReading(earlierTime)).encodeReading();
    }
  }

  private void closeArchiveIfPruned(ChannelId channel) {
    if (!store.openLog(channel).isPruning()) {
      openArchives.remove(channel);
      host.closeArchive(channel);
    }
  }

  /**
   * To prune its index, the device stream opens the log of every channel that an old record names,
   * whether it is followed or not. A later read opens it again.
   */
  private void closeUnusedLogs() {
    for (ChannelId channel : store.listOpenLogs()) {
      if (!host.isOpen(channel) && !openArchives.contains(channel)) {
        store.closeLog(channel);
      }
    }
  }

  private void pruneLog(ChannelId channel) {
    if (!host.isOpen(channel) && store.getLogBytes(channel) == 0) {
      return;
    }
    if (host.isOpen(channel) || getPeriodMillis(channel) > 0) {
      useLog(channel, times -> checkHoldingTimes(channel, times));
    }
  }

  /** Opens the log, if it is archived, for as long as {@code action} and its pruning need it. */
  private void useLog(ChannelId channel, Consumer<HoldingTimes> action) {
    pendingOperationCount++;
    store.prepareLog(
        channel,
        () -> {
          pendingOperationCount--;
          context.tryStoreOperation(
              () -> {
                HoldingTimes times = getHoldingTimes(channel);
                if (!host.isOpen(channel)) {
                  openArchives.add(channel);
                  timesByChannel.remove(channel);
                  lastRunMillis = context.getTimeMillis();
                }
                action.accept(times);
              });
        });
  }

  /** Leaves the channel to the next run while a peer may have a newer policy. */
  private boolean deferPruning(ChannelId channel) {
    if (host.hasUncomparedPeer(channel)
        && deferralCounts.merge(channel, 1, Integer::sum) <= MAX_DEFERRAL_COUNT) {
      requestRun();
      return true;
    }
    deferralCounts.remove(channel);
    return false;
  }

  private long getPeriodMillis(ChannelId channel) {
    RetentionPolicy policy = RetentionPolicy.findPolicy(host.getStatements(channel));
    return policy == null ? 0 : policy.getPeriodMillis();
  }

  private void checkHoldingTimes(ChannelId channel, HoldingTimes times) {
    ChannelLog log = store.openLog(channel);
    times.recordPosition(log.getAppendPosition());
    long periodMillis = getPeriodMillis(channel);
    if (periodMillis > 0 && times.findPositionHeldFor(periodMillis) > 0) {
      boolean hasMessages = log.getMessageCount() > 0 || !log.getDamagedFeedLengths().isEmpty();
      policies.findPeriod(
          channel,
          PolicyLookup.Subject.MESSAGES,
          null,
          unused -> hasMessages,
          unused -> useLog(channel, laterTimes -> pruneOpenLog(channel, laterTimes)));
    }
    writeHoldingTimes(channel, times);
  }

  private void pruneOpenLog(ChannelId channel, HoldingTimes times) {
    long periodMillis = getPeriodMillis(channel);
    long expiredPosition = periodMillis == 0 ? 0 : times.findPositionHeldFor(periodMillis);
    if (expiredPosition > 0 && !deferPruning(channel)) {
      ChannelLog log = store.openLog(channel);
      RetentionProof.storeCurrentPolicy(log, host.getStatements(channel));
      log.pruneBefore(expiredPosition);
    }
  }

  /** Stores the holding times of a channel that is about to close. Its archive answers by them. */
  public void onChannelClosing(ChannelId channel) {
    HoldingTimes times = timesByChannel.get(channel);
    if (times != null) {
      context.tryStoreOperation(
          () -> {
            times.recordPosition(store.openLog(channel).getAppendPosition());
            writeHoldingTimes(channel, times);
          });
    }
  }

  private void writeHoldingTimes(ChannelId channel, HoldingTimes times) {
    Runnable write = times.prepareWrite();
    pendingOperationCount++;
    store.syncWrites(
        channel,
        failure -> {
          pendingOperationCount--;
          if (failure == null) {
            context.tryStoreOperation(write);
            context.requestSync();
          }
        });
  }
}
