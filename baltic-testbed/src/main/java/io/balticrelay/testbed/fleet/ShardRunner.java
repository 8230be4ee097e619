package io.balticrelay.testbed.fleet;

import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testbed.fleet.child.AddressSet;
import io.balticrelay.testbed.fleet.child.RunClock;
import io.balticrelay.testbed.fleet.child.SerialExecutor;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Issues a shard's events at their scheduled times. The load is open-loop: each device executes its
 * events on its own queue, and no event waits for the result of another.
 */
final class ShardRunner {
  /** Lets the observations from before the end arrive. */
  private static final long DRAIN_MICROS = 2 * Micros.SECOND;

  /** Also covers the 3 s between the batches of a CPU-limited node's replay. */
  private static final long REPLAY_IDLE_MICROS = 5 * Micros.SECOND;

  private static final long RECORD_SYNC_PERIOD_MILLIS = 200;
  private static final long STOP_TIMEOUT_SECONDS = 30;

  private record QueuedDevice(DeviceRunner runner, SerialExecutor queue) {}

  private final ShardPlan plan;
  private final RunClock clock;
  private final ShardRecording recording;
  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ChildLauncher launcher;
  private final Map<Integer, QueuedDevice> devices = new LinkedHashMap<>();
  private final Set<Integer> vanishedDevices = new HashSet<>();
  private final AtomicLong maxLatenessMicros = new AtomicLong();

  ShardRunner(ShardPlan plan, RunClock clock, ShardRecording recording, Path logDirectory) {
    this.plan = plan;
    this.clock = clock;
    this.recording = recording;
    launcher = new ChildLauncher(clock.getStartEpochMicros(), logDirectory, pool, recording);
  }

  /**
   * Runs the rest of the workload. No child outlives the call.
   *
   * @param isDurable whether the record must survive a power loss
   */
  void runWorkload(DataDirectory data, int nodesPerProcess, long warmUpMicros, boolean isDurable)
      throws IOException, InterruptedException {
    long endMicros = plan.workload().getDurationMicros();
    try {
      clock.sleepUntil(-warmUpMicros);
      long beginMicros = clock.getNowMicros();
      if (beginMicros > 0 || recording.getRecordedUntilMicros() != Long.MIN_VALUE) {
        recording.getRecord().appendEntry(RunRecord.Kind.RESTART, new byte[0]);
      }
      if (beginMicros < endMicros) {
        startTimers(isDurable);
        createDevices(data, nodesPerProcess);
        issueEvents(beginMicros);
        drainObservations(endMicros);
      }
    } finally {
      timer.shutdown();
      launcher.stopChildren();
      pool.shutdown();
      pool.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      timer.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    recording.checkFailure();
  }

  /** Also lets each device stream finish its replay of the history, which the checker needs. */
  private void drainObservations(long endMicros) throws InterruptedException {
    clock.sleepUntil(endMicros);
    boolean isReplaying;
    do {
      long nowMicros = clock.getNowMicros();
      isReplaying =
          plan.getRunningDevices().stream()
              .map(recording::getClient)
              .anyMatch(
                  client ->
                      client.isReplayingAfter(nowMicros - REPLAY_IDLE_MICROS, plan.workload()));
      clock.sleepUntil(nowMicros + DRAIN_MICROS);
    } while (isReplaying);
  }

  private void createDevices(DataDirectory data, int nodesPerProcess) throws IOException {
    List<Integer> indexes = plan.getRunningDevices();
    int processCount = (indexes.size() - 1) / nodesPerProcess + 1;
    List<SharedHost> sharedHosts = new ArrayList<>();
    for (int position = 0; position < indexes.size(); position++) {
      int device = indexes.get(position);
      NodeHost host = new DedicatedHost(launcher);
      if (nodesPerProcess > 1) {
        if (position < processCount) {
          int nodeCount = Math.min(nodesPerProcess, indexes.size());
          sharedHosts.add(new SharedHost(launcher.launchShared(device, nodeCount)));
        }
        SharedHost sharedHost = sharedHosts.get(position % processCount);
        recording.registerSharedHost(device, sharedHost);
        host = sharedHost;
      }
      DeviceRunner runner =
          new DeviceRunner(
              plan,
              device,
              data,
              host,
              recording.getClient(device),
              recording.getRecordedUntilMicros());
      devices.put(device, new QueuedDevice(runner, new SerialExecutor(pool, recording::onFailure)));
    }
  }

  private void issueEvents(long beginMicros) throws IOException, InterruptedException {
    List<Event> events = plan.workload().getEvents().stream().filter(this::isLocal).toList();
    int index = 0;
    for (; index < events.size() && events.get(index).timeMicros() < beginMicros; index++) {
      issueEvent(events.get(index));
    }
    activateDevices(beginMicros);
    for (Event event : events.subList(index, events.size())) {
      clock.sleepUntil(event.timeMicros());
      recording.checkFailure();
      if (event instanceof Event.DeviceEvent deviceEvent) {
        findLocalDevices(deviceEvent)
            .forEach(device -> submitTask(device, runner -> recordLateness(event)));
      }
      issueEvent(event);
    }
  }

  private boolean isLocal(Event event) {
    return !(event instanceof Event.DeviceEvent deviceEvent)
        || isPublicTransition(deviceEvent)
        || !findLocalDevices(deviceEvent).isEmpty();
  }

  private boolean isPublicTransition(Event.DeviceEvent event) {
    return (event instanceof Event.Offline || event instanceof Event.Online)
        && plan.workload().getDevices().get(event.device()).isPublic();
  }

  /** Tells every local device if {@code event} starts or ends the silence of a public device. */
  private void updateVanishedDevices(Event.DeviceEvent event) {
    boolean isSilent =
        event instanceof Event.Offline offline && offline.mode() == Event.OfflineMode.SILENT;
    if (isSilent ? vanishedDevices.add(event.device()) : vanishedDevices.remove(event.device())) {
      AddressSet addresses =
          AddressSet.copyOf(plan.layout().getAddresses(List.copyOf(vanishedDevices)));
      devices
          .keySet()
          .forEach(device -> submitTask(device, runner -> runner.setVanished(addresses)));
    }
  }

  private List<Integer> findLocalDevices(Event.DeviceEvent event) {
    return plan.workload().findAffectedDevices(event).stream()
        .filter(devices::containsKey)
        .toList();
  }

  /** Spreads the starts over the first half of what is left of the warm-up, contacts first. */
  private void activateDevices(long beginMicros) throws InterruptedException {
    List<Device> order = new ArrayList<>();
    devices.keySet().forEach(device -> order.add(plan.workload().getDevices().get(device)));
    order.sort(Comparator.comparing((Device device) -> !device.isPublic()));
    long onlineCount = order.stream().filter(Device::isOnline).count();
    long intervalMicros = Math.max(0, -beginMicros) / 2 / Math.max(1, onlineCount);
    // Shards are staggered within the interval, so that their joins do not arrive in waves.
    long timeMicros =
        beginMicros + intervalMicros * plan.shardIndex() / plan.layout().getShardCount();
    for (Device device : order) {
      if (device.isOnline()) {
        clock.sleepUntil(device.isPublic() ? beginMicros : timeMicros);
        timeMicros += intervalMicros;
      }
      submitTask(device.index(), DeviceRunner::activateDevice);
    }
  }

  private void issueEvent(Event event) {
    if (event instanceof Event.DeviceEvent deviceEvent) {
      if (isPublicTransition(deviceEvent)) {
        updateVanishedDevices(deviceEvent);
      }
      findLocalDevices(deviceEvent)
          .forEach(device -> submitTask(device, runner -> runner.executeEvent(deviceEvent)));
    } else if (event instanceof Event.Partition partition) {
      int[] groupByDevice = partition.getGroupByDevice(plan.workload().getDevices().size());
      Map<Integer, AddressSet> addressesByGroup = new HashMap<>();
      for (int device : devices.keySet()) {
        AddressSet blocked =
            addressesByGroup.computeIfAbsent(
                groupByDevice[device],
                group ->
                    plan.layout()
                        .computeBlockedAddresses(groupByDevice, group, partition.isPartial()));
        submitTask(device, runner -> runner.setPartition(blocked));
      }
    } else {
      devices.keySet().forEach(device -> submitTask(device, runner -> runner.setPartition(null)));
    }
  }

  private void submitTask(int device, DeviceTask task) {
    QueuedDevice target = Objects.requireNonNull(devices.get(device));
    target.queue().submitTask(() -> task.run(target.runner()));
  }

  private void recordLateness(Event event) {
    maxLatenessMicros.accumulateAndGet(clock.getNowMicros() - event.timeMicros(), Math::max);
  }

  private void startTimers(boolean isDurable) {
    RunRecord record = recording.getRecord();
    schedulePeriodic(
        TimeUnit.SECONDS.toMillis(1),
        () -> {
          MachineSample sample =
              MachineSample.measureLoad(launcher.countChildren(), maxLatenessMicros.getAndSet(0));
          record.appendEntry(
              RunRecord.Kind.MACHINE_SAMPLE, WireWriter.encodeValue(sample::writeTo));
        });
    if (isDurable) {
      schedulePeriodic(RECORD_SYNC_PERIOD_MILLIS, record::syncEntries);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The executor reports the task's failures.
  private void schedulePeriodic(long periodMillis, SerialExecutor.Task task) {
    SerialExecutor executor = new SerialExecutor(Runnable::run, recording::onFailure);
    timer.scheduleWithFixedDelay(
        () -> executor.submitTask(task), 0, periodMillis, TimeUnit.MILLISECONDS);
  }

  private interface DeviceTask {
    void run(DeviceRunner runner) throws IOException, InterruptedException;
  }
}
