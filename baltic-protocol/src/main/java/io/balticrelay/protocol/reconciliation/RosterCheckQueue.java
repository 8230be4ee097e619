package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.context.Timer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The tasks that wait for a {@link RosterCheck}. Tasks that are queued together share a round. */
final class RosterCheckQueue {
  private final RosterCheck check;
  private final Runnable roundListener;
  private final Timer timer;

  /** The tasks that the running round covers. */
  private final Set<Runnable> coveredTasks = new LinkedHashSet<>();

  private final Set<Runnable> queuedTasks = new LinkedHashSet<>();

  /** Takes the {@code roundListener} that runs before the tasks of each complete round. */
  RosterCheckQueue(Channel channel, Runnable roundListener) {
    this.roundListener = roundListener;
    this.timer = channel.getContext().createTimer(this::advanceCheck);
    this.check = new RosterCheck(channel, timer);
  }

  /** Runs {@code task} once, after a round that begins no earlier than this call. */
  void addTask(Runnable task) {
    queuedTasks.add(task);
    timer.scheduleWithin(0);
  }

  boolean isCovered(Runnable task) {
    return coveredTasks.contains(task);
  }

  /** Advances the round. The owner calls it periodically, for new peers and the timeouts. */
  void advanceCheck() {
    if (coveredTasks.isEmpty()) {
      coveredTasks.addAll(queuedTasks);
      queuedTasks.clear();
      check.startRound();
    }
    if (!coveredTasks.isEmpty() && check.advanceRound()) {
      roundListener.run();
      List<Runnable> tasks = new ArrayList<>(coveredTasks);
      coveredTasks.clear();
      tasks.forEach(Runnable::run);
      timer.scheduleWithin(0);
    }
  }
}
