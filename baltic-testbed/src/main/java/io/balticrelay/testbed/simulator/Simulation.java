package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.check.InjectedFaults;
import io.balticrelay.testbed.check.RunChecker;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.check.ShardRecorder;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.network.Host;
import io.balticrelay.testbed.simulator.network.Network;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs a workload on the production protocol classes in virtual time. The result depends only on
 * the workload and the options, and not on their thread count.
 */
public final class Simulation implements AutoCloseable {
  private final Workload workload;
  private final Engine engine;
  private final Network network;
  private final Directory directory;
  private final List<SimulatedDevice> devices = new ArrayList<>();
  private final List<ShardRecorder> recorders = new ArrayList<>();
  private final List<FrameStatistics> frameStatistics = new ArrayList<>();

  /** The events that change what all threads read, which run between two windows. */
  private final ArrayDeque<Event> networkEvents = new ArrayDeque<>();

  private final List<DeviceTrace> traces = new ArrayList<>();
  private final Set<Integer> faultyDevices = new HashSet<>();
  private Consumer<String> traceOutput = line -> {};

  public Simulation(Workload workload, SimulationOptions options) {
    this.workload = workload;
    Random random = new Random(workload.getSeed());
    int deviceCount = workload.getDevices().size();
    engine = new Engine(deviceCount, -options.warmUpMicros(), options.threadCount());
    network = new Network(engine);
    directory = new Directory(workload, random);
    for (int first = 0; first < deviceCount; first += engine.getPartitionSize()) {
      int end = Math.min(deviceCount, first + engine.getPartitionSize());
      recorders.add(
          new ShardRecorder(
              workload,
              IntStream.range(first, end)
                  .boxed()
                  .filter(index -> findGatewayDevice(index) == index)
                  .flatMap(index -> workload.getSiteDevices(index).stream())
                  .toList()));
      frameStatistics.add(new FrameStatistics());
    }
    addDevices(options, random);
    for (Device device : workload.getDevices()) {
      SimulatedDevice simulated = getDevice(device.index());
      simulated.setContacts(
          workload.getContacts(device.index()).stream()
              .map(contact -> getDevice(contact.index()))
              .toList());
      simulated.setNeighbors(
          workload.getSiteDevices(device.index()).stream()
              .filter(other -> other != device.index())
              .map(this::getDevice)
              .toList());
      // Contacts start first, so that the others find them.
      double startFraction =
          0.05 * random.nextDouble() + (device.isPublic() ? 0 : 0.05 + 0.4 * random.nextDouble());
      simulated.scheduleWorkload((long) ((startFraction - 1) * options.warmUpMicros()));
    }
    workload.getEvents().stream()
        .filter(event -> event instanceof Event.LinkChange || !(event instanceof Event.DeviceEvent))
        .forEach(networkEvents::add);
  }

  public Workload getWorkload() {
    return workload;
  }

  public Directory getDirectory() {
    return directory;
  }

  public SimulatedDevice getDevice(int index) {
    return devices.get(index);
  }

  public List<SimulatedDevice> getDevices() {
    return Collections.unmodifiableList(devices);
  }

  public long getTimeMicros() {
    return engine.getTimeMicros();
  }

  /** From now on, writes the frames and events of {@code deviceIndexes} to {@code output}. */
  public void startTrace(Collection<Integer> deviceIndexes, Consumer<String> output) {
    deviceIndexes.forEach(index -> traces.add(getDevice(index).tap.startTrace()));
    traceOutput = output;
  }

  /**
   * Makes a device faulty: {@code rewriter} replaces each frame that it sends, and the checker
   * promises it nothing.
   */
  public void setFrameRewriter(int device, UnaryOperator<Frame> rewriter) {
    faultyDevices.add(device);
    getDevice(device).tap.setRewriter(rewriter);
  }

  Set<Integer> getFaultyDevices() {
    return faultyDevices;
  }

  public void setInterceptor(FrameInterceptor interceptor) {
    devices.forEach(device -> device.tap.setInterceptor(interceptor));
  }

  /**
   * Runs everything before {@code endMicros}.
   *
   * @throws SimulationException if a device's code throws
   */
  public void runUntil(long endMicros) {
    try {
      while (!networkEvents.isEmpty() && networkEvents.element().timeMicros() < endMicros) {
        engine.runUntil(networkEvents.element().timeMicros(), this::flushTraces);
        applyNetworkEvent(networkEvents.remove());
      }
      engine.runUntil(endMicros, this::flushTraces);
    } finally {
      flushTraces();
    }
  }

  /** Runs the rest of the workload, and checks the promises. Call it once. */
  public RunResult finishRun() {
    runUntil(workload.getDurationMicros());
    devices.forEach(SimulatedDevice::reportTotals);
    return RunChecker.checkRun(
        workload,
        recorders.stream().map(ShardRecorder::finishSummary).toList(),
        new InjectedFaults(
            faultyDevices,
            devices.stream().flatMap(device -> device.damageMonitor.damages.stream()).toList()));
  }

  public FrameStatistics getFrameStatistics() {
    FrameStatistics sum = new FrameStatistics();
    frameStatistics.forEach(sum::addAll);
    return sum;
  }

  @Override
  public void close() {
    engine.close();
  }

  /** The devices of a site share the event loop, and so the recorder, of the first of them. */
  private void addDevices(SimulationOptions options, Random random) {
    List<EventLoop> loops = new ArrayList<>();
    for (Device device : workload.getDevices()) {
      loops.add(
          engine.createLoop(
              device.network().site() == null
                  ? device.id()
                  : "of site " + device.network().site()));
      int gateway = findGatewayDevice(device.index());
      int partition = gateway / engine.getPartitionSize();
      Host host =
          network.addHost(
              loops.get(gateway),
              device.natType(),
              device.link(),
              device.network(),
              random.nextLong());
      DeviceContext context =
          new DeviceContext(
              device,
              directory,
              options,
              loops.get(gateway),
              host,
              recorders.get(partition).getObserver(device.index()));
      devices.add(new SimulatedDevice(context, frameStatistics.get(partition), random.nextLong()));
    }
  }

  private int findGatewayDevice(int device) {
    return workload.getSiteDevices(device).get(0);
  }

  private void applyNetworkEvent(Event event) {
    if (event instanceof Event.LinkChange change) {
      getDevice(change.device()).getHost().setLink(change.link());
    } else if (event instanceof Event.Partition partition) {
      network.setPartition(partition);
    } else {
      network.setPartition(null);
    }
  }

  private void flushTraces() {
    List<DeviceTrace.Line> lines = new ArrayList<>();
    traces.forEach(trace -> trace.drainTo(lines));
    lines.sort(Comparator.comparingLong(DeviceTrace.Line::timeMicros));
    lines.forEach(line -> traceOutput.accept(line.text()));
  }
}
