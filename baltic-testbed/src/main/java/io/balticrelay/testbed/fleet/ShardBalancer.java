package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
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
  private static final int PERIOD_COUNT = 24;

  // Relative CPU use while online; see journal/fleet-scale.md.
  private static final int PHONE_LOAD = 2;
  private static final int LAPTOP_LOAD = 3;
  private static final int CONTACT_LOAD = 6;
  private static final int PROCESS_START_LOAD = 2;

  /** Catching up on this many messages is one unit of load, in the period and in the next. */
  private static final int MISSING_MESSAGES_PER_LOAD = 8_000;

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
    int[] returnLoadByPeriod = new int[PERIOD_COUNT + 1];
    boolean wasOnline = device.isOnline();
    long syncedUntilMicros = device.syncedUntilMicros();
    for (DeviceState state : workload.computeStates(device.index())) {
      int period = (int) (Math.max(0, state.startMicros()) / periodMicros);
      int load = state.isOnline() ? onlineLoad : 0;
      loadByPeriod[period] = Math.max(loadByPeriod[period], load);
      Arrays.fill(loadByPeriod, period + 1, PERIOD_COUNT, load);
      if (wasOnline) {
        syncedUntilMicros = state.startMicros();
      } else if (state.isOnline()) {
        int catchUpLoad =
            countMissingMessages(workload, state, syncedUntilMicros) / MISSING_MESSAGES_PER_LOAD;
        returnLoadByPeriod[period] += PROCESS_START_LOAD + catchUpLoad;
        returnLoadByPeriod[period + 1] += catchUpLoad;
      }
      wasOnline = state.isOnline();
    }
    Arrays.setAll(loadByPeriod, period -> loadByPeriod[period] + returnLoadByPeriod[period]);
    return new DeviceLoad(device.index(), loadByPeriod, Arrays.stream(loadByPeriod).sum());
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
