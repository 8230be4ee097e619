package io.balticrelay.testbed.bench;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.testbed.fleet.FileTrees;
import io.balticrelay.testbed.history.HistoryCache;
import io.balticrelay.testbed.jvm.NodeJvm;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.History.AuthorCount;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Payloads;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A temporary directory with a signed history of one channel. Each author has one message, and the
 * rest follow Zipf's law with s = 1. Closing it, or the end of the JVM, stops the benchmark's
 * processes and deletes the directory.
 */
final class BenchFixture implements AutoCloseable {
  static final String CHANNEL = "bench";

  private static final long SEED = 1;
  private static final long HISTORY_MICROS = 3600 * Micros.SECOND;
  private static final int READ_BATCH_BYTES = 1 << 20;

  private final Authority authority = Authority.fromSeed(SEED);
  private final Workload workload;
  private final Path directory;
  private final List<String> jvmOptions;
  private final List<Process> processes = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::releaseResources);
  private @Nullable HistoryCache history;

  BenchFixture(int messageCount, int authorCount, int payloadBytes, List<String> jvmOptions)
      throws IOException {
    this(0, messageCount, authorCount, payloadBytes, jvmOptions);
  }

  /**
   * Precedes the {@code messageCount} messages with {@code heldCount} that receivers start with. If
   * there are any, the newer messages come from at most {@code messageCount} of the authors.
   */
  BenchFixture(
      int heldCount, int messageCount, int authorCount, int payloadBytes, List<String> jvmOptions)
      throws IOException {
    this.jvmOptions = jvmOptions;
    workload = createWorkload(heldCount, messageCount, authorCount, payloadBytes);
    directory = Files.createTempDirectory("baltic-bench-");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns each author's message count, in descending order. */
  static List<AuthorCount> distributeMessages(int messageCount, int authorCount) {
    if (authorCount < 1 || authorCount > messageCount) {
      throw new IllegalArgumentException(
          "authors must be from 1 to messages (" + messageCount + "), got " + authorCount);
    }
    double totalWeight =
        IntStream.rangeClosed(1, authorCount).mapToDouble(rank -> 1.0 / rank).sum();
    int[] counts = new int[authorCount];
    Arrays.setAll(
        counts, index -> 1 + (int) ((messageCount - authorCount) / (index + 1.0) / totalWeight));
    int remainder = messageCount - Arrays.stream(counts).sum();
    return IntStream.range(0, authorCount)
        .mapToObj(index -> new AuthorCount(index, counts[index] + (index < remainder ? 1 : 0)))
        .toList();
  }

  /** Returns the data directory of a new device with an empty store. */
  Path createDevice(DeviceClass deviceClass) throws IOException {
    return saveIdentity(authority.enrollDevice(deviceClass));
  }

  /** Returns the data directory of a new laptop that holds the history. */
  Path createHolder() throws IOException {
    return populateStore(createDevice(DeviceClass.LAPTOP), 0);
  }

  /** Returns the data directory of a new phone that has only the held messages. */
  Path createReceiver() throws IOException {
    return populateStore(createDevice(DeviceClass.PHONE), workload.getDevices().size() - 1);
  }

  /** Returns the data directory of the busiest author, which holds the history. */
  Path createBusiestAuthor() throws IOException {
    return populateStore(saveIdentity(authority.deriveDevice(0, DeviceClass.LAPTOP)), 0);
  }

  /** Starts a JVM with a node's options, whose standard error is this process's. */
  Process startProcess(Class<?> mainClass, Object... arguments) throws IOException {
    return startPinnedProcess(null, mainClass, arguments);
  }

  /** Like {@link #startProcess}, on the CPUs in {@code cpuList}, or on all if it is null. */
  Process startPinnedProcess(@Nullable String cpuList, Class<?> mainClass, Object... arguments)
      throws IOException {
    List<String> prefix = cpuList == null ? List.of() : List.of("taskset", "--cpu-list", cpuList);
    return startJvm(prefix, mainClass.getName(), jvmOptions, false, arguments);
  }

  /** Starts a command as the launcher does. Its standard error is merged into its output. */
  Process startCommand(Object... arguments) throws IOException {
    List<String> options =
        new ArrayList<>(arguments[0].equals("node") ? List.of() : NodeJvm.getClientOptions());
    options.addAll(jvmOptions);
    return startJvm(List.of(), "io.balticrelay.cli.Main", options, true, arguments);
  }

  private synchronized Process startJvm(
      List<String> commandPrefix,
      String mainClassName,
      List<String> options,
      boolean mergesErrors,
      Object[] values)
      throws IOException {
    List<String> arguments = Stream.of(values).map(String::valueOf).toList();
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(NodeJvm.createCommand(mainClassName, options, arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .redirectErrorStream(mergesErrors)
            .start();
    processes.add(process);
    return process;
  }

  /**
   * Reopens a stopped device's store, and checks the count, each author's order and each payload.
   */
  void verifyStore(Path dataDirectory) throws IOException {
    ChannelMessages expected = workload.getMessages(0);
    List<MemberId> authors =
        workload.getDevices().stream()
            .map(device -> authority.deriveMemberId(device.index()))
            .toList();
    int[] lastSequences = new int[authors.size()];
    try (DiskStore store =
        DiskStore.open(dataDirectory.resolve("store"), authors.get(0), task -> {}, task -> {})) {
      store.openLog(ChannelId.fromName(CHANNEL));
      ChannelReader reader = store.getReader(ChannelId.fromName(CHANNEL));
      if (reader.getMessageCount() != expected.getCount()) {
        throw new IOException(
            "expected " + expected.getCount() + " messages, got " + reader.getMessageCount());
      }
      long offset = 0;
      while (offset < expected.getCount()) {
        List<StoredMessage> batch = reader.read(offset, Integer.MAX_VALUE, READ_BATCH_BYTES);
        if (batch.isEmpty()) {
          throw new IOException("the message at offset " + (offset + 1) + " is damaged");
        }
        for (StoredMessage message : batch) {
          int index = expected.findIndex(message.postId());
          if (index < 0
              || !message.author().equals(authors.get(expected.getAuthor(index)))
              || message.sequence() != expected.getSequence(index)
              || message.sequence() != ++lastSequences[expected.getAuthor(index)]
              || message.payload().remaining() != expected.getSize(index)
              || !Payloads.matchesPayload(message.postId(), message.payload())) {
            throw new IOException(
                "the message at offset "
                    + message.offset()
                    + " is unknown, altered or out of order");
          }
        }
        offset += batch.size();
      }
    }
  }

  @Override
  public void close() {
    releaseResources();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException expected) {
      // The JVM is shutting down already.
    }
  }

  /** Returns the author with {@code index}, from the busiest. */
  DeviceIdentity deriveAuthor(int index) {
    return authority.deriveDevice(index, DeviceClass.LAPTOP);
  }

  private synchronized void releaseResources() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    try {
      FileTrees.deleteTree(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path saveIdentity(DeviceIdentity identity) throws IOException {
    Path dataDirectory = directory.resolve(identity.getMemberId().toString());
    identity.saveIdentity(dataDirectory);
    return dataDirectory;
  }

  private Path populateStore(Path dataDirectory, int deviceIndex) throws IOException {
    if (history == null) {
      history =
          HistoryCache.buildHistory(workload, authority, directory.resolve("history"), List.of(0));
    }
    history.populateStore(dataDirectory.resolve("store"), deviceIndex);
    return dataDirectory;
  }

  private static Workload createWorkload(
      int heldCount, int messageCount, int authorCount, int payloadBytes) {
    List<AuthorCount> counts =
        distributeMessages(
            messageCount, heldCount == 0 ? authorCount : Math.min(authorCount, messageCount));
    WorkloadBuilder builder = new WorkloadBuilder(CHANNEL, SEED, Micros.SECOND);
    List<Integer> channels = List.of(builder.resolveChannel(CHANNEL));
    // The last device is the receiver.
    for (int index = 0; index <= authorCount; index++) {
      builder.addDevice(
          new Device(
              index,
              "d" + index,
              DeviceClass.LAPTOP,
              NatType.PUBLIC,
              channels,
              AccessLink.IDEAL,
              false,
              index < authorCount ? 0 : -2 * HISTORY_MICROS));
    }
    if (heldCount > 0) {
      builder.addHistory(
          new History(
              0,
              -4 * HISTORY_MICROS,
              -3 * HISTORY_MICROS,
              payloadBytes,
              distributeMessages(heldCount, authorCount)));
    }
    return builder.addHistory(new History(0, -HISTORY_MICROS, 0, payloadBytes, counts)).build();
  }
}
