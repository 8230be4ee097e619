package io.balticrelay.testbed.fleet;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Divides the devices evenly among shards so that the shards' estimated CPU loads are alike in each
 * period of the run. It places the heaviest device first, where it overlaps the least load.
 */
final class ShardBalancer {
  private static final int PERIOD_COUNT = 48;

  // Relative CPU use of a process; see journal/measurements/fleet-scale.md.
  private static final int OFFLINE_LOAD = 1;
  private static final int PHONE_LOAD = 2;
  private static final int LAPTOP_LOAD = 4;
  private static final int CONTACT_LOAD = 14;
  private static final int RETURN_LOAD = 20;

  // On a shared core, a return lasts for the process's start and the time of its missing messages.
  private static final long PROCESS_START_MICROS = 4 * Micros.SECOND;
  private static final long MICROS_PER_MISSING_MESSAGE = 170;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or exposed.
  private record DeviceLoad(int device, int[] loadByPeriod, int totalLoad) {}

  private ShardBalancer() {}

  /** Returns each shard's devices in ascending order. The counts differ by at most one. */
  static List<List<Integer>> assignDevices(Workload workload, int shardCount) {
    List<DeviceLoad> loads = new ArrayList<>();
    workload.getDevices().forEach(device -> loads.add(estimateLoad(workload, device)));
    loads.sort(Comparator.comparingInt(load -> -load.totalLoad()));
    List<List<Integer>> devicesByShard = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      devicesByShard.add(new ArrayList<>());
    }
    int[][] loadsByShard = new int[shardCount][PERIOD_COUNT];
    for (DeviceLoad load : loads) {
      int bestShard = 0;
      long bestOverlap = Long.MAX_VALUE;
      for (int shard = 0; shard < shardCount && bestOverlap > 0; shard++) {
        int capacity = (loads.size() + shardCount - 1 - shard) / shardCount;
        if (devicesByShard.get(shard).size() < capacity) {
          long overlap = computeOverlap(load.loadByPeriod(), loadsByShard[shard]);
          if (overlap < bestOverlap) {
            bestOverlap = overlap;
            bestShard = shard;
          }
        }
      }
      devicesByShard.get(bestShard).add(load.device());
      for (int period = 0; period < PERIOD_COUNT; period++) {
        loadsByShard[bestShard][period] += load.loadByPeriod()[period];
      }
    }
    devicesByShard.forEach(Collections::sort);
    return devicesByShard;
  }

  private static long computeOverlap(int[] deviceLoads, int[] shardLoads) {
    long overlap = 0;
    for (int period = 0; period < PERIOD_COUNT; period++) {
      overlap += (long) deviceLoads[period] * shardLoads[period] * shardLoads[period];
    }
    return overlap;
  }

  private static DeviceLoad estimateLoad(Workload workload, Device device) {
    int classLoad = device.deviceClass() == DeviceClass.LAPTOP ? LAPTOP_LOAD : PHONE_LOAD;
    int onlineLoad = device.isPublic() ? CONTACT_LOAD : classLoad;
    long periodMicros = workload.getDurationMicros() / PERIOD_COUNT + 1;
    int[] loadByPeriod = new int[PERIOD_COUNT];
    int[] returnLoadByPeriod = new int[PERIOD_COUNT];
    boolean wasOnline = device.isOnline();
    long syncedUntilMicros = device.syncedUntilMicros();
    for (DeviceState state : workload.computeStates(device.index())) {
      int period = (int) (Math.max(0, state.startMicros()) / periodMicros);
      int load = state.isOnline() ? onlineLoad : state.isRunning() ? OFFLINE_LOAD : 0;
      loadByPeriod[period] = Math.max(loadByPeriod[period], load);
      Arrays.fill(loadByPeriod, period + 1, PERIOD_COUNT, load);
      if (wasOnline) {
        syncedUntilMicros = state.startMicros();
      } else if (state.isOnline()) {
        long durationMicros =
            PROCESS_START_MICROS
                + MICROS_PER_MISSING_MESSAGE
                    * countMissingMessages(workload, state, syncedUntilMicros);
        addReturnLoad(returnLoadByPeriod, periodMicros, state.startMicros(), durationMicros);
      }
      wasOnline = state.isOnline();
    }
    Arrays.setAll(loadByPeriod, period -> loadByPeriod[period] + returnLoadByPeriod[period]);
    return new DeviceLoad(device.index(), loadByPeriod, Arrays.stream(loadByPeriod).sum());
  }

  /** Adds {@link #RETURN_LOAD} to each period in proportion to its overlap with the return. */
  private static void addReturnLoad(
      int[] loadByPeriod, long periodMicros, long startMicros, long durationMicros) {
    for (int period = 0; period < PERIOD_COUNT; period++) {
      long overlapMicros =
          Math.min(startMicros + durationMicros, (period + 1) * periodMicros)
              - Math.max(startMicros, period * periodMicros);
      loadByPeriod[period] += (int) (RETURN_LOAD * Math.max(0, overlapMicros) / periodMicros);
    }
  }

  private static int countMissingMessages(
      Workload workload, DeviceState state, long syncedUntilMicros) {
    int missingCount = 0;
    for (int channel : state.channels()) {
      ChannelMessages messages = workload.getMessages(channel);
      missingCount +=
          messages.countBefore(state.startMicros()) - messages.countBefore(syncedUntilMicros);
    }
    return missingCount;
  }
}
