package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.ChildMain;
import io.balticrelay.testbed.jvm.NodeJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Starts a shard's child processes, and ends those that remain. Thread-safe. */
final class ChildLauncher {
  /** Standard output carries observations, so the JVM's own messages must avoid it. */
  private static final List<String> OUTPUT_OPTIONS =
      List.of("-XX:+DisplayVMOutputToStderr", "-Xlog:disable", "-Xlog:all=warning:stderr");

  private static final int NODES_PER_EVENT_LOOP = 60;
  private static final int BASE_HEAP_MEGABYTES = 512;
  private static final int HEAP_MEGABYTES_PER_NODE = 32;

  private final long startEpochMicros;
  private final Path logDirectory;
  private final Executor pool;
  private final ChildProcess.Listener listener;
  private final Set<ChildProcess> children = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  ChildLauncher(
      long startEpochMicros, Path logDirectory, Executor pool, ChildProcess.Listener listener) {
    this.startEpochMicros = startEpochMicros;
    this.logDirectory = logDirectory;
    this.pool = pool;
    this.listener = listener;
  }

  /** Starts a process for one node, with the JVM options of {@code node run}. */
  ChildProcess launchDedicated(int device) throws IOException {
    return launchChild("device-" + device, List.of(), 0);
  }

  /** Starts a process for {@code nodeCount} nodes, with both compilers and short GC pauses. */
  ChildProcess launchShared(int firstDevice, int nodeCount) throws IOException {
    long heapMegabytes = BASE_HEAP_MEGABYTES + (long) HEAP_MEGABYTES_PER_NODE * nodeCount;
    List<String> options =
        List.of(
            "-XX:-UseSerialGC",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=30",
            "-XX:ParallelGCThreads=8",
            // Cards are scanned in the pauses only. Concurrent refinement took 9% of the CPU time.
            "-XX:G1ConcRefinementThreads=0",
            "-XX:-G1UseAdaptiveConcRefinement",
            "-XX:G1ConcRefinementGreenZone=10000000",
            "-XX:MaxNewSize=" + heapMegabytes / 2 + "m",
            "-XX:MinHeapFreeRatio=40",
            "-XX:TieredStopAtLevel=4",
            "-XX:CICompilerCount=3",
            "-Xmx" + heapMegabytes + "m");
    return launchChild(
        "devices-from-" + firstDevice, options, 1 + nodeCount / NODES_PER_EVENT_LOOP);
  }

  private ChildProcess launchChild(String logName, List<String> jvmOptions, int eventLoopCount)
      throws IOException {
    List<String> options = new ArrayList<>(OUTPUT_OPTIONS);
    options.addAll(jvmOptions);
    List<String> command =
        NodeJvm.createCommand(
            ChildMain.class.getName(),
            options,
            List.of(Long.toString(startEpochMicros), Integer.toString(eventLoopCount)));
    ChildProcess child =
        new ChildProcess(command, logDirectory.resolve(logName + ".log"), pool, listener);
    children.removeIf(other -> other.getTermination().isDone());
    children.add(child);
    if (isStopped) {
      child.killProcess();
    }
    return child;
  }

  long countChildren() {
    return children.stream().filter(child -> !child.getTermination().isDone()).count();
  }

  /** Kills every child, and each that starts later, and waits for their output. */
  void stopChildren() {
    isStopped = true;
    children.forEach(ChildProcess::killProcess);
    children.forEach(child -> child.getTermination().join());
  }
}
