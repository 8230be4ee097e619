package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.Disk;
import io.balticrelay.testbed.fleet.FileTrees;
import io.balticrelay.testbed.simulator.Convergence;
import io.balticrelay.testbed.simulator.Problems;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.simulator.disk.SimulatedAuthenticator;
import io.balticrelay.testbed.simulator.disk.SimulatedDisk;
import io.balticrelay.testbed.simulator.faults.RandomFaultRun;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs small random-fault workloads in which the protocol reads from real logs. Each write also
 * goes to the simulated log, which feeds the checker, and the two must give the same answers. It is
 * in the store's package to get small segments and frequent checkpoints.
 */
class RealStoreSimulationTest {
  private static final StoreLimits LIMITS = new StoreLimits(200_000, 50_000);
  private static final Set<String> COMPARED_METHODS =
      Set.of(
          "appendRange",
          "addFloor",
          "contains",
          "summarizeHeads",
          "getHeadHash",
          "getMessageCount",
          "getPayloadBytes",
          "findMessage");

  @TempDir Path directory;
  private final Map<List<Object>, RealLog> logs = new HashMap<>();

  static LongStream findSmallWorkloads() {
    return LongStream.iterate(1, seed -> seed + 1)
        .filter(seed -> new RandomFaultRun(seed).getWorkload().getDevices().size() <= 12)
        .limit(Long.getLong("baltic.realStoreSeedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("findSmallWorkloads")
  void keepsPromisesAndAgreesWithSimulatedLog(long seed) throws IOException {
    Workload workload = new RandomFaultRun(seed).getWorkload();
    try (Simulation simulation =
        new Simulation(
            workload, SimulationOptions.DEFAULT.withWarmUpMicros(30 * Micros.SECOND).withCodec())) {
      simulation.getDevice(0).getDisk().getArchive().setLogDecorator(this::openLog);
      assertThat(Problems.describeViolations(simulation.finishRun())).isEmpty();
      assertThat(Convergence.findProblems(simulation)).isEmpty();
      for (RealLog log : logs.values()) {
        log.assertStream();
      }
    } finally {
      for (RealLog log : logs.values()) {
        log.store.close();
      }
    }
  }

  private ChannelLog openLog(SimulatedDisk disk, Scheduler process, ChannelId channel) {
    RealLog log =
        logs.computeIfAbsent(
            List.of(disk, channel),
            key -> new RealLog(directory.resolve("log" + logs.size()), disk, channel));
    try {
      log.openInProcess(process);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (ChannelLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ChannelLog.class},
            (proxy, method, arguments) -> log.invokeMethod(method, arguments));
  }

  /** A store with one log, which outlives the processes that use it. */
  private static final class RealLog {
    private final Path path;
    private final SimulatedDisk disk;
    private final ChannelId channel;

    /** The author and id of each post, in the order of its first append. */
    private final Set<List<Object>> expectedStream = new LinkedHashSet<>();

    private Scheduler process;
    private DiskStore store;

    RealLog(Path path, SimulatedDisk disk, ChannelId channel) {
      this.path = path;
      this.disk = disk;
      this.channel = channel;
    }

    void openInProcess(Scheduler current) throws IOException {
      if (process == current) {
        return;
      }
      process = current;
      reopenStore();
      ChannelLog simulated = disk.getLog(channel);
      // They differ after a preloaded history, a restored snapshot or a simulated power loss.
      if (!store.openLog(channel).summarizeHeads(0, -1).equals(simulated.summarizeHeads(0, -1))) {
        store.close();
        FileTrees.deleteTree(path);
        expectedStream.clear();
        reopenStore();
        copyMessages(simulated);
      }
    }

    Object invokeMethod(Method method, Object[] arguments) throws ReflectiveOperationException {
      Object result =
          method.getName().equals("appendRange")
              ? appendRange((VerifiedRange) arguments[0])
              : method.invoke(store.openLog(channel), arguments);
      if (COMPARED_METHODS.contains(method.getName())) {
        assertThat(result)
            .as(method.getName())
            .isEqualTo(method.invoke(disk.getLog(channel), arguments));
      }
      return result;
    }

    void assertStream() throws IOException {
      reopenStore();
      assertThat(store.getReader(channel).read(0, Integer.MAX_VALUE, Integer.MAX_VALUE))
          .map(message -> List.<Object>of(message.author(), message.postId()))
          .isEqualTo(List.copyOf(expectedStream));
    }

    private ChannelLog.AppendResult appendRange(VerifiedRange verified) {
      ChannelLog.AppendResult result = store.openLog(channel).appendRange(verified);
      if (result == ChannelLog.AppendResult.APPENDED) {
        verified
            .range()
            .posts()
            .forEach(post -> expectedStream.add(List.of(verified.range().author(), post.id())));
        store.syncWrites(failure -> {});
      }
      return result;
    }

    private void reopenStore() throws IOException {
      if (store != null) {
        store.close();
      }
      Scheduler owner = process;
      Executor executor = task -> owner.schedule(0, task);
      store =
          DiskStore.open(
              new Disk(),
              path,
              disk.getOwner(),
              LIMITS,
              executor,
              executor,
              (doneBytes, totalBytes) -> {});
      store.setFailureListener(
          failure -> {
            throw failure;
          });
    }

    /** A branch may depend on another, so it repeats until no branch advances. */
    private void copyMessages(ChannelLog simulated) {
      long previousCount = -1;
      while (store.openLog(channel).getMessageCount() > previousCount) {
        previousCount = store.openLog(channel).getMessageCount();
        for (FeedPosition head : simulated.getHeads()) {
          for (long next = 1; next <= head.sequence() && !store.openLog(channel).contains(head); ) {
            MessageRange range =
                simulated.readRange(head, next, head.sequence(), MessageRange.MAX_PAYLOAD_BYTES);
            appendRange(SimulatedAuthenticator.hashRange(channel, range));
            next = range.getLastSequence() + 1;
          }
        }
      }
    }
  }
}
