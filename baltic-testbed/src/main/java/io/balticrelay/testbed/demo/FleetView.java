package io.balticrelay.testbed.demo;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.fleet.FleetRun;
import io.balticrelay.testbed.fleet.PartialObserver;
import io.balticrelay.testbed.fleet.child.RunClock;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The running demo's devices and links, from their observations. Thread-safe. */
final class FleetView implements FleetRun.Monitor {
  /**
   * A device at one moment.
   *
   * @param peers the indexes of its active view, which keeps a dead peer until its lease expires
   */
  record DeviceSnapshot(
      String id, NatType nat, boolean online, List<Integer> peers, long deliveredCount) {}

  /**
   * The demo at one moment.
   *
   * @param catchUpSeconds from the phone's return to its last history message, or null before it
   */
  record Snapshot(
      double timeSeconds,
      List<DeviceSnapshot> devices,
      int verifiedCount,
      int expectedCount,
      @Nullable Double catchUpSeconds) {}

  private final CatchUpProgress progress;
  private final List<DeviceView> devices = new ArrayList<>();
  private volatile @Nullable RunClock clock;

  FleetView(Workload workload, CatchUpProgress progress) {
    this.progress = progress;
    for (Device device : workload.getDevices().subList(0, DemoWorkload.PROCESS_COUNT)) {
      devices.add(new DeviceView(device, workload.computeStates(device.index())));
    }
  }

  @Override
  public void onScheduled(RunClock clock) {
    this.clock = clock;
  }

  @Override
  public DeviceObserver getObserver(int device) {
    return devices.get(device);
  }

  /** Returns the present state, or null while the devices are being prepared. */
  @Nullable Snapshot takeSnapshot() {
    RunClock runClock = clock;
    if (runClock == null) {
      return null;
    }
    long nowMicros = runClock.getNowMicros();
    long completionMicros = progress.getCompletionMicros();
    return new Snapshot(
        Micros.toSeconds(nowMicros),
        devices.stream().map(device -> device.takeSnapshot(nowMicros)).toList(),
        progress.getVerifiedCount(),
        DemoWorkload.HISTORY_MESSAGE_COUNT,
        completionMicros == Micros.NEVER
            ? null
            : Micros.toSeconds(completionMicros - DemoWorkload.RETURN_MICROS));
  }

  private final class DeviceView extends PartialObserver {
    private final Device device;
    private final List<DeviceState> states;
    private final Set<Integer> peers = new ConcurrentSkipListSet<>();
    private final AtomicLong deliveredCount = new AtomicLong();
    private volatile long startedMicros = Long.MIN_VALUE;

    DeviceView(Device device, List<DeviceState> states) {
      this.device = device;
      this.states = states;
    }

    DeviceSnapshot takeSnapshot(long nowMicros) {
      DeviceState current = states.get(0);
      for (DeviceState state : states) {
        current = state.startMicros() <= nowMicros ? state : current;
      }
      boolean isOnline = current.isOnline() && startedMicros > current.startMicros();
      return new DeviceSnapshot(
          device.id(),
          device.natType(),
          isOnline,
          isOnline ? List.copyOf(peers) : List.of(),
          deliveredCount.get());
    }

    @Override
    public void onProcessStarted(long nowMicros) {
      peers.clear();
      startedMicros = nowMicros;
    }

    @Override
    public void onDelivered(
        long nowMicros,
        int channel,
        long offset,
        int author,
        long sequence,
        long postId,
        int size) {
      deliveredCount.incrementAndGet();
      if (device.index() == DemoWorkload.RETURNING_PHONE) {
        progress.verifyMessage(nowMicros, author, sequence, postId, size);
      }
    }

    @Override
    public void onLinkUp(long nowMicros, int peer, int[] channels) {
      peers.add(peer);
    }

    @Override
    public void onLinkDown(long nowMicros, int peer) {
      peers.remove(peer);
    }
  }
}
