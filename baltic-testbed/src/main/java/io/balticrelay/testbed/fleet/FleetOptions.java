package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.firewall.Firewall;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a workload on real processes.
 *
 * @param dataDirectory holds the devices' files; if null, a directory below {@code outputDirectory}
 *     does, which is deleted after the run
 * @param recordFile the shard's record, or null for one in the data directory
 * @param firstPort the start of each machine's port range, or null for the default
 * @param mtuBytes the MTU of the real network between the nodes
 * @param warmUp the time from the first process start to {@code t} = 0, or null for the default
 * @param isTraced whether to write every observation as text
 * @param sharding null for a run on this machine alone
 */
public record FleetOptions(
    Path outputDirectory,
    @Nullable Path dataDirectory,
    @Nullable Path recordFile,
    int nodesPerProcess,
    @Nullable Integer firstPort,
    int mtuBytes,
    @Nullable Duration warmUp,
    boolean isTraced,
    @Nullable Sharding sharding) {
  private static final int MAX_MTU_BYTES = 65_535;

  public FleetOptions {
    if (nodesPerProcess < 1) {
      throw new IllegalArgumentException(
          "the number of nodes per process must be positive, got " + nodesPerProcess);
    }
    if (mtuBytes < Firewall.DEFAULT_MTU_BYTES || mtuBytes > MAX_MTU_BYTES) {
      throw new IllegalArgumentException(
          "the MTU must be from %d to %d bytes, got %d"
              .formatted(Firewall.DEFAULT_MTU_BYTES, MAX_MTU_BYTES, mtuBytes));
    }
    if (warmUp != null && warmUp.isNegative()) {
      throw new IllegalArgumentException(
          "the warm-up must not be negative, got " + warmUp.toSeconds() + " s");
    }
  }

  /** Returns the options of a run on this machine with one process per node. */
  public static FleetOptions createLocal(Path outputDirectory, @Nullable Duration warmUp) {
    return new FleetOptions(
        outputDirectory, null, null, 1, null, Firewall.DEFAULT_MTU_BYTES, warmUp, false, null);
  }

  /**
   * This process's part of a run on several machines.
   *
   * @param startEpochMicros the wall-clock time of {@code t} = 0
   */
  public record Sharding(List<InetAddress> hosts, int shardIndex, long startEpochMicros) {
    public Sharding {
      if (shardIndex < 0 || shardIndex >= hosts.size()) {
        throw new IllegalArgumentException(
            "the shard index must be from 0 to " + (hosts.size() - 1) + ", got " + shardIndex);
      }
    }
  }
}
