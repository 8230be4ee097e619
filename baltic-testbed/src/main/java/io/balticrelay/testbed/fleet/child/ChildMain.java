package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.NodeRuntime;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A child process of a shard. It runs the devices that its parent starts over standard input,
 * reports on standard output, and exits when either pipe closes.
 */
public final class ChildMain {
  private static final int SAMPLE_PERIOD_MILLIS = 1_000;
  private static final int SAMPLES_PER_USAGE_REPORT = 5;

  private final ObservationOutput output;
  private final @Nullable NodeRuntime sharedRuntime;
  private final Map<Integer, DeviceClient> clients = new ConcurrentHashMap<>();

  private ChildMain(RunClock clock, int sharedThreadCount) {
    output = new ObservationOutput(clock);
    sharedRuntime =
        sharedThreadCount == 0 ? null : new NodeRuntime(sharedThreadCount, sharedThreadCount);
  }

  /**
   * Takes the epoch time of {@code t} = 0 in microseconds, and the number of event loops that nodes
   * share, which is 0 in a process for one node.
   */
  public static void main(String[] arguments) throws IOException {
    ChildMain child =
        new ChildMain(new RunClock(Long.parseLong(arguments[0])), Integer.parseInt(arguments[1]));
    new Thread(child::writeObservations, "fleet-output").start();
    new Thread(child::sampleNodes, "fleet-sampler").start();
    try {
      child.readCommands(new DataInputStream(new BufferedInputStream(System.in)));
    } catch (EOFException e) {
      Runtime.getRuntime().halt(0);
    } catch (IOException | RuntimeException e) {
      Failures.exitProcess(e);
    }
  }

  private void readCommands(DataInputStream input) throws IOException {
    Executor pool = sharedRuntime == null ? null : Executors.newCachedThreadPool();
    Map<Integer, SerialExecutor> executors = new HashMap<>();
    while (true) {
      int device = input.readInt();
      Command command = CommandCodec.readCommand(input);
      if (pool == null) {
        executeCommand(device, command);
      } else {
        executors
            .computeIfAbsent(device, unused -> new SerialExecutor(pool, Failures::exitProcess))
            .submitTask(() -> executeCommand(device, command));
      }
    }
  }

  private void executeCommand(int device, Command command) throws IOException {
    if (command instanceof Command.Start start) {
      NodeRuntime runtime = start.sharesThreads() ? sharedRuntime : null;
      clients.put(
          device,
          new DeviceClient(
              start, runtime, new DeviceReporter(output, device, start.payloadKind())));
    } else {
      DeviceClient client =
          command == Command.Action.ABORT ? clients.remove(device) : clients.get(device);
      Objects.requireNonNull(client).executeCommand(command);
    }
  }

  private void writeObservations() {
    try {
      output.writeBatches(new FileOutputStream(FileDescriptor.out));
    } catch (IOException | InterruptedException e) {
      Runtime.getRuntime().halt(0);
    }
  }

  private void sampleNodes() {
    try {
      for (long sampleCount = 1; ; sampleCount++) {
        Thread.sleep(SAMPLE_PERIOD_MILLIS);
        for (DeviceClient client : clients.values()) {
          client.requestSample();
          if (sharedRuntime == null && sampleCount % SAMPLES_PER_USAGE_REPORT == 0) {
            client.reportProcessUsage();
          }
        }
      }
    } catch (IOException | InterruptedException e) {
      Failures.exitProcess(e);
    }
  }
}
