package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.ProcessUsage;
import io.balticrelay.testbed.workload.Micros;
import java.util.Locale;

/** Adds up the running time, CPU time and peak memory of one device's processes. */
final class ProcessTotals extends PartialObserver {
  static final String CSV_HEADER = "process_count,running_s,cpu_s,peak_rss_mb";

  private int processCount;
  private long lastSeenMicros;
  private long runningMicros;
  private long earlierCpuMillis;
  private long currentCpuMillis;
  private long peakRssKilobytes;

  @Override
  public void onProcessStarted(long nowMicros) {
    processCount++;
    lastSeenMicros = nowMicros;
    earlierCpuMillis += currentCpuMillis;
    currentCpuMillis = 0;
  }

  @Override
  public void onSample(
      long nowMicros,
      int pendingHandshakeCount,
      long receivedBytes,
      long sentBytes,
      long livePayloadCount) {
    runningMicros += nowMicros - lastSeenMicros;
    lastSeenMicros = nowMicros;
  }

  @Override
  public void onCounter(String name, long value) {
    if (name.equals(ProcessUsage.CPU_COUNTER)) {
      currentCpuMillis = value;
    } else if (name.equals(ProcessUsage.RSS_COUNTER)) {
      peakRssKilobytes = Math.max(peakRssKilobytes, value);
    }
  }

  String formatCsv() {
    return String.format(
        Locale.ROOT,
        "%d,%.0f,%.2f,%d",
        processCount,
        Micros.toSeconds(runningMicros),
        (earlierCpuMillis + currentCpuMillis) / 1e3,
        peakRssKilobytes / 1024);
  }
}
