package io.balticrelay.testbed.report;

import static io.balticrelay.testbed.report.Measures.collectValues;
import static io.balticrelay.testbed.report.Measures.computeRatio;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.check.RunResult.Load;
import io.balticrelay.testbed.check.Traffic;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Micros;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The traffic ratios, the load per device and the nodes' own counters of a report. */
final class LoadSection {
  private static final int BUSIEST_COUNT = 10;

  /** Devices that are active for less than this have no meaningful rate. */
  private static final long MIN_ACTIVE_MICROS = 10 * Micros.SECOND;

  private LoadSection() {}

  static void putRatios(ObjectNode node, RunResult result) {
    List<Load> loads = result.loads();
    node.put(
        "uplink_utilization", computeUplinkUtilization(result, result.workload().getDevices()));
    node.put(
        "public_uplink_utilization",
        computeUplinkUtilization(result, result.workload().getPublicDevices()));
    node.put(
        "payload_copies",
        divideTotals(
            loads, traffic -> traffic.livePayloadCount, traffic -> traffic.liveDeliveryCount));
    node.put(
        "wire_bytes_per_payload_byte",
        divideTotals(
            loads, traffic -> traffic.receivedBytes, traffic -> traffic.deliveredPayloadBytes));
    node.put(
        "live_wire_bytes_per_payload_byte",
        divideTotals(
            loads,
            traffic -> traffic.liveReceivedBytes,
            traffic -> traffic.liveDeliveredPayloadBytes));
  }

  static void putDetails(ObjectNode node, RunResult result) {
    List<Device> devices = result.workload().getDevices();
    List<Load> loads =
        result.loads().stream().filter(load -> load.activeMicros() >= MIN_ACTIVE_MICROS).toList();
    ObjectNode byRole = node.putObject("load_by_role");
    loads.stream()
        .collect(
            Collectors.groupingBy(
                load -> getRole(devices.get(load.device())), TreeMap::new, Collectors.toList()))
        .forEach(
            (role, group) -> {
              ObjectNode roleNode = byRole.putObject(role);
              roleNode.set(
                  "sent_kb_s",
                  Measures.formatWithCurve(
                      collectValues(group, LoadSection::computeSendRate), 1_000));
              roleNode.set(
                  "received_kb_s",
                  Measures.formatWithCurve(
                      collectValues(group, load -> computeRate(load, load.traffic().receivedBytes)),
                      1_000));
              roleNode.set(
                  "new_links_per_min",
                  Measures.formatDistribution(
                      collectValues(group, load -> computeRate(load, load.linkCount() * 60_000)),
                      1_000));
            });
    ArrayNode busiest = node.putArray("busiest_devices");
    loads.stream()
        .sorted(Comparator.comparingLong(LoadSection::computeSendRate).reversed())
        .limit(BUSIEST_COUNT)
        .forEach(
            load ->
                busiest
                    .addObject()
                    .put("device", devices.get(load.device()).id())
                    .put("role", getRole(devices.get(load.device())))
                    .put("sent_kb_s", computeSendRate(load) / 1_000.0)
                    .put("new_link_count", load.linkCount()));
    putCounters(node.putObject("counters"), result);
  }

  private static void putCounters(ObjectNode node, RunResult result) {
    Set<String> names = new TreeSet<>();
    result.loads().forEach(load -> names.addAll(load.counters().keySet()));
    for (String name : names) {
      List<Load> loads =
          result.loads().stream().filter(load -> load.counters().containsKey(name)).toList();
      ToLongFunction<Load> getValue = load -> load.counters().getOrDefault(name, 0L);
      ObjectNode counter = node.putObject(name);
      if (!RunResult.isMaximum(name)) {
        counter.put("total", loads.stream().mapToLong(getValue).sum());
      }
      counter.setAll(Measures.formatDistribution(collectValues(loads, getValue), 1));
      Load busiest = Collections.max(loads, Comparator.comparingLong(getValue));
      counter.put("max_device", result.workload().getDevices().get(busiest.device()).id());
    }
  }

  /**
   * Returns the bytes that {@code devices} sent, as a share of what their capped uplinks could
   * carry while they were active.
   */
  private static double computeUplinkUtilization(RunResult result, List<Device> devices) {
    List<Load> loads =
        devices.stream()
            .map(device -> result.loads().get(device.index()))
            .filter(load -> Double.isFinite(load.uplinkCapacityBytes()))
            .toList();
    return computeRatio(
        (double) loads.stream().mapToLong(load -> load.traffic().sentBytes).sum(),
        loads.stream().mapToDouble(Load::uplinkCapacityBytes).sum());
  }

  private static String getRole(Device device) {
    return device.isPublic() ? "public" : ReportJson.formatEnum(device.deviceClass());
  }

  private static long computeSendRate(Load load) {
    return computeRate(load, load.traffic().sentBytes);
  }

  private static long computeRate(Load load, long total) {
    return Math.round(total / Micros.toSeconds(load.activeMicros()));
  }

  private static double divideTotals(
      List<Load> loads, ToLongFunction<Traffic> dividend, ToLongFunction<Traffic> divisor) {
    return computeRatio(
        (double) loads.stream().map(Load::traffic).mapToLong(dividend).sum(),
        (double) loads.stream().map(Load::traffic).mapToLong(divisor).sum());
  }
}
