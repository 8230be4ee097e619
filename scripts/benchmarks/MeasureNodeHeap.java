import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.simulator.SimulatedDevice;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadReader;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Simulates a workload, writes its report, and prints the heap that one device's protocol objects
 * occupy at the end. Objects that devices share in the simulator count for each of them. The store
 * and the transport do not count. docs/simulator.md has the command.
 */
public final class MeasureNodeHeap {
  private static final int SAMPLE_COUNT = 200;

  // The object layout of a 64-bit JVM with compressed references.
  private static final int HEADER_BYTES = 12;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int ALIGNMENT_BYTES = 8;

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      System.err.println("usage: MeasureNodeHeap WORKLOAD_FILE WARM_UP_SECONDS OUTPUT_DIRECTORY");
      System.exit(2);
    }
    Workload workload = WorkloadReader.readWorkload(Path.of(arguments[0]));
    SimulationOptions options =
        SimulationOptions.DEFAULT
            .withThreadCount(Runtime.getRuntime().availableProcessors())
            .withWarmUpMicros(Micros.fromSeconds(Double.parseDouble(arguments[1])));
    Path outputDirectory = Files.createDirectories(Path.of(arguments[2]));
    try (Simulation simulation = new Simulation(workload, options)) {
      simulation.runUntil(workload.getDurationMicros());
      printHeapSizes(simulation);
      Report report = Report.fromResult(simulation.finishRun(), "simulator");
      report.writeFiles(outputDirectory);
      System.out.print(report.formatSummary());
    }
  }

  private static void printHeapSizes(Simulation simulation) throws IllegalAccessException {
    Map<String, List<Long>> sizesByRole = new TreeMap<>();
    for (Device device : simulation.getWorkload().getDevices()) {
      SimulatedDevice simulated = simulation.getDevice(device.index());
      String role = device.natType() == NatType.PUBLIC ? "PUBLIC" : device.deviceClass().name();
      List<Long> sizes = sizesByRole.computeIfAbsent(role, unused -> new ArrayList<>());
      if (sizes.size() < SAMPLE_COUNT
          && simulated.isRunning()
          && !simulated.getMembership().getLinks().isEmpty()) {
        sizes.add(countReachableBytes(simulated.getMembership(), simulated.getMessaging()));
      }
    }
    sizesByRole.values().removeIf(List::isEmpty);
    sizesByRole.forEach(
        (role, sizes) ->
            System.out.printf(
                "%s: median %d KB, maximum %d KB, of %d devices%n",
                role,
                sizes.stream().sorted().toList().get(sizes.size() / 2) / 1000,
                Collections.max(sizes) / 1000,
                sizes.size()));
  }

  private static long countReachableBytes(Object... roots) throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> frontier = new ArrayDeque<>(List.of(roots));
    long byteCount = 0;
    while (!frontier.isEmpty()) {
      Object object = frontier.pop();
      if (!(object instanceof Enum || object instanceof Class)
          && !object.getClass().getName().startsWith("io.balticrelay.testbed")
          && visited.add(object)) {
        long objectBytes =
            object.getClass().isArray()
                ? visitArray(object, frontier)
                : visitFields(object, frontier);
        byteCount += (objectBytes + ALIGNMENT_BYTES - 1) / ALIGNMENT_BYTES * ALIGNMENT_BYTES;
      }
    }
    return byteCount;
  }

  /** Adds the elements of {@code array} to {@code frontier}, and returns its own size. */
  private static long visitArray(Object array, Deque<Object> frontier) {
    if (array instanceof Object[] elements) {
      for (Object element : elements) {
        if (element != null) {
          frontier.push(element);
        }
      }
    }
    return ARRAY_HEADER_BYTES
        + (long) Array.getLength(array) * getSlotBytes(array.getClass().getComponentType());
  }

  /** Adds the accessible fields of {@code object} to {@code frontier}, and returns its own size. */
  private static long visitFields(Object object, Deque<Object> frontier)
      throws IllegalAccessException {
    long byteCount = HEADER_BYTES;
    for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        byteCount += getSlotBytes(field.getType());
        if (!field.getType().isPrimitive()
            && field.trySetAccessible()
            && field.get(object) != null) {
          frontier.push(field.get(object));
        }
      }
    }
    return byteCount;
  }

  private static int getSlotBytes(Class<?> type) {
    return switch (type.getName()) {
      case "long", "double" -> 8;
      case "short", "char" -> 2;
      case "byte", "boolean" -> 1;
      default -> 4;
    };
  }
}
