package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.fleet.child.RunClock;
import io.balticrelay.testbed.workload.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Appends the children's output to the record, and keeps the clients' states current. */
final class ShardRecording implements ChildProcess.Listener, Closeable {
  /** The exit code of a JVM that SIGINT has ended, as Ctrl-C does to the whole process group. */
  private static final int INTERRUPTED_EXIT_CODE = 130;

  private final ObservationDecoder decoder;
  private final @Nullable IntFunction<DeviceObserver> liveObservers;
  private final PrintWriter log;
  private final Map<Integer, ClientState> clients = new HashMap<>();
  private final Map<Integer, SharedHost> sharedHosts = new ConcurrentHashMap<>();
  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final RunRecord record;
  private long recordedUntilMicros = Long.MIN_VALUE;

  /** Opens the record, and restores the clients' states from its entries. */
  ShardRecording(
      ShardPlan plan,
      Path file,
      RunClock clock,
      ObservationDecoder decoder,
      @Nullable IntFunction<DeviceObserver> liveObservers,
      PrintWriter log)
      throws IOException {
    this.decoder = decoder;
    this.liveObservers = liveObservers;
    this.log = log;
    Workload workload = plan.workload();
    for (int device : plan.getRunningDevices()) {
      ClientState client = new ClientState();
      for (int channel : workload.getDevices().get(device).channels()) {
        client.setInitialOffset(channel, workload.getInitialMessageCount(device, channel));
      }
      clients.put(device, client);
    }
    record = new RunRecord(file, clock::getNowMicros, this::restoreEntry);
  }

  private void restoreEntry(RunRecord.Kind kind, long timeMicros, ByteBuffer body) {
    recordedUntilMicros = timeMicros;
    if (kind == RunRecord.Kind.OBSERVATIONS) {
      decoder.decodeBatch(body, this::getClient, device -> {});
    }
  }

  /** Returns the time of the last entry before this start, or the minimum if there is none. */
  long getRecordedUntilMicros() {
    return recordedUntilMicros;
  }

  RunRecord getRecord() {
    return record;
  }

  ClientState getClient(int device) {
    return Objects.requireNonNull(clients.get(device));
  }

  void registerSharedHost(int device, SharedHost host) {
    sharedHosts.put(device, host);
  }

  /** Throws the first failure of the runner itself, after which the run means nothing. */
  void checkFailure() throws IOException {
    if (failure.isDone()) {
      throw new IOException("the shard has failed: " + failure.join(), failure.join());
    }
  }

  @Override
  public void onBatch(byte[] batch) throws IOException {
    record.appendEntry(RunRecord.Kind.OBSERVATIONS, batch);
    decoder.decodeBatch(
        ByteBuffer.wrap(batch),
        this::getClient,
        device -> Objects.requireNonNull(sharedHosts.get(device)).onAborted(device));
    if (liveObservers != null) {
      decoder.decodeBatch(ByteBuffer.wrap(batch), liveObservers, device -> {});
    }
  }

  @Override
  public void onCrash(int exitCode, Path logFile) throws IOException {
    record.appendEntry(RunRecord.Kind.CRASH, new byte[0]);
    if (exitCode != INTERRUPTED_EXIT_CODE) {
      log.println("A node's process has exited with code " + exitCode + "; see " + logFile);
    }
  }

  @Override
  public void onFailure(Exception cause) {
    failure.complete(cause);
  }

  @Override
  public void close() throws IOException {
    record.close();
  }
}
